package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.Summary;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Mandate;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.rules.BalancePayment;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceState;
import org.keelrow.rules.BalanceTerms;
import org.keelrow.rules.ForwardTerms;
import org.keelrow.rules.LotUnit;
import org.keelrow.rules.StandardRules;
import org.keelrow.rules.Waits;

/** A calm network for scripted tests: two traders and three hubs. */
final class Scene {
  static final int ALICE = 0;
  static final int BOB = 1;
  static final List<Integer> PATH = List.of(2, 3);
  static final int SPARE_HUB = 4;
  static final int WINDOW = 6;
  static final int LEASE = 48;
  static final long STAKE = 10_000_00;
  static final long PRICE = 2_000_00;

  final World world;
  final Clients clients;

  private final Schedule schedule;
  private int transactions;

  Scene(long seed) {
    this(seed, 40, false);
  }

  Scene(long seed, int blockCap, boolean tight) {
    this(seed, blockCap, tight, LEASE);
  }

  Scene(long seed, int blockCap, boolean tight, int lease) {
    this(
        seed,
        tight,
        new Params(Plan.BLOCK_MS, blockCap, WINDOW, lease, Params.AS_MANY_AS_FIT, 1, 500));
  }

  Scene(long seed, boolean tight, Params params) {
    this(seed, tight, params, List.of(), StandardRules.BOOK.latest());
  }

  /** For crowds of tiny leases, which a hub would decline if each could cost it a fee. */
  static Scene withNoFees(long seed, int lease) {
    return new Scene(
        seed, false, new Params(Plan.BLOCK_MS, 40, WINDOW, lease, Params.AS_MANY_AS_FIT, 0, 500));
  }

  /** These parties are owed nothing by the audit. They do only what the test does for them. */
  static Scene withCheats(List<Integer> cheats) {
    return new Scene(
        1,
        false,
        new Params(Plan.BLOCK_MS, 40, WINDOW, LEASE, Params.AS_MANY_AS_FIT, 1, 500),
        cheats,
        StandardRules.BOOK.latest());
  }

  Scene(long seed, boolean tight, Params params, List<Integer> cheats, Edition edition) {
    this(
        new Schedule(
            new Plan(
                seed,
                Plan.Weather.CALM,
                params,
                2,
                3,
                tight,
                3 * params.lease(),
                0,
                cheats,
                List.of()),
            edition,
            null));
  }

  Scene(Schedule schedule) {
    this.schedule = schedule;
    world = schedule.world;
    clients = schedule.clients;
    world.chain.watchers.add(block -> transactions += block.transactions());
  }

  /** Asks for a running balance that matures in so many blocks. */
  Clients.Request askToOpen(int first, Route route, Amounts stakes, long blocks) {
    Blob params = new BalanceTerms(stakes, world.height() + blocks).toBlob();
    return clients.ask(
        first, new Command.Open(ALICE + BOB - first, BalanceRules.NAME, params, "", route));
  }

  Clients.Request askToOpen(long blocks) {
    return askToOpen(ALICE, new Route(PATH, 0, 0, true), new Amounts(STAKE, STAKE), blocks);
  }

  Hash open(long blocks) {
    return done(askToOpen(blocks)).contract();
  }

  Hash openForward(long blocks) {
    return done(askForForward(blocks, STAKE)).contract();
  }

  Clients.Request askForForward(long blocks, long stake) {
    ForwardTerms terms =
        new ForwardTerms(
            Side.FIRST,
            "made-up",
            world.plan.outsider(),
            Workload.DATES,
            world.height() + blocks,
            10,
            LotUnit.DAY,
            PRICE,
            1,
            stake,
            stake,
            new Waits(2, world.height() + blocks + 2));
    Command open = new Command.Open(BOB, terms.rules(), terms.toBlob(), "", Route.via(PATH));
    return clients.ask(ALICE, open);
  }

  Clients.Request pay(int payer, Hash contract, long cents) {
    return clients.ask(payer, new Command.Update(contract, new BalancePayment(cents).toBlob()));
  }

  Clients.Request ended(Clients.Request request) {
    assertThat(world.runUntil(3 * LEASE, request::hasEnded)).as("%s", request).isTrue();
    return request;
  }

