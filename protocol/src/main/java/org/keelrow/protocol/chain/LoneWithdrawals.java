package org.keelrow.protocol.chain;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.doc.Amounts;

/**
 * What a channel's status says of withdrawals that one party makes without the other.
 *
 * @param count how many have been asked for
 * @param window that of the one under way. It is no claim, and the channel stays open
 * @param total all that the window's sender will then have withdrawn
 * @param proved each side's share of the proxies that were proved in the version shown
 * @param debts what each side lacked at the close, less what has been kept from its payouts since
 */
public record LoneWithdrawals(
    long count, Status.@Nullable Window window, long total, Amounts proved, Amounts debts)
    implements Writable {
  public static final LoneWithdrawals NONE =
      new LoneWithdrawals(0, null, 0, Amounts.NONE, Amounts.NONE);

  /** A channel that has had none is stored without these fields. */
  public LoneWithdrawals {
    Malformed.unless(
        count > 0
            || (window == null
                && total == 0
                && proved.equals(Amounts.NONE)
                && debts.equals(Amounts.NONE)),
        "figures of a lone withdrawal that was never asked for");
  }

  static LoneWithdrawals read(In in) {
    return new LoneWithdrawals(
        in.count(), in.maybe(Status.Window::read), in.cents(), Amounts.read(in), Amounts.read(in));
  }

  /** The total that this account is asking for, or 0. */
  public long askedBy(int account) {
    return window != null && window.sender() == account ? total : 0;
  }

  public LoneWithdrawals asking(Status.Window opened, long asked) {
    return new LoneWithdrawals(count + 1, opened, asked, proved, debts);
  }

  public LoneWithdrawals ended() {
    return count == 0 ? this : new LoneWithdrawals(count, null, 0, proved, debts);
  }

  public LoneWithdrawals withProved(Amounts sums) {
    return count == 0 ? this : new LoneWithdrawals(count, window, total, inRange(sums), debts);
  }

  /** A channel that has had no lone withdrawal has no debts, as in earlier editions. */
  public LoneWithdrawals withDebts(Amounts sums) {
    return count == 0 ? this : new LoneWithdrawals(count, window, total, proved, inRange(sums));
  }

  @Override
  public void write(Out out) {
    out.count(count).maybe(window).count(total).put(proved).put(debts);
  }

  /** Two parties can sign any sum. */
  private static Amounts inRange(Amounts sums) {
    return new Amounts(
        Math.clamp(sums.first(), 0, In.MAX_CENTS), Math.clamp(sums.second(), 0, In.MAX_CENTS));
  }
}
