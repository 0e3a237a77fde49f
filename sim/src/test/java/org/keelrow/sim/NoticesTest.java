package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.SPARE_HUB;
import static org.keelrow.sim.Scene.STAKE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.message.Proposal;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.rules.ForwardOperation;

/** Keepers keep promise 10 for an end that is off, and one that lies can do no harm by that. */
class NoticesTest {
  private static final int LIFE = 60 * WINDOW;
  private static final int BOUND = 5 * WINDOW + 3;
  private static final Route SPARE_PATH = Route.via(List.of(SPARE_HUB));

  private final Scene scene = new Scene(1, 40, false, 240 * WINDOW);
  private final World world = scene.world;
  private Predicate<Wires.Letter> isLost = _ -> false;

  NoticesTest() {
    world.wires.gates.add(letter -> !isLost.test(letter));
  }

  @Test
  void aWithheldStepIsDecidedWhileItsSignerIsOff() {
    Hash contract = scene.open(LIFE);
    isLost = letter -> letter.message() instanceof ContractMessage.Propose;
    Clients.Request payment = scene.pay(ALICE, contract, 500);
    switchOffFor(BOUND);

    assertThat(world.chain.claimOn(contract)).isNotNull().matches(Status.Contract::isFrozen);
    wake();
    assertThat(scene.ended(payment).outcome).isInstanceOf(Reply.Failed.class);
    audit();
  }

  @Test
  void aStepThatWasAcceptedStandsWithNoFreezeThoughTheAcceptanceNeverComes() {
    Hash contract = scene.open(LIFE);
    isLost = letter -> letter.message() instanceof ContractMessage.Accept;
    Clients.Request payment = scene.pay(ALICE, contract, 500);
    switchOffFor(BOUND);
    wake();

    scene.done(payment);
    assertThat(world.chain.claimOn(contract)).isNull();
    scene.done(scene.clients.ask(ALICE, new Command.Freeze(contract)));
    isLost = _ -> false;
    audit();
    assertThat(scene.view(BOB, contract).payout()).isEqualTo(STAKE + 500);
  }

  @ParameterizedTest
  @ValueSource(classes = {ContractMessage.Accept.class, ContractMessage.Propose.class})
  void theInterestStopsAfterASettlementThoughBothEndsAreOff(Class<?> lost) {
    assertTheInterestStops(lost);
  }

  @Test
  void theInterestStopsThoughTheHubsMissedTheClose() {
    assertTheInterestStops(LeaseMessage.class);
  }

  private void assertTheInterestStops(Class<?> lost) {
    Hash contract = scene.open(LIFE);
    Hash lease = scene.view(ALICE, contract).version().lease();
    world.run(WINDOW);
    isLost = letter -> lost.isInstance(letter.message());
    scene.clients.ask(ALICE, new Command.Settle(contract, 0L));
    switchOffFor(lost == LeaseMessage.class ? BOUND : BOUND + WINDOW + 2);

    assertThat(isHandedOff(lease)).isTrue();
    isLost = _ -> false;
    wake();
    scene.awaitTheEnd();
    scene.assertEveryChannelIsOpen();
    audit();
  }

  @Test
  void onlyTheOldLeaseOfAnAcceptedMoveIsHandedOff() {
    Hash contract = scene.open(LIFE);
    Hash old = scene.view(ALICE, contract).version().lease();
    isLost = letter -> letter.message() instanceof ContractMessage.Accept;
    scene.clients.ask(ALICE, new Command.Reroute(contract, SPARE_PATH));
    world.chain.heldUp = sender -> sender == BOB;
    switchOffFor(16 * WINDOW);

    assertThat(scene.view(ALICE, contract).leases())
        .hasSize(2)
        .filteredOn(this::isHandedOff)
        .containsExactly(old);
    assertThat(world.chain.claimOn(contract)).isNull();
    world.chain.heldUp = _ -> false;
    isLost = _ -> false;
    wake();
    audit();
  }

  @Test
  void theLeaseOfAMoveThatWaitsBehindAMarkStopsEarning() {
    Hash contract = scene.openForward(LIFE);
    askToMoveBehindAMark(contract);
    switchOffFor(16 * WINDOW);

    assertThat(scene.view(ALICE, contract).leases())
        .map(this::isHandedOff)
        .containsExactly(false, true);
    assertThat(world.chain.claimOn(contract)).isNull();
    isLost = _ -> false;
    wake();
    audit();
  }

