package org.keelrow.protocol.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.crypto.Ed25519;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.message.CreditMessage;
import org.keelrow.protocol.message.CreditMessage.Role;
import org.keelrow.protocol.party.core.Credit;

/** What a node does about a peer that is behind with its mail, or says so. */
class LatePeersTest implements Credits.Owner {
  private static final int SELF = 0;
  private static final int HUB = 1;
  private static final int NEXT_HUB = 2;
  private static final int END = 3;
  private static final int PLENTY = 1000;
  private static final long LATEST = 1000;
  private static final List<Integer> PATH = List.of(SELF, HUB, END);

  private final Credits credits =
      new Credits(Params.DEFAULT, new Directory(Ed25519.SCHEME), () -> 0);
  private final Credits.Account account = credits.open(SELF, this);
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final List<Credit.Subject> underWay = new ArrayList<>();

  /** What each peer grants. One that is not here is silent. */
  private final Map<Integer, Integer> grants =
      new HashMap<>(Map.of(SELF, PLENTY, HUB, CreditMessage.LATE, END, PLENTY));

  private boolean readsNewWork = true;
  private boolean answersPings;
  private long height;
  private long subjects;
  private int asks;

  @Test
  void aHubIsLateByItsOldestMailEvenIfTheAskDidNotWait() {
    assertThat(grantedWithMailOf(Duration.ofMillis(100), Role.HUB)).isGreaterThan(100);
    assertThat(grantedWithMailOf(Duration.ofSeconds(2), Role.HUB)).isEqualTo(CreditMessage.LATE);
    assertThat(grantedWithMailOf(Duration.ofSeconds(2), Role.COUNTERPARTY)).isGreaterThan(100);
  }

  @Test
  void slowRoundsThroughALateHubBringItsLimitDownToOneAndItRisesAgain() {
    begin(3, PATH);
    run(4);
    endAll();
    assertThat(begin(10, PATH)).isEqualTo(1);

    grants.put(HUB, PLENTY);
    for (int block = 0; block < 9; block++) {
      endAll();
      begin(CreditLine.UNASKED, PATH);
      run(1);
    }
    endAll();
    assertThat(begin(CreditLine.FEWEST, PATH)).isEqualTo(CreditLine.FEWEST);
  }

  @Test
  void aFloodAtAHubAndOneSlowRoundLeavePromptRoundsTheirRoom() {
    account.mayBegin(subject(), PATH, LATEST, false);
    for (int block = 0; block < 10; block++) {
      assertThat(begin(CreditLine.FEWEST - 1, PATH)).isEqualTo(CreditLine.FEWEST - 1);
      run(1);
      endAll();
    }
  }

  @Test
  void roundsThatWaitForADeadHubSoonStopCountingAgainstALateOne() {
    begin(CreditLine.FEWEST, List.of(SELF, HUB, NEXT_HUB, END));
    run(Credits.STUCK_BLOCKS);
    assertThat(begin(CreditLine.FEWEST, PATH)).isEqualTo(CreditLine.FEWEST);
  }

  @Test
  void roundsThatWaitInALateHubsQueueKeepTheirPlaces() {
    begin(3, PATH);
    run(2 * Credits.STUCK_BLOCKS);
    assertThat(begin(1, PATH)).isZero();
    run(Params.DEFAULT.window());
    assertThat(begin(1, PATH)).isEqualTo(1);
  }

  @Test
  void aHubThatAnswersOnlyPingsIsLateAndOneThatAnswersNothingIsDead() {
    grants.remove(HUB);
    answersPings = true;
    begin(CreditLine.UNASKED, PATH);
    run(3 * Credits.STUCK_BLOCKS);
    assertThat(begin(1, PATH)).isZero();
    assertThat(account.isOverloaded(HUB)).isTrue();

    answersPings = false;
    run(4 * Credits.STUCK_BLOCKS);
    assertThat(account.isOverloaded(HUB)).isFalse();
    assertThat(begin(CreditLine.FEWEST, PATH)).isEqualTo(CreditLine.FEWEST);
  }

  @Test
  void closesBeginFewAndGrowFastAtAHubThatKeepsUp() {
    grants.put(HUB, PLENTY);
    List<Credit.Subject> closes = Stream.generate(this::subject).limit(PLENTY).toList();
    assertThat(begun(closes)).hasSize(4);
    run(1);
    for (int wave = 0; wave < 5; wave++) {
      List<Credit.Subject> begun = begun(closes);
      closes = closes.stream().filter(close -> !begun.contains(close)).toList();
      begun.forEach(account::ended);
      run(1);
    }
    assertThat(begun(closes)).hasSizeGreaterThan(CreditLine.UNASKED);
  }

