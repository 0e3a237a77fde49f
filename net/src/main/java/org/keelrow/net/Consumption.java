package org.keelrow.net;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * What a process has used since it started, and its whole machine since that did. All but the CPU
 * time are as Linux counts them, and 0 on other systems.
 *
 * @param pid changes when the process starts again
 * @param busyTicks of all of the machine's cores, out of {@code allTicks}
 */
public record Consumption(
    boolean ready, long pid, long cpuMs, long writtenBytes, long busyTicks, long allTicks) {
  /** The columns of {@code /proc/stat}. Those after these are counted in the first two as well. */
  private static final int COLUMNS = 8;

  private static final int IDLE = 3;
  private static final int WAITING_FOR_DISK = 4;

  static Consumption now(boolean ready) {
    ProcessHandle self = ProcessHandle.current();
    long[] ticks = numbers("/proc/stat", "cpu ").limit(COLUMNS).toArray();
    long all = LongStream.of(ticks).sum();
    return new Consumption(
        ready,
        self.pid(),
        self.info().totalCpuDuration().orElse(Duration.ZERO).toMillis(),
        numbers("/proc/self/io", "write_bytes:").sum(),
        all == 0 ? 0 : all - ticks[IDLE] - ticks[WAITING_FOR_DISK],
        all);
  }

  private static LongStream numbers(String file, String label) {
    try {
      return Files.readAllLines(Path.of(file)).stream()
          .filter(line -> line.startsWith(label))
          .flatMap(line -> Stream.of(line.split(" +")).skip(1))
          .mapToLong(Long::parseLong);
    } catch (IOException notLinux) {
      return LongStream.empty();
    }
  }
}
