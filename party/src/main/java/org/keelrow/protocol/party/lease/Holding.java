package org.keelrow.protocol.party.lease;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.Proxy;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.doc.Verdict;

/** A party's place on a lease's path, and its proxies. Its money follows from these alone. */
sealed interface Holding permits LeaseState, Repayable {
  LeaseTerms terms();

  int position();

  /** The hop's proxy in the version that counts, even if the ledger has paid it. */
  @Nullable Placed placedOn(int hop);

  /** Whether this party is an end that has been paid. */
  boolean isCollected();

  default boolean isFirst() {
    return position() == 0;
  }

  default boolean isHub() {
    return position() > 0 && position() <= terms().hubs();
  }

  /** Not for a hub. */
  default Side endSide() {
    return isFirst() ? Side.FIRST : Side.SECOND;
  }

  /** Not for a hub. */
  default int otherEnd() {
    return isFirst() ? terms().parties().getLast() : partyAt(0);
  }

  default int partyAt(int at) {
    return terms().parties().get(at);
  }

  /** The hops next to this party: two for a hub and one for an end. The array is shared. */
  default int[] hops() {
    return isHub() ? Hops.OF_A_HUB[position()] : Hops.OF_AN_END[position()];
  }

  /** This party's hop that the channel carries, or -1. */
  default int hopIn(int channel) {
    for (int hop : hops()) {
      if (terms().channels().get(hop) == channel) {
        return hop;
      }
    }
    return -1;
  }

  /** First if this party is the hop's left party. */
  default Side sideOn(int hop) {
    return hop == position() ? Side.FIRST : Side.SECOND;
  }

  /** The hop's proxy, until it is removed or paid. */
  default @Nullable Proxy proxy(int hop) {
    Placed placed = placedOn(hop);
    return placed == null || placed.paid() ? null : placed.proxy();
  }

  /** What a hop's proxy has yet to pay this party of the stakes, by that verdict. */
  default long principalDue(int hop, Verdict verdict) {
    Proxy proxy = proxy(hop);
    return proxy == null ? 0 : proxy.principal(terms(), hop, verdict).of(sideOn(hop));
  }

  /** By position. Nearly every rule goes through a party's hops. */
  final class Hops {
    private static final int[][] OF_A_HUB = new int[LeaseTerms.MAX_HUBS + 2][];
    private static final int[][] OF_AN_END = new int[LeaseTerms.MAX_HUBS + 2][];

    static {
      for (int position = 0; position < OF_A_HUB.length; position++) {
        OF_A_HUB[position] = new int[] {position - 1, position};
        OF_AN_END[position] = new int[] {Math.max(0, position - 1)};
      }
    }

    private Hops() {}
  }
}