  @Test
  void closesWaitForALateHubButNeitherForOpensNorForADeadOne() {
    begin(CreditLine.UNASKED, PATH);
    List<Credit.Subject> closes = Stream.generate(this::subject).limit(PLENTY).toList();
    assertThat(begun(closes)).hasSize(4);
    run(2 * Credits.STUCK_BLOCKS);
    assertThat(begun(closes)).hasSize(4);

    grants.remove(HUB);
    List<Credit.Subject> left = new ArrayList<>(closes);
    for (int block = 0; block < 5 * Credits.STUCK_BLOCKS; block++) {
      left.removeAll(begun(left));
      run(1);
    }
    assertThat(left).isEmpty();
  }

  @Test
  void closesThatALateHubFinishesInSecondsGetMorePlaces() {
    List<Credit.Subject> left =
        new ArrayList<>(Stream.generate(this::subject).limit(PLENTY).toList());
    for (int wave = 0; wave < 4; wave++) {
      List<Credit.Subject> begun = begun(left);
      left.removeAll(begun);
      run(4);
      begun.forEach(account::ended);
    }
    assertThat(begun(left)).hasSizeBetween(CreditLine.FEWEST, CreditLine.UNASKED);
  }

  @Test
  void closesWithAnEndThatIsOffGainNoPlacesAndLeaveOthersTheirs() {
    grants.put(HUB, PLENTY);
    grants.remove(END);
    List<Credit.Subject> closes = Stream.generate(this::subject).limit(PLENTY).toList();
    for (int block = 0; block < 2 * Params.DEFAULT.window(); block++) {
      assertThat(begun(closes)).hasSizeLessThanOrEqualTo(4);
      Credit.Subject other = subject();
      assertThat(account.mayClose(other, List.of(HUB), END + 1)).isTrue();
      account.ended(other);
      run(1);
    }
  }

