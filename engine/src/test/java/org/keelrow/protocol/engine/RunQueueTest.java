package org.keelrow.protocol.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RunQueueTest {
  private static final long MS = 1_000_000;
  private static final long RUN_NANOS = MS / 10;

  /** A run takes one input, or one part of the backlog. */
  private static final class Fake extends RunQueue.Member {
    int inputs;
    int backlog;
    boolean onLedger;
    boolean handingOff;
    boolean repaying;

    @Override
    boolean hasInput() {
      return inputs > 0;
    }

    @Override
    boolean hasBacklog() {
      return backlog > 0;
    }

    @Override
    boolean hasLedgerWork() {
      return onLedger;
    }

    @Override
    boolean isRepaying() {
      return repaying && backlog > 0;
    }

    @Override
    boolean isHandingOff() {
      return handingOff;
    }
  }

  private long now;
  private boolean congested;
  private final List<Fake> ran = new ArrayList<>();
  private final RunQueue<Fake> queue = new RunQueue<>(this::run, () -> now, () -> congested);

  @Test
  void aBacklogGetsAllTheTimeThatIsToSpare() {
    withBacklog(1000, true);
    while (queue.hasBacklog()) {
      queue.turn(true);
    }
    assertThat(now).isEqualTo(1000 * RUN_NANOS);
  }

  @Test
  void aRequestDoesNotWaitForAThousandBacklogs() {
    for (int i = 0; i < 1000; i++) {
      withBacklog(10, true);
    }
    for (int i = 0; i < 100; i++) {
      queue.turn(true);
    }
    ran.clear();
    Fake trader = withInput(1);
    queue.turn(false);
    assertThat(ran.getFirst()).isSameAs(trader);
  }

  @Test
  void endlessInputLeavesTheBacklogAThirdOfTheTime() {
    Fake hub = withBacklog(1_000_000, true);
    for (int i = 0; i < 50; i++) {
      withInput(1_000_000);
    }
    while (now < 3000 * MS) {
      queue.turn(false);
    }
    assertThat(1_000_000 - hub.backlog).isBetween(9_900, 10_100);
  }

  @Test
  void repaymentsThatAreLateLeaveEndlessInputAFifth() {
    Fake payer = repaying(1_000_000);
    Fake trader = withInput(1_000_000);
    runFor(RunQueue.LATE_NANOS);
    assertThat(1_000_000 - payer.backlog).isBetween(13_100, 13_500);

    int repayments = payer.backlog;
    int inputs = trader.inputs;
    runFor(1000 * MS);
    assertThat(repayments - payer.backlog).isBetween(7_900, 8_100);
    assertThat(inputs - trader.inputs).isBetween(1_900, 2_100);
  }

  @Test
  void repaymentsThatKeepUpWithTheirBlocksNeverGetMoreThanAThird() {
    Fake trader = withInput(1_000_000);
    for (int block = 0; block < 10; block++) {
      repaying(5000);
      int inputs = trader.inputs;
      runFor(1000 * MS);
      assertThat(inputs - trader.inputs).isGreaterThan(6_000);
      runFor(1000 * MS);
    }
  }

  @Test
  void partiesThatEachKeepUpGetAThirdThoughTheirShardNeverRests() {
    Fake trader = withInput(1_000_000);
    repaying(1000);
    for (int second = 0; second < 20; second++) {
      repaying(3333);
      int inputs = trader.inputs;
      runFor(1000 * MS);
      assertThat(inputs - trader.inputs).isGreaterThan(6_000);
    }
  }

  @Test
  void afterOneLatePartyAllRepaymentsGoFirstUntilNoneIsLeft() {
    for (int i = 0; i < 400; i++) {
      repaying(40);
    }
    Fake trader = withInput(1_000_000);
    runFor(RunQueue.LATE_NANOS);
    Fake newcomer = repaying(20_000);
    for (int second = 0; second < 2; second++) {
      int inputs = trader.inputs;
      runFor(1000 * MS);
      assertThat(inputs - trader.inputs).isBetween(1_900, 2_100);
    }

    runFor(2000 * MS);
    assertThat(newcomer.backlog).isZero();
    repaying(20_000);
    int inputs = trader.inputs;
    runFor(1000 * MS);
    assertThat(inputs - trader.inputs).isGreaterThan(6_000);
  }

  @Test
  void choresGiveWayToRepaymentsForSecondsButNotForEver() {
    repaying(1_000_000);
    Fake sweeper = withBacklog(1, false);
    while (sweeper.backlog > 0) {
      queue.turn(true);
    }
    assertThat(now).isBetween(RunQueue.LATE_NANOS, RunQueue.LATE_NANOS + RunQueue.TURN_NANOS);
  }

  @Test
  void aPartyWhoseChoresWerePutOffAnswersTheLedgerAtOnce() {
    repaying(1_000_000);
    Fake sweeper = withBacklog(1, false);
    sweeper.onLedger = true;
    queue.offer(sweeper);
    queue.turn(true);
    assertThat(sweeper.backlog).isZero();
  }

  private Fake repaying(int runs) {
    Fake payer = withBacklog(runs, true);
    payer.repaying = true;
    queue.offer(payer);
    return payer;
  }

  private void runFor(long nanos) {
    for (long end = now + nanos; now < end; ) {
      queue.turn(false);
    }
  }

  @Test
  void alsoWhenTheInputHasALongWait() {
    Fake hub = withBacklog(1_000_000, true);
    for (int i = 0; i < 2000; i++) {
      withInput(1_000_000);
      now += RUN_NANOS;
    }
    for (long end = now + 30_000 * MS; now < end; ) {
      queue.turn(false);
    }
    assertThat(1_000_000 - hub.backlog).isBetween(97_000, 101_000);
  }

  @Test
  void workOnLeasesGoesFirstButDoesNotShutTheRestOut() {
    Fake sweeper = withBacklog(1, false);
    withBacklog(1_000_000, true);
    while (sweeper.backlog > 0) {
      queue.turn(true);
    }
    assertThat(now).isBetween(RunQueue.SLACK_NANOS, RunQueue.SLACK_NANOS + RunQueue.TURN_NANOS);
  }

  @Test
  void aPartyThatIsHandingOffDoesNotTakeTurnsWithThoseThatHaveStatuses() {
    for (int i = 0; i < 20; i++) {
      withBacklog(1_000_000, true);
    }
    Fake sender = new Fake();
    sender.backlog = 100;
    sender.onLedger = true;
    sender.handingOff = true;
    queue.offer(sender);
    while (sender.backlog > 0) {
      queue.turn(true);
    }
    assertThat(now).isLessThanOrEqualTo(100 * RUN_NANOS + RunQueue.TURN_NANOS);
  }

  @Test
  void oneSenderFinishesItsHandOffsBeforeTheNextBegins() {
    List<Fake> senders = List.of(new Fake(), new Fake());
    for (Fake sender : senders) {
      sender.backlog = 100;
      sender.handingOff = true;
      queue.offer(sender);
      now++;
    }
    while (queue.hasBacklog()) {
      queue.turn(true);
    }
    assertThat(ran.indexOf(senders.getLast())).isEqualTo(100);
  }

  @Test
  void aCongestedLogHoldsBackTheBacklogAndNoRequest() {
    Fake hub = withBacklog(10, true);
    Fake trader = withInput(1);
    congested = true;

    queue.turn(true);

    assertThat(ran).containsExactly(trader);
    assertThat(queue.hasBacklog()).isFalse();

    congested = false;
    queue.turn(true);

    assertThat(hub.backlog).isZero();
  }

  @Test
  void aTurnEndsWithItsBudget() {
    for (int i = 0; i < 100; i++) {
      withInput(1);
    }
    queue.turn(false);
    assertThat(queue.hasInput()).isTrue();
    assertThat(now).isEqualTo(RunQueue.TURN_NANOS);
  }

  @Test
  void aPartysStrideFollowsWhatItsStepsCost() {
    Stride stride = new Stride();
    for (int i = 0; i < 20; i++) {
      stride.onFlush(stride.steps() * 10_000L, true);
    }
    assertThat(stride.steps()).isBetween(150, 300);
    for (int i = 0; i < 20; i++) {
      stride.onFlush(stride.steps() * MS, true);
    }
    assertThat(stride.steps()).isEqualTo(Stride.FEWEST);
  }

  private Fake withBacklog(int parts, boolean onLedger) {
    Fake party = new Fake();
    party.backlog = parts;
    party.onLedger = onLedger;
    queue.offer(party);
    return party;
  }

  private Fake withInput(int inputs) {
    Fake party = new Fake();
    party.inputs = inputs;
    queue.offer(party);
    return party;
  }

  private void run(Fake party, boolean backlog) {
    now += RUN_NANOS;
    ran.add(party);
    if (backlog) {
      party.backlog--;
    } else {
      party.inputs--;
    }
    queue.offer(party);
  }
}
