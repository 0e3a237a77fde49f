package org.keelrow.ledger.raft;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.ledger.Await;
import org.keelrow.ledger.Disks;

@Execution(CONCURRENT)
@Timeout(180)
class DamagedFilesTest {
  private static final String SNAPSHOT = "snapshot\\.[0-9_]+";
  private static final int ENTRIES_PER_SNAPSHOT = 30;

  @TempDir Path folder;

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "'snapshot\\.[0-9_]+', second",
    "'snapshot.*md5', *snapshot",
    "log_inprogress.*, RaftLog",
    "raft-meta, term=",
    "raft-meta.conf, 2",
  })
  void aReplicaWithOneDamagedByteMendsItselfEvenAfterAFullStop(String file, String at)
      throws Exception {
    try (var group = new LogGroup(folder, 3, ENTRIES_PER_SNAPSHOT)) {
      List<String> words = fillUntilPurged(group);
      group.stop(group.all());
      damage(group, 2, file, at);

      group.start(group.all());

      assertThat(group.read(2)).isEqualTo(words);
      int leader = group.settle();
      group.stop(leader == 2 ? 0 : leader);
      assertThat(group.read(2)).as("it votes again").isEqualTo(words);
    }
  }

  @Test
  void twoDamagedReplicasElectNobodyThoughTheyRestart() throws Exception {
    try (var group = new LogGroup(folder, 3, ENTRIES_PER_SNAPSHOT)) {
      fillUntilPurged(group);
      group.cut(0);
      group.write(1, "only the damaged ones had this");
      group.stop(group.all());
      damage(group, 1, SNAPSHOT, "second");
      damage(group, 2, SNAPSHOT, "second");
      group.heal();
      group.start(1, 2);
      group.stop(1, 2);

      group.start(group.all());

      assertThat(group.answers(0) || group.answers(1)).isFalse();
      assertThat(group.cause(1)).isEqualTo("mending");
    }
  }

  @ParameterizedTest(name = "an earlier release had set the files aside: {0}")
  @ValueSource(booleans = {false, true})
  void twoReplicasWhoseFullDisksEmptiedTheirTermsKeepTheirLogs(boolean setAside) throws Exception {
    try (var group = new LogGroup(folder, 3, ENTRIES_PER_SNAPSHOT)) {
      fillUntilPurged(group);
      group.cut(0);
      group.write(1, "only the full ones had this");
      group.stop(group.all());
      for (int replica = 1; replica < 3; replica++) {
        Files.write(group.storage(replica).resolve("current/raft-meta"), new byte[0]);
        if (setAside) {
          Files.move(group.storage(replica), group.data(replica).resolve("damaged"));
        }
      }
      group.heal();

      group.start(group.all());

      assertThat(group.read(0)).endsWith("only the full ones had this");
    }
  }

  @Test
  void aTermThatIsLostTwiceWithNoEntryBetweenIsNotUsedAgain() throws Exception {
    try (var group = new LogGroup(folder, 3, ENTRIES_PER_SNAPSHOT)) {
      group.write(0, "confirmed");
      group.settle();
      group.stop(group.all());
      long mayHaveVotedIn = termAfterALoss(group.storage(1)) + 1;
      Thread.sleep(50); // Less than an election and a restart take.

      assertThat(termAfterALoss(group.storage(1))).isGreaterThan(mayHaveVotedIn);

      group.start(group.all());
      List<String> words = fillUntilPurged(group);
      group.stop(group.all());
      group.start(group.all());
      assertThat(group.read(1)).startsWith("confirmed").endsWith(words.getLast());
    }
  }

  private static long termAfterALoss(Path storage) throws Exception {
    Path file = Files.write(storage.resolve("current/raft-meta"), new byte[0]);
    new StoredLog(storage).prepare();
    return Long.parseLong(Files.readAllLines(file).getFirst().replace("term=", ""));
  }

  @Test
  void filesThatNoReplicaCouldReadAreUsedOnceTheyCanBe() throws Exception {
    try (var group = new LogGroup(folder, 3, ENTRIES_PER_SNAPSHOT)) {
      group.write(0, "confirmed");
      group.settle();
      group.stop(group.all());
      List<Path> open = Disks.files(folder, "log_inprogress.*");
      for (Path file : open) {
        // Every read of a folder fails.
        Files.move(file, folder.resolve("kept-" + open.indexOf(file)));
        Files.createDirectory(file);
      }
      group.start(group.all());
      assertThat(group.cause(0)).isEqualTo("mending");
      group.stop(group.all());
      for (int replica : group.all()) {
        Path file =
            group.data(replica).resolve("damaged/current").resolve(open.get(replica).getFileName());
        Files.delete(file);
        Files.move(folder.resolve("kept-" + replica), file);
      }

      group.start(group.all());

      assertThat(group.read(0)).containsExactly("confirmed");
    }
  }

  @Test
  void anEntryThatACrashToreIsCutOff() throws Exception {
    try (var group = new LogGroup(folder, 1, ENTRIES_PER_SNAPSHOT)) {
      group.write(0, "confirmed");
      group.stop(0);
      Path file = Disks.files(folder, "log_inprogress.*").getLast();
      Files.write(file, new byte[] {3, 1, 2, 3, 0, 0, 0, 0, 9}, StandardOpenOption.APPEND);

      group.start(0);

      assertThat(group.read(0)).containsExactly("confirmed");
    }
  }

  @Test
  void aLeaderReplacesASnapshotThatWentBadWhileItRan() throws Exception {
    try (var group = new LogGroup(folder, 3, ENTRIES_PER_SNAPSHOT)) {
      List<String> words = fillUntilPurged(group);
      int leader = group.settle();
      int empty = (leader + 1) % 3;
      group.stop(empty);
      Disks.wipe(group.data(empty));
      damage(group, leader, SNAPSHOT, "second");

      group.start(empty);

      // The ledger's leader appends all the time, as it makes blocks.
      Await.until("a new snapshot", () -> group.answers(leader) && group.answers(empty));
      assertThat(group.read(empty)).isEqualTo(words);
    }
  }

  @Test
  void aLoneReplicaKeepsItsDamagedFilesAndNamesThem() throws Exception {
    try (var group = new LogGroup(folder, 1, ENTRIES_PER_SNAPSHOT)) {
      fillUntilPurged(group);
      group.stop(0);
      Path file = damage(group, 0, SNAPSHOT, "second");

      assertThatIOException()
          .isThrownBy(() -> group.start(0))
          .withMessageContaining(file.getFileName().toString());
      assertThat(file).exists();
    }
  }

  /** Returns the words, once no replica's log starts at its first entry. */
  private static List<String> fillUntilPurged(LogGroup group) throws Exception {
    group.write(0, "first");
    // A new term starts a new file of the log.
    group.stop(group.all());
    group.start(group.all());
    group.settle();
    group.write(0, "second");
    for (int replica : group.all()) {
      Await.until(
          "a purge",
          () -> group.answers(replica) && Disks.files(group.data(replica), "log_0-.*").isEmpty());
    }
    return group.write(0, "third");
  }

  /** Changes the last byte of some text in the latest file whose name matches. */
  private static Path damage(LogGroup group, int replica, String name, String text)
      throws Exception {
    Path file = Disks.files(group.data(replica), name).getLast();
    int at = Files.readString(file, ISO_8859_1).lastIndexOf(text);
    assertThat(at).isNotNegative();
    Disks.damage(file, at + text.length() - 1L, 4);
    return file;
  }
}
