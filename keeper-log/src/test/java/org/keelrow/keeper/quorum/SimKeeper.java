package org.keelrow.keeper.quorum;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;

/** A keeper's machine: its disk, and the process that runs on it, if any. */
final class SimKeeper {
  /**
   * The disk at one moment. The referee knows what the records at a position are.
   *
   * @param retained the log has the entries after this one
   * @param checkpoint what a full copy is as of
   */
  record Image(
      Replica.Stored stored,
      long retained,
      Position checkpoint,
      boolean asCopied,
      boolean damaged) {
    static final Image EMPTY = of(Replica.Stored.EMPTY);

    static Image of(Replica.Stored stored) {
      return new Image(stored, 0, Position.START, false, false);
    }

    Image withDamage() {
      return new Image(stored, retained, checkpoint, asCopied, stored.committed().isSealed());
    }
  }

  final int index;
  final Endpoint endpoint;

  /** The disk after each sync. */
  final List<Image> images = new ArrayList<>(List.of(Image.EMPTY));

  @Nullable KeeperProcess process;
  @Nullable SimLiar liar;

  /** Whether its disk counts as bad. Faults add up until every keeper is current. */
  boolean bad;

  boolean goneForGood;
  long busyUntil;
  private final Simulation world;

  SimKeeper(Simulation world, int index) {
    this.world = world;
    this.index = index;
    byte[] name = new byte[Fingerprint.BYTES];
    name[0] = (byte) index;
    this.endpoint = new Endpoint(new Address("k", index), Fingerprint.of(name));
  }

  boolean isCurrent() {
    return process != null && process.acceptor.status() == Status.CURRENT;
  }

  /** Whether it would let a node start without this position. */
  boolean mayHide(Position saved) {
    return liar != null
        || (process != null && isCurrent() && saved.isAfter(process.replica.head()));
  }

  void start() {
    if (process == null && !goneForGood) {
      world.trace(this, "starts");
      process = new KeeperProcess(world, this);
    }
  }

  /** A torn write keeps some of what was not synced. */
  void crash() {
    if (process != null) {
      world.trace(this, "is killed");
      if (!process.unsynced.isEmpty() && world.clock.percent(50)) {
        images.add(world.clock.oneOf(process.unsynced));
      }
      process = null;
    }
  }

  void replaceDisk(Image other) {
    crash();
    images.add(other);
    bad = true;
    world.trace(this, "gets a bad disk");
  }

  @Override
  public String toString() {
    return "keeper "
        + index
        + (liar == null ? "" : " (liar)")
        + (process == null
            ? ""
            : " " + process.acceptor.status() + " at " + process.replica.head());
  }
}
