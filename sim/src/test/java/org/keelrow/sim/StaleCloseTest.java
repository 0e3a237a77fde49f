package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.STAKE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.ChannelView;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.MerkleTree;
import org.keelrow.protocol.doc.Proxy;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.message.Change;
import org.keelrow.protocol.message.ChannelMessage;
import org.keelrow.protocol.message.Proposal;

/**
 * An end's channel closes at a version from before its proxy, because nobody answered in the
 * window. What the end is told is held against its account on the ledger.
 */
class StaleCloseTest {
  /** One end is its channel's first side, which is paid first, and the other is its second. */
  private final Scene scene =
      LongStream.range(1, 100)
          .mapToObj(Scene::new)
          .filter(one -> one.channel(ALICE, PATH.get(ALICE)).first() == ALICE)
          .filter(one -> one.channel(BOB, PATH.get(BOB)).second() == BOB)
          .findFirst()
          .orElseThrow();

  @ParameterizedTest
  @ValueSource(ints = {ALICE, BOB})
  void aSettledContractPaysOnlyTheStakeThatCameBack(int end) {
    Hash contract = scene.open(2 * LEASE);
    scene.world.run(LEASE);
    long before = gross(end);
    settleAndCloseAt(end, contract, null);

    assertThat(gross(end) - before).isEqualTo(deposit(end));
    assertEndedWith(end, contract, STAKE);
    assertThat(events(end, Event.Kind.PROXY_PAID))
        .singleElement()
        .matches(event -> event.amount() == STAKE && event.text().equals(Event.STALE));
    assertThat(events(end, Event.Kind.INTEREST).stream().anyMatch(event -> event.interest() < 0))
        .isEqualTo(end == ALICE);
    assertThat(events(end).stream().mapToLong(Event::interest).sum()).isZero();
  }

  /** The older proxy keeps the channel from emptying, and says nothing about the newer. */
  @ParameterizedTest
  @ValueSource(ints = {ALICE, BOB})
  void aProxyInTheStaleVersionDoesNotHoldUpALaterOne(int end) {
    Hash older = scene.open(2 * LEASE);
    scene.world.run(1);
    Cosigned<ChannelVersion> stale = channel(end).signed();
    Hash newer = scene.open(2 * LEASE);
    scene.restart(end);
    stopChannelMessages(end);
    scene.done(scene.clients.ask(ALICE, new Command.Settle(older, 0L)));
    settleAndCloseAt(end, newer, stale);

    assertThat(scene.view(end, older).phase()).isEqualTo(ContractView.Phase.SETTLED);
    assertThat(channel(end).status().holds()).isGreaterThanOrEqualTo(2 * STAKE);
    assertEndedWith(end, newer, STAKE);
  }

  /** The pot takes money that the stale version gives to the channel's second side. */
  @ParameterizedTest
  @ValueSource(ints = {ALICE, BOB})
  void whatAHandOffTookFromTheFreeBalancesIsWrittenOff(int end) {
    Hash contract = scene.open(4 * WINDOW);
    scene.world.run(1);
    long before = gross(end);
    LeaseView lease = scene.world.host(end).leases().getFirst();
    claimUnanswered(end, null);
    scene.world.run(LEASE);
    scene.restart(end);
    scene.world.run(LEASE);

    assertThat(requireNonNull(scene.world.chain.ledger.lease(lease.address())).potPaid())
        .isNotNull();
    assertThat(channel(end).status().owed().total()).isEqualTo(2 * STAKE);
    assertEndedWith(end, contract, STAKE);
    long told =
        events(end, Event.Kind.CHANNEL_CLOSED, Event.Kind.PROXY_PAID, Event.Kind.POT_PAID).stream()
            .mapToLong(Event::amount)
            .sum();
    long reserve = lease.locked() - STAKE;
    assertThat(told + reserve).isEqualTo(gross(end) - before);
    assertThat(channel(end).proxies()).isZero();
    assertThat(channel(end).owed()).isZero();
  }

  @Test
  void aWriteOffIsDatedAsIfTheNodeHadNotBeenOff() {
    scene.open(4 * WINDOW);
    scene.world.run(1);
    claimUnanswered(BOB, null);
    assertThat(scene.world.runUntil(LEASE, () -> channel(BOB).status().closed())).isTrue();
    scene.world.host(BOB).kill();
    scene.world.run(2 * LEASE);
    long back = scene.world.height();
    scene.world.host(BOB).start();
    scene.world.run(2 * LEASE);

    assertThat(events(BOB))
        .filteredOn(event -> event.text().equals(Event.UNPAID))
        .isNotEmpty()
        .allMatch(event -> event.height() < back);
  }

  enum Absence {
    NONE,
    KILLED,
    PAUSED,
    RESTARTING
  }

