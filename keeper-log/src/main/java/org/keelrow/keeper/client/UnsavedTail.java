package org.keelrow.keeper.client;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.seal.Proofs;
import org.keelrow.keeper.seal.Seal;
import org.keelrow.keeper.wire.Source;

/**
 * The entries that a standby has read beyond its disk. They wait in memory until a later seal says
 * that they are saved, since the next epoch may drop them and a disk cannot go back.
 */
final class UnsavedTail {
  /** More than a node ever has unsaved. */
  private static final long MOST_BYTES = 64 << 20;

  private final Proofs proofs;
  private final Supplier<Watermark> disk;
  private final List<Entry> entries = new ArrayList<>();

  /** That of the last entry. The others are checked when they go to the disk. */
  private @Nullable Seal last;

  UnsavedTail(Proofs proofs, Supplier<Watermark> disk) {
    this.proofs = proofs;
    this.disk = disk;
  }

  Position end() {
    return last == null ? base() : last.position();
  }

  Membership members() {
    return last == null ? disk.get().members() : last.members();
  }

  /** A disk with no signed log begins with a full copy. */
  List<Position> fetchAfter() {
    return base().isSealed() ? List.of(end(), base()) : List.of();
  }

  /** Takes a keeper's reply in place of what differs from it, and says whether any of it is new. */
  boolean add(List<Entry> reply) throws IOException {
    List<Entry> next = reply.stream().dropWhile(each -> each.seq() <= base().seq()).toList();
    if (next.isEmpty() || !holds(next.getFirst().previous()) || holds(next.getLast().position())) {
      return false;
    }
    var _ = Source.endOf(next.getFirst().previous(), next);
    last = proofs.sealOf(next.getLast());
    entries.subList(indexAfter(next.getFirst().previous()), entries.size()).clear();
    entries.addAll(next);
    if (last == null || entries.stream().mapToLong(Entry::heapBytes).sum() > MOST_BYTES) {
      throw new IOException("an entry is not one that this node wrote");
    }
    return true;
  }

  /** Removes those that the last seal shows to be saved. They must go to the disk next. */
  List<Entry> takeSaved() {
    Position saved = last == null ? base() : new Position(last.epoch(), last.saved());
    List<Entry> prefix = entries.subList(0, holds(saved) ? indexAfter(saved) : 0);
    List<Entry> taken = List.copyOf(prefix);
    prefix.clear();
    return taken;
  }

  void clear() {
    entries.clear();
    last = null;
  }

  private boolean holds(Position position) {
    return position.equals(base())
        || entries.stream().anyMatch(each -> each.position().equals(position));
  }

  private int indexAfter(Position held) {
    return Math.toIntExact(held.seq() - base().seq());
  }

  private Position base() {
    return disk.get().position();
  }
}
