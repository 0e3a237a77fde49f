package org.keelrow.sim;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.rules.LeasePayment;
import org.keelrow.protocol.rules.Refused;
import org.keelrow.rules.LotUnit;
import org.keelrow.rules.Lots;
import org.keelrow.rules.PortfolioOrder;
import org.keelrow.rules.PortfolioRules;
import org.keelrow.rules.PortfolioState;
import org.keelrow.rules.PortfolioTerms;
import org.keelrow.rules.PortfolioTrade;
import org.keelrow.rules.StandardRules;

/** Owners that open portfolios, trade in them, and mostly approve what they are asked there. */
final class PortfolioDesks {
  static final long AMPLE = 10_000_000_00L;
  static final long ANY_RATE = 2_000_000;
  private static final int MOST = 4;

  private final World world;
  private final Clients clients;
  private final Workload workload;
  private final Dice dice;
  private final Dice versions;
  private final int day;
  private final int indexes;
  private final int months;
  private final CurvePublisher publisher;
  private final List<ContractTerms> portfolios = new ArrayList<>();
  private final List<Clients.Request> opens = new ArrayList<>();
  private final Set<List<Object>> read = new HashSet<>();
  private final List<String> ids = new ArrayList<>();
  private final int approvePercent;
  private boolean isOver;

  PortfolioDesks(World world, Clients clients, Workload workload) {
    this.world = world;
    this.clients = clients;
    this.workload = workload;
    dice = new Dice(world.plan.seed() + 17);
    versions = new Dice(world.plan.seed() + 18);
    day = dice.oneOf(3, 6, 12, 24, 24);
    indexes = dice.oneOf(1, 1, 2);
    // A month is thirty days long, and the schedule waits for the last.
    months = day > 6 ? 1 : dice.oneOf(1, 2, day == 3 ? 3 : 2);
    publisher = new CurvePublisher(world, dice.fork(), indexes, months);
    approvePercent = dice.oneOf(100, 100, 85);
  }

  /** False too for terms that a cheat has garbled. */
  static boolean isOne(ContractTerms terms) {
    try {
      return PortfolioRules.isPortfolio(terms.rules())
          && StandardRules.BOOK.named(terms.rules()).start(terms.params()).size() > 0;
    } catch (Malformed | Refused _) {
      return false;
    }
  }

  void schedule() {
    long correction = Math.max(2, day / 6);
    long silence = versions.percent(50) ? versions.between(29L * day, 33L * day) : Long.MAX_VALUE;
    publisher.schedule(dice.between(correction + 2, correction + 8), silence, () -> !isOver);
    long from = (correction + 4) * Clock.BLOCK;
    long end = world.plan.tradingBlocks() * Clock.BLOCK;
    for (int i = dice.oneOf(1, 1, 2); i > 0; i--) {
      world.clock.at(dice.between(from, from + 3 * Clock.BLOCK), this::open);
    }
    int percent = dice.oneOf(10, 30, 60);
    world.clock.every(
        Clock.BLOCK,
        () -> {
          for (int i = dice.oneOf(1, 1, 1, 2); i > 0 && dice.percent(percent); i--) {
            world.clock.after(dice.between(1, dice.oneOf(50, 900)), this::command);
          }
          return world.clock.now() < end - 2 * Clock.BLOCK;
        });
    world.clock.every(Clock.BLOCK / 2, this::readAsks);
  }

  /** An owner goes to the ledger as soon as a lease is to pay, before that can be closed. */
  void freezeAsTheyPay() {
    Set<Hash> frozen = new HashSet<>();
    world.wires.readers.add(
        letter -> {
          if (letter.message() instanceof ContractMessage.Propose(_, var proposal)
              && world.height() < world.plan.tradingBlocks()
              && proposal.version() instanceof ContractVersion version
              && portfolios.stream().anyMatch(terms -> terms.address().equals(version.contract()))
              && world.plan.isHonest(letter.from())
              && !version.lease().isZero()
              && PortfolioState.of(version.state()).payment() instanceof LeasePayment payment
              && frozen.add(version.contract())) {
            clients.ask(letter.from(), new Command.HandOff(payment.lease()));
            world.clock.after(
                Clock.BLOCK / 4,
                () -> clients.ask(letter.from(), new Command.Freeze(version.contract())));
          }
        });
  }

