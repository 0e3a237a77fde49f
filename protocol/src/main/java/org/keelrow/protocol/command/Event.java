package org.keelrow.protocol.command;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Payment;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;

/**
 * Something that happened to a party, numbered from 1 without gaps. Summing {@code change} for one
 * channel gives the party's free balance in it, and for {@link #LEDGER} its ledger balance.
 *
 * @param subject the lease or contract, or zero
 * @param channel the channel, or {@link #LEDGER}
 * @param change cents added to that free balance
 * @param interest the part of the change that is interest earned, or if negative interest paid
 * @param amount as each kind says
 * @param booking its trade, at an end of that trade; null in events from 0.4.0 and before
 * @param orEarlier whether the ledger may have moved its money, or its step was signed, before that
 *     height, at one that is not known
 * @param payment the transfer, issue or step of a redemption that it books
 * @param former what a contract on published prices was before this step or its end; null in events
 *     from 0.8.0 and before
 * @param delay for a step of such a contract, how many blocks earlier it was signed
 */
public record Event(
    long number,
    long height,
    Kind kind,
    Hash subject,
    int channel,
    long change,
    long interest,
    long amount,
    String text,
    @Nullable Booking booking,
    boolean orEarlier,
    @Nullable Payment payment,
    @Nullable Former former,
    long delay)
    implements Writable {
  public static final int LEDGER = -1;
  public static final int MAX_TEXT = 600;

  /** The text of a renewal that completed after the deadline of the term before. */
  public static final String LATE = "after its deadline";

  /** The text of a {@code PROXY_PAID} whose stake came back in its channel's free balance. */
  public static final String STALE = "not in the stale version that stood";

  /** The same, where an old release's records do not tell. */
  public static final String IN_DOUBT = "in doubt: it came back in the free balance, or was lost";

  /** The text of a {@code PROXY_PAID} or {@code CHANNEL_CLOSED} that writes money off. */
  public static final String UNPAID = "the closed channel had too little left";

  /** The text of an {@code UNLOCKED} that leaves a stub, whose removal is an {@code INTEREST}. */
  public static final String STUB = "handed off; the interest waits for the verdict";

  /** The text of a {@code WITHDRAWN} that needed no signature of the neighbour's. */
  public static final String ALONE = "alone, for what an absent neighbour owes";

  /** Ends the text of a {@code HANDED_OFF} that was fast. */
  public static final String UNJUDGED = " (unjudged)";

  /** The text of the {@code LEDGER_BALANCE} by which a pot's payout reached the account. */
  public static final String FROM_POT = "paid by the pot";

  private static final int HAS_SUBJECT = 1;
  private static final int HAS_BOOKING = 2;
  private static final int OR_EARLIER = 4;
  private static final int HAS_PAYMENT = 8;
  private static final int HAS_FORMER = 16;
  private static final int HAS_DELAY = 32;

  /** Only ever appended to. Marks make no event. */
  public enum Kind {
    /** The amount is the new balance. */
    LEDGER_BALANCE,
    DEPOSITED,
    WITHDRAWN,
    CHANNEL_DISPUTED,
    /** The amount is the free balance, or in a later one minus what was never paid of it. */
    CHANNEL_CLOSED,
    /** A proxy was added. The amount is this party's stake in it. */
    LOCKED,
    /** A proxy's reserve was topped up, or interest moved out of it. */
    INTEREST,
    /** A proxy was removed. The amount is the principal that it paid this party. */
    UNLOCKED,
    /** The same for a closed channel, which pays the ledger account. Also ends a write-off. */
    PROXY_PAID,
    /** The amount is the new deadline. */
    LEASE_RENEWED,
    LEASE_DECLINED,
    /** The amount is the hop that it was drawn from. */
    HANDED_OFF,
    /** The amount is this party's share. */
    POT_PAID,
    /** The amount is the ask's id. */
    APPROVAL_NEEDED,
    /** For this kind and the next two, the amount is the version. */
    CONTRACT_OPENED,
    CONTRACT_UPDATED,
    CONTRACT_MOVED,
    /** The amount is this party's gain. */
    CONTRACT_SETTLED,
    CONTRACT_DISPUTED,
    /** All is collected. The amount is what the backing lease paid this party. */
    CONTRACT_ENDED,
    CONTRACT_FAILED,
    /** The hubs ask more than was accepted. The amount is their rates added up, in ppm a year. */
    RATE_CONSENT_NEEDED,
    /** It waits for its publisher, as the text says. The amount is its latest maturity. */
    MATURITY_DELAYED,
    /** An ask on an open contract was rejected or withdrawn. The amount is its id. */
    ASK_REJECTED,
    /**
     * It could not move to a smaller lease yet. The amount is this end's stake that waits for that.
     */
    RESIZE_DELAYED,
    /** A renewal that the first end offered has been passed over. Its booking has that term. */
    RENEWAL_UNFINISHED,
    /** A frozen contract goes on. The amount is the new number of the version that stood. */
    CONTRACT_THAWED,
    /** The first end could fund only a short mandate. The amount is its last height. */
    MANDATE_SHORT,
    /**
     * For this kind and the next three, the amount is the new balance, and the payment says more.
     */
    ISSUED,
    REDEMPTION_ASKED,
    REDEEMED,
    REDEMPTION_RETURNED,
    /** Published values use over three quarters of a collateral. The amount is this end's gain. */
    COLLATERAL_LOW,
    /** A neighbour has opened a channel with this party. The amount is its deposit. */
    CHANNEL_OPENED,
    /** An ask on an open contract ended otherwise undone. The amount is its id. */
    ASK_FAILED,
    /** A portfolio's trade counts. The amount is the version, and it has the operation. */
    TRADED,
    /** A lease that a portfolio has left has made its payment. The amount is this party's gain. */
    MARGIN_PAID,
    /**
     * A call has not been met at once, as the text says. The amount is the height to meet it by.
     */
    MARGIN_CALL,
    /** A call was not met in time. The amount is the height of the seal that closes it. */
    CLOSING,
    /** A call has matured a portfolio. The amount is this party's last gain, within the stakes. */
    CLOSED_OUT;

    /** Whether it books what a block did, and not what the party did. */
    public boolean booksABlock() {
      return switch (this) {
        case LEDGER_BALANCE, DEPOSITED, WITHDRAWN, CHANNEL_CLOSED, PROXY_PAID, POT_PAID -> true;
        default -> false;
      };
    }
  }

  private static final Kind[] KINDS = Kind.values();

  /** One that belongs to no trade of this party's. */
  public Event(
      long number,
      long height,
      Kind kind,
      Hash subject,
      int channel,
      long change,
      long interest,
      long amount,
      String text) {
    this(number, height, kind, subject, channel, change, interest, amount, text, null, false);
  }

  /** One that books no payment. */
  public Event(
      long number,
      long height,
      Kind kind,
      Hash subject,
      int channel,
      long change,
      long interest,
      long amount,
      String text,
      @Nullable Booking booking,
      boolean orEarlier) {
    this(
        number, height, kind, subject, channel, change, interest, amount, text, booking, orEarlier,
        null, null);
  }

  /** One that has no delay. */
  public Event(
      long number,
      long height,
      Kind kind,
      Hash subject,
      int channel,
      long change,
      long interest,
      long amount,
      String text,
      @Nullable Booking booking,
      boolean orEarlier,
      @Nullable Payment payment,
      @Nullable Former former) {
    this(
        number, height, kind, subject, channel, change, interest, amount, text, booking, orEarlier,
        payment, former, 0);
  }

  /** The block that its step belongs to in both ends' books. */
  public long signedAt() {
    return height - delay;
  }

  public static Event read(In in) {
    long number = in.count();
    long height = in.count();
    Kind kind = in.choice(KINDS);
    long has =
        in.upTo(HAS_SUBJECT | HAS_BOOKING | OR_EARLIER | HAS_PAYMENT | HAS_FORMER | HAS_DELAY);
    return new Event(
        number,
        height,
        kind,
        (has & HAS_SUBJECT) != 0 ? Hash.read(in) : Hash.ZERO,
        in.id() - 1,
        in.signed(),
        in.signed(),
        in.signed(),
        in.text(MAX_TEXT),
        (has & HAS_BOOKING) != 0 ? Booking.read(in) : null,
        (has & OR_EARLIER) != 0,
        (has & HAS_PAYMENT) != 0 ? Payment.read(in) : null,
        (has & HAS_FORMER) != 0 ? Former.read(in) : null,
        (has & HAS_DELAY) != 0 ? readDelay(in) : 0);
  }

  private static long readDelay(In in) {
    long delay = in.count();
    Malformed.unless(delay > 0, "an event's delay is 0");
    return delay;
  }

  @Override
  public void write(Out out) {
    out.count(number).count(height).choice(kind);
    out.count(
        (subject.isZero() ? 0 : HAS_SUBJECT)
            | (booking == null ? 0 : HAS_BOOKING)
            | (orEarlier ? OR_EARLIER : 0)
            | (payment == null ? 0 : HAS_PAYMENT)
            | (former == null ? 0 : HAS_FORMER)
            | (delay == 0 ? 0 : HAS_DELAY));
    if (!subject.isZero()) {
      out.put(subject);
    }
    out.count(channel + 1L).signed(change).signed(interest).signed(amount).text(text);
    if (booking != null) {
      out.put(booking);
    }
    if (payment != null) {
      out.put(payment);
    }
    if (former != null) {
      out.put(former);
    }
    if (delay != 0) {
      out.count(delay);
    }
  }
}
