package org.keelrow.sim;

import java.time.YearMonth;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.Side;
import org.keelrow.rules.BalancePayment;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceTerms;
import org.keelrow.rules.ForwardOperation;
import org.keelrow.rules.ForwardTerms;
import org.keelrow.rules.LotUnit;
import org.keelrow.rules.PricingDates;
import org.keelrow.rules.StripOperation;
import org.keelrow.rules.StripRules;
import org.keelrow.rules.StripTerms;
import org.keelrow.rules.Waits;

/** Random commands from the parties' owners, and index values from the outsider. */
final class Workload {
  static final String INDEX = "made-up";

  private static final long PRICE = 2_000_00;
  private static final YearMonth QUARTER = YearMonth.of(1970, 1);
  static final PricingDates DATES = PricingDates.of(List.of(100, 101, 103));

  private final World world;
  private final Clients clients;
  private final Dice dice;
  private final List<ContractTerms> contracts = new ArrayList<>();
  private final Map<Hash, Supplier<Blob>> orders = new HashMap<>();
  private final List<Integer> kinds;
  private final int withdrawPercent;
  private final Publisher publisher;

  Workload(World world, Clients clients) {
    this.world = world;
    this.clients = clients;
    dice = world.dice.fork();
    kinds = dice.some(IntStream.range(0, 14).boxed().toList());
    publisher = new Publisher(world);
    withdrawPercent = dice.oneOf(0, 0, 50);
  }

  /** Commands come in bursts, so that proposals cross and share versions. */
  void schedule() {
    long end = world.plan.tradingBlocks() * Clock.BLOCK;
    for (int i = dice.oneOf(1, 2, 2, 3, 6); i > 0; i--) {
      world.clock.at(dice.between(0, 2 * Clock.BLOCK), this::open);
    }
    long at = end / 2;
    for (int i = 0; i < world.plan.commands(); i++) {
      at = dice.percent(50) ? at + dice.below(20) : dice.between(2 * Clock.BLOCK, end - 1000);
      world.clock.at(at, this::command);
    }
    if (dice.percent(15)) {
      world.clock.at(dice.between(3 * Clock.BLOCK, end / 2), this::flurry);
    }
    if (dice.percent(15)) {
      world.clock.at(dice.between(3 * Clock.BLOCK, end - 4 * Clock.BLOCK), this::race);
    }
    publisher.schedule();
    new FarKeepers(world, this).schedule();
    boolean large = world.plan.seed() / 10 % 3 == 1;
    if (world.plan.isOverworked()) {
      crowd(56);
    } else if (world.plan.params().itemsPerTx() == Params.AS_MANY_AS_FIT
        && dice.percent(large ? 30 : 8)) {
      world.clock.at(dice.between(0, end / 4), () -> crowd(large ? 56 : 34));
    }
    for (int hub : world.plan.hubAccounts()) {
      if (dice.percent(50)) {
        world.clock.at(dice.between(0, end / 2), () -> reprice(hub));
      }
    }
    if (dice.percent(10)) {
      rebalance(world.host(dice.pick(world.plan.hubAccounts())));
    }
    for (int trader = 0; trader < world.plan.traders(); trader++) {
      if (world.plan.isHonest(trader) && dice.percent(30)) {
        new Owner(world, clients, world.host(trader)).schedule();
      }
    }
  }

  /** Has the owners use every command on a portfolio too. */
  void include(ContractTerms portfolio, Supplier<Blob> order) {
    contracts.add(portfolio);
    orders.put(portfolio.address(), order);
  }

  void update(Hash contract, int end) {
    contracts.stream()
        .filter(terms -> terms.address().equals(contract))
        .forEach(terms -> clients.ask(end, new Command.Update(contract, operation(terms))));
  }

  /** Enough updates by one end that a repeat of the first is of a step long past. */
  private void flurry() {
    ContractTerms terms = dice.pick(contracts);
    int end = dice.oneOf(terms.first(), terms.second());
    for (int i = 0; i < 20; i++) {
      world.clock.after(dice.between(0, 3 * Clock.BLOCK), () -> update(terms.address(), end));
    }
  }

  /** Both ends ask, and pay or unwind, within moments of each other. */
  private void race() {
    ContractTerms terms = dice.pick(contracts);
    long within = dice.percent(30) ? 3 * Clock.BLOCK : dice.oneOf(60, 300);
    for (int i = 0; i < 6; i++) {
      int end = dice.oneOf(terms.first(), terms.second());
      Command command =
          i < 2
              ? new Command.Settle(terms.address(), dice.between(0, 900_00), seenBy(end, terms))
              : new Command.Update(terms.address(), operation(terms), 0, seenBy(end, terms));
      world.clock.after(dice.between(0, within), () -> clients.ask(end, command));
    }
  }