  @Test
  void staleNoticesOfAMoveThatFailedUnsignedStopNothing() {
    sendStaleNoticesOfAMoveThatWaited(true);
  }

  @Test
  void norDoThoseOfOneThatWasSignedLater() {
    sendStaleNoticesOfAMoveThatWaited(false);
  }

  private void sendStaleNoticesOfAMoveThatWaited(boolean fails) {
    Hash contract = scene.openForward(LIFE);
    Clients.Request move = askToMoveBehindAMark(contract);
    world.run(1);
    if (!fails) {
      isLost = _ -> false;
    }
    assertThat(scene.ended(move).outcome instanceof Reply.Failed).isEqualTo(fails);
    world.chain.watchers.add(_ -> world.host(ALICE).keepers.notices.secondAllEverSeen());
    world.run(20 * WINDOW);

    assertThat(world.chain.ledger.contract(contract)).isNotNull();
    assertNobodyHeardOfADispute();
    assertThat(isHandedOff(scene.view(ALICE, contract).version().lease())).isFalse();
    assertThat(world.chain.balance(ALICE).feesPaid()).isLessThanOrEqualTo(4);
    isLost = _ -> false;
    audit();
  }

  @Test
  void aNoticeThatHasNoAnswerCostsTheOtherEndNoClaim() {
    Hash contract = scene.open(LIFE);
    world.host(BOB).kill();
    giveNotice(BOB, contract, 9);
    while (world.chain.claimOn(contract) == null) {
      assertThat(world.chain.balance(ALICE).bonded()).isZero();
      world.run(1);
    }
    assertThat(world.chain.claimOn(contract)).matches(Status.Contract::isFrozen);
    assertThat(world.chain.balance(ALICE).feesPaid()).isZero();
    wake();
    audit();
  }

  @Test
  void anEndSignsNothingUnderANoticeThatItCannotAnswer() {
    proposeUnderANotice(false);
  }

  @Test
  void norOnceItHasRestartedInThatWindow() {
    proposeUnderANotice(true);
  }

  private void proposeUnderANotice(boolean restarts) {
    Hash contract = scene.open(LIFE);
    long held = scene.view(ALICE, contract).version().number();
    world.host(BOB).kill();
    giveNotice(BOB, contract, 9);
    world.run(2);
    if (restarts) {
      scene.restart(ALICE);
    }
    ContractVersion was = scene.view(ALICE, contract).version();
    var next = new ContractVersion(contract, held + 1, held, was.lease(), false, 0, was.state());
    var signature = Stamps.keyOf(BOB).sign(next.digest(world.network.id()));
    world.run(1);
    world.wires.deliver(
        new Wires.Letter(
            BOB,
            ALICE,
            new ContractMessage.Propose(0, new Proposal<>(next, List.of(), signature))));
    world.run(1);
    assertThat(scene.view(ALICE, contract).version()).isEqualTo(was);
  }

  @Test
  void anEndThatReadsALapsedNoticeLateGoesOn() {
    Hash contract = scene.open(LIFE);
    world.host(ALICE).getsEveryBlock = true;
    world.host(ALICE).keepers.watching = false;
    world.host(BOB).keepers.watching = false;
    world.host(BOB).kill();
    world.host(ALICE).pause((WINDOW / 2 + 1) * Clock.BLOCK);
    giveNotice(BOB, contract, 1);
    world.run(2 * WINDOW);
    wake();
    scene.done(scene.pay(ALICE, contract, 500));
    assertNobodyHeardOfADispute();
    assertThat(world.chain.balance(ALICE).feesPaid()).isZero();
    audit();
  }

  @Test
  void noticesThatAwaitNothingKeepNoOtherOut() {
    Hash contract = scene.open(LIFE);
    giveNotice(BOB, contract, 0);
    world.run(2);
    scene.done(scene.pay(ALICE, contract, 500));
    assertThat(world.chain.ledger.contract(contract)).matches(status -> status.window() != null);
    giveNotice(ALICE, contract, 99);
    switchOffFor(WINDOW + 1);
    assertThat(world.chain.claimOn(contract)).isNotNull().matches(Status.Contract::isFrozen);
    wake();
    audit();
  }