  @Test
  void aDeadHubIsNoticedThoughItsLineHasGrownAndTheEndsHasNot() {
    grants.putAll(Map.of(HUB, PLENTY, END + 1, PLENTY));
    List<Credit.Subject> earlier = Stream.generate(this::subject).limit(PLENTY).toList();
    for (int wave = 0; wave < 5; wave++) {
      List<Credit.Subject> begun =
          earlier.stream().filter(one -> account.mayClose(one, List.of(HUB), END + 1)).toList();
      earlier = earlier.stream().filter(one -> !begun.contains(one)).toList();
      begun.forEach(account::ended);
      run(1);
    }
    earlier.reversed().forEach(account::ended);

    grants.remove(HUB);
    List<Credit.Subject> left = new ArrayList<>(Stream.generate(this::subject).limit(200).toList());
    for (int block = 0; block < Params.DEFAULT.window(); block++) {
      left.removeAll(begun(left));
      run(1);
    }
    assertThat(left).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "true, true", "false, true"})
  void closesThatNeverEndHoldUpThoseOfAnotherPathOnlyOnce(boolean sharesAHub, boolean saysLate) {
    int healthyHub = sharesAHub ? HUB : END + 1;
    grants.putAll(
        Map.of(HUB, PLENTY, NEXT_HUB, saysLate ? CreditMessage.LATE : PLENTY, END + 1, PLENTY));
    List<Credit.Subject> stuck =
        new ArrayList<>(Stream.generate(this::subject).limit(200).toList());
    List<Credit.Subject> left = new ArrayList<>(Stream.generate(this::subject).limit(100).toList());
    for (int block = 0; block < Params.DEFAULT.window(); block++) {
      stuck.removeIf(close -> account.mayClose(close, List.of(HUB, NEXT_HUB), END));
      List<Credit.Subject> begun =
          left.stream().filter(close -> account.mayClose(close, List.of(healthyHub), END)).toList();
      left.removeAll(begun);
      run(1);
      begun.forEach(account::ended);
    }
    assertThat(left).isEmpty();
  }

  private List<Credit.Subject> begun(List<Credit.Subject> closes) {
    return closes.stream().filter(close -> account.mayClose(close, List.of(HUB), END)).toList();
  }

  @Test
  void aRoundThatProtectsMoneyPassesOlderOnesThatAreDueSooner() {
    begin(CreditLine.UNASKED, PATH);
    Credit.Subject open = subject();
    Credit.Subject step = subject();
    assertThat(account.mayBegin(open, PATH, LATEST / 2, false)).isFalse();
    assertThat(account.mayBegin(step, PATH, LATEST, true)).isFalse();

    account.ended(underWay.removeFirst());
    assertThat(account.mayBegin(step, PATH, LATEST, true)).isTrue();
    assertThat(account.mayBegin(open, PATH, LATEST / 2, false)).isFalse();
  }

  @Test
  void aProposalThatWaitsAtALatePeerDoesNotBringItAnAskInEveryBlock() {
    grants.put(END, CreditMessage.LATE);
    for (int block = 0; block < 30; block++) {
      var _ = account.hasRead(END, height);
      run(1);
    }
    assertThat(asks).isBetween(4, 7);
  }

  @Test
  void aPeerStaysLateWithNoGapWhileItAnswersAsksOrPingsAndIsThenSilent() {
    grants.put(END, CreditMessage.LATE);
    assertThat(standings(30).subList(1, 30)).containsOnly(Credit.Standing.LATE);
    assertThat(asks).isEqualTo(5);

    grants.remove(END);
    answersPings = true;
    assertThat(standings(30)).containsOnly(Credit.Standing.LATE);

    answersPings = false;
    assertThat(standings(11)).endsWith(Credit.Standing.SILENT);
  }

  @Test
  void onlyAnAnswerToALaterAskShowsThatAPeerHasCaughtUp() {
    assertThat(standings(2)).endsWith(Credit.Standing.CAUGHT_UP);
    assertThat(account.standingOf(END, height)).isEqualTo(Credit.Standing.SILENT);
    run(1);
    assertThat(account.standingOf(END, height - 1)).isEqualTo(Credit.Standing.CAUGHT_UP);
  }

  private List<Credit.Standing> standings(int blocks) {
    List<Credit.Standing> all = new ArrayList<>();
    for (int block = 0; block < blocks; block++) {
      all.add(account.standingOf(END, 0));
      run(1);
    }
    return all;
  }

  /** Mail about leases passes a queue of proposals, so an ask of that class would prove nothing. */
  @Test
  void proposalsAreRepeatedOnlyOnceTheirOwnQueueHasBeenReadPastThem() {
    readsNewWork = false;
    List<Credit.Subject> marks = IntStream.range(0, 500).mapToObj(_ -> subject()).toList();
    long repeats = 0;
    for (int block = 0; block < 10; block++) {
      run(1);
      repeats += marks.stream().filter(mark -> account.mayRepeatTo(mark, END, 0)).count();
    }
    assertThat(repeats).isEqualTo(CreditLine.UNASKED);

    readsNewWork = true;
    run(1);
    assertThat(marks).allMatch(mark -> account.mayRepeatTo(mark, END, 0));
  }

  private static int grantedWithMailOf(Duration age, Role role) {
    Grants grants = new Grants(Params.DEFAULT, 0);
    grants.add(SELF, new CreditMessage.Ask(role, false, 0, 100), 0, 0);
    int[] rounds = {-1};
    grants.answer(
        0,
        0,
        false,
        age::toNanos,
        (_, grant) -> rounds[0] = ((CreditMessage.Grant) grant).rounds());
    return rounds[0];
  }

  /** Says how many of them had credit, and withdraws the others. */
  private int begin(int count, List<Integer> path) {
    int before = underWay.size();
    for (int i = 0; i < count; i++) {
      Credit.Subject subject = subject();
      if (account.mayBegin(subject, path, LATEST, false)) {
        underWay.add(subject);
      } else {
        account.ended(subject);
      }
    }
    return underWay.size() - before;
  }

  private void endAll() {
    underWay.forEach(account::ended);
    underWay.clear();
  }

  private Credit.Subject subject() {
    return Credit.Subject.contract(new Hash(0, 0, 0, ++subjects));
  }

  private void run(int blocks) {
    for (int block = 0; block < blocks; block++) {
      runTasks();
      credits.onBlock(++height);
      runTasks();
    }
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  @Override
  public void post(Runnable task) {
    tasks.add(task);
  }

  @Override
  public void send(int to, CreditMessage message) {
    asks += message instanceof CreditMessage.Ask ? 1 : 0;
    if (message instanceof CreditMessage.Ask ask
        && (readsNewWork || MailClass.of(ask) != MailClass.NEW)
        && grants.get(to) instanceof Integer rounds) {
      credits.onGrant(to, new CreditMessage.Grant(ask.role(), ask.bulk(), ask.askedAt(), rounds));
    } else if (message instanceof CreditMessage.Ping && answersPings) {
      credits.onPingAnswered(to);
    }
  }

  @Override
  public void wake(Object subject) {}
}
