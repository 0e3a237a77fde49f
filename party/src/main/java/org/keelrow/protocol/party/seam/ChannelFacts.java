package org.keelrow.protocol.party.seam;

import java.util.OptionalLong;
import java.util.function.Consumer;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Proxy;
import org.keelrow.protocol.doc.Side;

/** A read-only view of a channel. */
public interface ChannelFacts {
  int id();

  int peer();

  Side side();

  /** What the ledger last said of it. */
  Status.Channel status();

  /** Rule 7: whether this party has neither made nor seen a claim. */
  boolean isUsable();

  /** When this party decided to claim it, or first saw a claim. Only for one that is not usable. */
  long claimedAt();

  /** What this party and then its neighbour have free in the held version. */
  Amounts freeNow();

  /** What this party has free in the version that counts. */
  long ownFree();

  /**
   * The part of that which it cannot use, since a version that does not count yet would take it.
   */
  long halfSigned();

  /** What it has signed away from that in a withdrawal which is in no block yet. */
  long withdrawing();

  /** What both parties have free in the version that counts, by the ledger's withdrawals. */
  long totalFree();

  /**
   * Whether a version that could stand leaves the neighbour less than it has withdrawn or asked
   * for.
   */
  boolean neighbourIsInDebt();

  /**
   * When a neighbour that owes a payout will have answered no ping for a window, or {@link
   * Long#MAX_VALUE} if none is unanswered.
   *
   * @param resumedAt this party could hear nothing before that height
   */
  long awayFrom(long resumedAt, int window);

  /** Whether this hub has withdrawn alone what the proxy in this slot owes it. */
  boolean hasWithdrawnFor(int slot);

  /** Whether it has begun to. */
  boolean isWithdrawingFor(int slot);

  /** How many proxies have been neither removed nor paid. */
  int proxies();

  /** Whether it has a saved version whose changes the leases have not been given yet. */
  boolean isReadyToCount();

  /** Visits the leases that have a slot in it. */
  void forEachLease(Consumer<Hash> visitor);

  /** Whether a neighbour may put a new proxy in this slot. */
  boolean mayTake(int slot);

  /** Whether a version that could still stand changes this lease's proxy. */
  boolean mayChange(Hash lease);

  /** Whether such a version adds that proxy, or tops it up. */
  boolean mayLockFor(Hash lease);

  /** The proxy, with the proof that it is in this slot of the version that counts. */
  Item.Proven prove(int slot, Proxy proxy);

  /** The last height at which a hand-off that only this channel's record notes could land. */
  OptionalLong handOffUntil();

  Removals removals();

  /** Whether it closed at an older version than the records show. */
  boolean closedStale();

  /**
   * Whether the version that stood may be one of this party's that was refused or crossed, and that
   * its leases were not told of.
   */
  boolean mayHaveClosedAtOwnProposal();

  /** What the closed channel has been too short to pay this party, and may yet pay. */
  long owed();

  /** The last block that may have had a status of the closed channel; 0 if that is not noted. */
  long heardAt();

  /** Whether it is closed, and has neither money nor an unjudged pot. */
  boolean isEmpty();

  /** Whether the closed channel is empty, and no pot can come back to it. */
  boolean isSpent(long height, int window);
}
