package org.keelrow.protocol.party.lease;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.party.core.Counts;
import org.keelrow.protocol.store.Store;

/** Running totals over a party's leases, so that nothing has to scan them. */
final class LeaseTotals {
  private final int window;

  private final NavigableMap<Long, Integer> calendar = new TreeMap<>();

  /** By channel, the totals of the running leases on which this party pays the interest. */
  private final Int2LongMap borrowed = new Int2LongOpenHashMap(0);

  /** By channel, what those leases lack for full mandates. */
  private final Int2LongMap lacking = new Int2LongOpenHashMap(0);

  final FeeReserve reserve;
  final UnarmedLeases unarmed = new UnarmedLeases();
  final Successors successors = new Successors();
  final Crossings crossings = new Crossings();
  final HubTotals hub = new HubTotals();
  final UnpaidWork unpaid;

  private long installing;
  private long placed;
  private long lent;
  private long recovering;
  private long reserved;
  private long inPots;
  private int installingLeases;
  private int leases;
  private int recoveringLeases;
  private int atRisk;
  private int unjudgedPots;

  long renewals;

  LeaseTotals(Params params, Store store) {
    window = params.window();
    reserve = new FeeReserve(params);
    unpaid = new UnpaidWork(params, store);
  }

  /** Replaces what the lease added to the totals by what it adds now. */
  void update(LeaseState lease, Params params) {
    Exposure now = lease.isDeleted() ? Exposure.NONE : Exposure.of(lease, params);
    if (!now.equals(lease.inFlight.counted)) {
      replace(lease, lease.inFlight.counted, now);
      lease.inFlight.counted = now;
    }
  }

  void replace(Holding lease, Exposure before, Exposure now) {
    add(lease, before, -1);
    add(lease, now, 1);
  }

  void add(LeaseState lease, int sign) {
    add(lease, lease.inFlight.counted, sign);
  }

  private void add(Holding lease, Exposure exposure, int sign) {
    reserved += sign * exposure.reserve();
    inPots += sign * exposure.inPot();
    unjudgedPots += sign * exposure.unjudgedPots();
    reserve.add(lease, exposure, sign);
    if (lease.isHub()) {
      unarmed.add(lease, exposure, sign);
      successors.add(lease, exposure, sign);
      unpaid.add(lease, exposure, sign);
      crossings.add(lease, exposure, sign);
      hub.add(lease, exposure, sign);
    } else if (lease.isFirst()
        && exposure.stage() != LeaseView.Stage.RECOVERING
        && exposure.stage() != LeaseView.Stage.ENDED) {
      Counts.sum(borrowed, lease.terms().channels().getFirst(), sign * lease.terms().total());
      Counts.sum(lacking, lease.terms().channels().getFirst(), sign * exposure.reserveLacking());
    }
    switch (exposure.stage()) {
      case INSTALLING -> {
        installing += sign * exposure.principal();
        placed += sign * exposure.placed();
        installingLeases += sign;
      }
      case ACTIVE, LEAVING -> {
        lent += sign * exposure.principal();
        leases += sign;
        atRisk += exposure.atRisk() ? sign : 0;
        Counts.add(calendar, span(exposure.deadline()), sign);
      }
      case RECOVERING -> {
        recovering += sign * exposure.principal();
        recoveringLeases += sign;
      }
      case ENDED -> {}
    }
  }

  /** The principal that has not come back. */
  long committed() {
    return installing + lent + recovering;
  }

  /** What this party borrows, as a first end, through a lease's first channel. */
  long borrowedThrough(LeaseState lease) {
    return borrowed.get(lease.terms.channels().getFirst().intValue());
  }

  long reserveLackingThrough(LeaseState lease) {
    return lacking.get(lease.terms.channels().getFirst().intValue());
  }

  int openLeases() {
    return leases + installingLeases;
  }

  /** How many leases end in the same span of one window as this height. */
  int endingAround(long deadline) {
    return calendar.getOrDefault(span(deadline), 0);
  }

  LeaseFigures figures() {
    return new LeaseFigures(
        placed,
        lent,
        recovering,
        reserved,
        leases,
        installingLeases,
        recoveringLeases,
        atRisk,
        new TreeMap<>(calendar),
        inPots,
        unjudgedPots,
        reserve.potBonds(),
        0);
  }

  private long span(long height) {
    return height - height % window;
  }
}
