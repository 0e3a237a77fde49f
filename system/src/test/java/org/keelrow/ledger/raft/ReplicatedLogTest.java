package org.keelrow.ledger.raft;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.keelrow.ledger.Await;
import org.keelrow.ledger.Disks;

@Execution(CONCURRENT)
@Timeout(180)
class ReplicatedLogTest {
  private static final int NO_SNAPSHOTS = 1_000_000;

  @TempDir Path folder;

  @ParameterizedTest(name = "wiped: {0}")
  @ValueSource(booleans = {false, true})
  void aBadDiskAndALaggardCannotOutvoteTheOnlyCopy(boolean wiped) throws Exception {
    try (var group = new LogGroup(folder, 3, NO_SNAPSHOTS)) {
      group.write(0, "early");
      group.stop(1);
      Disks.backUp(group.data(1));
      group.start(1);
      group.settle();
      group.cut(2);
      group.write(0, "acknowledged");
      group.stop(0, 1);
      if (wiped) {
        Disks.wipe(group.data(1));
      } else {
        Disks.rollBack(group.data(1));
      }
      group.heal();
      group.start(1);

      assertThat(group.answers(2) || group.answers(1)).isFalse();

      group.start(0);
      for (int replica : group.all()) {
        assertThat(group.read(replica)).containsExactly("early", "acknowledged");
      }
    }
  }

  @Test
  void fourOfFiveComeBackFromAFullStopWithOnlyOneGoodCopyAmongThem() throws Exception {
    try (var group = new LogGroup(folder, 5, NO_SNAPSHOTS)) {
      group.write(0, "early");
      group.stop(1);
      Disks.backUp(group.data(1));
      group.start(1);
      group.settle();
      group.cut(3);
      group.cut(4);
      group.write(0, "acknowledged");
      group.stop(group.all());
      Disks.rollBack(group.data(1));
      group.heal();
      // Replica 2 tells its term, so that votes are allowed, and is then out of reach for a while.
      group.start(1, 2, 3, 4);
      Thread.sleep(RatisSettings.ELECTION_MAX_MS + 100);
      group.cut(2);

      group.answers(3);

      group.heal();
      for (int replica = 1; replica < 5; replica++) {
        assertThat(group.read(replica)).containsExactly("early", "acknowledged");
      }
    }
  }

  @Test
  void aFollowerComesBackOnAnOldDiskWithEntriesThatWereNeverCommitted() throws Exception {
    try (var group = new LogGroup(folder, 3, NO_SNAPSHOTS)) {
      int old = group.settle();
      int other = (old + 1) % 3;
      group.cut(old);
      assertThat(group.answers(old)).isFalse();
      group.write(other, "first");
      group.stop(old);
      Disks.backUp(group.data(old));
      group.heal();
      group.start(old);
      group.write(old, "second");

      group.stop(old);
      Disks.rollBack(group.data(old));
      group.start(old);

      assertThat(group.read(old)).containsExactly("first", "second");
    }
  }

  @ParameterizedTest(name = "wiped: {0}")
  @ValueSource(booleans = {false, true})
  void aReplicaBehindThePurgedLogCatchesUpFromASnapshotAndVotesAgain(boolean wiped)
      throws Exception {
    try (var group = new LogGroup(folder, 3, 10)) {
      group.settle();
      group.stop(2);
      if (wiped) {
        Disks.wipe(group.data(2));
      }
      String large = "x".repeat(2_500_000);
      for (int i = 0; i < 30; i++) {
        group.write(0, i < 10 ? large : "word-" + i);
      }
      List<String> expected = group.read(0);
      assertThat(filesOf(group.data(0)))
          .anyMatch(name -> name.startsWith("log_"))
          .noneMatch(name -> name.matches("log_(inprogress_)?0\\b.*"));

      group.start(2);
      assertThat(group.read(2).equals(expected)).isTrue();
      group.stop(2);
      group.start(2);
      int leader = group.settle();
      group.stop(leader == 2 ? 0 : leader);

      assertThat(group.read(2).equals(expected)).isTrue();
    }
  }

  @Test
  void anEntryTornByACrashCostsOnlyThatEntry() throws Exception {
    try (var group = new LogGroup(folder, 3, NO_SNAPSHOTS)) {
      group.settle();
      group.write(2, "torn");
      group.stop(2);
      try (Stream<Path> files = Files.walk(group.data(2))) {
        Path tail =
            files
                .filter(file -> file.toString().contains("log_inprogress"))
                .findAny()
                .orElseThrow();
        String whole = Files.readString(tail, ISO_8859_1);
        String kept = whole.substring(0, whole.indexOf("torn") + 2);
        Files.writeString(tail, kept + "\0".repeat(4096), ISO_8859_1);
      }

      group.start(2);

      assertThat(group.read(2)).containsExactly("torn");
    }
  }

