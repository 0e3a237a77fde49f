package org.keelrow.protocol.watch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Mandate;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.store.Alarm;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

class WatchtowerTest {
  private static final int CLAIMANT = 1;
  private static final int VICTIM = 2;
  private static final int HUB = 3;
  private static final Status.Window WINDOW = new Status.Window(CLAIMANT, 100, 130);
  private static final Hash ADDRESS = new Hash(1, 2, 3, 4);
  private static final Signature SIGNATURE = new Signature(new byte[64]);
  private static final LeaseVersion CLOSED = new LeaseVersion.Closed(5, 90, List.of(0L));

  private final Watchtower tower = new Watchtower(Params.DEFAULT);
  private final Map<Blob, List<byte[]>> records = new HashMap<>();
  private final Watchtower.Holdings log = this::values;

  @Test
  void aStaleClaimIsAnsweredAtOnceAndUntilTheLedgerShowsTheAnswer() {
    hold(VICTIM, channel(4, WINDOW), onChannel(9));
    assertThat(block(100, channel(4, WINDOW))).containsExactly(encoded(onChannel(9)));
    assertThat(heightsAnswered(101, 107)).containsExactly(103L, 106L);
    assertThat(block(108, channel(9, WINDOW))).isEmpty();
    assertThat(heightsAnswered(109, 129)).isEmpty();
  }

  @Test
  void itRepeatsInEveryBlockNearTheEndAndStopsWithTheWindow() {
    hold(VICTIM, channel(4, WINDOW), onChannel(9));
    block(121, channel(4, WINDOW));
    assertThat(heightsAnswered(122, 129)).containsExactly(124L, 125L, 126L, 127L, 128L, 129L);
    assertThat(block(130, channel(4, null))).isEmpty();
    assertThat(tower.openDisputes()).isZero();
  }

  @Test
  void aClaimIsAnsweredWithItsSendersRecordsToo() {
    Status contract =
        new Status.Contract(ADDRESS, CLAIMANT, VICTIM, ContractVersion.initial(ADDRESS), WINDOW);
    ContractVersion later = new ContractVersion(ADDRESS, 3, 2, Hash.ZERO, false, 0, Blob.EMPTY);
    Answer answer = new Answer.OnContract(new Cosigned<>(later, SIGNATURE, SIGNATURE));
    hold(CLAIMANT, contract, answer);
    hold(CLAIMANT, channel(4, WINDOW), onChannel(9));
    assertThat(block(100, contract, channel(4, WINDOW)))
        .containsExactlyInAnyOrder(encoded(answer), encoded(onChannel(9)));
  }

  @Test
  void aNewerTermIsRepeatedThoughAnExtensionOutranksIt() {
    LeaseVersion extension = new LeaseVersion.Active(1, 0, 9000, List.of(), true);
    hold(VICTIM, handOff(null), onLease(active(2)));
    assertThat(block(100, handOff(null))).hasSize(1);
    assertThat(block(101, handOff(extension))).isEmpty();
    assertThat(block(103)).isEmpty();
    assertThat(further(9)).containsExactly(encoded(onLease(active(2))));
  }

  @Test
  void ranksThatAnAlarmCannotTellApartAreAnswered() {
    long last = LeaseVersion.MAX_HEIGHT;
    Status claim = handOff(new LeaseVersion.Active(1, 0, last - 1, List.of(), true));
    LeaseVersion later =
        new LeaseVersion.Active(1, 0, last, List.of(new LeaseVersion.Loan(0, 0)), true);
    List<Signature> signatures = List.of(SIGNATURE, SIGNATURE, SIGNATURE);
    List<Mandate> mandates = List.of(new Mandate(0, last), new Mandate(0, last));
    Answer answer =
        new Answer.OnLease(ADDRESS, new SignedLease(later, signatures, mandates), List.of());
    hold(VICTIM, claim, answer);
    byte[] sent = Alarm.allOf(List.of(claim)).getFirst().encode();

    tower.onAlarms(100, List.of(In.decode(sent, Alarm::read).orElseThrow()));

    assertThat(block(100)).containsExactly(encoded(answer));
  }

