package org.keelrow.rig;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.OptionalDouble;
import java.util.UUID;
import org.keelrow.deploy.Child;

/** Holds processes to a part of one core, in a Linux control group below that of this process. */
public final class CpuQuota implements AutoCloseable {
  private static final Path GROUPS = Path.of("/sys/fs/cgroup");
  private static final long PERIOD_MICROS = 10_000;

  /** Linux takes no smaller quota, so a part below a tenth has a longer period. */
  private static final long LEAST_MICROS = 1_000;

  /** A slowed process should get its part even while the machine is busy. */
  private static final String WEIGHT = "10000";

  private final Path group;
  private final boolean version1;

  /**
   * @throws UncheckedIOException if this process may make no such group
   */
  CpuQuota() {
    String name = "keelrow-" + UUID.randomUUID();
    try {
      List<List<String>> own =
          Files.readAllLines(Path.of("/proc/self/cgroup")).stream()
              .map(Splitter.on(':').limit(3)::splitToList)
              .toList();
      // The line of version 2 names no controller, and comes last.
      List<String> line =
          own.stream()
              .filter(fields -> Splitter.on(',').splitToList(fields.get(1)).contains("cpu"))
              .findFirst()
              .orElse(own.getLast());
      version1 = !line.get(1).isEmpty();
      group = Files.createDirectory(Path.of(GROUPS.toString(), line.get(1), line.get(2), name));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * @throws UncheckedIOException if no quota can be set on this machine
   */
  public static void check() {
    try (CpuQuota trial = new CpuQuota()) {
      trial.set(OptionalDouble.of(1));
    }
  }

  /** With no part, there is no limit. */
  void set(OptionalDouble part) {
    long period = Math.max(PERIOD_MICROS, (long) Math.ceil(LEAST_MICROS / part.orElse(1)));
    String quota = Long.toString(Math.round(period * part.orElse(1)));
    if (version1) {
      write("cpu.shares", WEIGHT);
      write("cpu.cfs_period_us", Long.toString(period));
      write("cpu.cfs_quota_us", part.isPresent() ? quota : "-1");
    } else {
      // Only a threaded group may have a quota while its parent has processes.
      write("cgroup.type", "threaded");
      write("../cgroup.subtree_control", "+cpu");
      write("cpu.weight", WEIGHT);
      write("cpu.max", (part.isPresent() ? quota : "max") + " " + period);
    }
  }

  /** Does nothing if it is not running. */
  void add(Child child) {
    try {
      if (child.isAlive()) {
        write("cgroup.procs", Long.toString(child.pid()));
      }
    } catch (UncheckedIOException e) {
      if (child.isAlive()) {
        throw e;
      }
    }
  }

  private void write(String file, String value) {
    try {
      Files.writeString(group.resolve(file), value, StandardOpenOption.WRITE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Its processes must have ended. */
  @Override
  public void close() {
    try {
      Files.delete(group);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
