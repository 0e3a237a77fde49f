package org.keelrow.protocol.party.lease;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.party.Setup;
import org.keelrow.protocol.party.core.Agenda;
import org.keelrow.protocol.party.core.Allowances;
import org.keelrow.protocol.party.core.MachineContext;
import org.keelrow.protocol.party.core.Table;
import org.keelrow.protocol.party.seam.ChannelFacts;
import org.keelrow.protocol.party.seam.ContractFacts;
import org.keelrow.protocol.party.seam.LeasePort;
import org.keelrow.protocol.party.seam.LeaseToChannel;
import org.keelrow.protocol.party.seam.Removals;
import org.keelrow.protocol.store.Store;

/** All that the lease machine's rules can reach. They are functions of it and a lease. */
final class LeaseContext extends MachineContext {
  final Table<Hash, LeaseState> leases;
  final Agenda agenda;
  final UnseenStatuses unseen;
  final ShelvedLeases shelved = new ShelvedLeases();
  final RestingLeases resting = new RestingLeases();
  final LeaseTotals totals;
  final StaleProxies stale = new StaleProxies();
  final FastHandOffs fastHandOffs = new FastHandOffs();
  final PotClaims potClaims;
  final LeasePort port;
  final BooleanSupplier overQuota;
  final Allowances allowed;

  /** By channel, the status whose money was last counted against the proxies. */
  final Map<Integer, Status.Channel> audited = new HashMap<>();

  private final Store store;

  LeaseContext(MachineContext shared, Setup setup, LeasePort port) {
    super(shared);
    this.port = port;
    store = setup.store();
    overQuota = setup.overQuota();
    allowed = setup.allowed();
    unseen =
        new UnseenStatuses(
            account,
            (neighbour, gone) -> ComingPots.areExpected(this, store, neighbour, gone),
            removal -> Repayments.inItsTurn(this, removal));
    LeaseIndex preload = setup.leaseIndex();
    totals = preload == null ? new LeaseTotals(params, store) : preload.totals;
    agenda = preload == null ? new Agenda() : preload.agenda();
    potClaims = new PotClaims(account);
    leases = new Table<>(batches, this::load, lease -> lease.address);
  }

  /** The channel of one of this party's hops. */
  ChannelFacts channelOf(LeaseState lease, int hop) {
    return requireNonNull(port.channel(lease.terms.channels().get(hop)));
  }

  /** The contract of a lease at whose end this party is, until the lease has paid it. */
  ContractFacts contractOf(LeaseState lease) {

    return requireNonNull(port.contract(lease.terms.contract()));
  }

  /** Brings the totals up to date with a lease. */
  void recount(LeaseState lease) {
    totals.update(lease, params);
    stale.update(this, lease);
  }

  Removals removalsIn(int channel) {
    return requireNonNull(port.channel(channel)).removals();
  }

  void claim(ChannelFacts channel, String reason) {
    port.send(new LeaseToChannel.ClaimWanted(channel.id(), reason));
  }

  /** Its channels' records, or the shelf, hold a part of a lease that is being handed off. */
  private @Nullable LeaseState load(Hash address) {
    LeaseState lease = LeaseRecord.load(store, account, address, params);
    if (lease != null) {
      ImpliedSignatures.onLoad(lease);
      Repayments.onLoad(lease, this::removalsIn, params);
      HandOffsUnderWay.onLoad(this, lease);
      shelved.take(this, lease);
      resting.remove(address);
    }
    return lease;
  }
}