  Clients.Request done(Clients.Request request) {
    assertThat(ended(request).outcome).isInstanceOf(Reply.Done.class);
    return request;
  }

  ContractView view(int end, Hash contract) {
    return requireNonNull(world.host(end).views().contract(contract));
  }

  long gain(int end, Hash contract) {
    return BalanceState.of(view(end, contract).version().state()).gain();
  }

  Status.Channel channel(int one, int other) {
    return world.chain.channels().stream()
        .filter(channel -> channel.joins(one, other))
        .findFirst()
        .orElseThrow();
  }

  /** How many transactions the ledger has had. */
  int transactions() {
    return transactions;
  }

  Summary summary(int account) {
    List<Summary> found = new ArrayList<>();
    Host host = world.host(account);
    var others = host.onReply;
    host.onReply = (_, reply) -> found.add((Summary) reply);
    host.command(-1, "", new Command.Summarise(false));
    world.clock.after(50, () -> host.onReply = others);
    world.run(1);
    return found.getFirst();
  }

  /** The cheat empties its channel with the victim into the pots of invented leases. */
  void park(int cheat, int victim, int pots) {
    Status.Channel channel = channel(cheat, victim);
    for (int nonce = 0; nonce < pots; nonce++) {
      LeaseTerms invented =
          new LeaseTerms(
              Hash.ZERO,
              List.of(victim, cheat, victim == BOB ? ALICE : BOB),
              List.of(channel.id(), channel.id()),
              new Amounts(channel.holds() / pots, 0),
              0,
              nonce);
      assertThat(world.chain.submitNow(cheat, new Item.FastHandOff(invented, 0))).isNull();
    }
  }

  void reprice(int hub, long ratePpm) {
    Profile.Offer offer = new Profile.Offer(ratePpm, 1, In.MAX_CENTS);
    Profile profile = new Profile(world.plan.nameOf(hub), "simulated:1", Hash.ZERO, offer);
    done(clients.ask(hub, new Command.Publish(profile)));
  }

  void lend(int hub, boolean draining, long budget, int unarmedCap) {
    Policy usual = world.host(hub).policy;
    var lending =
        new Policy.Lending(true, draining, budget, In.MAX_CENTS, List.of(), unarmedCap, 1800);
    var policy = new Policy(usual.trading(), lending, usual.rebalancing(), usual.trustLimits());
    done(clients.ask(hub, new Command.SetPolicy(policy)));
  }

  /** The hub will neither renew nor extend any lease that it has. */
  void declineRenewals(int hub) {
    world
        .host(hub)
        .leases()
        .forEach(lease -> clients.ask(hub, new Command.DeclineRenewal(lease.address())));
  }

  /** Signs with the keys of the path from a position on. The ends' mandates allow any deadline. */
  SignedLease signed(LeaseTerms terms, LeaseVersion version, int from) {
    SignedLease signed = new SignedLease(version, List.of());
    for (int position = terms.hubs() + 1; position >= from; position--) {
      boolean isEnd = position == 0 || position > terms.hubs();
      Mandate mandate =
          isEnd && version.mandated() ? new Mandate(0, LeaseVersion.MAX_HEIGHT) : null;
      Hash digest =
          SignedLease.digest(world.network.id(), terms.address(), version, position, mandate);
      signed = signed.and(Stamps.keyOf(terms.parties().get(position)).sign(digest), mandate);
    }
    return signed;
  }

  void restart(int account) {
    world.host(account).kill();
    world.host(account).start();
  }

  void assertEveryChannelIsOpen() {
    assertThat(world.chain.channels()).allMatch(Status.Channel::isUsable);
  }

  void awaitTheEnd() {
    new CashOut(world, clients).awaitTheEnd();
  }

  /** Cashes out, and fails unless every party has exactly what it is owed. */
  void audit() {
    schedule.finish();
  }

  /** Alice asks for a running balance, and lets her node go round a hub whatever that costs. */
  Clients.Request askToOpenAtAnyPrice(int peer, Route route, Amounts stakes, long blocks) {
    var terms = new BalanceTerms(stakes, world.height() + blocks).toBlob();
    var scope = new Ask.Scope(0, 0, Policy.DEFAULT.trading().dearestPathPpm());
    return clients.ask(ALICE, new Command.Open(peer, BalanceRules.NAME, terms, "", route, scope));
  }
}
