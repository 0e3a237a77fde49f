package org.keelrow.protocol.chain;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;

/**
 * What one block showed of one account's money. A party that has missed the block books by it.
 *
 * @param balance absent if the block left it as it was
 */
public record Posting(
    long height,
    Status.@Nullable Balance balance,
    List<Status.Channel> channels,
    List<Payout> payouts,
    List<Payment> payments)
    implements Writable {

  public Posting(
      long height,
      Status.@Nullable Balance balance,
      List<Status.Channel> channels,
      List<Payout> payouts) {
    this(height, balance, channels, payouts, List.of());
  }

  /**
   * What the ledger had paid out of a lease by then. If that is nothing, the lease had its verdict,
   * and a closed channel could pay.
   *
   * @param hops as {@link Status.Lease#paidHops}
   */
  public record Payout(Hash lease, boolean pot, int hops) implements Writable {
    public static Payout in(Status.Lease status) {
      return new Payout(status.address(), status.potPaid() != null, status.paidHops());
    }

    /** Whether the pot has paid this party as an end, or a proxy of its own has been paid. */
    public static boolean reaches(int account, Status.Lease status) {
      int position = status.accounts().indexOf(account);
      boolean isEnd = position == 0 || position == status.accounts().size() - 1;
      return (isEnd && status.potPaid() != null)
          || status.hasPaid(position)
          || (position > 0 && status.hasPaid(position - 1));
    }

    private static Payout read(In in) {
      return new Payout(Hash.read(in), in.flag(), in.id());
    }

    public boolean hasPaid(int hop) {
      return (hops >> hop & 1) == 1;
    }

    @Override
    public void write(Out out) {
      out.put(lease).flag(pot).count(hops);
    }
  }

  /** Stands first, for the postings up to that height, if they are not all known. */
  public static Posting gap(long height) {
    return new Posting(height, null, List.of(), List.of());
  }

  public boolean isGap() {
    return balance == null && channels.isEmpty() && payouts.isEmpty() && payments.isEmpty();
  }

  /** It must be the last thing in its bytes, since one with no payments ends early. */
  public static Posting read(In in) {
    return new Posting(
        in.count(),
        in.maybe(each -> Status.read(each, Status.Balance.class)),
        in.list(Integer.MAX_VALUE, each -> Status.read(each, Status.Channel.class)),
        in.list(Integer.MAX_VALUE, Payout::read),
        in.isDone() ? List.of() : readPayments(in));
  }

  private static List<Payment> readPayments(In in) {
    List<Payment> payments = in.list(Integer.MAX_VALUE, Payment::read);
    Malformed.unless(!payments.isEmpty(), "a posting with no payments ends early");
    return payments;
  }

  @Override
  public void write(Out out) {
    out.count(height).maybe(balance).list(channels).list(payouts);
    if (!payments.isEmpty()) {
      out.list(payments);
    }
  }
}
