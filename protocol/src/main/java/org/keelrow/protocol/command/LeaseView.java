package org.keelrow.protocol.command;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.Proxy;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.doc.Verdict;

/**
 * A lease as one party on its path holds it.
 *
 * @param position this party's place on the path
 * @param term the latest complete ACTIVE version; its signatures are dropped once it is closed
 * @param closed the complete CLOSED version
 * @param halfSigned a version that this party has signed and not got back
 * @param left the proxy on hop {@code position - 1}, until it is removed or paid
 * @param right the proxy on hop {@code position}, likewise
 * @param verdict what the proxies pay by, once that is known
 * @param locked this party's cents in those proxies, or what they owe it under the verdict
 * @param withdrawn the part of that which a hub has in its account already, by a lone withdrawal
 * @param inPot an end's stake that the lease's pot has yet to pay
 * @param waitingFor in words, what the money waits for; empty once nothing is locked
 * @param backBy the latest height at which the locked money is free, if the ledger has room and
 *     this party renews no more; 0 once it is all free or withdrawn
 * @param reason why it was declined, handed off or voided; otherwise empty
 * @param waitsFrom the height from which this party counts its waits for the other end
 */
public record LeaseView(
    Hash address,
    LeaseTerms terms,
    int position,
    Stage stage,
    @Nullable SignedLease term,
    @Nullable SignedLease closed,
    @Nullable SignedLease halfSigned,
    @Nullable Proxy left,
    @Nullable Proxy right,
    Status.@Nullable Lease status,
    @Nullable Verdict verdict,
    long locked,
    long withdrawn,
    long inPot,
    String waitingFor,
    long backBy,
    long waitsFrom,
    String reason) {
  /** What it waits for once a hub has withdrawn alone all that it is owed. */
  public static final String WITHDRAWN_ALONE =
      "the neighbour to come back and remove the proxy; its payout has been withdrawn alone already";

  /** Where a lease is in its life. */
  public enum Stage {
    INSTALLING,
    ACTIVE,
    /** Armed, but it will not be renewed, and waits for its hand-off or close. */
    LEAVING,
    /** Void, closed or handed off, with a proxy of this party still to be removed or paid. */
    RECOVERING,
    /** This party's proxies are gone. A pot may still hold the contract's money. */
    ENDED
  }
}