  @Test
  void aSaveDuringADisputeIsShownAndRepeated() {
    assertThat(block(100, channel(4, WINDOW))).isEmpty();
    assertThat(tower.onSave(log, hold(VICTIM, channel(4, WINDOW), onChannel(4)))).isEmpty();
    assertThat(submit(tower.onSave(log, hold(VICTIM, channel(4, WINDOW), onChannel(5)))))
        .hasSize(1);
    assertThat(heightsAnswered(101, 104)).containsExactly(103L);
  }

  @Test
  void versionsSavedOneByOneCostOneFurtherAnswerAndDelayNoFirstOne() {
    hold(HUB, handOff(null), onLease(active(1)));
    assertThat(block(100, handOff(null))).hasSize(1);
    for (int number = 2; number <= 50; number++) {
      assertThat(tower.onSave(log, hold(HUB, handOff(null), onLease(active(number))))).isEmpty();
    }
    hold(VICTIM, channel(4, WINDOW), onChannel(9));

    assertThat(block(101, handOff(active(1)), channel(4, WINDOW)))
        .containsExactly(encoded(onChannel(9)));
    assertThat(further(9)).containsExactly(encoded(onLease(active(50))));
    assertThat(block(102, channel(9, WINDOW))).isEmpty();
    assertThat(block(104)).as("its repeat is not urgent either").isEmpty();
    assertThat(further(9)).containsExactly(encoded(onLease(active(50))));
  }

  @Test
  void anAnswerOnItsWayIsNotRepeatedWithEachNewVersion() {
    block(100, handOff(null));
    var first = tower.onSave(log, hold(HUB, handOff(null), onLease(active(1))));
    for (int number = 2; number <= 20; number++) {
      tower.onSave(log, hold(HUB, handOff(null), onLease(active(number))));
      assertThat(block(99 + number)).isEmpty();
    }

    submit(first);

    assertThat(block(120)).as("the first was lost").containsExactly(encoded(onLease(active(20))));
  }

  @Test
  void closedWaitsForNoTurn() {
    hold(HUB, handOff(null), onLease(active(1)));
    assertThat(block(100, handOff(null))).hasSize(1);
    assertThat(tower.onSave(log, hold(HUB, handOff(null), onLease(CLOSED)))).hasSize(1);
    assertThat(tower.onSave(log, hold(HUB, handOff(null), onLease(CLOSED)))).isEmpty();
  }

  @Test
  void furtherAnswersTakeTurns() {
    hold(HUB, handOff(null), onLease(active(1)));
    hold(VICTIM, channel(4, WINDOW), onChannel(5));
    assertThat(block(100, handOff(null), channel(4, WINDOW))).hasSize(2);
    tower.onSave(log, hold(HUB, handOff(null), onLease(active(2))));
    tower.onSave(log, hold(VICTIM, channel(4, WINDOW), onChannel(6)));

    assertThat(further(1)).containsExactly(encoded(onLease(active(2))));
    tower.onSave(log, hold(HUB, handOff(null), onLease(active(3))));
    assertThat(further(1)).containsExactly(encoded(onChannel(6)));
  }

  @Test
  void aStaleHandOffIsAnsweredAtOnce() {
    hold(HUB, handOff(active(1)), onLease(active(2)));
    assertThat(block(100, handOff(active(1)))).containsExactly(encoded(onLease(active(2))));
  }

  @Test
  void closedIsShownAtOnceAgainstAHandOff() {
    hold(HUB, handOff(active(1)), onLease(CLOSED));
    assertThat(block(100, handOff(active(1)))).containsExactly(encoded(onLease(CLOSED)));
  }

  @Test
  void aHigherOrBrokenRecordOfOnePartyDoesNotHideAnothers() {
    Status status = handOff(active(1));
    records.put(new Blob(key(CLAIMANT, status)), List.of(new byte[] {9, 9}));
    hold(VICTIM, status, onLease(active(99)));
    hold(HUB, status, onLease(active(2)));
    assertThat(block(100, status)).hasSize(2).contains(encoded(onLease(active(2))));
  }

  @Test
  void aSnapshotReplacesTheOpenDisputes() {
    hold(VICTIM, channel(4, WINDOW), onChannel(9));
    block(100, channel(4, WINDOW));
    tower.onBlock(new Block(200, true, List.of(), List.of()));
    assertThat(tower.review(log)).isEmpty();
    assertThat(tower.openDisputes()).isZero();
  }