  @Test
  void aChainOfInquiriesKeepsOutNoNoticeOnALease() {
    Hash contract = scene.openForward(LIFE);
    askToMoveBehindAMark(contract);
    switchOffFor(1);
    var terms = scene.view(BOB, contract).terms();
    world.chain.watchers.add(
        _ ->
            world.chain.submitNow(
                BOB, new Item.ContractNotice(terms, null, Item.ContractNotice.INQUIRY, dueNow())));
    world.run(17 * WINDOW);

    assertThat(scene.view(ALICE, contract).leases())
        .map(this::isHandedOff)
        .containsExactly(false, true);
  }

  @Test
  void anOldVersionThatCutsAnInquiryShortGetsNoBackingLeaseHandedOff() {
    answerFirstWithAnOldVersion(false);
  }

  @Test
  void norDoesOneThatAnswersTheNoticeOfASignedMove() {
    answerFirstWithAnOldVersion(true);
  }

  /** Stale keepers send a move's notices, and a liar's answer is the first to get into a block. */
  private void answerFirstWithAnOldVersion(boolean wasSigned) {
    Hash contract = scene.open(LIFE);
    scene.done(scene.pay(BOB, contract, 500));
    Answer old = world.defences.of(BOB, contract).lastEntry().getValue();
    scene.done(scene.clients.ask(ALICE, new Command.Reroute(contract, SPARE_PATH)));
    world.run(14 * WINDOW);
    Hash backing = scene.view(ALICE, contract).version().lease();
    var onTheLease =
        new Item.LeaseNotice(
            world.archive.terms(backing),
            wasSigned ? old.rank() : Item.LeaseNotice.ON_INQUIRY,
            dueNow());

    for (int end : List.of(ALICE, BOB)) {
      world.host(end).keepers.watching = false;
      world.host(end).kill();
    }
    if (!wasSigned) {
      giveNotice(ALICE, contract, Item.ContractNotice.INQUIRY);
      world.run(1);
    }
    giveNotice(wasSigned ? ALICE : BOB, contract, old.rank());
    world.run(1);
    assertThat(world.chain.submitNow("a liar", old)).isNull();
    world.run(1);
    world.host(ALICE).start();
    for (int block = 0; block < 3 * WINDOW; block++) {
      world.chain.submitNow(ALICE, onTheLease);
      world.run(1);
    }

    assertThat(isHandedOff(backing)).isFalse();
    assertNobodyHeardOfADispute();
  }

  @Test
  void anEndThatDiesAsItAcceptsASettlementLeavesTheProposerNoChoice() {
    int torn = 0;
    for (int effects = 0; effects < 24; effects++) {
      Scene one = new Scene(1, 40, false, 240 * WINDOW);
      Hash contract = one.open(LIFE);
      one.world.run(WINDOW);
      one.world.chain.heldUp = sender -> sender == ALICE;
      one.world.host(BOB).crashAfter(effects, LIFE * Clock.BLOCK);
      one.clients.ask(ALICE, new Command.Settle(contract, 0L));
      one.world.run(BOUND + 1);
      long settled = one.view(ALICE, contract).version().number();
      if (settled > one.world.defences.highest(BOB, contract)) {
        torn++;
        assertThat(one.world.chain.ledger.contract(contract))
            .isNotNull()
            .matches(status -> status.shown().number() == settled);
      }
    }
    assertThat(torn).isPositive();
  }

  @Test
  void noCrashDuringASettlementLeavesANotice() {
    boolean crashed = true;
    for (int effects = 0; crashed; effects++) {
      Scene one = new Scene(1, 40, false, 240 * WINDOW);
      Hash contract = one.open(LIFE);
      Host alice = one.world.host(ALICE);
      one.world.run(WINDOW);
      alice.crashAfter(effects, Clock.BLOCK);
      one.clients.ask(ALICE, new Command.Settle(contract, 0L));
      one.world.run(3 * WINDOW);
      crashed = !alice.spare();
      assertThat(alice.keepers.notices.saved()).as("after %d effects", effects).isEmpty();
    }
  }

