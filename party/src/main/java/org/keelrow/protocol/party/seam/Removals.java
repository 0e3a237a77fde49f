package org.keelrow.protocol.party.seam;

import org.jspecify.annotations.Nullable;

/**
 * The proxies that have left a channel after fast hand-offs, and that their leases' records still
 * show. A claimed channel, which no proxy can leave, notes the pots alone.
 */
public interface Removals {
  /**
   * All that a lease's record lacks.
   *
   * @param version the channel's version that removed the proxy
   * @param potHop the hop from which the lease was handed off
   * @param sentByLeft whether that hop's left party handed it off
   * @param since when this party took the hand-off in
   * @param proxyStays whether it notes only the pot. The version is then any after the proxy's own.
   */
  record Removal(
      long version,
      int potHop,
      boolean sentByLeft,
      long potHeight,
      long since,
      boolean proxyStays) {
    /** The same pot, with the proxy removed. */
    public Removal madeBy(long removedIn) {
      return new Removal(removedIn, potHop, sentByLeft, potHeight, since, false);
    }
  }

  /**
   * The removal of the proxy that this version put in this slot, and not of a slot's earlier one.
   */
  @Nullable Removal of(int slot, long addedIn);

  /** Whether any has ever been made after this version. */
  boolean hadAnyAfter(long version);

  /** Whether it can take one for this slot, whose earlier lease may still need the place. */
  boolean hasRoomFor(int slot);
}
