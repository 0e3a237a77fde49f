package org.keelrow.ledger.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.ledger.Await;
import org.keelrow.ledger.client.Seats;
import org.keelrow.protocol.rules.Refused;

/** No change of replicas stops the log, and one that cannot finish is given up. */
@Execution(CONCURRENT)
@Timeout(240)
class FaultsInAChangeTest {
  private static final Seats FOUR = LogGroup.seats(1, 0, 1, 2, 3);
  private static final Seats SIX = LogGroup.seats(1, 0, 1, 2, 3, 4, 5);

  @TempDir Path folder;

  @Test
  void newcomersThatRestartAsSoonAsTheyHaveSeatsStillVote() throws Exception {
    try (var group = new LogGroup(folder, 3, 1000)) {
      group.write(group.settle(), "a");
      group.start(3, 4, 5);
      group.change(0, SIX);
      group.stop(0, 1, 2, 3, 4, 5);
      group.start(0, 1, 2, 3, 4, 5);
      assertThat(group.write(5, "b")).contains("a", "b");
    }
  }

  @Test
  void aNewcomerThatHaltsGetsNoSeatAndTheOperatorIsToldWhy() throws Exception {
    try (var group = new LogGroup(folder, 3, 1000)) {
      group.write(group.settle(), "a");
      group.start(
          3,
          new Words() {
            @Override
            public List<String> apply(byte[] entry) {
              if (new String(entry, UTF_8).equals("a")) {
                throw new IllegalStateException("it lacks that word");
              }
              return super.apply(entry);
            }
          });
      assertThat(refusalOf(group, FOUR)).contains("127.0.0.1:4 has halted", "it lacks that word");
      assertThat(group.write(0, "b")).contains("a", "b");
    }
  }

  @Test
  void aNewcomerThatCannotDialIsGivenUpAndSeatedOnceItCan() throws Exception {
    try (var group = new LogGroup(folder, 3, 1000)) {
      group.write(group.settle(), "a");
      group.mute(3);
      group.start(3);
      assertThat(refusalOf(group, FOUR)).contains("127.0.0.1:4", "Let it dial them");
      group.heal();
      group.change(0, FOUR);
      assertThat(group.read(3)).contains("a");
    }
  }

  @Test
  void aChangeWhoseNewcomerDiesIsGivenUpOnABusyLog() throws Exception {
    try (var group = new LogGroup(folder, 3, 1000);
        var load = new Loops()) {
      group.settle();
      load.repeat("load", () -> group.answers(0));
      assertThat(refusalOf(group, FOUR)).contains("127.0.0.1:4 does not answer the leader");
      group.start(4);
      group.change(0, LogGroup.seats(1, 0, 1, 2, 4));
    }
  }

  @Test
  void aNewcomerThatNeverGetsItsWholeStateHasNoSeatAndGivesWayToAnother() throws Exception {
    try (var group = new LogGroup(folder, 3, 1000)) {
      group.write(group.settle(), "a");
      var asked = new AtomicInteger();
      group.start(
          3,
          new Words() {
            @Override
            public boolean isWhole() {
              asked.incrementAndGet();
              return false;
            }
          });
      Await.until(
          "a long wait for it",
          () -> {
            var _ = group.log(0).propose(FOUR);
            assertThat(group.seatsAt(0).version()).isZero();
            return asked.get() > 40;
          });
      group.start(4);
      group.change(0, LogGroup.seats(1, 0, 1, 2, 4));
    }
  }

  /**
   * @param told how many of the followers that stay get the change, where all others get what they
   *     are sent
   * @param stopped the leader stays dead, and anyone else starts again
   */
  @ParameterizedTest
  @CsvSource({
    "5, 3, 0, leader",
    "5, 3, 1, leader",
    "5, 3, 2, leader",
    "4, 3, 2, leader",
    "5, 3, 0, all",
    "5, 3, 1, all",
    "5, 3, 2, movers",
    "3, 6, 0, leader",
    "3, 6, 1, leader",
    "3, 6, 1, all",
    "3, 6, 2, all",
    "3, 6, 2, movers"
  })
  void theLogGoesOnWhoeverStopsInMidChange(int from, int to, int told, String stopped)
      throws Exception {
    try (var group = new LogGroup(folder, from, 1000)) {
      int leader = group.settle();
      group.write(leader, "a");
      group.start(IntStream.range(from, to).toArray());
      int[] all =
          IntStream.range(0, Math.max(from, to))
              .map(i -> i < from ? (leader + i) % from : i)
              .toArray();
      Seats next = LogGroup.seats(1, Arrays.copyOf(all, to));
      List<Integer> untold = List.of(all[1], all[2]).subList(told, 2);
      var sent = new AtomicInteger();
      group.tap(
          (receiver, request) -> {
            if (ChangingGroupTest.hasJointEntry(request)) {
              sent.incrementAndGet();
              assertThat(untold).doesNotContain(receiver);
              // So the leader hears from one that stays, which is too few to commit.
              if (receiver != all[1]) {
                group.cut(receiver, leader);
              }
            }
          });
      Await.until(
          "the joint entry",
          () -> {
            var _ = group.log(leader).propose(next);
            return sent.get() >= 2;
          });
      Thread.sleep(200);
      int[] victims =
          switch (stopped) {
            case "leader" -> new int[] {leader};
            case "movers" -> Arrays.copyOfRange(all, 3, all.length);
            default -> all;
          };
      group.stop(victims);
      group.tap((_, _) -> {});
      group.heal();
      if (victims.length > 1) {
        group.start(victims);
      }
      assertThat(group.write(all[2], "b")).contains("a", "b");
      group.change(all[2], next);
      assertThat(group.write(all[to - 1], "c")).contains("a", "b", "c");
      assertThat(IntStream.of(all).skip(1)).allMatch(group::alive);
    }
  }

