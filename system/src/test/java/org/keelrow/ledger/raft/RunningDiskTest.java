package org.keelrow.ledger.raft;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.ledger.Await;
import org.keelrow.ledger.Disks;
import org.keelrow.protocol.codec.In;

/** What a replica does about its files while it runs. */
@Execution(CONCURRENT)
@Timeout(180)
class RunningDiskTest {
  private static final int NO_SNAPSHOTS = 1_000_000;

  @TempDir Path folder;

  @ParameterizedTest(name = "{1} at one of {0}")
  @CsvSource({"3, log_inprogress.*, word", "1, log_inprogress.*, word", "3, raft-meta, term="})
  void aFileThatIsStillWrittenIsReplacedOnceItGoesBad(int replicas, String name, String text)
      throws Exception {
    try (var group = new LogGroup(folder, replicas, NO_SNAPSHOTS)) {
      int replica = (group.settle() + 1) % replicas;
      group.write(replica, "word");
      Path file = Disks.files(group.data(replica), name).getLast();
      Await.until("a sync", () -> Files.readString(file, ISO_8859_1).contains(text));
      Disks.damage(file, Files.readString(file, ISO_8859_1).indexOf(text), 4);

      Await.until("sound files", () -> group.answers(replica) && couldStart(group, replica));

      assertThat(restart(group, replica)).containsExactly("word");
    }
  }

  @Test
  void aClosedFileThatIsDeletedIsReplaced() throws Exception {
    try (var group = new LogGroup(folder, 1, NO_SNAPSHOTS)) {
      group.write(0, "first");
      restart(group, 0);
      group.write(0, "second");
      restart(group, 0);
      Files.delete(Disks.files(group.data(0), "log_\\d.*").getLast());

      Await.until("sound files", () -> group.answers(0) && couldStart(group, 0));

      assertThat(restart(group, 0)).containsExactly("first", "second");
    }
  }

  @Test
  void anOpenFileThatIsDeletedIsCoveredByASnapshotAndTheReplicaRunsOn() throws Exception {
    try (var group = new LogGroup(folder, 3, NO_SNAPSHOTS)) {
      int leader = group.settle();
      int replica = (leader + 1) % 3;
      group.write(replica, "word");
      Path file = Disks.files(group.data(replica), "log_inprogress.*").getLast();
      Await.until("a sync", () -> Files.readString(file, ISO_8859_1).contains("word"));
      List<Path> before = snapshots(group, replica);
      Files.delete(file);
      // A replica asks for a snapshot in an entry of its own.
      Await.until(
          "a new snapshot",
          () -> {
            group.write(replica, "more");
            return !before.containsAll(snapshots(group, replica));
          });
      assertThat(group.alive(replica)).isTrue();
      assertThat(group.read(replica)).startsWith("word", "more");

      Await.until("sound files", () -> group.answers(replica) && couldStart(group, replica));
      int next = group.settle();
      group.stop(next == replica ? leader : next);
      assertThat(group.write(replica, "last")).startsWith("word", "more");
      assertThat(group.alive(replica)).isTrue();
    }
  }

  private static List<Path> snapshots(LogGroup group, int replica) throws IOException {
    return Disks.files(group.data(replica), "snapshot.*\\d");
  }

  @Test
  void aSnapshotThatCannotBeWrittenStopsTheReplica() throws Exception {
    try (var group = new LogGroup(folder, 1, 5)) {
      group.settle();
      Await.until("a first snapshot", () -> !Disks.files(folder, "snapshot.*\\d").isEmpty());
      Files.createDirectory(group.storage(0).resolve("candidate"));

      Await.until("it stops", () -> !(group.answers(0) && group.alive(0)));

      assertThat(group.alive(0)).isFalse();
    }
  }

  @Test
  void aTermThatCannotBeWrittenStopsTheReplica() throws Exception {
    try (var group = new LogGroup(folder, 3, NO_SNAPSHOTS)) {
      int leader = group.settle();
      int bad = (leader + 1) % 3;
      Files.createDirectories(group.storage(bad).resolve("current/raft-meta.tmp/in-the-way"));
      group.stop(leader);

      Await.until("it stops", () -> !group.alive(bad));
    }
  }

  @Test
  void aCandidateThatOnceFailedToWriteItsTermStandsAgain() throws Exception {
    try (var group = new LogGroup(folder, 3, NO_SNAPSHOTS)) {
      int leader = group.settle();
      int ahead = (leader + 1) % 3;
      group.cut((leader + 2) % 3);
      group.write(ahead, "a");
      Path inTheWay = group.storage(ahead).resolve("current/raft-meta.tmp/in-the-way");
      Files.createDirectories(inTheWay);
      long before = termAt(group, ahead);
      group.stop(leader);
      group.heal();
      Await.until("it stands", () -> termAt(group, ahead) > before);
      // The term rises just before it is written.
      Thread.sleep(300);
      Files.move(inTheWay.getParent(), folder.resolve("out-of-the-way"));

      assertThat(group.write(ahead, "b")).contains("a", "b");
    }
  }

  private static long termAt(LogGroup group, int replica) throws Exception {
    byte[] greeting = group.log(replica).serve(Call.TERM.with(new byte[0])).get();
    return In.decode(greeting, Greeting::read).term();
  }

  @Test
  void theNameOfANewFileIsSyncedBeforeItsEntriesCount() throws Exception {
    Path events = folder.resolve("events.jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      try (var group = new LogGroup(folder, 1, NO_SNAPSHOTS)) {
        group.write(0, "word");
        recording.dump(events);

        assertThat(RecordingFile.readAllEvents(events))
            .map(event -> event.getString("path"))
            .contains(group.storage(0).resolve("current").toString());
      }
    }
  }

  /** Asks the check that a start makes, of a copy, since that check deletes files. */
  private boolean couldStart(LogGroup group, int replica) {
    Path storage = group.storage(replica);
    try {
      Path copy = Files.createTempDirectory(folder, "copy");
      for (Path file : Disks.files(storage, ".*")) {
        Path target = copy.resolve(storage.relativize(file));
        Files.createDirectories(target.getParent());
        Files.copy(file, target);
      }
      new StoredLog(copy).prepare();
      return true;
    } catch (IOException | UncheckedIOException | StoredLog.Damage notYet) {
      return false;
    }
  }

  private static List<String> restart(LogGroup group, int replica) throws Exception {
    group.stop(replica);
    group.start(replica);
    assertThat(group.data(replica).resolve("damaged")).doesNotExist();
    return group.read(replica);
  }
}
