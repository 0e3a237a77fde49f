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
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.party.account.Journal;
import org.keelrow.protocol.party.account.PartyState;
import org.keelrow.protocol.party.account.Requests;
import org.keelrow.protocol.party.account.Tally;
import org.keelrow.protocol.party.channel.ChannelState;
import org.keelrow.protocol.party.channel.UnwrittenRemovals;
import org.keelrow.protocol.party.contract.ContractClaims;
import org.keelrow.protocol.party.contract.ContractState;
import org.keelrow.protocol.party.contract.PathFailures;
import org.keelrow.protocol.party.core.Agenda;
import org.keelrow.protocol.party.core.Margins;
import org.keelrow.protocol.party.core.Outbox;
import org.keelrow.protocol.party.core.Stored;
import org.keelrow.protocol.party.core.Table;
import org.keelrow.protocol.party.lease.FastHandOffs;
import org.keelrow.protocol.party.lease.HandOffsUnderWay;
import org.keelrow.protocol.party.lease.LeaseClaims;
import org.keelrow.protocol.party.lease.LeaseExit;
import org.keelrow.protocol.party.lease.LeaseState;
import org.keelrow.protocol.party.lease.PotClaims;
import org.keelrow.protocol.party.lease.Repayments;
import org.keelrow.protocol.party.lease.UnseenStatuses;
import org.keelrow.protocol.rules.ContractRules;
import org.keelrow.protocol.store.Write;

/** Everything that one party's behaviours share. They are static functions of it and a record. */
public final class Context {
  /** A proxy's change or a contract's step writes under a kilobyte, and a batch has a limit. */
  private static final int CHANGES_PER_FLUSH = 4096;

  public final Setup setup;
  public final int account;
  public final Hash network;
  public final Params params;
  public final Margins margins;
  public final Directory directory;
  public final Outbox outbox;
  public final Journal journal;
  public final Requests requests;
  public final Tally tally;
  public final PartyState self;
  public final Table<Integer, ChannelState> channels;
  public final Table<Hash, LeaseState> leases;
  public final Table<Hash, ContractState> contracts;
  public final PathFailures pathFailures = new PathFailures();
  public final FastHandOffs fastHandOffs = new FastHandOffs();
  public final PotClaims potClaims;
  public final Agenda leaseAgenda = new Agenda();
  public final Agenda contractAgenda = new Agenda();

  /** Records that something has just happened to. */
  public final Set<Hash> stirredLeases = new LinkedHashSet<>();

  public final Set<Hash> stirredContracts = new LinkedHashSet<>();
  public final Set<ChannelState> stirredChannels = new LinkedHashSet<>();

  /** Stirred channels that wait for the next flush, because this one has written enough. */
  final Set<ChannelState> postponedChannels = new LinkedHashSet<>();

  /** Channels with something to repeat or to check at each block. */
  public final Set<ChannelState> busyChannels = new LinkedHashSet<>();

  /** Statuses that their records have not taken in yet. A block may bring many thousands. */
  final UnseenStatuses unseen;

  final Map<Hash, Status.Contract> unseenContracts = new LinkedHashMap<>();

  /** While any wait, the party's view is not whole, and it does nothing else. */
  public final SequencedMap<Integer, Status.Channel> unseenChannels = new LinkedHashMap<>();

  /** Channels that others opened, and that this party has put nothing into. */
  public final Set<Integer> unchosenChannels = new HashSet<>();

  /** The height at which each neighbour was last heard from. */
  public final Map<Integer, Long> lastHeard = new HashMap<>();

  /** Writes of records that no table holds. */
  final List<Write> looseWrites = new ArrayList<>();

  /** The key of the request at which the sweep goes on. */
  byte @Nullable [] sweptTo;

  public int marksSinceSweep;

  /** Planned anew for what is left after a restart. */
  public LeaseExit.@Nullable Drain drain;

  public long height;
  public long startedAt = -1;

  /** The last height at which its agenda was far behind, as after a pause or in an overload. */
  long lateAt;

  /** The batch that the next flush writes. */
  public long batch = 1;

  public long savedBatch;

  /** How many channels, changes to proxies and steps of contracts the batch has so far. */
  public int changesInBatch;

