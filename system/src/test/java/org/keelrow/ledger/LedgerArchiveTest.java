package org.keelrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.keelrow.ledger.archive.Archive;
import org.keelrow.ledger.wire.Request.AskPostings.After;

/** The archive through all that the ledger survives, as a node that asks for its dates sees it. */
@Execution(CONCURRENT)
@Timeout(180)
class LedgerArchiveTest {
  @TempDir Path folder;
  @RegisterExtension final ShowsLogs logs = new ShowsLogs(() -> folder);

  enum Loss {
    OLD_DISK,
    EMPTY_DISK,
    DAMAGED_LOG,
    DAMAGED_ARCHIVE
  }

  @ParameterizedTest
  @EnumSource
  void aReplicaAnswersInFullAtOnceAndThenFillsItsGaps(Loss loss) throws Exception {
    try (var ledger = new ArchivingReplicas(folder)) {
      Path data = ledger.net.data(0);
      ledger.start(0, 1, 2);
      ledger.pay(2);
      ledger.stop(0);
      switch (loss) {
        case OLD_DISK -> {
          Disks.backUp(data);
          ledger.start(0);
          ledger.pay(2);
          ledger.stop(0);
          Disks.rollBack(data);
        }
        case EMPTY_DISK -> Disks.wipe(data);
        case DAMAGED_LOG -> Disks.damage(Disks.files(data, "snapshot\\.[0-9_]+").getLast(), 9, 1);
        case DAMAGED_ARCHIVE -> {
          for (Path file : Disks.files(ledger.archive(0), ".*")) {
            Disks.damage(file, Files.size(file) / 2, 1);
          }
          Files.delete(ledger.archive(0).resolve("0000000000.blocks"));
        }
      }
      ledger.pay(2);
      ledger.start(0);

      assertThat(ledger.postingsAt(0)).isEqualTo(ledger.paid);
      ledger.awaitCopy(0, 1);
    }
  }

  @Test
  void aReplicaWithLittleRoomCopiesNoHistoryAndStillServes() throws Exception {
    try (var ledger = new ArchivingReplicas(folder)) {
      ledger.start(0, 1, 2);
      ledger.pay(2);
      ledger.stop(0);
      Files.delete(ledger.archive(0).resolve("0000000000.blocks"));
      Files.delete(ledger.archive(0).resolve("0000000000.state"));
      Files.deleteIfExists(ledger.archive(0).resolve("whole-to"));
      ledger.spareBytes = Long.MAX_VALUE;
      ledger.start(0);

      Await.until("its warning", () -> ledger.problems(0).contains("archive_filling"));
      ledger.pay(1);
      assertThat(ledger.postingsAt(0)).isEqualTo(ledger.paid);
      assertThat(Disks.files(ledger.archive(0), "0{10}\\..*")).isEmpty();
    }
  }

  @Test
  void aFileThatIsLostLaterIsNotCopiedIntoTheReserveEither() throws Exception {
    try (var ledger = new ArchivingReplicas(folder)) {
      ledger.spareBytes = Long.MAX_VALUE;
      ledger.start(0, 1, 2);
      ledger.pay(3);
      Await.until("a first pass", () -> Files.exists(ledger.archive(0).resolve("scrubbed")));
      ledger.pay(2);
      Path lost = ledger.archive(0).resolve("0000000000.blocks");
      Files.delete(lost);

      Await.until("its warning", () -> ledger.problems(0).contains("archive_filling"));
      ledger.pay(1);
      assertThat(lost).doesNotExist();
      assertThat(ledger.postingsAt(0)).isEqualTo(ledger.paid);
    }
  }

  @Test
  void runningReplicasMendEachOtherThoughAllHaveDamage() throws Exception {
    try (var ledger = new ArchivingReplicas(folder)) {
      ledger.start(0, 1, 2);
      ledger.pay(3);
      byte[] whole = Files.readAllBytes(ledger.archive(0).resolve("0000000001.blocks"));
      for (int seat = 0; seat < 3; seat++) {
        Path scrubbed = ledger.archive(seat).resolve("scrubbed");
        Await.until("a first pass", () -> Files.exists(scrubbed));
      }
      for (int seat = 0; seat < 3; seat++) {
        Disks.damage(ledger.archive(seat).resolve("0000000001.blocks"), 1000L * (seat + 1), 1);
      }

      for (int seat = 0; seat < 3; seat++) {
        Path file = ledger.archive(seat).resolve("0000000001.blocks");
        Await.until("it is mended", () -> Arrays.equals(Files.readAllBytes(file), whole));
      }
    }
  }

