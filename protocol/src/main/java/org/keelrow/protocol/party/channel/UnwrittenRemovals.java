package org.keelrow.protocol.party.channel;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.doc.LeaseTerms;

/**
 * The proxies that have left a channel after fast hand-offs, and that their leases' records still
 * show. Each takes about eight bytes of the channel's record, which the version writes anyway, in
 * place of a write of the whole lease. It is dropped when the lease is next written, which is at
 * the latest when its pot is claimed.
 */
public final class UnwrittenRemovals implements Writable {
  /** Every write of the channel repeats them all, so further leases are written at once. */
  private static final int MOST = 2048;

  /**
   * All that a lease's record lacks.
   *
   * @param version the channel's version that removed the proxy
   * @param potHop the hop from which the lease was handed off
   * @param sentByLeft whether that hop's left party handed it off
   * @param since when this party took the hand-off in
   */
  public record Removal(long version, int potHop, boolean sentByLeft, long potHeight, long since)
      implements Writable {
    private static Removal read(In in) {
      long version = in.count();
      int place = (int) in.upTo(2 * LeaseTerms.MAX_HUBS + 1);
      long potHeight = in.count();
      return new Removal(version, place / 2, place % 2 == 0, potHeight, potHeight + in.count());
    }

    @Override
    public void write(Out out) {
      out.count(version).count(2L * potHop + (sentByLeft ? 0 : 1));
      out.count(potHeight).count(since - potHeight);
    }
  }

  private Int2ObjectMap<Removal> bySlot = Int2ObjectMaps.emptyMap();

  /** The last version that made one, even if it has been dropped since. */
  private long lastVersion;

  void read(In in) {
    lastVersion = in.count();
    for (long left = in.upTo(MOST); left > 0; left--) {
      put(in.id(), Removal.read(in));
    }
  }

  @Override
  public void write(Out out) {
    out.count(lastVersion).count(bySlot.size());
    Int2ObjectMaps.fastForEach(bySlot, entry -> out.count(entry.getIntKey()).put(entry.getValue()));
  }

  /** Whether it takes the removal. A slot's earlier lease may still need the place. */
  public boolean add(int slot, Removal removal) {
    if (bySlot.size() >= MOST || bySlot.containsKey(slot)) {
      return false;
    }
    put(slot, removal);
    lastVersion = removal.version;
    return true;
  }

  /**
   * The removal of the proxy that this version put in this slot, and not of a slot's earlier one.
   */
  public @Nullable Removal of(int slot, long addedIn) {
    Removal removal = bySlot.get(slot);
    return removal != null && addedIn < removal.version ? removal : null;
  }

  /** Whether any has ever been made after this version. */
  public boolean hadAnyAfter(long version) {
    return lastVersion > version;
  }

  public boolean isEmpty() {
    return bySlot.isEmpty();
  }

  /** Its lease has been written. */
  public void drop(int slot) {
    if (bySlot.remove(slot) != null && bySlot.isEmpty()) {
      bySlot = Int2ObjectMaps.emptyMap();
    }
  }

  public void dropUnless(IntPredicate needed) {
    for (int slot : bySlot.keySet().toIntArray()) {
      if (!needed.test(slot)) {
        drop(slot);
      }
    }
  }

  private void put(int slot, Removal removal) {
    if (bySlot.isEmpty()) {
      bySlot = new Int2ObjectLinkedOpenHashMap<>(2);
    }
    bySlot.put(slot, removal);
  }
}