  /** An owner mostly says which version it has read, and sometimes how long its ask is to stand. */
  private Ask.Scope seenBy(int end, ContractTerms terms) {
    ContractView view = world.host(end).views().contract(terms.address());
    return new Ask.Scope(
        view == null || dice.percent(20) ? 0 : view.version().number(),
        dice.percent(15) ? dice.between(1, 3L * world.window()) * Plan.BLOCK_MS : 0);
  }

  private void command() {
    if (dice.percent(12)) {
      open();
    } else if (dice.percent(80)) {
      onContract(dice.pick(contracts));
    } else if (dice.percent(50)) {
      onChannel(dice.pick(world.chain.channels()));
    } else {
      onHub(dice.pick(world.plan.hubAccounts()));
    }
  }

  private void open() {
    int first = dice.below(world.plan.traders());
    int second = (first + 1 + dice.below(world.plan.traders() - 1)) % world.plan.traders();
    long maturity =
        dice.between(
            world.height() + 8, world.plan.blocks() + (long) dice.oneOf(1, 3, 6) * world.window());
    long own = dice.percent(10) ? 0 : dice.between(1_000_00, 60_000_00);
    long other = dice.between(1_000_00, 60_000_00);
    String rules = BalanceRules.NAME;
    Blob params = new BalanceTerms(new Amounts(own, other), maturity).toBlob();
    if (dice.percent(50)) {
      ForwardTerms forward = forward(first, maturity, own, other);
      publisher.onOpen(forward);
      StripTerms strip =
          forward.waits() != null && other % 3 == 0
              ? quarter(forward, forward.waits().correction())
              : new StripTerms(forward, List.of());
      rules = strip.rules();
      params = strip.toBlob();
    }
    Command.Open open =
        new Command.Open(second, rules, params, "", route(), Ask.Scope.USUAL, dice.percent(90));
    contracts.add(open.terms(first, clients.ask(first, open).id));
  }

  /** Its last month ends when the forward would, and each has only some of its values. */
  private StripTerms quarter(ForwardTerms like, long correction) {
    long month = (like.cutOff() - world.height()) / 3;
    long cutOff = like.cutOff() - 2 * month;
    var first =
        new ForwardTerms(
            like.buyer(),
            like.index(),
            like.publisher(),
            PricingDates.weekdaysOf(QUARTER),
            cutOff,
            like.lots(),
            like.unit(),
            PRICE,
            1,
            like.buyerCollateral(),
            like.sellerCollateral(),
            new Waits(correction, cutOff + correction));
    var strip = new StripTerms(first, List.of(cutOff + month, like.cutOff()));
    strip.months().forEach(publisher::onMonthOfAStrip);
    return strip;
  }

  /** A cheat likes the old rules, and a spelling or unit that its publisher does not use. */
  private ForwardTerms forward(int first, long cutOff, long own, long other) {
    int oddPercent = world.plan.isHonest(first) ? 15 : 40;
    ForwardTerms old =
        new ForwardTerms(
            dice.pick(List.of(Side.values())),
            dice.percent(oddPercent) ? "MADE-up " : INDEX,
            world.plan.outsider(),
            DATES,
            cutOff,
            dice.between(10, 100),
            dice.percent(oddPercent / 2) ? LotUnit.TONNE : LotUnit.DAY,
            PRICE,
            1,
            own,
            other);
    long correction = dice.between(2, world.window());
    long longStop = cutOff + correction + dice.between(0, 4L * world.window());
    return dice.percent(oddPercent + 10) ? old : old.with(new Waits(correction, longStop));
  }

  /**
   * So many leases on one path that, when one of its channels closes, the hand-offs come in a
   * batch. With the larger number those past their arm-by go fast.
   */
  private void crowd(int leases) {
    List<Integer> via = dice.shuffled(world.plan.hubAccounts());
    for (int i = 0; i < leases; i++) {
      Blob params =
          new BalanceTerms(new Amounts(1_000_00 + i, 500_00), world.plan.blocks()).toBlob();
      Command.Open open =
          new Command.Open(1, BalanceRules.NAME, params, "", new Route(via, 0, 0, true));
      contracts.add(open.terms(0, clients.ask(0, open).id));
    }
    Status.Channel channel =
        world.chain.channels().stream()
            .filter(each -> each.joins(0, via.getFirst()))
            .findFirst()
            .orElseThrow();
    world.clock.after(
        dice.between(world.plan.isOverworked() ? world.window() + 2 : 1, 2L * world.window())
            * Clock.BLOCK,
        () ->
            clients.ask(dice.pick(channel.accounts()), new Command.CloseChannel(channel.id(), "")));
  }

  private void rebalance(Host hub) {
    long low = world.chain.channel(0).holds() / 3;
    Policy policy =
        new Policy(
            hub.policy.trading(), hub.policy.lending(), new Policy.Rebalancing(low, low * 3 / 2));
    clients.ask(hub.account, new Command.SetPolicy(policy));
  }

