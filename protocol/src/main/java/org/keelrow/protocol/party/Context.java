package org.keelrow.protocol.party;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.party.account.Bookings;
import org.keelrow.protocol.party.account.Tally;
import org.keelrow.protocol.party.channel.ChannelState;
import org.keelrow.protocol.party.channel.UnwrittenRemovals;
import org.keelrow.protocol.party.contract.ContractMachine;
import org.keelrow.protocol.party.core.Agenda;
import org.keelrow.protocol.party.core.LedgerTime;
import org.keelrow.protocol.party.core.MachineContext;
import org.keelrow.protocol.party.core.Table;
import org.keelrow.protocol.party.lease.FastHandOffs;
import org.keelrow.protocol.party.lease.HandOffsUnderWay;
import org.keelrow.protocol.party.lease.LeaseClaims;
import org.keelrow.protocol.party.lease.LeaseState;
import org.keelrow.protocol.party.lease.PotClaims;
import org.keelrow.protocol.party.lease.Repayments;
import org.keelrow.protocol.party.lease.UnseenStatuses;
import org.keelrow.protocol.party.seam.ContractFacts;
import org.keelrow.protocol.party.seam.LeaseToContract;
import org.keelrow.protocol.store.Write;

/** What the lease and channel rules share. They are static functions of it and a record. */
public final class Context extends MachineContext {

  public final Setup setup;
  public final Tally tally;
  public final Table<Integer, ChannelState> channels;
  public final Table<Hash, LeaseState> leases;
  public final ContractMachine contracts;
  public final FastHandOffs fastHandOffs = new FastHandOffs();
  public final PotClaims potClaims;
  public final Agenda leaseAgenda = new Agenda();

  /** Records that something has just happened to. */
  public final Set<Hash> stirredLeases = new LinkedHashSet<>();

  public final Set<ChannelState> stirredChannels = new LinkedHashSet<>();

  /** Stirred channels that wait for the next flush, because this one has written enough. */
  final Set<ChannelState> postponedChannels = new LinkedHashSet<>();

  /** Channels with something to repeat or to check at each block. */
  public final Set<ChannelState> busyChannels = new LinkedHashSet<>();

  /** Statuses that their records have not taken in yet. A block may bring many thousands. */
  final UnseenStatuses unseen;

  /** While any wait, the party's view is not whole, and it does nothing else. */
  public final SequencedMap<Integer, Status.Channel> unseenChannels = new LinkedHashMap<>();

  /** Channels that others opened, and that this party has put nothing into. */
  public final Set<Integer> unchosenChannels = new HashSet<>();

  /** The height at which each neighbour was last heard from. */
  public final Map<Integer, Long> lastHeard = new HashMap<>();

  /** Writes of records that no table holds. */
  final List<Write> looseWrites = new ArrayList<>();

  public long height;
  public long startedAt = -1;

  Context(Setup setup, LedgerTime time) {
    super(setup, time);
    this.setup = setup;
    tally = new Tally(params);
    unseen = new UnseenStatuses(account);
    potClaims = new PotClaims(account);
    channels = new Table<>(batches, 1, _ -> null, channel -> channel.status.id());
    leases = new Table<>(batches, this::loadLease, l -> l.address);
    contracts = new ContractMachine(this, setup, new Router(this));
    journal.bookLeasesBy((kind, subject, amount) -> Bookings.of(this, kind, subject, amount));
  }

  /** A lease, with everything that the blocks so far say about it. */
  public @Nullable LeaseState lease(Hash address) {
    LeaseState lease = leases.get(address);
    Status.Lease status = unseen.take(address);
    if (status != null && lease != null) {
      Repayments.takeStatus(this, lease, status);
    } else if (status != null) {
      LeaseClaims.onStatus(this, null, status);
    }
    return lease;
  }

  private @Nullable LeaseState loadLease(Hash address) {
    LeaseState lease = LeaseState.load(setup.store(), account, address, params);
    if (lease != null) {
      Repayments.onLoad(lease, this::unwrittenIn, params);
      HandOffsUnderWay.onLoad(this, lease);
    }
    return lease;
  }

  UnwrittenRemovals unwrittenIn(int channel) {
    return requireNonNull(channels.get(channel)).unwritten;
  }

  public boolean hasUnseen() {
    return !unseen.isEmpty() || contracts.statusesWaiting() > 0 || !unseenChannels.isEmpty();
  }

  /** The channel of one of this party's hops. */
  public ChannelState channelOf(LeaseState lease, int hop) {
    return requireNonNull(channels.get(lease.terms.channels().get(hop)));
  }

  /** The contract of a lease at whose end this party is, until the lease has paid it. */
  public ContractFacts contractOf(LeaseState lease) {
    contracts.catchUp(lease.terms.contract());
    return requireNonNull(contracts.facts(lease.terms.contract()));
  }

  public void send(LeaseToContract event) {
    contracts.on(event);
  }

  public void changed(LeaseState lease) {
    leases.changed(lease);
    stirredLeases.add(lease.address);
  }

  public void changed(ChannelState channel) {

    channels.changed(channel);
    stirredChannels.add(channel);
  }

  /** At a new block, for the records whose rounds have not ended. */
  void scheduleHeld() {
    leases.forEachHolding(
        l -> {
          if (!l.repaying || l.heldWake <= height) {
            l.scheduleHeld(leaseAgenda, l.address, height);
          }
        });
    contracts.scheduleHeld();
  }
}
