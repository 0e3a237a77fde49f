package org.keelrow.protocol.command;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.doc.LeaseTerms;

/** What a party does unprompted. A hub's rate and size limits are in its published offer. */
public record Policy(
    Trading trading,
    Lending lending,
    Rebalancing rebalancing,
    TrustLimits trustLimits,
    @Nullable Sweep sweep,
    @Nullable Guard guard)
    implements Writable {
  /** Approves nothing that moves money, and lends without a limit of its own. */
  public static final Policy DEFAULT =
      new Policy(
          new Trading(false, List.of(), 100_000, 250_000, true),
          new Lending(true, false, In.MAX_CENTS, In.MAX_CENTS, List.of(), 20_000),
          new Rebalancing(0, 0));

  private static final int MAX_ENTRIES = 10_000;

  /** The first byte. Layout 1 starts with a flag instead, and each lacks the later ones' fields. */
  private static final int LAYOUT = 3;

  /** Only a policy that uses its fields is written in this one. */
  private static final int WITH_CUSTODY = 4;

  /** With no treasury, and no second approval. */
  public Policy(
      Trading trading, Lending lending, Rebalancing rebalancing, TrustLimits trustLimits) {
    this(trading, lending, rebalancing, trustLimits, null, null);
  }

  /** With the default limits on trust. */
  public Policy(Trading trading, Lending lending, Rebalancing rebalancing) {
    this(trading, lending, rebalancing, TrustLimits.DEFAULT);
  }

  public static Policy read(In in) {
    long first = in.upTo(WITH_CUSTODY);
    boolean old = first < 2;
    boolean trustAnyone = old ? first == 1 : in.flag();
    return new Policy(
        new Trading(
            trustAnyone,
            in.list(MAX_ENTRIES, In::id),
            in.count(),
            in.count(),
            in.flag(),
            old ? 0 : in.count()),
        new Lending(
            in.flag(),
            in.flag(),
            in.cents(),
            in.cents(),
            in.list(MAX_ENTRIES, i -> new Cap(i.id(), i.cents())),
            in.id(),
            old ? Lending.SILENT_HUB_BLOCKS : in.id()),
        first < LAYOUT ? new Rebalancing(in.cents(), in.cents()) : Rebalancing.read(in),
        old ? TrustLimits.DEFAULT : TrustLimits.read(in),
        first < WITH_CUSTODY ? null : in.maybe(i -> new Sweep(i.id(), i.cents())),
        first < WITH_CUSTODY ? null : in.maybe(Guard::read));
  }

  /**
   * What waits for a second token.
   *
   * @param above the cents that all tokens together may pay or put at risk in a day without one
   * @param approvers the ids of the tokens that may approve what another has asked for
   */
  public record Guard(long above, List<String> approvers) implements Writable {
    public static final int MOST_APPROVERS = 20;

    private static Guard read(In in) {
      return new Guard(in.cents(), in.list(MOST_APPROVERS, i -> i.text(Proposal.MAX_TOKEN)));
    }

    @Override
    public void write(Out out) {
      out.count(above).count(approvers.size());
      approvers.forEach(out::text);
    }
  }

  /** The account's spare funds above {@code keep} cents go to the treasury. */
  public record Sweep(int treasury, long keep) implements Writable {
    @Override
    public void write(Out out) {
      out.count(treasury).count(keep);
    }
  }

  /**
   * An endpoint's policy.
   *
   * @param trustAnyone count every account as trusted
   * @param trusted counterparties whose opens, unwinds and settlements need no approval within the
   *     band and the limits on trust
   * @param markBandPpm how far from the published price a price is accepted without approval
   * @param maxRatePpm the highest yearly rate to pay any one hub
   * @param reroute whether to look for another path when a renewal fails
   * @param rateRisePpm how far a contract's hubs together may go above the yearly rate that was
   *     accepted, with no new consent
   */
  public record Trading(
      boolean trustAnyone,
      List<Integer> trusted,
      long markBandPpm,
      long maxRatePpm,
      boolean reroute,
      long rateRisePpm) {
    /** With no rise in a contract's price allowed. */
    public Trading(
        boolean trustAnyone,
        List<Integer> trusted,
        long markBandPpm,
        long maxRatePpm,
        boolean reroute) {
      this(trustAnyone, trusted, markBandPpm, maxRatePpm, reroute, 0);
    }

    /** The most that the hubs can come to charge for an open that names no price. */
    public long dearestPathPpm() {
      return LeaseTerms.MAX_HUBS * maxRatePpm + rateRisePpm;
    }
  }

  /**
   * How far trusted parties' asks are approved with no person to see them.
   *
   * @param limit the most cents that such approvals may have at stake or have cost, all together
   * @param publishers those whose index values a contract opened in this way may settle on
   * @param days how far off such a contract's maturity may be
   * @param anyPrice whether to approve prices outside the band too, and collateral that falls. Off
   *     by default, since any ask can then take all that is left of the limit; it suits load tests
   */
  public record TrustLimits(long limit, List<Integer> publishers, int days, boolean anyPrice)
      implements Writable {
    public static final TrustLimits DEFAULT = new TrustLimits(100_000_00, List.of(), 400, false);

    /** For made-up money: any ask, on these publishers' values. */
    public static TrustLimits none(List<Integer> publishers) {
      return new TrustLimits(In.MAX_CENTS, publishers, Integer.MAX_VALUE, true);
    }

    static TrustLimits read(In in) {
      return new TrustLimits(in.cents(), in.list(MAX_ENTRIES, In::id), in.id(), in.flag());
    }

    @Override
    public void write(Out out) {
      out.count(limit).counts(publishers).count(days).flag(anyPrice);
    }
  }

  /**
   * A hub's policy.
   *
   * @param renew whether to renew leases
   * @param draining take no new lease, and ask every contract to find another path now
   * @param budget the most cents lent in all
   * @param neighbourCap the most cents lent across the channel with a neighbour not in {@code caps}
   * @param caps the neighbours that have a cap of their own
   * @param unarmedCap the most leases from one neighbour that are not armed yet
   * @param silentHubBlocks how long a neighbouring hub may stay silent before its channel is
   *     claimed, or 0 for ever
   */
  public record Lending(
      boolean renew,
      boolean draining,
      long budget,
      long neighbourCap,
      List<Cap> caps,
      int unarmedCap,
      int silentHubBlocks) {
    /** An hour of 2 s blocks, which is time to move a node to another machine. */
    static final int SILENT_HUB_BLOCKS = 1800;

    /** With the default wait for a silent hub. */
    public Lending(
        boolean renew,
        boolean draining,
        long budget,
        long neighbourCap,
        List<Cap> caps,
        int unarmedCap) {
      this(renew, draining, budget, neighbourCap, caps, unarmedCap, SILENT_HUB_BLOCKS);
    }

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
   * How a party funds its channels unprompted.
   *
   * @param low the low mark of each channel that the owner has opened or funded, unless its
   *     neighbour has its own
   * @param high the high mark of those channels. With 0, the owner funds them.
   * @param neighbours the neighbours that have marks of their own
   * @param matchLimit the most cents with which a hub matches a newcomer's deposit
   * @param matchSharePpm the part of a hub's spare funds that all such matches may take together
   * @param reopen whether to open and fund again a channel that a hub's absence has closed
   */
  public record Rebalancing(
      long low,
      long high,
      List<Marks> neighbours,
      long matchLimit,
      long matchSharePpm,
      boolean reopen)
      implements Writable {
    public static final long WHOLE_PPM = 1_000_000;

    public Rebalancing {
      Marks.check(low, high);
      Malformed.unless(
          matchSharePpm >= 0 && matchSharePpm <= WHOLE_PPM, "a share is from 0 to 100%");
    }

    /** With the defaults for newcomers and for reopening. */
    public Rebalancing(long low, long high) {
      this(low, high, List.of(), 1_000_000_00, 250_000, true);
    }

    private static Rebalancing read(In in) {
      return new Rebalancing(
          in.cents(),
          in.cents(),
          in.list(MAX_ENTRIES, i -> new Marks(i.id(), i.cents(), i.cents())),
          in.cents(),
          in.count(),
          in.flag());
    }

    @Override
    public void write(Out out) {
      out.count(low)
          .count(high)
          .list(neighbours)
          .count(matchLimit)
          .count(matchSharePpm)
          .flag(reopen);
    }
  }

  /**
   * The free balance of a channel is kept between these, by a deposit or withdrawal that brings it
   * to their middle. A high mark of 0 leaves it to the owner.
   */
  public record Marks(int neighbour, long low, long high) implements Writable {
    public Marks {
      check(low, high);
    }

    private static void check(long low, long high) {
      Malformed.unless(low >= 0 && low <= high, "the low mark must be from 0 to the high mark");
    }

    @Override
    public void write(Out out) {
      out.count(neighbour).count(low).count(high);
    }
  }

  @Override
  public void write(Out out) {
    boolean hasCustody = sweep != null || guard != null;
    out.u8(hasCustody ? WITH_CUSTODY : LAYOUT);
    out.flag(trading.trustAnyone).counts(trading.trusted).count(trading.markBandPpm);
    out.count(trading.maxRatePpm).flag(trading.reroute).count(trading.rateRisePpm);
    out.flag(lending.renew).flag(lending.draining).count(lending.budget);
    out.count(lending.neighbourCap).list(lending.caps).count(lending.unarmedCap);
    out.count(lending.silentHubBlocks);
    out.put(rebalancing).put(trustLimits);
    if (hasCustody) {
      out.maybe(sweep).maybe(guard);
    }
  }
}