  Context(Setup setup) {
    this.setup = setup;
    account = setup.account();
    network = setup.network().id();
    params = setup.network().params();
    margins = new Margins(params);
    directory = setup.directory();
    outbox = new Outbox(setup);
    self = PartyState.load(setup.store(), account);
    tally = new Tally(params);
    unseen = new UnseenStatuses(account);
    potClaims = new PotClaims(account);
    channels = new Table<>(_ -> null, channel -> channel.status.id());
    leases = new Table<>(this::loadLease, l -> l.address);
    contracts =
        new Table<>(address -> ContractState.load(setup.store(), account, address), k -> k.address);
    journal = new Journal(this);
    requests = new Requests(this);
  }

  public Policy policy() {
    return self.policy == null ? setup.policy() : self.policy;
  }

  public Signature sign(Hash digest) {
    return setup.signer().sign(digest);
  }

  public boolean isBy(int signer, Signature signature, Hash digest) {
    return signature.isBy(directory.keyOf(signer), digest);
  }

  public void submit(Item item) {
    outbox.submit(item, margins.expiry(height));
  }

  /** Whether the record's newest complete version is on the keepers' disks. */
  public boolean isSaved(Stored record) {
    return record.completedIn <= savedBatch;
  }

  /** Input stops at half, so that a stream of it cannot keep the channels from proposing. */
  public boolean hasRoomForInput() {
    return changesInBatch < CHANGES_PER_FLUSH / 2;
  }

  public boolean isBatchFull() {
    return changesInBatch >= CHANGES_PER_FLUSH;
  }

  /** The height by which a silence that began at {@code since} has lasted too long. */
  public long outOfPatience(long since) {
    return Math.max(since + margins.patience(), startedAt + margins.window());
  }

  /**
   * Whether a wait for the other end is over. If not, the record is woken then, and a window before
   * in case this party is held up. A party that was held up first gives the other a window more.
   */
  public boolean hasWaited(Stored record, long until) {
    long due = Math.max(until, Math.max(startedAt, lateAt) + margins.window());
    if (height < due) {
      record.wakeBy(height < due - margins.window() ? due - margins.window() : due);
    }
    return height >= due;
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

  /** A contract, likewise. */
  public @Nullable ContractState contract(Hash address) {
    Status.Contract status = unseenContracts.isEmpty() ? null : unseenContracts.remove(address);
    if (status != null) {
      ContractClaims.onStatus(this, status);
    }
    return contracts.get(address);
  }

  public boolean hasUnseen() {
    return !unseen.isEmpty() || !unseenContracts.isEmpty() || !unseenChannels.isEmpty();
  }

  /** The channel of one of this party's hops. */
  public ChannelState channelOf(LeaseState lease, int hop) {
    return requireNonNull(channels.get(lease.terms.channels().get(hop)));
  }

  /** The contract of a lease at whose end this party is, until the lease has paid it. */
  public ContractState contractOf(LeaseState lease) {
    return requireNonNull(contract(lease.terms.contract()));
  }

  public ContractRules rulesOf(ContractState contract) {
    return setup.rules().inForce(contract.terms.rules(), directory.edition());
  }

  public void changed(LeaseState lease) {
    leases.changed(lease);
    stirredLeases.add(lease.address);
  }

  public void changed(ContractState contract) {
    contracts.changed(contract);
    stirredContracts.add(contract.address);
  }

  public void changed(ChannelState channel) {
    changesInBatch += channel.dirty ? 0 : 1;
    channels.changed(channel);
    stirredChannels.add(channel);
  }

  /**
   * Puts a record on the agenda for its wake height. Most rounds end within their block, and a
   * needless visit costs a read. So a record that has just moved keeps a near height to itself, in
   * memory, until it comes to rest or the next block comes.
   */
  public void schedule(Agenda agenda, Stored record, Hash address, boolean justMoved) {
    long wake = Math.max(record.wake, height + 1);
    record.wake = Long.MAX_VALUE;
    if (justMoved && wake <= height + params.window() + 1) {
      record.heldWake = Math.min(record.heldWake, wake);
    } else {
      wake = justMoved ? wake : Math.min(wake, record.heldWake);
      record.putOn(agenda, address, wake, height);
    }
  }

  /** At a new block, for the records whose rounds have not ended. */
  void scheduleHeld() {
    leases.forEachHolding(
        l -> {
          if (!l.repaying || l.heldWake <= height) {
            l.putOn(leaseAgenda, l.address, l.heldWake, height);
          }
        });
    contracts.forEachHolding(k -> k.putOn(contractAgenda, k.address, k.heldWake, height));
  }
}
