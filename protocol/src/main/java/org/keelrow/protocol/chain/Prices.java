package org.keelrow.protocol.chain;

import org.keelrow.protocol.codec.In;

/**
 * What the ledger burns for an item that leaves something behind. It replaces the fee for the
 * item's place where it is more. The first edition charges for places alone.
 *
 * <p>Every node hears of accounts, channels and fixings, so each price doubles as its kind grows
 * past what the market needs. No sum of money then buys much of anybody's memory.
 */
public final class Prices {
  private record Tariff(long fees, long doublesEvery) {
    long after(long count, long fee) {
      double cents = Math.scalb((double) fees * fee, (int) (count / doublesEvery));
      return (long) Math.min(cents, In.MAX_CENTS);
    }
  }

  private static final Tariff ACCOUNT = new Tariff(500, 100_000);
  private static final Tariff CHANNEL = new Tariff(100, 250_000);
  private static final Tariff FIXING = new Tariff(10, 250_000);

  private Prices() {}

  /**
   * The price of an account, a channel or a fixing, and 0 for any other item.
   *
   * @param channels how many have ever been made, which the ledger's own directory is not told
   */
  public static long of(Item item, Params params, Directory directory, int channels) {
    long fee = directory.edition().isFirst() ? 0 : params.fee();
    return switch (item) {
      case Item.Register _ -> ACCOUNT.after(directory.accounts(), fee);
      case Item.OpenChannel _ -> CHANNEL.after(channels, fee);
      case Item.PostFixing _ -> FIXING.after(directory.fixings().size(), fee);
      default -> 0;
    };
  }

  /**
   * The price of bringing a lease or a contract to the ledger for the first time. It never rises,
   * since a party's reserve must cover its exit.
   */
  public static long ofRecord(Edition edition, Params params) {
    return edition.isFirst() ? 0 : params.fee();
  }
}
