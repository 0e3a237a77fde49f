package org.keelrow.protocol.chain;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.In;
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
    List<Payout> payouts)
    implements Writable {
  /**
   * What the ledger had paid out of a lease by then.
   *
   * @param hops as {@link Status.Lease#paidHops}
   */
  public record Payout(Hash lease, boolean pot, int hops) implements Writable {
    public static @Nullable Payout in(Status.Lease status) {
      return status.potPaid() == null && status.paidHops() == 0
          ? null
          : new Payout(status.address(), status.potPaid() != null, status.paidHops());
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

  public static Posting read(In in) {
    return new Posting(
        in.count(),
        in.maybe(each -> Status.read(each, Status.Balance.class)),
        in.list(Integer.MAX_VALUE, each -> Status.read(each, Status.Channel.class)),
        in.list(Integer.MAX_VALUE, Payout::read));
  }

  @Override
  public void write(Out out) {
    out.count(height).maybe(balance).list(channels).list(payouts);
  }
}
