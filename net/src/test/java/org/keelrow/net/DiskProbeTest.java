package org.keelrow.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskProbeTest {
  private static final Duration LONG = Duration.ofMinutes(1);

  private final AtomicLong nanos = new AtomicLong();

  @Test
  void aFolderWithRoomThatTakesNoFileIsAFaultUntilItDoes(@TempDir Path folder) throws Exception {
    DiskProbe probe = new DiskProbe(folder, nanos::get);
    Path obstacle = Files.createDirectory(folder.resolve(DiskProbe.FILE));
    assertThat(probe.problem(LONG)).extracting(Problem::cause).isEqualTo("disk_full");

    Files.delete(obstacle);
    nanos.addAndGet(LONG.toNanos());

    assertThat(probe.problem(LONG)).isNull();
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void aFileThatTakesAWriteButNoSyncIsAFault(@TempDir Path folder) throws Exception {
    Path pipe = folder.resolve(DiskProbe.FILE);
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();

    try (var reader = new RandomAccessFile(pipe.toFile(), "rw")) {
      assertThat(new DiskProbe(folder, nanos::get).problem(LONG)).isNotNull();
      assertThat(reader.read()).isZero();
    }
  }

  @Test
  void aWriteThatHangsIsAStallAndHoldsNobodyUp(@TempDir Path folder) throws Exception {
    Path pipe = folder.resolve(DiskProbe.FILE);
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    DiskProbe probe = new DiskProbe(folder, nanos::get);
    assertThat(probe.problem(Duration.ZERO)).isNull();

    nanos.addAndGet(LONG.toNanos());

    assertThat(probe.problem(LONG)).extracting(Problem::cause).isEqualTo("disk_stalled");
    try (var reader = Files.newInputStream(pipe)) {
      assertThat(reader.read()).isZero();
    }
  }
}