  /** Ratis only fails the writes, and its process would run on without a log. */
  @ParameterizedTest(name = "leader: {0}")
  @ValueSource(booleans = {false, true})
  void aReplicaThatCannotWriteItsLogSaysSo(boolean leads) throws Exception {
    try (var group = new LogGroup(folder, 3, NO_SNAPSHOTS)) {
      int leader = group.settle();
      int failing = leads ? leader : (leader + 1) % 3;
      // The open file can still be written, but the next cannot be made.
      for (int next = 1; next < 100; next++) {
        Path file = group.storage(failing).resolve("current/log_inprogress_" + next);
        if (!Files.exists(file)) { // After a second election, the open file is one of these.
          Files.createSymbolicLink(file, folder.resolve("nowhere/log"));
        }
      }
      for (int i = 0; i < 4; i++) {
        group.offer((leader + 2) % 3, "x".repeat(2_500_000));
      }

      Await.until("the replica gives up", () -> !group.alive(failing));
      group.stop(failing);
      assertThat(group.write((leader + 2) % 3, "later")).contains("later");
    }
  }

  @Test
  void aSnapshotFromTheLeaderIsSyncedBeforeItReplacesTheLogAndNoPartOfOneIsLeft() throws Exception {
    try (var group = new LogGroup(folder, 3, 10);
        var recording = new Recording()) {
      group.settle();
      group.stop(2);
      Disks.wipe(group.data(2));
      Path brokenOff = group.storage(2).resolve("tmp/snapshot-earlier");
      for (int i = 0; i < 30; i++) {
        group.write(0, i < 10 ? "x".repeat(2_500_000) : "word-" + i);
      }

      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      Files.createDirectories(brokenOff);
      group.start(2);
      group.read(2);
      recording.dump(folder.resolve("forces.jfr"));

      String storage = Pattern.quote(group.storage(2).toString());
      assertThat(RecordingFile.readAllEvents(folder.resolve("forces.jfr")))
          .map(event -> String.valueOf(event.getString("path")))
          .anyMatch(path -> path.matches(storage + "/tmp/.*/snapshot\\.[0-9_]+"));
      assertThat(brokenOff).doesNotExist();
    }
  }

  @Test
  void theFolderOfAnotherNetworkIsRefused() throws Exception {
    new LogGroup(folder, 1, NO_SNAPSHOTS).close();
    assertThatIOException()
        .isThrownBy(() -> new LogGroup(folder, 1, NO_SNAPSHOTS))
        .withMessageContaining("another genesis");
  }

  /** The replica runs, so a folder may go while it is being read. */
  private static List<String> filesOf(Path data) {
    List<String> names = new ArrayList<>(List.of(data.getFileName().toString()));
    for (String name : Objects.requireNonNullElse(data.toFile().list(), new String[0])) {
      names.addAll(filesOf(data.resolve(name)));
    }
    return names;
  }

  @Test
  void twoEmptyReplicasJoinAnOldThirdOnlyOnceTheyAreGivenItsFiles() throws Exception {
    try (var group = new LogGroup(folder, 3, NO_SNAPSHOTS)) {
      group.write(0, "early");
      group.settle();
      group.read(2);
      group.stop(2);
      group.write(0, "acknowledged");
      group.stop(0, 1);
      Disks.wipe(group.data(0));
      Disks.wipe(group.data(1));
      group.start(0, 1, 2);
      assertThat(group.answers(2) || group.answers(0)).isFalse();

      group.stop(0, 1);
      group.start(0, 1);
      Await.until("both say why", () -> (group.cause(0) + group.cause(1)).equals("mendingmending"));
      assertThat(group.answers(2)).isFalse();

      group.stop(0, 1, 2);
      for (int empty = 0; empty < 2; empty++) {
        Disks.wipe(group.data(empty));
        Disks.copy(group.data(2), group.data(empty));
      }
      group.start(0, 1, 2);
      assertThat(group.read(0)).containsExactly("early");
    }
  }

  @Test
  @ExpectedToFail(
      value = "a current disk cannot be told from an old one",
      withExceptions = AssertionError.class)
  void aRestartBesideADeadReplicaDoesNotStopTheLog() throws Exception {
    try (var group = new LogGroup(folder, 3, NO_SNAPSHOTS)) {
      group.settle();
      group.stop(0, 1);
      group.start(1);

      assertThat(group.answers(2) || group.answers(1)).isTrue();
    }
  }

  @Test
  void aDistantFollowerKeepsUpWhileTheOthersCommitWithoutIt() throws Exception {
    try (var group = new LogGroup(folder, 3, 100_000)) {
      int leader = group.settle();
      int far = (leader + 1) % 3;
      // The others commit once in each of its round trips.
      group.tap(
          (to, request) -> {
            if (to == far && Call.of(request) == Call.APPEND) {
              var _ = Background.call(Runnable::run, () -> group.answers(leader));
            }
          });
      for (String word : List.of("a", "b", "c")) {
        assertThat(group.write(far, word)).contains(word);
      }
      group.tap((_, _) -> {});
    }
  }
}