  @Test
  void aSnapshotKeepsTheDisputesOfItsEarlyPartsAndNoOthers() {
    hold(VICTIM, channel(4, WINDOW), onChannel(9));
    hold(HUB, handOff(active(1)), onLease(CLOSED));
    tower.onAlarms(105, Alarm.allOf(List.of(channel(4, WINDOW)))); // Of a snapshot that broke off.
    tower.onAlarms(110, Alarm.allOf(List.of(handOff(active(1)))));
    tower.onBlock(new Block(110, true, List.of(), List.of()));

    assertThat(block(111)).containsExactly(encoded(onLease(CLOSED)));
  }

  @Test
  void aRecordOfAnotherObjectIsNoAnswer() {
    SignedLease closed = new SignedLease(CLOSED, List.of(SIGNATURE));
    hold(HUB, handOff(active(1)), new Answer.OnLease(Hash.ZERO, closed, List.of()));
    hold(VICTIM, handOff(active(1)), onChannel(9));

    assertThat(block(100, handOff(active(1)))).isEmpty();
  }

  @Test
  void recordsThatArriveByAFullCopyAreReviewed() {
    block(100, channel(4, WINDOW));
    hold(VICTIM, channel(4, WINDOW), onChannel(9));
    tower.onRecordsReplaced(log);
    assertThat(tower.review(log)).hasSize(1);
  }

  @Test
  void aDisputeThatWasReviewedIsNotReadAgainForANewStatusOrASnapshot() {
    hold(VICTIM, channel(4, WINDOW), onChannel(4));
    block(100, channel(4, WINDOW));
    records.clear();
    tower.onBlock(new Block(101, true, List.of(), List.of(channel(5, WINDOW))));

    assertThat(tower.isReviewDue()).isFalse();
    assertThat(tower.openDisputes()).isEqualTo(1);
  }

  @Test
  void aRepeatReadsNothingOnceTheLedgerShowsTheAnswer() {
    hold(VICTIM, channel(4, WINDOW), onChannel(9));
    block(100, channel(4, WINDOW));
    tower.onBlock(new Block(103, false, List.of(), List.of(channel(9, WINDOW))));

    assertThat(tower.isReviewDue()).isFalse();
  }

  @Test
  void theWindowThatEndsFirstIsAnsweredFirst() {
    Status urgent = channel(4, new Status.Window(CLAIMANT, 75, 105));
    hold(VICTIM, urgent, onChannel(9));
    hold(HUB, handOff(active(1)), onLease(CLOSED));

    assertThat(block(100, handOff(active(1)), urgent))
        .containsExactly(encoded(onChannel(9)), encoded(onLease(CLOSED)));
  }

  @Test
  void reviewsCanWaitOnlyWhileEveryWindowIsInItsFirstHalf() {
    assertThat(tower.reviewsThatCanWait()).isZero();
    tower.onBlock(new Block(100, false, List.of(), List.of(handOff(active(1)))));
    assertThat(tower.reviewsThatCanWait()).isEqualTo(1);
    Status urgent = channel(4, new Status.Window(CLAIMANT, 86, 116));
    tower.onBlock(new Block(101, false, List.of(), List.of(urgent)));
    assertThat(tower.reviewsThatCanWait()).isZero();
  }

  @Test
  void aForgersAnswersHoldUpNoOtherLogsFirstAnswerOrRepeat() {
    Watchtower.Holdings forger = _ -> List.of();
    block(100, channel(4, WINDOW));
    assertThat(tower.onSave(forger, hold(VICTIM, channel(4, WINDOW), onChannel(999)))).hasSize(1);

    assertThat(submit(tower.onSave(log, hold(VICTIM, channel(4, WINDOW), onChannel(9)))))
        .hasSize(1);
    assertThat(heightsAnswered(101, 107)).containsExactly(103L, 106L);
  }