  @Test
  void whatOnlyAnAbsentReplicaHasIsNotCalledAGapUntilItIsLostThereToo() throws Exception {
    try (var ledger = new ArchivingReplicas(folder)) {
      ledger.start(0, 1, 2);
      ledger.pay(2);
      ledger.stop(2);
      List<Path> files = Disks.files(ledger.archive(2), ".*\\.blocks");
      files.removeLast();
      for (Path file : files) {
        Files.delete(ledger.archive(0).resolve(file.getFileName()));
        Files.delete(ledger.archive(1).resolve(file.getFileName()));
      }
      assertThatThrownBy(() -> ledger.postingsAt(0)).hasMessageContaining("within reach");

      for (Path file : files) {
        Files.delete(file);
      }
      ledger.start(2);
      long lost = ledger.paid.getLast();
      ledger.pay(1);
      assertThat(ledger.postingsAt(0)).containsExactly(-lost, ledger.paid.getLast());
      Await.until("it says so", () -> ledger.problems(0).contains("archive_damaged"));
    }
  }

  @Test
  void aFirstStateThatAllHaveLostIsNotTakenForTheArchivesStart() throws Exception {
    try (var ledger = new ArchivingReplicas(folder)) {
      ledger.start(0, 1, 2);
      ledger.pay(3);
      ledger.awaitCopy(1, 0);
      ledger.awaitCopy(2, 0);
      ledger.stop(0, 1, 2);
      List<Path> states = Disks.files(folder, "0000000000\\.state");
      assertThat(states).hasSize(3);
      for (Path state : states) {
        Files.delete(state);
      }
      ledger.start(0, 1, 2);

      Await.until("it says so", () -> ledger.problems(0).contains("archive_damaged"));
    }
  }

  @Test
  void neitherANewDiskNorTheLastWholeOneIsReady() throws Exception {
    try (var ledger = new ArchivingReplicas(folder)) {
      ledger.start(0, 1, 2);
      ledger.pay(2);
      ledger.spareBytes = Long.MAX_VALUE;
      for (int seat = 0; seat < 2; seat++) {
        ledger.stop(seat);
        Disks.wipe(ledger.archive(seat));
        ledger.start(seat);
        assertThat(ledger.isReady(seat)).isFalse();
      }
      Await.until("the last holder to know", () -> ledger.problems(2).contains(Archive.LAST_COPY));
      assertThat(ledger.isReady(2)).isFalse();

      ledger.spareBytes = 0;
      ledger.stop(0);
      ledger.start(0);
      Await.until("two whole copies", () -> ledger.isReady(0) && ledger.isReady(2));
      assertThat(ledger.archive(0).resolve("0000000000.blocks"))
          .hasSameBinaryContentAs(ledger.archive(2).resolve("0000000000.blocks"));
    }
  }

  @Test
  void oneWrongClockDeletesNothing() throws Exception {
    try (var ledger = new ArchivingReplicas(folder)) {
      ledger.keep = Duration.ofDays(30);
      ledger.start(0, 1, 2);
      ledger.upgrade();
      ledger.pay(1);
      ledger.error = Duration.ofDays(-700);
      ledger.pay(1);
      ledger.error = Duration.ofDays(700);
      ledger.stop(0);
      Path reviewed = ledger.archive(0).resolve("whole-from");
      Files.deleteIfExists(reviewed);
      ledger.start(0);

      Await.until("a review of what to keep", () -> Files.exists(reviewed));
      assertThat(Disks.files(ledger.archive(0), "0{10}\\..*")).hasSize(2);
    }
  }

  @Test
  void itIsKeptForAsLongAsTheOperatorSays() throws Exception {
    try (var ledger = new ArchivingReplicas(folder)) {
      ledger.keep = Duration.ofDays(30);
      ledger.start(0, 1, 2);
      ledger.upgrade();
      ledger.pay(1);
      ledger.ahead = Duration.ofDays(29);
      ledger.pay(1);
      assertThat(ledger.postingsAt(0)).isEqualTo(ledger.paid);

      ledger.ahead = Duration.ofDays(31);
      List<Long> left = List.of(-ledger.paid.getFirst(), ledger.paid.getLast());
      Await.until("the old blocks go", () -> ledger.postingsAt(0).equals(left));
      assertThat(Disks.files(ledger.archive(0), "0000000000\\..*")).isEmpty();
      assertThat(ledger.net.client.postings(List.of(new After(2, 0))).get())
          .as("an account that nothing happened to has no gap")
          .containsExactly(List.of());
      Await.until(
          "every replica has deleted them", () -> Disks.files(folder, "0000000000\\..*").isEmpty());
      assertThat(ledger.net.prove(null, null).first())
          .isBetween(ledger.paid.getFirst() + 1, ledger.paid.getLast());
      assertThat(ledger.problems(0)).noneMatch(cause -> cause.startsWith("archive"));
    }
  }
}
