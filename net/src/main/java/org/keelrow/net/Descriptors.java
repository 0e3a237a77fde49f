package org.keelrow.net;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * The share of the process's file descriptors that each of its ports may fill. A process that
 * cannot open a file stops, so all the ports together leave half for files, or 2,048 if that is
 * less.
 */
public enum Descriptors {
  PEERS(8),
  /** A replica has no API. */
  PEERS_OF_A_REPLICA(15),
  API_WITH_A_TOKEN(4),
  API_WITH_NO_TOKEN(2),
  /** Connections that have made way for others, and have not closed yet. */
  API_CLOSING(1),
  MONITOR(1);

  private static final int PARTS = 16;
  private static final int MOST_FOR_FILES = 2048;
  private static final int LEAST_LIMIT = 512;

  /** For jars, logs and the like. */
  private static final int OTHER_FILES = 192;

  private static final long LIMIT =
      ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
          ? system.getMaxFileDescriptorCount()
          : Integer.MAX_VALUE;

  private final int parts;

  Descriptors(int parts) {
    this.parts = parts;
  }

  /** So many connections, or as many as the share has room for. */
  public int fit(long wanted) {
    return (int) Math.min(wanted, (LIMIT - forFiles()) / PARTS * parts);
  }

  /** How many tables a database may keep open. */
  public static int forTables() {
    return forFiles() - OTHER_FILES;
  }

  private static int forFiles() {
    return (int) Math.min(LIMIT / 2, MOST_FOR_FILES);
  }

  static void requireEnough() {
    if (LIMIT < LEAST_LIMIT) {
      throw new ConfigException(
          "it may have only %d files open, and needs %d: raise 'ulimit -n' or LimitNOFILE"
              .formatted(LIMIT, LEAST_LIMIT));
    }
  }
}