  private Clients.Request askToMoveBehindAMark(Hash contract) {
    isLost = letter -> letter.message() instanceof ContractMessage;
    scene.clients.ask(
        ALICE, new Command.Update(contract, new ForwardOperation.Mark(Scene.PRICE).toBlob()));
    world.run(1);
    return scene.clients.ask(ALICE, new Command.Reroute(contract, SPARE_PATH));
  }

  private void giveNotice(int sender, Hash contract, long awaited) {
    var notice =
        new Item.ContractNotice(scene.view(sender, contract).terms(), null, awaited, dueNow());
    assertThat(world.chain.submitNow(sender, notice)).isNull();
  }

  private Item.Notice.Due dueNow() {
    return new Item.Notice.Due(world.height(), List.of());
  }

  private void assertNobodyHeardOfADispute() {
    for (int end : List.of(ALICE, BOB)) {
      assertThat(world.host(end).events())
          .noneMatch(event -> event.kind() == Event.Kind.CONTRACT_DISPUTED);
    }
  }

  @Test
  void aKeeperThatSendsEveryNoticeInEveryBlockCostsNothing() {
    tradeWhile(LeftNotices::sendAllEverSeen);

    assertThat(scene.transactions()).isZero();
    audit();
  }

  @Test
  void evenASecondKeeperThatMissedEveryWithdrawalStopsNothing() {
    tradeWhile(LeftNotices::secondAllEverSeen);

    assertThat(scene.transactions()).isPositive();
    audit();
  }

  private void tradeWhile(Consumer<LeftNotices> inEachBlock) {
    world.chain.watchers.add(
        _ -> world.hosts.forEach(host -> inEachBlock.accept(host.keepers.notices)));
    Hash contract = scene.open(LIFE);
    for (int block = 0; block < 25 * WINDOW; block++) {
      Clients.Request payment = scene.pay(block % 2, contract, 1);
      world.run(1);
      scene.done(payment);
      if (block == 2 * WINDOW) {
        scene.done(scene.clients.ask(ALICE, new Command.Reroute(contract, SPARE_PATH)));
      }
    }

    assertThat(world.host(ALICE).leases()).noneMatch(lease -> isHandedOff(lease.address()));
    assertNobodyHeardOfADispute();
    for (int end : List.of(ALICE, BOB)) {
      assertThat(world.chain.balance(end).bondsLost()).isZero();
    }
  }

  @Test
  void aContractThatIsAlreadyUnderNoticeIsNotOpened() {
    var rehearsal = new Scene(1, 40, false, 240 * WINDOW);
    long maturity = world.height() + LIFE;
    var terms = rehearsal.view(ALICE, rehearsal.open(LIFE)).terms();
    var notice = new Item.ContractNotice(terms, null, 9, new Item.Notice.Due(0, List.of()));
    assertThat(world.chain.submitNow(BOB, notice)).isNull();
    world.run(2);

    assertThat(scene.ended(scene.askToOpen(maturity - world.height())).outcome)
        .isInstanceOfSatisfying(
            Reply.Failed.class, failed -> assertThat(failed.code()).isEqualTo(Refusal.DISPUTED));
  }

  @Test
  void theThirdEditionTakesNoNotice() {
    var old = new Scene(1, false, SleepTest.PARAMS, List.of(), Chain.BOOK.latest().numbered(3));
    var notice =
        new Item.ContractNotice(
            old.view(ALICE, old.open(LIFE)).terms(), null, 9, new Item.Notice.Due(0, List.of()));

    assertThat(old.world.chain.submitNow(ALICE, notice)).isEqualTo(Refusal.INVALID);
  }

  private boolean isHandedOff(Hash lease) {
    return world.chain.ledger.lease(lease) instanceof Status.Lease status
        && status.verdict() instanceof Verdict.HandedOff;
  }

  private void switchOffFor(int blocks) {
    world.run(1);
    List.of(ALICE, BOB).forEach(end -> world.host(end).kill());
    world.run(blocks);
  }

  private void wake() {
    List.of(ALICE, BOB).forEach(end -> world.host(end).start());
  }

  private void audit() {
    world.run(LIFE);
    scene.audit();
    assertThat(world.hosts).allMatch(host -> host.keepers.notices.saved().isEmpty());
  }
}
