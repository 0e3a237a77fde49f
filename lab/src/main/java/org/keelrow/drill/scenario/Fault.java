package org.keelrow.drill.scenario;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Something that is done to processes from outside.
 *
 * @param forS absent if it lasts until the last phase ends
 * @param everyS present if it repeats until the last phase ends
 */
public record Fault(
    double atS, Kind kind, Target target, @Nullable Double forS, @Nullable Double everyS) {

  /** In the file, the same names in lower case. */
  public enum Kind {
    KILL,
    PAUSE,
    ISOLATE,
    WIPE,
    ROLLBACK,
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
