package org.keelrow.protocol.command;

import java.util.List;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/** What a party does unprompted. A hub's rate and size limits are in its published offer. */
public record Policy(Trading trading, Lending lending, Rebalancing rebalancing)
    implements Writable {
  /** Approves nothing that moves money, and lends without a limit of its own. */
  public static final Policy DEFAULT =
      new Policy(
          new Trading(false, List.of(), 100_000, 250_000, true),
          new Lending(true, false, In.MAX_CENTS, In.MAX_CENTS, List.of(), 20_000),
          new Rebalancing(0, 0));

  private static final int MAX_ENTRIES = 10_000;

  public static Policy read(In in) {
    return new Policy(
        new Trading(in.flag(), in.list(MAX_ENTRIES, In::id), in.count(), in.count(), in.flag()),
        new Lending(
            in.flag(),
            in.flag(),
            in.cents(),
            in.cents(),
            in.list(MAX_ENTRIES, i -> new Cap(i.id(), i.cents())),
            in.id()),
        new Rebalancing(in.cents(), in.cents()));
  }

  /**
   * An endpoint's policy.
   *
   * @param trustAnyone approve every counterparty's requests; for tests and demonstrations
   * @param trusted counterparties whose opens, unwinds and settlements need no approval within the
   *     band
   * @param markBandPpm how far from the published price a price is accepted without approval
   * @param maxRatePpm the highest yearly rate to pay any one hub
   * @param reroute whether to look for another path when a renewal fails
   */
  public record Trading(
      boolean trustAnyone,
      List<Integer> trusted,
      long markBandPpm,
      long maxRatePpm,
      boolean reroute) {}

  /**
   * A hub's policy.
   *
   * @param renew whether to renew leases
   * @param draining take no new lease, and ask every contract to find another path now
   * @param budget the most cents lent in all
   * @param neighbourCap the most cents lent across the channel with a neighbour not in {@code caps}
   * @param unarmedCap the most leases from one neighbour that are not armed yet
   */
  public record Lending(
      boolean renew,
      boolean draining,
      long budget,
      long neighbourCap,
      List<Cap> caps,
      int unarmedCap) {
    public long capFor(int neighbour) {
      for (Cap cap : caps) {
        if (cap.neighbour == neighbour) {
          return cap.cents;
        }
      }
      return neighbourCap;
    }
  }

  /** The most cents lent across the channel with one neighbour. */
  public record Cap(int neighbour, long cents) implements Writable {
    @Override
    public void write(Out out) {
      out.count(neighbour).count(cents);
    }
  }

  /**
   * Keeps the free balance of each channel between two marks, by a deposit or withdrawal that
   * brings it to their middle. Off while {@code high} is 0. It funds no channel that a neighbour
   * opened until the owner has deposited into it.
   */
  public record Rebalancing(long low, long high) {
    public Rebalancing {
      Malformed.unless(low >= 0 && low <= high, "the low mark must be from 0 to the high mark");
    }
  }

  @Override
  public void write(Out out) {
    out.flag(trading.trustAnyone).counts(trading.trusted).count(trading.markBandPpm);
    out.count(trading.maxRatePpm).flag(trading.reroute);
    out.flag(lending.renew).flag(lending.draining).count(lending.budget);
    out.count(lending.neighbourCap).list(lending.caps).count(lending.unarmedCap);
    out.count(rebalancing.low).count(rebalancing.high);
  }
}
