package org.keelrow.keeper.client;

import java.util.List;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.seal.Junction;
import org.keelrow.protocol.store.Write;

/**
 * How a later log stands to a position on a disk, as far as the parts of it that were seen show.
 * Its junctions decide that, except across the starts of a release that wrote none.
 */
public final class Lineage {
  private final Position onDisk;
  private boolean forked;
  private boolean holds;

  public Lineage(Position onDisk) {
    this.onDisk = onDisk;
  }

  /** Whether the later log lacks the disk's position, so that each has what the other lacks. */
  public boolean isForked() {
    return forked;
  }

  public boolean continues() {
    return holds && !forked;
  }

  public void see(Position at) {
    forked |= at.epoch() > onDisk.epoch() && at.seq() <= onDisk.seq();
    holds |= at.epoch() == onDisk.epoch() && at.seq() >= onDisk.seq();
  }

  public void see(Entry entry) {
    see(entry.position());
    see(new Junction(entry.previous(), entry.epoch()));
  }

  public void see(List<Write> records) {
    for (Write record : records) {
      Junction junction = Junction.of(record.key());
      if (junction != null) {
        see(junction);
      }
    }
  }

  private void see(Junction junction) {
    forked |= junction.passesBy(onDisk);
    holds |= junction.follows(onDisk);
  }
}
