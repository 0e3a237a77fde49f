package org.keelrow.ledger.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.ledger.Await;
import org.keelrow.ledger.Disks;
import org.keelrow.ledger.client.KnownSeats;
import org.keelrow.ledger.client.Seats;

/** Replicas that join and leave a log, while others fail. */
@Execution(CONCURRENT)
@Timeout(180)
class ChangingGroupTest {
  private static final Seats FIVE = LogGroup.seats(1, 0, 1, 2, 3, 4);

  @TempDir Path folder;

  @Test
  void oneReplicaGrowsToThree() throws Exception {
    try (var group = new LogGroup(folder, 1, 5)) {
      group.write(0, "a");
      group.start(1, 2);
      group.change(0, LogGroup.seats(1, 0, 1, 2));
      group.settle();
      group.stop(0);
      assertThat(group.write(2, "b")).contains("a", "b");
    }
  }

  /** The newcomer's log does not name it yet, and the others cannot elect without it. */
  @Test
  void aChangeWhoseLeaderDiesHalfWayIsFinishedWithTheNewcomersVote() throws Exception {
    try (var group = new LogGroup(folder, 3, 1000)) {
      int leader = group.settle();
      group.write(leader, "a");
      group.start(3);
      Set<Integer> told = ConcurrentHashMap.newKeySet();
      group.tap(
          (to, request) -> {
            if (hasJointEntry(request)) {
              group.cut(to, leader);
              assertThat(to).isNotEqualTo(3);
              told.add(to);
            }
          });
      Seats four = LogGroup.seats(1, 0, 1, 2, 3);
      Await.until(
          "the joint entry",
          () -> {
            var _ = group.log(leader).propose(four);
            return told.size() >= 2;
          });
      group.stop(leader);
      group.tap((_, _) -> {});
      group.heal();
      assertThat(group.write(3, "b")).contains("a", "b");
      assertThat(group.seatsAt(3)).isEqualTo(four);
    }
  }

  @Test
  void aChangeIsRepeatedOnAQuietLogThatOneNewcomerAlreadyHas() throws Exception {
    try (var group = new LogGroup(folder, 3, 1000)) {
      // Its term must begin after the snapshot.
      int first = group.settle();
      group.stop(first);
      group.start(first);
      int leader = group.settle();
      group.start(3);
      var tries = new AtomicInteger();
      group.tap(
          (to, request) ->
              tries.addAndGet(
                  to == 3
                          && Call.of(request) == Call.SNAPSHOT
                          && group.cause(3).equals(Seats.NO_SEAT)
                      ? 1
                      : 0));
      Await.until(
          "a second try",
          () -> {
            var _ = group.log(leader).propose(FIVE);
            return tries.get() >= 2;
          });
      group.start(4);
      group.change(leader, FIVE);
      assertThat(group.write(3, "a")).contains("a");
    }
  }

  static boolean hasJointEntry(byte[] request) {
    try {
      return Call.of(request) == Call.APPEND
          && AppendEntriesRequestProto.parseFrom(Call.body(request)).getEntriesList().stream()
              .anyMatch(entry -> entry.getConfigurationEntry().getOldPeersCount() > 0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void aReplicaThatMissedTheChangeHelpsToElectAfterAFullStop() throws Exception {
    try (var group = new LogGroup(folder, 3, 5)) {
      group.settle();
      group.start(3, 4);
      group.write(0, "a");
      group.stop(2);
      group.change(0, FIVE);
      group.settle();
      group.stop(1);
      for (int replica : List.of(0, 3, 4)) {
        group.write(replica, "b");
      }
      group.stop(0, 3, 4);
      // Only a newcomer can win, and replica 2 has never heard of one.
      group.start(1, 2, 3, 4);
      assertThat(group.write(2, "c")).contains("a", "b", "c");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void anEmptiedReplicaLearnsTheSeatsAndCountsAmongThem(int emptied) throws Exception {
    try (var group = new LogGroup(folder, 3, 5)) {
      group.start(3, 4);
      group.write(0, "a");
      group.change(0, FIVE);
      for (int i = 0; i < 10; i++) {
        group.settle();
      }
      group.stop(emptied);
      Disks.wipe(group.data(emptied));
      Files.deleteIfExists(KnownSeats.copyBeside(group.data(emptied)));
      group.start(emptied);
      group.settle();
      assertThat(group.seatsAt(emptied)).isEqualTo(FIVE);
      group.stop(1, 2);
      assertThat(group.write(emptied, "b")).contains("a", "b");
    }
  }

  @Test
  void twoFoundersAreNoMajorityOnceThereAreFive() throws Exception {
    try (var group = new LogGroup(folder, 3, 5)) {
      group.start(3, 4);
      group.write(0, "a");
      group.change(0, FIVE);
      group.settle();
      group.stop(2, 3, 4);
      assertThat(group.answers(0)).isFalse();
    }
  }
}