  /** An owner offers a trade as soon as a portfolio has thawed. */
  void tradeAfterThaws() {
    world.chain.watchers.add(
        block -> {
          for (ContractTerms terms : portfolios) {
            if (world.height() < world.plan.tradingBlocks() - 3
                && block.statuses().stream().anyMatch(status -> thaws(status, terms))) {
              var trade = new Command.Update(terms.address(), order());
              world.clock.after(2 * Clock.BLOCK, () -> clients.ask(terms.first(), trade));
            }
          }
        });
  }

  private static boolean thaws(Status status, ContractTerms terms) {
    return status instanceof Status.Contract contract
        && contract.thawed()
        && contract.address().equals(terms.address());
  }

  /** Until each has ended, or must have matured. */
  void awaitTheEnd() {
    for (ContractTerms terms : portfolios) {
      world.runUntil(
          PortfolioTerms.of(terms.params()).longStop() - world.height(),
          () ->
              IntStream.of(terms.first(), terms.second())
                      .filter(world.plan::isHonest)
                      .mapToObj(end -> world.host(end).views().contract(terms.address()))
                      .allMatch(
                          view ->
                              view == null || (view.leases().isEmpty() && view.asks().isEmpty()))
                  && !isLentToTwoCheats(terms)
                  && opens.stream()
                      .allMatch(open -> open.hasEnded() || !world.plan.isHonest(open.account)));
    }
    isOver = true;
  }

  /** No honest end shows such a portfolio, but a hub may lend for as long as both ends allow. */
  private boolean isLentToTwoCheats(ContractTerms terms) {
    return !world.plan.isHonest(terms.first())
        && !world.plan.isHonest(terms.second())
        && world.honest().stream()
            .flatMap(host -> host.leases().stream())
            .anyMatch(
                lease ->
                    lease.stage() == LeaseView.Stage.ACTIVE
                        && lease.terms().contract().equals(terms.address())
                        && world.height() <= CashOut.mandatesEnd(lease));
  }

  /** Mostly a trade near the curve, whose id has sometimes been used. */
  Blob order() {
    if (dice.percent(15)) {
      return dice.pick(List.of(PortfolioOrder.MARGIN_STEP, PortfolioOrder.WAIVER)).toBlob();
    }
    Lots.Slot first = new Lots.Slot(dice.below(indexes), dice.below(months));
    String id = dice.percent(15) && !ids.isEmpty() ? dice.pick(ids) : "t" + ids.size();
    ids.add(id);
    var trade =
        new PortfolioTrade(
            id,
            first,
            dice.percent(30) ? months - first.month() : 1,
            dice.oneOf(-1, 1) * dice.between(1, dice.oneOf(5, 40)),
            publisher.price(first) * dice.between(97, 103) / 100);
    var kind = dice.percent(8) ? PortfolioOrder.Kind.WAIVING : PortfolioOrder.Kind.COVERED;
    return new PortfolioOrder(kind, trade).toBlob();
  }

