package org.keelrow.protocol.party.seam;

import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.rules.Refusal;

/** A read-only view of a lease. */
public interface LeaseFacts {
  /** Who declined a version of a lease, by position on the path, and why. */
  record Decline(int position, Refusal code) {}

  Hash address();

  LeaseTerms terms();

  /** Rules 3 and 6: whether a contract version may name it. */
  boolean mayBack();

  /** Whether only a save at its first end stands in the way of that. */
  boolean mayBackOnceSaved();

  /** Whether it will never back a contract. */
  boolean isSpent();

  /** Rule 3: whether its CLOSED version counts, so that nothing else can decide what it pays. */
  boolean isClosedForGood();

  /** Whether the ledger shows a pot for it. */
  boolean isHandedOff();

  /** Whether its stakes are neither refunded nor about to be. */
  boolean holdsStakes();

  /** The hubs' rates in its held term, added up. */
  long ratePpm();

  /**
   * The price that its first end must have accepted in order to renew it now.
   *
   * @param published gives the present rates of some hubs, added up
   */
  long renewalPpm(ToLongFunction<List<Integer>> published);

  @Nullable Decline decline();

  /** If its renewal has failed, when it is first due to be handed off. */
  OptionalLong handOffSlot();

  /** When it last made progress. */
  long since();

  /** Why it did not open or is being left, in words; or empty. */
  String reason();

  /** The accounts of its hubs. */
  default List<Integer> hubs() {
    return terms().parties().subList(1, terms().hubs() + 1);
  }

  /** The account of the hub that is said to have declined it, if a hub did. */
  default OptionalInt decliningHub() {
    Decline decline = decline();
    return decline != null && decline.position() >= 1 && decline.position() <= terms().hubs()
        ? OptionalInt.of(terms().parties().get(decline.position()))
        : OptionalInt.empty();
  }
}
