package org.keelrow.net;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The CPU time that a process has used since it started, and what its whole machine has. The latter
 * is as Linux counts them, and 0 on other systems.
 *
 * @param pid changes when the process starts again
 * @param diskBytes written to the device that has the process's data. Linux's count for a process
 *     can be many times too high.
 * @param busyTicks of all of the machine's cores, out of {@code allTicks}
 */
public record Consumption(
    boolean ready, long pid, long cpuMs, long diskBytes, long busyTicks, long allTicks) {
  /** The columns of {@code /proc/stat}. Those after these are counted in the first two as well. */
  private static final int COLUMNS = 8;

  private static final int IDLE = 3;
  private static final int WAITING_FOR_DISK = 4;

  private static final int SECTORS_WRITTEN = 6;
  private static final int SECTOR_BYTES = 512;

  static Consumption now(boolean ready, Path data) {
    ProcessHandle self = ProcessHandle.current();
    long[] ticks = numbers(Path.of("/proc/stat"), "cpu").limit(COLUMNS).toArray();
    long all = LongStream.of(ticks).sum();
    return new Consumption(
        ready,
        self.pid(),
        self.info().totalCpuDuration().orElse(Duration.ZERO).toMillis(),
        writtenTo(data),
        all == 0 ? 0 : all - ticks[IDLE] - ticks[WAITING_FOR_DISK],
        all);
  }

  private static long writtenTo(Path data) {
    try {
      String device = Path.of(Files.getFileStore(data).name()).toRealPath().toFile().getName();
      LongStream counts = numbers(Path.of("/sys/class/block", device, "stat"), "");
      return SECTOR_BYTES * counts.skip(SECTORS_WRITTEN).findFirst().orElse(0);
    } catch (IOException notOnADevice) {
      return 0;
    }
  }

  /** Those of a file's first line, after its label. */
  private static LongStream numbers(Path file, String label) {
    try {
      String line = Files.readAllLines(file).getFirst().substring(label.length());
      return Stream.of(line.strip().split(" +")).mapToLong(Long::parseLong);
    } catch (IOException notLinux) {
      return LongStream.empty();
    }
  }
}