  private void open() {
    int first = dice.below(world.plan.traders());
    int second = (first + 1 + dice.below(world.plan.traders() - 1)) % world.plan.traders();
    var terms =
        new PortfolioTerms(
            world.plan.outsider(),
            CurvePublisher.INDEXES.stream()
                .limit(indexes)
                .map(
                    name ->
                        new PortfolioTerms.Index(name, LotUnit.DAY, dice.oneOf(100_000, 200_000)))
                .toList(),
            CurvePublisher.FIRST_MONTH,
            months,
            world.height() + dice.between(months > 1 ? 1 : 8, world.plan.tradingBlocks()),
            day,
            dice.oneOf(1_000_000, 1_200_000, 1_500_000, 1_500_000),
            dice.oneOf(1, 1_000_00, 5_000_00),
            Math.max(1, world.height() - 4L * day),
            version());
    publisher.onOpen(terms);
    List<Integer> hubs = dice.shuffled(world.plan.hubAccounts());
    Route route = Route.via(hubs.subList(0, dice.below(hubs.size() + 1)));
    var open =
        new Command.Open(
            second,
            terms.rules().name(),
            terms.toBlob(),
            "",
            route,
            Ask.Scope.USUAL,
            true,
            limit());
    opens.add(clients.ask(first, open));
    ContractTerms portfolio = open.terms(first, opens.getLast().id);
    portfolios.add(portfolio);
    if (dice.percent(50)) {
      workload.include(portfolio, this::order);
    }
    if (dice.percent(70)) {
      world.clock.after(
          3 * Clock.BLOCK,
          () -> clients.ask(first, new Command.AcceptRate(portfolio.address(), ANY_RATE)));
    }
  }

  /** Mostly the latest that the ledger enforces, and sometimes one that it does not yet. */
  private int version() {
    int latest = PortfolioRules.versionIn(world.chain.ledger.rules().edition());
    return versions.percent(latest == 2 ? 70 : 10) ? 2 : 1;
  }

  private long limit() {
    return dice.percent(75) ? AMPLE : dice.between(5_000_00, 20_000_00);
  }

  /** One that the ledger's edition has refused, or that has ended, makes way for another. */
  private void command() {
    List<ContractTerms> live =
        portfolios.stream().filter(terms -> isIn(terms, ContractView.Phase.LIVE)).toList();
    if (!live.isEmpty() || dice.percent(10)) {
      dice.any(dice.percent(90) && !live.isEmpty() ? live : portfolios).ifPresent(this::command);
    } else if (!portfolios.isEmpty()
        && portfolios.size() < MOST
        && world.chain.ledger.rules().edition().number() >= Edition.WITH_PAYING_MOVES
        && portfolios.stream().noneMatch(terms -> isIn(terms, ContractView.Phase.OPENING))) {
      open();
    }
  }

  private boolean isIn(ContractTerms terms, ContractView.Phase phase) {
    return world.host(terms.first()).views().contract(terms.address()) instanceof ContractView view
        && view.phase() == phase;
  }

  private void command(ContractTerms terms) {
    Hash address = terms.address();
    int end = dice.oneOf(terms.first(), terms.second());
    switch (dice.below(14)) {
      case 0 -> clients.ask(end, new Command.SetLimit(address, limit()));
      case 1 -> clients.ask(end, new Command.HandOff(address));
      case 2 -> {
        // The ask names the lease that the re-route is about to leave.
        clients.ask(terms.first(), new Command.Reroute(address, Route.ANY));
        clients.ask(end, new Command.Update(address, PortfolioOrder.MARGIN_STEP.toBlob()));
      }
      default -> clients.ask(end, new Command.Update(address, order()));
    }
  }

  private boolean readAsks() {
    for (ContractTerms terms : portfolios) {
      for (int end : List.of(terms.first(), terms.second())) {
        if (world.host(end).views().contract(terms.address()) instanceof ContractView view) {
          view.asks().forEach(ask -> read(end, view, ask));
        }
      }
    }
    return world.height() < world.plan.tradingBlocks();
  }

  private void read(int end, ContractView view, Ask ask) {
    if (ask.stage() != Ask.Stage.WAITING
        || ask.step().by() == view.side()
        || !read.add(List.of(view.address(), ask.step()))) {
      return;
    }
    var decide =
        new Command.Decide(
            view.address(),
            ask.step().id(),
            dice.percent(approvePercent),
            "",
            Long.MAX_VALUE,
            view.isOpened() ? 0 : limit());
    world.clock.after(
        dice.between(0, dice.oneOf(0, 0, 0, 3) * Clock.BLOCK),
        () -> clients.ask(end, decide).shown = new DealAudit.Shown(ask.step(), view.version()));
  }
}