  @ParameterizedTest
  @EnumSource
  void aStaleCloseIsBookedInBlocksThatTheLedgerDecides(Absence absence) {
    scene.open(4 * WINDOW);
    scene.world.run(1);
    int id = channel(BOB).status().id();
    Hash lease = scene.world.host(BOB).leases().getFirst().address();
    List<Long> closed = new ArrayList<>();
    List<Long> decided = new ArrayList<>();
    scene.world.chain.watchers.add(
        block -> {
          for (Status status : block.statuses()) {
            if (status instanceof Status.Channel one && one.id() == id && one.closed()) {
              closed.add(block.height());
            } else if (status instanceof Status.Lease one
                && one.address().equals(lease)
                && one.verdict() != null) {
              decided.add(block.height());
            }
          }
        });
    claimUnanswered(BOB, null);
    scene.world.run(3);
    Host bob = scene.world.host(BOB);
    if (absence == Absence.KILLED) {
      bob.kill();
    } else if (absence == Absence.PAUSED) {
      bob.getsEveryBlock = true;
      bob.feedFrozenUntil = scene.world.clock.now() + LEASE * Clock.BLOCK;
    }
    for (int block = 0; block < LEASE; block += 3) {
      scene.world.run(3);
      if (absence == Absence.RESTARTING) {
        scene.restart(BOB);
      }
    }
    bob.start();
    scene.world.run(LEASE);

    assertThat(events(BOB, Event.Kind.PROXY_PAID))
        .map(Event::height)
        .containsExactly(Math.max(closed.getFirst(), decided.getFirst()));
    assertThat(events(BOB, Event.Kind.CHANNEL_CLOSED))
        .map(Event::height)
        .containsExactly(closed.getFirst(), closed.getLast() + 2 * WINDOW);
  }

  /** The later lease's pot empties the channel, so the earlier proxy is written off. */
  @Test
  void aProxyThatTheNeighbourHasPaidAfterItsWriteOffIsNotWrittenOffAgain() {
    int hub = PATH.getFirst();
    Hash older = scene.open(4 * LEASE);
    scene.world.run(1);
    Cosigned<ChannelVersion> stale = channel(ALICE).signed();
    LeaseView lease = scene.world.host(ALICE).leases().getFirst();
    Amounts larger = new Amounts(2 * STAKE, 2 * STAKE);
    scene.done(scene.askToOpen(ALICE, new Route(PATH, 0, 0, true), larger, 4 * LEASE));
    settleAndCloseAt(ALICE, older, stale);
    long told = events(ALICE, Event.Kind.CHANNEL_CLOSED).size();
    assertThat(events(ALICE, Event.Kind.PROXY_PAID))
        .anyMatch(
            event -> event.subject().equals(lease.address()) && event.text().equals(Event.UNPAID));

    MerkleTree tree = new MerkleTree();
    Proxy proxy = requireNonNull(lease.right());
    tree.load(0, proxy.leaf());
    tree.rehash();
    Item pay =
        new Item.PayProxy(channel(ALICE).status().id(), new Item.Proven(proxy, tree.proof(0)));
    assertThat(scene.world.chain.submitNow(hub, pay)).isNull();
    scene.world.run(LEASE);

    assertThat(requireNonNull(scene.world.chain.ledger.lease(lease.address())).hasPaid(0)).isTrue();
    assertThat(events(ALICE, Event.Kind.CHANNEL_CLOSED)).hasSize((int) told);
  }

  /** The proxy is then in a version below the one that added it, and its stake is not back. */
  @Test
  void aCrossedProposalThatStandsIsNotTakenToLackTheProxy() {
    Crossed crossed = openAcrossBobsOpen();
    Hash contract = crossed.contract();
    settleAndCloseAt(ALICE, contract, crossed.version());

    assertThat(channel(ALICE).status().shown()).isEqualTo(1);
    assertThat(scene.view(ALICE, contract).phase()).isEqualTo(ContractView.Phase.SETTLED);
    Hash lease = scene.view(ALICE, contract).version().lease();
    assertThat(requireNonNull(scene.world.host(ALICE).views().lease(lease)).status())
        .matches(status -> requireNonNull(status).verdict() != null);
  }

  /** A later lease's pot empties the channel, and takes the stake of that proposal with it. */
  @Test
  void theStakeInACrossedProposalThatStandsIsNotBookedAsReturned() {
    Crossed crossed = openAcrossBobsOpen();
    Hash lease = scene.view(ALICE, crossed.contract()).version().lease();
    Amounts larger = new Amounts(2 * STAKE, 2 * STAKE);
    scene.done(scene.askToOpen(ALICE, new Route(PATH, 0, 0, true), larger, 4 * LEASE));
    settleAndCloseAt(ALICE, crossed.contract(), crossed.version());

    assertThat(channel(ALICE).status().holds()).isZero();
    assertThat(requireNonNull(scene.world.chain.ledger.lease(lease)).hasPaid(0)).isFalse();
    assertThat(events(ALICE, Event.Kind.PROXY_PAID))
        .filteredOn(event -> event.subject().equals(lease))
        .map(Event::amount, Event::text)
        .containsExactly(tuple(0L, Event.UNPAID));
  }

