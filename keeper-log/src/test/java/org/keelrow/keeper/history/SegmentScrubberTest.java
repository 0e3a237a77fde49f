package org.keelrow.keeper.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentScrubberTest {
  private static final byte[] BYTES = new byte[20_000];
  private static final SegmentName NAME = SegmentName.of(1, BYTES);

  @TempDir Path folder;

  /** Only root can change a disk below its cache. But a read through the cache would fill it. */
  @Test
  void aPassReadsTheDiskItself() throws Exception {
    var files = new SegmentFiles(folder);
    files.put(1, BYTES);
    var evict = new ProcessBuilder("dd", "if=" + file(), "iflag=nocache", "count=0");
    assertThat(evict.start().waitFor()).isZero();
    try (var arena = Arena.ofConfined();
        var in = FileChannel.open(file())) {
      var page = in.map(FileChannel.MapMode.READ_ONLY, 0, 4096, arena);
      assumeFalse(page.isLoaded(), "this file system keeps its files in memory");

      assertThat(new SegmentScrubber(files).step()).isTrue();
      assertThat(page.isLoaded()).isFalse();
    }
  }

  @Test
  void aDamagedSegmentNoLongerCountsButAnInterruptIsNoDamage() throws Exception {
    var files = new SegmentFiles(folder);
    files.put(1, BYTES);
    Thread.currentThread().interrupt();
    boolean sound = new SegmentScrubber(files).step();
    assertThat(Thread.interrupted()).isTrue();
    assertThat(sound).isTrue();

    Files.write(file(), new byte[1]);
    assertThat(new SegmentScrubber(files).step()).isFalse();
    assertThat(files.names()).isEmpty();
  }

  private Path file() {
    return folder.resolve(NAME + ".segment");
  }
}
