package org.keelrow.ledger.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.keelrow.keeper.damage.Damage;
import org.keelrow.ledger.Await;
import org.keelrow.ledger.Disks;
import org.keelrow.net.PlainFiles;

@Execution(CONCURRENT)
@Timeout(180)
class UncachedScrubTest {
  private static final int PAGE = 4096;

  /** An ordinary read would bring the pages back into the cache. */
  @Test
  void aScrubReadsTheSnapshotAndTheLogFromTheDiskItself(@TempDir Path folder) throws Exception {
    Path storage;
    try (var group = new LogGroup(folder, 1, 1000)) {
      storage = group.storage(0);
      group.write(0, "x".repeat(3 * PAGE));
      Await.until("a snapshot", () -> !Disks.files(folder, "snapshot\\.[0-9_]+").isEmpty());
    }
    List<Path> files = Disks.files(storage, "snapshot\\.[0-9_]+|log_inprogress.*");
    for (Path file : files) {
      evict(file);
    }

    new StoredLog(storage).scrub(0);

    assertThat(files).hasSize(2).noneMatch(UncachedScrubTest::isFirstPageCached);
  }

  @Test
  void aStartAfterAFailedReadTriesTheDiskItselfAgain(@TempDir Path data) throws Exception {
    Path file = data.resolve("records/table");
    PlainFiles.write(file, new byte[3 * PAGE]);
    evict(file);
    var damage = new Damage(data);
    damage.note(new Damage.Found(file + " cannot be read"));

    damage.setAside(List.of(), "records");

    assertThat(damage.isNoted()).isFalse();
    assertThat(isFirstPageCached(file)).isFalse();
  }

  private static void evict(Path file) throws Exception {
    assertThat(new ProcessBuilder("dd", "if=" + file, "iflag=nocache", "count=0").start().waitFor())
        .isZero();
    assumeFalse(isFirstPageCached(file), "this file system keeps its files in memory");
  }

  private static boolean isFirstPageCached(Path file) {
    try (var arena = Arena.ofConfined();
        var in = FileChannel.open(file)) {
      return in.map(FileChannel.MapMode.READ_ONLY, 0, PAGE, arena).isLoaded();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