  /** The last end has proposed this proxy for its hub. */
  @Test
  void anInboundLeaseIsNotTakenToBeMissingFromACrossedProposalThatStands() {
    int hub = PATH.getFirst();
    List<Proposal<ChannelVersion, Change>> crossed = new ArrayList<>();
    scene.world.wires.gates.add(
        letter -> {
          if (!(letter.message() instanceof ChannelMessage.Propose(_, var proposal))) {
            return true;
          }
          return letter.from() == ALICE
              ? proposal.version().number() > 1 || !crossed.add(proposal)
              : letter.to() != ALICE || !crossed.isEmpty();
        });
    Clients.Request inbound = openFrom(BOB);
    scene.world.run(1);
    scene.done(openFrom(ALICE));
    Hash lease = scene.view(ALICE, scene.done(inbound).contract()).version().lease();
    var both = crossed.getFirst();
    assertThat(both.changes()).map(Change::lease).hasSize(2).contains(lease);
    Signature hubs = Stamps.keyOf(hub).sign(both.version().digest(scene.world.network.id()));
    settleAndCloseAt(
        ALICE, inbound.contract(), Cosigned.of(both.version(), Side.FIRST, both.signature(), hubs));

    assertThat(channel(ALICE).status().shown()).isOne();
    assertThat(requireNonNull(scene.world.chain.ledger.lease(lease)).verdict()).isNotNull();
    assertThat(events(ALICE, Event.Kind.PROXY_PAID))
        .noneMatch(event -> event.subject().equals(lease) && event.text().equals(Event.STALE));
  }

  /**
   * The hub dies before it hears that its proposal was accepted, so it holds the version before.
   */
  @Test
  void aCheatIsToldWhichVersionStoodWhenTheAnswerLacksItsLastProxy() {
    Hash older = scene.open(2 * LEASE);
    scene.world.run(1);
    long stands = channel(BOB).version().number();
    long freeThen = channel(BOB).free();
    long before = gross(BOB) + scene.world.chain.balance(BOB).bondsLost();
    Hash torn = openUntilOnlyBobHoldsTheVersion();
    long own = channel(BOB).version().number();
    assertThat(own).isGreaterThan(stands);
    bobAnswersNothing();
    int id = channel(BOB).status().id();
    assertThat(scene.world.chain.submitNow(BOB, new Item.ClaimChannel(id, null))).isNull();
    scene.world.run(5 * WINDOW);

    assertThat(channel(BOB).status().shown()).isEqualTo(stands);
    assertThat(events(BOB, Event.Kind.PROXY_PAID))
        .filteredOn(event -> event.subject().equals(torn))
        .singleElement()
        .matches(event -> event.amount() == STAKE && event.text().equals(Event.STALE));
    assertThat(requireNonNull(scene.world.chain.ledger.lease(torn)).hasPaid(2)).isFalse();
    assertThat(scene.view(BOB, older).phase()).isNotEqualTo(ContractView.Phase.ENDED);
    assertThat(gross(BOB) + scene.world.chain.balance(BOB).bondsLost() - before)
        .isEqualTo(freeThen);
    assertThat(channel(BOB).reason())
        .isEqualTo(
            "this party claimed it with the stale version 0; version %d stood, and not its own %d",
            stands, own);
  }

  @Test
  void anHonestClaimMakesTheVersionStandThatTheDeadHubNeverSawComplete() {
    scene.open(2 * LEASE);
    scene.world.run(1);
    Hash torn = openUntilOnlyBobHoldsTheVersion();
    long own = channel(BOB).version().number();
    int id = channel(BOB).status().id();
    scene.done(scene.clients.ask(BOB, new Command.CloseChannel(id, "")));
    scene.world.run(5 * WINDOW);

    assertThat(channel(BOB).status().shown()).isEqualTo(own);
    assertThat(requireNonNull(scene.world.chain.ledger.lease(torn)).hasPaid(2)).isTrue();
    assertThat(channel(BOB).reason()).isEqualTo("this party chose to close it");
  }