  @Test
  void aForgerWithAnswersToEveryWindowGetsOnlyItsShareUntilTheLedgerReplies() {
    Watchtower.Holdings forger =
        key ->
            IntStream.range(1, 40)
                .mapToObj(
                    number ->
                        Records.begin(
                                new Answer.OnLease(
                                    In.decode(Records.id(key), Hash::read),
                                    new SignedLease(
                                        active(number), List.of(SIGNATURE, SIGNATURE, SIGNATURE)),
                                    List.of()))
                            .toBytes())
                .toList();
    List<Status> decoys = decoys(3000);
    block(100, channel(4, WINDOW));
    tower.onBlock(new Block(101, false, List.of(), decoys));

    List<Watchtower.Found> sent = reviewAll(forger);
    assertThat(sent.stream().mapToInt(Watchtower.Found::bytes).sum()).isLessThan(4 << 20);
    assertThat(tower.onSave(log, hold(VICTIM, channel(4, WINDOW), onChannel(9)))).hasSize(1);

    Set<Hash> answered = new HashSet<>();
    for (; !sent.isEmpty(); sent = reviewAll(forger)) {
      sent.forEach(found -> answered.add(((Answer.OnLease) found.answer()).lease()));
      sent.forEach(tower::onReply);
    }
    assertThat(answered).as("what had to wait is not lost").hasSameSizeAs(decoys);
  }

  @Test
  void aLogOfHugeRecordsIsReadOnlyAFewAtATime() {
    AtomicInteger reads = new AtomicInteger();
    Watchtower.Holdings huge =
        _ -> {
          reads.incrementAndGet();
          return List.of(new byte[Records.ANSWER_PART]);
        };
    tower.onBlock(new Block(100, false, List.of(), decoys(100)));

    assertThat(tower.review(huge)).isEmpty();
    assertThat(reads).hasValueLessThan(10);
    assertThat(reviewAll(huge)).isEmpty();
    assertThat(reads).hasValue(100);
  }

  private static List<Status> decoys(int count) {
    return IntStream.range(0, count)
        .<Status>mapToObj(
            i ->
                new Status.Lease(
                    new Hash(i, 0, 0, 0), List.of(CLAIMANT), null, WINDOW, null, null, null, 0))
        .toList();
  }

  private List<Watchtower.Found> reviewAll(Watchtower.Holdings holdings) {
    List<Watchtower.Found> found = new ArrayList<>();
    while (tower.isReviewDue()) {
      found.addAll(tower.review(holdings));
    }
    return found;
  }

  private List<Long> heightsAnswered(long first, long last) {
    List<Long> heights = new ArrayList<>();
    for (long height = first; height <= last; height++) {
      if (!block(height).isEmpty()) {
        heights.add(height);
      }
    }
    return heights;
  }

  private List<Blob> block(long height, Status... statuses) {
    Block block = new Block(height, false, List.of(), List.of(statuses));
    tower.onBlock(block);
    return submit(tower.review(log));
  }

  private List<Blob> further(int most) {
    return submit(tower.reviewFurther(log, most));
  }

  private List<Blob> submit(List<Watchtower.Found> answers) {
    answers.forEach(tower::onReply);
    return answers.stream().map(Watchtower.Found::answer).map(WatchtowerTest::encoded).toList();
  }

  private List<byte[]> values(byte[] key) {
    return records.getOrDefault(new Blob(key), List.of());
  }

  private Write hold(int account, Status about, Answer answer) {
    byte[] value = Records.begin(answer).toBytes();
    records.put(new Blob(key(account, about)), List.of(value));
    return new Write(key(account, about), value);
  }

  private static byte[] key(int account, Status status) {
    return Objects.requireNonNull(Records.keyOf(account, status));
  }

  private static Blob encoded(Answer answer) {
    return new Blob(answer.encode());
  }

  private static Status channel(long shown, Status.@Nullable Window window) {
    Amounts none = Amounts.NONE;
    return new Status.Channel(
        7, CLAIMANT, VICTIM, 0, none, none, 0, 0, window, window == null, shown, none);
  }

  private static Answer onChannel(long number) {
    ChannelVersion version = new ChannelVersion(7, number, 0, 0, Amounts.NONE, Hash.ZERO);
    return new Answer.OnChannel(new Cosigned<>(version, SIGNATURE, SIGNATURE));
  }

  private static Status handOff(@Nullable LeaseVersion shown) {
    return new Status.Lease(
        ADDRESS,
        List.of(CLAIMANT, HUB, VICTIM),
        shown,
        WINDOW,
        new Status.Pot(0, 100),
        null,
        null,
        0);
  }

  private static LeaseVersion active(int number) {
    return new LeaseVersion.Active(number, 0, 1000, List.of(new LeaseVersion.Loan(0, 0)));
  }

  private static Answer onLease(LeaseVersion version) {
    return new Answer.OnLease(ADDRESS, new SignedLease(version, List.of(SIGNATURE)), List.of());
  }
}
