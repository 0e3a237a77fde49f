package org.keelrow.protocol.party.lease;

import java.util.HashMap;
import java.util.Map;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.doc.Interest;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.party.core.Counts;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;

/**
 * Limits the fees, records and reserve that a hub spends on leases which do not pay for them. Each
 * counts against the neighbour that the lease came from. Each whole fee is saved, so a restart
 * forgets less than one.
 */
final class UnpaidWork {
  /** Costs are counted in these parts of a fee. */
  static final int PARTS_PER_FEE = 256;

  private static final int FEES_FOR_ANYONE = 64;

  /** A neighbour may cost a cent more for so many that it borrows: three hours' interest at 6%. */
  private static final long CENTS_LENT_PER_CENT = 50_000;

  /** A lease under this many fees is small: its interest may never pay for its hand-off. */
  private static final long SMALL_IN_FEES = 10_000;

  /** Handing off so many costs less than an account and a channel do. */
  private static final int SMALL_FOR_ANYONE = 256;

  /** What one neighbour has cost in the lease length that began at {@code since}. */
  static final class Costs {
    long since;
    long parts;

    static Costs load(Store store, byte[] key) {
      byte[] value = store.get(key);
      return value == null ? new Costs() : decode(value);
    }

    static Costs decode(byte[] value) {
      In in = new In(value);
      Records.answer(in);
      Costs costs = new Costs();
      costs.since = in.count();
      costs.parts = in.count();
      return costs;
    }

    byte[] encode() {
      return Records.begin(null).count(since).count(parts).toBytes();
    }
  }

  private final Params params;
  private final Store store;
  private final long fee;
  private final Map<Integer, Costs> costs = new HashMap<>();
  private final Map<Integer, Integer> smallFrom = new HashMap<>();

  /**
   * By neighbour, the open leases whose terms would not pay for the hand-off that each may need.
   */
  private final Map<Integer, Integer> coverNoFee = new HashMap<>();

  private long small;

  UnpaidWork(Params params, Store store) {
    this.store = store;
    this.params = params;
    fee = Math.max(1, params.fee());
  }

  /** Only for a hub's lease. */
  void add(Holding lease, Exposure counted, int sign) {
    if (isSmall(lease) && counted.stage() != LeaseView.Stage.ENDED) {
      Counts.add(smallFrom, neighbour(lease), sign);
      small += sign;
    }
    if (counted.coversNoFee()) {
      Counts.add(coverNoFee, neighbour(lease), sign);
    }
  }

  /** Whether a hub's interest on the lease comes to a fee by this height. */
  static boolean earnsAFee(Params params, LeaseState lease, LeaseVersion.Active term, long height) {
    long earned = term.fineBy(lease.position - 1, height, lease.terms.total(), params.blockMs());
    return earned / Interest.FINE_PER_CENT >= params.fee();
  }

  /** How many fees one who borrows so much may cost in a lease length. */
  long feesEarnedBy(long borrowed) {
    return borrowed / CENTS_LENT_PER_CENT / fee;
  }

  /** Refuses a new lease whose neighbour has cost too much, or could with its open leases. */
  void check(LeaseContext c, LeaseState lease) {
    long credit = c.totals.unarmed.creditOf(neighbour(lease));
    if (isSmall(lease)) {
      long fit = c.channelOf(lease, lease.position - 1).status().holds() / fee / SMALL_IN_FEES;
      long held = small * c.totals.reserve.forLease(lease);
      Refusal.NO_CAPACITY.unless(
          smallFrom.getOrDefault(neighbour(lease), 0) < SMALL_FOR_ANYONE + fit
              && c.totals.reserve.hasRoomFor(c, lease, held),
          "too many small leases");
    }
    long earned = feesEarnedBy(credit + lease.terms.total());
    // Leases that are not armed yet may pay for themselves, but not for what is spent already.
    long asked = feesEarnedBy(c.totals.unarmed.askedBy(neighbour(lease)));
    long toCome = Math.max(0, coverNoFee.getOrDefault(neighbour(lease), 0) - asked);
    Refusal.DECLINED.unless(
        costsOf(c, lease).parts / PARTS_PER_FEE + toCome < FEES_FOR_ANYONE + earned,
        "this neighbour's leases have cost more than they pay");
  }

  void admitted(LeaseContext c, LeaseState lease) {
    charge(c, lease, c.allowed.partsPerLease());
  }

  /** The ledger took this hub's claim or hand-off of the lease in the block at a height. */
  void paidFor(LeaseContext c, LeaseState lease, long height) {
    LeaseVersion.Active term = lease.active();
    if (params.fee() > 0 && (term == null || !earnsAFee(params, lease, term, height))) {
      charge(c, lease, PARTS_PER_FEE);
    }
  }

  private void charge(LeaseContext c, LeaseState lease, int parts) {
    Costs so = costsOf(c, lease);
    long fees = so.parts / PARTS_PER_FEE;
    so.parts += parts;
    if (so.parts / PARTS_PER_FEE > fees) {
      c.outbox.write(new Write(keyOf(c, lease), so.encode()));
    }
  }

  private static byte[] keyOf(LeaseContext c, LeaseState lease) {
    return Records.key(c.account, Records.Kind.NEIGHBOUR_COSTS, neighbour(lease));
  }

  private Costs costsOf(LeaseContext c, LeaseState lease) {
    Costs so = costs.computeIfAbsent(neighbour(lease), _ -> Costs.load(store, keyOf(c, lease)));
    if (so.parts == 0 || c.height() >= so.since + params.lease()) {
      so.since = c.height();
      so.parts = 0;
    }
    return so;
  }

  private boolean isSmall(Holding lease) {
    return lease.terms().total() / fee < SMALL_IN_FEES;
  }

  private static int neighbour(Holding lease) {
    return lease.partyAt(lease.position() - 1);
  }
}
