package org.keelrow.net;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Whether a process has room to write. */
public final class DiskSpace {
  private static final long MB = 1_000_000;

  /** A process writes files of up to 64 MB, and may have two under way. */
  private static final long FULL_BYTES = 128 * MB;

  private static final long LOW_BYTES = 2000 * MB;

  private static final Duration PROBE_PATIENCE = Duration.ofMillis(100);
  private static final Map<Path, DiskProbe> PROBES = new ConcurrentHashMap<>();

  private DiskSpace() {}

  /** Null if its data has room, and so has the folder in which a node keeps its other files. */
  public static @Nullable Problem problem(ProcessConfig process) {
    Problem ofBytes = problem(freeBytes(process));
    return ofBytes != null && ofBytes.preventsReadiness()
        ? ofBytes
        : probe(process, PROBE_PATIENCE).orElse(ofBytes);
  }

  /** Whether its disk is full, or takes no file for another reason. */
  public static boolean isFull(ProcessConfig process) {
    return freeBytes(process) < FULL_BYTES || probe(process, Duration.ZERO).isPresent();
  }

  private static Optional<Problem> probe(ProcessConfig process, Duration patience) {
    return folders(process)
        .map(folder -> PROBES.computeIfAbsent(folder, _ -> new DiskProbe(folder, System::nanoTime)))
        .flatMap(probe -> Stream.ofNullable(probe.problem(patience)))
        .findFirst();
  }

  private static Stream<Path> folders(ProcessConfig process) {
    return Stream.concat(
        Stream.of(process.data()),
        Stream.ofNullable(process.node()).map(node -> node.tokens().resolveSibling(".")));
  }

  private static long freeBytes(ProcessConfig process) {
    return folders(process)
        .filter(Files::exists)
        .mapToLong(folder -> folder.toFile().getUsableSpace())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  static @Nullable Problem problem(long freeBytes) {
    String detail = "has only " + freeBytes / MB + " MB free on its disk";
    if (freeBytes < FULL_BYTES) {
      return Problem.fault("disk_full", detail);
    }
    return freeBytes < LOW_BYTES ? Problem.warning("disk_low", detail) : null;
  }
}
