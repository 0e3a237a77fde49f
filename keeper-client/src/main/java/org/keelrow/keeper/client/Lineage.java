package org.keelrow.keeper.client;

import java.util.List;
import org.keelrow.keeper.quorum.Position;

/** How a later log stands to the one on a disk, as far as some of its positions show. */
public enum Lineage {
  CONTINUES,
  /** It left the disk's log before the disk's last entry, so each has what the other lacks. */
  FORKED,
  UNKNOWN;

  public static Lineage of(Position onDisk, List<Position> ofLaterLog) {
    if (ofLaterLog.stream()
        .anyMatch(at -> at.epoch() > onDisk.epoch() && at.seq() <= onDisk.seq())) {
      return FORKED;
    }
    return ofLaterLog.stream()
            .anyMatch(at -> at.epoch() == onDisk.epoch() && at.seq() >= onDisk.seq())
        ? CONTINUES
        : UNKNOWN;
  }
}
