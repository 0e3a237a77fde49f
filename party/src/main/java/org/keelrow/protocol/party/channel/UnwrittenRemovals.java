package org.keelrow.protocol.party.channel;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.party.core.Stored;
import org.keelrow.protocol.party.seam.Removals;

/**
 * Each removal takes about eight bytes of the channel's record, which the version writes anyway, in
 * place of a write of the whole lease. It is dropped when the lease is next written, which is at
 * the latest when its pot is claimed.
 */
final class UnwrittenRemovals extends Stored.Part implements Removals, Writable {
  /** Every write of the channel repeats them all, so further leases are written at once. */
  private static final int MOST = 2048;

  /**
   * Either party of any hop may send a hand-off. A note whose proxy stays adds this to its place.
   */
  private static final int PLACES = 2 * (LeaseTerms.MAX_HUBS + 1);

  private Int2ObjectMap<Removal> bySlot;

  /** The last version that made one, even if it has been dropped since. */
  private long lastVersion;

  private UnwrittenRemovals(Int2ObjectMap<Removal> bySlot, long lastVersion) {
    this.bySlot = bySlot;
    this.lastVersion = lastVersion;
  }

  static UnwrittenRemovals none() {
    return new UnwrittenRemovals(Int2ObjectMaps.emptyMap(), 0);
  }

  static UnwrittenRemovals read(In in) {
    long lastVersion = in.count();
    int count = (int) in.upTo(MOST);
    Int2ObjectMap<Removal> bySlot =
        count == 0 ? Int2ObjectMaps.emptyMap() : new Int2ObjectLinkedOpenHashMap<>(count);
    for (int i = 0; i < count; i++) {
      int slot = in.id();
      long version = in.count();
      int place = (int) in.upTo(2 * PLACES - 1);
      long potHeight = in.count();
      bySlot.put(
          slot,
          new Removal(
              version,
              place % PLACES / 2,
              place % 2 == 0,
              potHeight,
              potHeight + in.count(),
              place >= PLACES));
    }
    return new UnwrittenRemovals(bySlot, lastVersion);
  }

  @Override
  public void write(Out out) {
    out.count(lastVersion).count(bySlot.size());
    Int2ObjectMaps.fastForEach(
        bySlot,
        entry -> {
          Removal removal = entry.getValue();
          out.count(entry.getIntKey()).count(removal.version());
          out.count(
              2L * removal.potHop()
                  + (removal.sentByLeft() ? 0 : 1)
                  + (removal.proxyStays() ? PLACES : 0));
          out.count(removal.potHeight()).count(removal.since() - removal.potHeight());
        });
  }

  @Override
  public @Nullable Removal of(int slot, long addedIn) {
    Removal removal = bySlot.get(slot);
    return removal != null && addedIn < removal.version() ? removal : null;
  }

  @Override
  public boolean hadAnyAfter(long version) {
    return lastVersion > version;
  }

  @Override
  public boolean hasRoomFor(int slot) {
    return bySlot.size() < MOST && !bySlot.containsKey(slot);
  }

  void add(int slot, Removal removal) {
    if (bySlot.isEmpty()) {
      bySlot = new Int2ObjectLinkedOpenHashMap<>(2);
    }
    bySlot.put(slot, removal);
    lastVersion = Math.max(lastVersion, removal.version());
    save();
  }

  /** Its lease has been written. The channel is written again only for the last. */
  void onWritten(int slot) {
    drop(slot);
    if (bySlot.isEmpty()) {
      changed();
    }
  }

  IntStream slots() {
    return bySlot.keySet().intStream();
  }

  /** At a start, drops those whose leases were written after the channel last was. */
  void dropUnless(IntPredicate needed) {
    for (int slot : bySlot.keySet().toIntArray()) {
      if (!needed.test(slot)) {
        drop(slot);
      }
    }
  }

  private void drop(int slot) {
    if (bySlot.remove(slot) != null && bySlot.isEmpty()) {
      bySlot = Int2ObjectMaps.emptyMap();
    }
    saveWithTheNextChange();
  }
}
