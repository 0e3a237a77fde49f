package org.keelrow.drill.scenario;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Something that is done to processes from outside.
 *
 * @param forS absent if it lasts until the last phase ends
 * @param everyS present if it repeats until the last phase ends
 * @param cpu for SLOW, the part of one core that is left to each process, if that is limited
 * @param mbitS for SLOW, the rate of each process's line from the ledger, if that is limited
 */
public record Fault(
    double atS,
    Kind kind,
    Target target,
    @Nullable Double forS,
    @Nullable Double everyS,
    @Nullable Double cpu,
    @Nullable Double mbitS) {
  /** Whether it keeps its processes from serving. */
  public boolean stops() {
    return kind != Kind.SLOW;
  }

  /** In the file, the same names in lower case. */
  public enum Kind {
    KILL,
    PAUSE,
    ISOLATE,
    WIPE,
    ROLLBACK,
    SLOW,
    /** The operator moves a hub to its standby. */
    SWITCHOVER;

    public boolean losesData() {
      return this == WIPE || this == ROLLBACK;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}
