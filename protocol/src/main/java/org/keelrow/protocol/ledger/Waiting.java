package org.keelrow.protocol.ledger;

import java.util.Comparator;
import java.util.List;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Lane;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseVersion;

/**
 * A transaction in the queue.
 *
 * @param arrival its number in the order of arrival
 * @param due the earliest deadline among its hand-offs; 0 in other lanes
 */
record Waiting(long arrival, int sender, long due, List<Entry> entries) {
  static final Comparator<Waiting> DUE_FIRST =
      Comparator.comparingLong(Waiting::due).thenComparingLong(Waiting::arrival);

  /**
   * An item, and the hash of it and its sender, by which a repeat is known.
   *
   * @param bytes its encoded size, and a flat charge for the queue's own records
   */
  record Entry(Hash key, Item item, int bytes) {
    private static final int BOOKKEEPING = 64;

    static Entry of(int sender, Item item) {
      byte[] encoded = new Out().count(sender).put(item).toBytes();
      return new Entry(Hash.of(encoded), item, encoded.length + BOOKKEEPING);
    }

    /** The bytes of the item and of its sender's id. */
    int size() {
      return bytes - BOOKKEEPING;
    }
  }

  Lane lane() {
    return Lane.of(entries.getFirst().item);
  }

  /**
   * Whether it waits apart from its sender's others, which may be held up by the budget for
   * windows. CLOSED and a fast hand-off open no window, pots are judged at leisure, and a brief
   * hand-off may take a later end. One of a held version may not, but stored logs replay in this
   * order.
   */
  boolean waitsApart() {
    return switch (entries.getFirst().item) {
      case Item.HandOff handOff -> handOff.version() == null || handOff.isBrief();
      case Item.ClaimLease claim ->
          claim.version() != null && claim.version().version() instanceof LeaseVersion.Closed;
      case Item.FastHandOff _, Item.ShortHandOff _, Item.ClaimPot _ -> true;
      default -> false;
    };
  }

  boolean isOfPayouts() {
    return switch (entries.getFirst().item) {
      case Item.PayProxy _, Item.ReleasePot _, Item.CollectPot _ -> true;
      default -> false;
    };
  }

  /** What is left after the first so many entries. */
  Waiting from(int index) {
    return new Waiting(arrival, sender, due, List.copyOf(entries.subList(index, entries.size())));
  }
}
