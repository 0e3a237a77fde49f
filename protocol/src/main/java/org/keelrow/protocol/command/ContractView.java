package org.keelrow.protocol.command;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.Side;

/**
 * A contract as one of its ends holds it.
 *
 * @param version the latest complete version or, if it froze before it paid, the one that stood
 * @param signed the latest complete version with its signatures; null before version 1
 * @param stakes those of the backing lease, which is {@code version.lease()}
 * @param leases all of its leases that still hold money
 * @param asks what either end has asked for and is still open
 * @param pending whether this end has signed a version that is not complete
 * @param payout what the backing lease paid this end, once it has
 * @param reason why it ended, failed or is disputed; otherwise empty
 * @param progressedAt the height of its last progress, which for one that is settled is when that
 *     was agreed
 * @param price what the hubs may charge; null at the second end, and before the open
 * @param stays whether it takes a hand-off, and no other path, when a hub declines to renew
 * @param askInterest by the id of each ask of the other end's, the most interest that it can cost
 * @param limit for a portfolio, the most that this end may lose, once its owner has said; otherwise
 *     0
 * @param blocked for a portfolio, why its last margin step has not been made; otherwise empty
 * @param unbooked null if each step that may bind this end has had its event
 */
public record ContractView(
    Hash address,
    ContractTerms terms,
    Side side,
    String reference,
    Phase phase,
    ContractVersion version,
    @Nullable Cosigned<ContractVersion> signed,
    Amounts stakes,
    List<Hash> leases,
    List<Ask> asks,
    boolean pending,
    Status.@Nullable Contract status,
    long payout,
    String reason,
    long progressedAt,
    @Nullable HubPrice price,
    boolean stays,
    Map<Long, Long> askInterest,
    long limit,
    String blocked,
    @Nullable Unbooked unbooked) {
  /**
   * Steps that may bind this end, and have had no event yet.
   *
   * @param since the earliest block that one of them can come to belong to
   * @param before the rules' state without them, which is empty if the open is among them
   */
  public record Unbooked(long since, Blob before) {}

  /** One that is no portfolio. */
  public ContractView(
      Hash address,
      ContractTerms terms,
      Side side,
      String reference,
      Phase phase,
      ContractVersion version,
      @Nullable Cosigned<ContractVersion> signed,
      Amounts stakes,
      List<Hash> leases,
      List<Ask> asks,
      boolean pending,
      Status.@Nullable Contract status,
      long payout,
      String reason,
      long progressedAt,
      @Nullable HubPrice price,
      boolean stays,
      Map<Long, Long> askInterest) {
    this(
        address,
        terms,
        side,
        reference,
        phase,
        version,
        signed,
        stakes,
        leases,
        asks,
        pending,
        status,
        payout,
        reason,
        progressedAt,
        price,
        stays,
        askInterest,
        0,
        "",
        null);
  }

  /** A later claim replaces the reason, and a frozen contract settles with no version. */
  public boolean isSettled() {
    return version.settled() || reason.equals(BY_AGREEMENT);
  }

  /** The reason of one that its ends settled at a gain of their choice. */
  public static final String BY_AGREEMENT = "settled by agreement";

  /** The reason of an open that this end's owner took back. */
  public static final String WITHDRAWN = "withdrawn by this end";

  /** Is in the reason of an open whose path cost more than its limit. */
  public static final String TOO_DEAR = "and the first end has accepted";

  /** Starts the reason of an open that the other end's owner, or its blotter, said no to. */
  public static final String REJECTED = "the other end rejected it";

  /** Starts the reason where this end's owner said no. The owner's own words may follow. */
  public static final String REJECTED_HERE = "rejected by this end";

  /** Starts the reason of an open that the other end's party did not take. */
  public static final String REFUSED = "the other end refused it";

  public static final String EXPIRED = "it was not agreed in time";

  /** Records hold these words, so they must not change. */
  public static final String PAYOUT_IN_DOUBT =
      "its payout is in doubt: a stale version of its channel stood, and the stake came back in the"
          + " free balance or was lost";

  public boolean isPayoutInDoubt() {
    return reason.equals(PAYOUT_IN_DOUBT);
  }

  public boolean wasRejectedHere() {
    return reason.startsWith(REJECTED_HERE);
  }

  /** Its number does not tell: an open that was signed and refused leaves an empty version. */
  public boolean isOpened() {
    return !version.lease().isZero();
  }

  /** Whether its lease can go on only at a price that this end has not accepted. */
  public boolean needsRateConsent() {
    return phase == Phase.LIVE && price != null && price.askedPpm() > 0;
  }

  /** Where a contract is in its life. */
  public enum Phase {
    /** This end has been asked to open it, and has not approved. */
    INVITED,
    OPENING,
    /** Taking updates, on a lease or handed off. */
    LIVE,
    /** Settled; the money is being collected. */
    SETTLED,
    /** A claim's window is open. */
    DISPUTED,
    /** It pays at maturity, or by an agreed settlement. */
    FROZEN,
    ENDED,
    /** It never opened. */
    FAILED;

    /** Whether no other contract may open under the same reference. */
    public boolean holdsReference() {
      return switch (this) {
        case OPENING, LIVE, DISPUTED, FROZEN -> true;
        case INVITED, SETTLED, ENDED, FAILED -> false;
      };
    }
  }
}