  private Route route() {
    List<Integer> hubs = dice.shuffled(world.plan.hubAccounts());
    List<Integer> via = dice.percent(25) ? List.of() : hubs.subList(0, 1 + dice.below(hubs.size()));
    return new Route(via, 0, 0, dice.percent(40));
  }

  /** Only a first end may stay, or name a price, which it does at every other height. */
  private Command reroute(ContractTerms terms, int end) {
    Route route = route();
    if (end != terms.first()) {
      return new Command.Reroute(terms.address(), Route.via(route.via()));
    }
    Long ratePpm = world.height() % 2 == 0 ? 120_000L * Math.max(1, route.via().size()) : null;
    return new Command.Reroute(terms.address(), route, new Ask.Scope(0, 0, ratePpm));
  }

  private void onContract(ContractTerms terms) {
    Hash contract = terms.address();
    int end = dice.oneOf(terms.first(), terms.second());
    Command command =
        switch (dice.pick(kinds)) {
          case 0, 6 ->
              new Command.Settle(
                  contract,
                  dice.percent(terms.rules().equals(BalanceRules.NAME) ? 50 : 5)
                      ? null
                      : dice.between(0, 900_00),
                  seenBy(end, terms));
          case 1, 2 -> reroute(terms, end);
          case 3, 4 -> new Command.HandOff(contract);
          case 5 -> new Command.Freeze(contract);
          default -> new Command.Update(contract, operation(terms), 0, seenBy(end, terms));
        };
    clients.ask(end, command);
    if (dice.percent(withdrawPercent)) {
      int regrets = dice.oneOf(terms.first(), terms.second());
      world.clock.after(
          dice.between(1, dice.oneOf(100, 3000)), () -> withdrawAnAsk(regrets, contract));
    }
  }

  private void withdrawAnAsk(int end, Hash contract) {
    ContractView view = world.host(end).views().contract(contract);
    if (view != null) {
      dice.any(view.asks()).ifPresent(ask -> clients.withdraw(end, contract, ask.step()));
    }
  }

  private Blob operation(ContractTerms terms) {
    if (orders.get(terms.address()) instanceof Supplier<Blob> order) {
      return order.get();
    }
    if (terms.rules().equals(BalanceRules.NAME)) {
      return new BalancePayment(dice.between(100_00, 8_000_00)).toBlob();
    }
    ForwardOperation operation =
        switch (dice.below(6)) {
          case 0 -> new ForwardOperation.Unwind(dice.between(1, 9), price());
          case 1 ->
              new ForwardOperation.Collateral(
                  dice.between(1, 70_000_00), dice.between(1, 70_000_00));
          default -> new ForwardOperation.Mark(price());
        };
    boolean oneMonth =
        terms.rules().equals(StripRules.NAME)
            && !(operation instanceof ForwardOperation.Collateral)
            && dice.percent(60);
    return new StripOperation(operation, oneMonth ? QUARTER.plusMonths(dice.below(3)) : null)
        .toBlob();
  }

  private void onChannel(Status.Channel channel) {
    long amount = dice.between(1, channel.holds() / 2);
    Command command =
        switch (dice.below(6)) {
          case 0 -> new Command.CloseChannel(channel.id(), "its owner asked");
          case 1 -> new Command.Deposit(channel.id(), dice.between(1, 50_000_00));
          case 2 -> new Command.Transfer(world.plan.outsider(), dice.between(1, 50_000_00));
          default -> new Command.Withdraw(channel.id(), amount);
        };
    clients.ask(dice.oneOf(channel.first(), channel.second()), command);
  }

  private void onHub(int hub) {
    Host host = world.host(hub);
    int choice = dice.below(5);
    if (choice == 0) {
      reprice(hub);
    } else if (choice == 1) {
      Policy.Lending leaving =
          new Policy.Lending(false, dice.percent(50), In.MAX_CENTS, In.MAX_CENTS, List.of(), 100);
      Policy policy = new Policy(host.policy.trading(), leaving, host.policy.rebalancing());
      clients.ask(hub, new Command.SetPolicy(policy));
    } else {
      dice.any(host.leases())
          .map(LeaseView::address)
          .map(
              lease -> choice == 2 ? new Command.HandOff(lease) : new Command.DeclineRenewal(lease))
          .ifPresent(command -> clients.ask(hub, command));
    }
  }

  private void reprice(int hub) {
    Profile.Offer offer = new Profile.Offer(dice.between(0, 270_000), 1, In.MAX_CENTS);
    clients.ask(
        hub,
        new Command.Publish(new Profile(world.plan.nameOf(hub), "simulated:1", Hash.ZERO, offer)));
  }

  private long price() {
    return dice.between(PRICE * 94 / 100, PRICE * 106 / 100);
  }
}