  @Test
  void aPartyThatMissedTheClaimIsNotToldThatItShowedTheAnswersVersion() {
    scene.open(2 * LEASE);
    scene.world.run(1);
    long answered = channel(BOB).version().number();
    bobAnswersNothing();
    openUntilOnlyBobHoldsTheVersion();
    int id = channel(BOB).status().id();
    scene.world.host(BOB).kill();
    assertThat(scene.world.chain.submitNow(BOB, new Item.ClaimChannel(id, null))).isNull();
    scene.world.run(WINDOW - 1);
    scene.world.host(BOB).start();
    scene.world.run(1);

    assertThat(channel(BOB).reason())
        .contains("claimed it, and the ledger then showed the stale version " + answered);
  }

  private void bobAnswersNothing() {
    scene.world.host(BOB).answers = false;
    scene.world.host(BOB).keepers.watching = false;
  }

  /** Alice's contract, and her crossed proposal of its proxy as her hub could show it. */
  private record Crossed(Hash contract, Cosigned<ChannelVersion> version) {}

  private Crossed openAcrossBobsOpen() {
    List<Proposal<ChannelVersion, Change>> crossed = new ArrayList<>();
    scene.world.wires.gates.add(
        letter ->
            !(letter.from() == ALICE
                && letter.message() instanceof ChannelMessage.Propose propose
                && propose.proposal().version().number() == 1
                && crossed.add(propose.proposal())));
    Clients.Request open = openFrom(ALICE);
    scene.done(openFrom(BOB));
    Hash contract = scene.done(open).contract();
    ChannelVersion version = crossed.getFirst().version();
    Signature hubs = Stamps.keyOf(PATH.getFirst()).sign(version.digest(scene.world.network.id()));
    return new Crossed(
        contract, Cosigned.of(version, Side.FIRST, crossed.getFirst().signature(), hubs));
  }

  /** Returns the lease. Bob's hub is dead afterwards. */
  private Hash openUntilOnlyBobHoldsTheVersion() {
    List<Hash> known = scene.world.host(BOB).leases().stream().map(LeaseView::address).toList();
    scene.world.wires.gates.add(letter -> letter.from() != BOB || letter.to() != PATH.getLast());
    openFrom(ALICE);
    assertThat(scene.world.runUntil(WINDOW, () -> channel(BOB).proxies() > known.size())).isTrue();
    scene.world.host(PATH.getLast()).kill();
    return scene.world.host(BOB).leases().stream()
        .map(LeaseView::address)
        .filter(lease -> !known.contains(lease))
        .findAny()
        .orElseThrow();
  }

  private Clients.Request openFrom(int end) {
    Route route = Route.via(end == ALICE ? PATH : PATH.reversed());
    return scene.askToOpen(end, route, new Amounts(STAKE, STAKE), 2 * LEASE);
  }

  private void settleAndCloseAt(int end, Hash contract, @Nullable Cosigned<ChannelVersion> stale) {
    stopChannelMessages(end);
    scene.done(scene.clients.ask(ALICE, new Command.Settle(contract, STAKE / 2)));
    scene.world.run(2);
    claimUnanswered(end, stale);
    scene.world.run(LEASE);
  }

  private void stopChannelMessages(int end) {
    scene.world.wires.gates.add(
        letter ->
            !(letter.message() instanceof ChannelMessage)
                || (letter.from() != end && letter.to() != end));
  }

  private void claimUnanswered(int end, @Nullable Cosigned<ChannelVersion> stale) {
    for (int party : List.of(end, PATH.get(end))) {
      scene.world.host(party).answers = false;
      scene.world.host(party).keepers.watching = false;
    }
    int id = channel(end).status().id();
    assertThat(scene.world.chain.submitNow(PATH.get(end), new Item.ClaimChannel(id, stale)))
        .isNull();
  }

  private void assertEndedWith(int end, Hash contract, long payout) {
    assertThat(scene.view(end, contract).phase()).isEqualTo(ContractView.Phase.ENDED);
    assertThat(scene.view(end, contract).payout()).isEqualTo(payout);
    assertThat(events(end, Event.Kind.CONTRACT_ENDED))
        .filteredOn(event -> event.subject().equals(contract))
        .extracting(Event::amount)
        .containsExactly(payout);
  }

  private long gross(int account) {
    Status.Balance balance = scene.world.chain.balance(account);
    return balance.free() + balance.bonded() + balance.feesPaid();
  }

  private long deposit(int end) {
    return channel(end).status().deposited().of(channel(end).side());
  }

  private ChannelView channel(int end) {
    int id = scene.channel(end, PATH.get(end)).id();
    return requireNonNull(scene.world.host(end).views().channel(id));
  }

  private List<Event> events(int account, Event.Kind... kinds) {
    List<Event> all = new ArrayList<>();
    scene.world.host(account).views().events(0, all::add);
    all.removeIf(event -> kinds.length > 0 && !List.of(kinds).contains(event.kind()));
    return all;
  }
}