  /**
   * The leavers never get the change, since a new leader of Ratis goes by the new group alone. It
   * has a newcomer, so that both leave in one step.
   */
  @Test
  void aRemovalThatANewLeaderFinishesLeavesNoSecondMajority() throws Exception {
    try (var group = new LogGroup(folder, 5, 1000)) {
      int leader = group.settle();
      int[] all = IntStream.range(0, 5).map(i -> (leader + i) % 5).toArray();
      group.start(5);
      Seats next = LogGroup.seats(1, all[0], all[1], all[2], 5);
      var begun = new AtomicInteger();
      group.tap(
          (receiver, request) -> {
            if (ChangingGroupTest.hasJointEntry(request)) {
              group.cut(all[2]);
              group.cut(all[4]);
              assertThat(receiver).isIn(all[1], 5);
              begun.incrementAndGet();
            }
            // The newcomer must hear of the others before the change can begin.
            if (Call.of(request) == Call.TERM) {
              assertThat(begun).hasValue(0);
            }
          });
      group.change(leader, next);
      assertThat(begun).hasPositiveValue();
      group.write(leader, "confirmed");

      group.stop(all[0], all[1], 5);
      group.heal();
      for (int tries = 0; tries < 3; tries++) {
        assertThat(group.offer(all[2], "rival")).isEmpty();
      }
      group.tap((_, _) -> {});
      group.start(all[0], all[1], 5);
      assertThat(group.read(all[2])).contains("confirmed");
    }
  }

  @ParameterizedTest
  @CsvSource({"3, 5", "5, 4", "5, 3"})
  void theOthersGoOnIfALeaderIsElectedWithAChangeAndDiesBeforeSendingIt(int from, int to)
      throws Exception {
    try (var group = new LogGroup(folder, from, 1000)) {
      int leader = group.settle();
      group.write(leader, "a");
      group.start(IntStream.range(from, to).toArray());
      Seats next =
          LogGroup.seats(
              1, IntStream.range(0, to).map(i -> i < from ? (leader + i) % from : i).toArray());
      Set<Integer> voters = ConcurrentHashMap.newKeySet();
      var logged = new CompletableFuture<Boolean>();
      var elected = new CompletableFuture<Boolean>();
      group.tap(
          (receiver, request) -> {
            if (ChangingGroupTest.hasJointEntry(request)) {
              (voters.size() < from - 1 ? logged : elected).complete(true);
              throw new IllegalStateException("the change is lost");
            } else if (Call.of(request) == Call.VOTE) {
              var vote =
                  Background.call(
                          Runnable::run,
                          () -> RequestVoteRequestProto.parseFrom(Call.body(request)))
                      .join();
              assertThat(vote.getServerRequest().getRequestorId().toStringUtf8())
                  .isEqualTo("" + leader);
              if (logged.isDone() && !vote.getPreVote() && receiver < from) {
                voters.add(receiver);
              }
            }
          });
      Await.until(
          "its second election",
          () -> {
            var _ = group.log(leader).propose(next);
            return elected.isDone();
          });
      group.stop(leader);
      group.tap((_, _) -> {});
      assertThat(group.write((leader + 1) % from, "b")).contains("a", "b");
    }
  }

  /** With the wrong one gone first, two of four would be down. */
  @Test
  void aLeaverThatIsDownGoesFirst() throws Exception {
    try (var group = new LogGroup(folder, 5, 1000)) {
      int leader = group.settle();
      int[] all = IntStream.range(0, 5).map(i -> (leader + i) % 5).toArray();
      group.stop(all[2], Math.max(all[3], all[4]));
      group.write(leader, "a");
      group.change(leader, LogGroup.seats(1, all[0], all[1], all[2]));
      assertThat(group.write(all[1], "b")).contains("a", "b");
    }
  }

  private static String refusalOf(LogGroup group, Seats next) throws Exception {
    var why = new CompletableFuture<String>();
    Await.until(
        "a refusal",
        () -> {
          assertThat(group.seatsAt(0).version()).isZero();
          try {
            group.log(0).propose(next).get();
          } catch (ExecutionException e) {
            if (e.getCause() instanceof Refused refused && !refused.code().isTransient()) {
              why.complete(refused.detail());
            }
          }
          return why.isDone();
        });
    return why.get();
  }
}
