package org.keelrow.protocol.party.lease;

import java.util.Arrays;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.party.core.RecordIndex;
import org.keelrow.protocol.party.seam.StoredProxies;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;

/** Does ahead of time what {@link LeaseMachine#restore} does for a lease that is in no dispute. */
public final class LeaseIndex extends RecordIndex<LeaseState> {
  final LeaseTotals totals;

  private final Params params;

  private final StoredProxies proxies;

  public LeaseIndex(int account, Params params, Store store, Store later, StoredProxies proxies) {
    super(store, account, Records.Kind.LEASE);
    this.params = params;

    this.proxies = proxies;
    this.totals = new LeaseTotals(params, later);
  }

  /** Whether its own record gives a start no reason to look at it. */
  static boolean rests(LeaseState lease) {
    return lease.inFlight.counted.stage() == LeaseView.Stage.ACTIVE
        && lease.status() == null
        && lease.isSaved();
  }

  @Override
  protected LeaseState decode(Hash address, byte[] value) {
    return LeaseRecord.decode(account, address, value, params);
  }

  /** Its slot may still be shown by a lease whose removal only the channel has saved. */
  @Override
  protected boolean standsAlone(LeaseState lease) {
    return lease.status() == null
        && Arrays.stream(lease.hops())
            .noneMatch(
                hop ->
                    lease.proxies.on(hop) instanceof Placed placed
                        && proxies.isTaken(lease.terms.channels().get(hop), placed.slot()));
  }

  @Override
  protected boolean isAtRest(LeaseState lease) {
    return rests(lease)
        && Arrays.stream(lease.hops()).allMatch(hop -> lease.proxies.on(hop) != null);
  }

  @Override
  protected void count(LeaseState lease, int sign) {
    totals.add(lease, sign);
    for (int hop : lease.hops()) {
      Placed placed = lease.proxies.on(hop);
      int channel = lease.terms.channels().get(hop);
      if (placed != null && sign > 0) {
        proxies.put(channel, placed.slot(), placed.proxy());
      } else if (placed != null) {
        proxies.remove(channel, placed.slot());
      }
    }
  }
}
