package org.keelrow.protocol.ledger;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Lane;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.doc.LeaseVersion;

/**
 * A transaction in the queue.
 *
 * @param arrival its number in the order of arrival
 * @param due the earliest deadline among its hand-offs; 0 in other lanes
 * @param first the item of its first entry
 */
record Waiting(long arrival, int sender, long due, List<Entry> entries, Item first) {
  static final Comparator<Waiting> DUE_FIRST =
      Comparator.comparingLong(Waiting::due).thenComparingLong(Waiting::arrival);

  /** An item, encoded since that takes a quarter of the memory. A repeat is equal to it. */
  static final class Entry implements Comparable<Entry> {
    private static final int BOOKKEEPING = 64;

    /** Its sender's id, and the item. */
    private final byte[] encoded;

    private final int hash;

    /** A repeat may raise it. Any thread may read it. */
    volatile long expiry;

    Entry(int sender, Item item, long expiry) {
      this.encoded = new Out().count(sender).put(item).toBytes();
      this.hash = Arrays.hashCode(encoded);
      this.expiry = expiry;
    }

    int sender() {
      return new In(encoded).id();
    }

    Item item() {
      In in = new In(encoded);
      in.id();
      return Item.read(in);
    }

    /** The bytes of the item and of its sender's id. */
    int size() {
      return encoded.length;
    }

    /** The same, with a flat charge for the queue's own records. */
    int bytes() {
      return encoded.length + BOOKKEEPING;
    }

    /** Keeps a map quick even if a sender makes hash codes collide. */
    @Override
    public int compareTo(Entry other) {
      return Arrays.compare(encoded, other.encoded);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Entry entry && Arrays.equals(encoded, entry.encoded);
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }

  Waiting(long arrival, int sender, long due, List<Entry> entries) {
    this(arrival, sender, due, entries, entries.getFirst().item());
  }

  Lane lane() {
    return Lane.of(first);
  }

  /**
   * Whether it waits apart from its sender's others, which may be held up by the budget for
   * windows. CLOSED and a fast hand-off open no window, pots are judged at leisure, and a brief
   * hand-off may take a later end. One of a held version may not, but stored logs replay in this
   * order.
   */
  boolean waitsApart() {
    return switch (first) {
      case Item.HandOff handOff -> handOff.version() == null || handOff.isBrief();
      case Item.ClaimLease claim ->
          claim.version() != null && claim.version().version() instanceof LeaseVersion.Closed;
      case Item.FastHandOff _, Item.ShortHandOff _, Item.ClaimPot _ -> true;
      default -> false;
    };
  }

  boolean isOfPayouts() {
    return switch (first) {
      case Item.PayProxy _, Item.ReleasePot _, Item.CollectPot _ -> true;
      default -> false;
    };
  }

  /** What is left after the first so many entries. */
  Waiting from(int index) {
    return new Waiting(arrival, sender, due, List.copyOf(entries.subList(index, entries.size())));
  }
}
