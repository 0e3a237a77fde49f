package org.keelrow.protocol.party;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.party.account.Account;
import org.keelrow.protocol.party.channel.ChannelMachine;
import org.keelrow.protocol.party.contract.ContractMachine;
import org.keelrow.protocol.party.core.MachineContext;
import org.keelrow.protocol.party.lease.LeaseMachine;
import org.keelrow.protocol.party.seam.AccountPort;
import org.keelrow.protocol.party.seam.ChannelFacts;
import org.keelrow.protocol.party.seam.ChannelPort;
import org.keelrow.protocol.party.seam.ChannelToLease;
import org.keelrow.protocol.party.seam.ChannelWanted;
import org.keelrow.protocol.party.seam.ContractFacts;
import org.keelrow.protocol.party.seam.ContractPort;
import org.keelrow.protocol.party.seam.ContractToLease;
import org.keelrow.protocol.party.seam.DepositWanted;
import org.keelrow.protocol.party.seam.LeaseFacts;
import org.keelrow.protocol.party.seam.LeasePort;
import org.keelrow.protocol.party.seam.LeaseToChannel;
import org.keelrow.protocol.party.seam.LeaseToContract;
import org.keelrow.protocol.party.seam.PotCredited;
import org.keelrow.protocol.party.seam.ProxyFacts;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;

/** Holds a party's machines, and carries the events and facts that pass between them. */
final class Router implements ContractPort, LeasePort, ChannelPort, AccountPort {
  final ContractMachine contracts;
  final LeaseMachine leases;
  final ChannelMachine channels;
  final Account account;

  /**
   * Whether the channels, leases and account had no work when they were last asked, and nothing has
   * reached them since. An update then leaves them alone. Asking them reads dozens of objects,
   * which on a node with many parties are in none of the processor's caches.
   */
  boolean fundingIsIdle;

  Router(MachineContext shared, Setup setup) {
    contracts = new ContractMachine(shared, setup, this);
    leases = new LeaseMachine(shared, setup, this);
    channels = new ChannelMachine(shared, this);
    account = new Account(shared, this);
  }

  /** Rebuilds what the machines keep in memory from their records. */
  void restore(Store store, int party) {
    scan(store, party, Records.Kind.CHANNEL, (_, value) -> channels.restore(value));
    scan(
        store,
        party,
        Records.Kind.LEASE,
        (key, value) -> leases.restore(Records.address(key), value));
    channels.onLeasesRestored();
    scan(
        store,
        party,
        Records.Kind.CONTRACT,
        (key, value) -> contracts.restore(Records.address(key), value));
  }

  /** The same, reading only what a standby has left to it. */
  void restore(Store store, int party, Preload.Indexes preload, boolean draining) {
    channels.restore(preload.slots()).forEach(preload.leases()::leaveToStart);
    if (draining) {
      preload.leases().visitAll();
    }
    for (Hash lease : preload.leases().toRead()) {
      leases.restore(
          lease, requireNonNull(store.get(Records.key(party, Records.Kind.LEASE, lease))));
    }
    channels.onLeasesRestored();
    for (Hash contract : preload.contracts().toRead()) {
      contracts.restore(
          contract, requireNonNull(store.get(Records.key(party, Records.Kind.CONTRACT, contract))));
    }
  }

  boolean hasStatusesWaiting() {
    return leases.statusesWaiting() + contracts.statusesWaiting() > 0
        || channels.hasStatusesWaiting();
  }

  boolean hasReady() {
    return contracts.hasReady() || (!fundingIsIdle && (channels.hasReady() || leases.hasReady()));
  }

  /** Advances every record that something has happened to, until none is left. */
  void settle() {
    do {
      if (!fundingIsIdle) {
        channels.advanceReady();
        leases.advanceReady();
      }
      contracts.advanceReady();
      if (!fundingIsIdle && !hasReady()) {
        channels.propose();
      }
    } while (hasReady());
  }

  // Events.

  @Override
  public void send(ContractToLease event) {
    fundingIsIdle = false;
    leases.on(event);
  }

  @Override
  public void send(LeaseToContract event) {
    contracts.on(event);
  }

  @Override
  public void send(LeaseToChannel event) {
    channels.on(event);
  }

  @Override
  public void send(ChannelToLease event) {
    leases.on(event);
  }

  @Override
  public void send(DepositWanted event) {
    account.on(event);
  }

  @Override
  public void send(ChannelWanted event) {
    account.onOpenChannel(
        event.requestId(), new Command.OpenChannel(event.peer(), event.deposit()));
  }

  @Override
  public void send(PotCredited event) {
    leases.on(event);
  }

  @Override
  public void catchUpLease(Hash address) {
    fundingIsIdle = false;
    leases.catchUp(address);
  }

  @Override
  public void catchUpContract(Hash address) {
    contracts.takeStatus(address);
  }

  @Override
  public boolean hasLeaseStatusesWaiting() {
    return !fundingIsIdle && leases.statusesWaiting() > 0;
  }

  @Override
  public boolean hasContractStatusesWaiting() {
    return contracts.statusesWaiting() > 0;
  }

  // Facts.

  @Override
  public @Nullable ContractFacts contract(Hash address) {
    return contracts.facts(address);
  }

  @Override
  public @Nullable LeaseFacts lease(Hash address) {
    fundingIsIdle = false;
    return leases.facts(address);
  }

  @Override
  public @Nullable ProxyFacts proxiesOf(Hash lease) {
    return leases.proxyFacts(lease);
  }

  @Override
  public boolean awaitsPot(Hash lease) {
    return leases.awaitsPot(lease);
  }

  @Override
  public long feeReserve() {
    return leases.feeReserve();
  }

  @Override
  public @Nullable ChannelFacts channel(int id) {
    fundingIsIdle = false;
    return channels.facts(id);
  }

  @Override
  public Collection<? extends ChannelFacts> channels() {
    return channels.all();
  }

  @Override
  public long silentFrom(int neighbour, long since) {
    return channels.silentFrom(neighbour, since);
  }

  @Override
  public boolean hasStayed(int neighbour, long blocks) {
    return channels.hasStayed(neighbour, blocks);
  }

  @Override
  public long repaymentsMovedAt(int channel) {
    return channels.repaymentsMovedAt(channel);
  }

  @Override
  public long gainsDueIn(int channel) {
    return leases.gainsDueIn(channel);
  }

  @Override
  public Set<Integer> channelsBetweenHubs() {
    return leases.channelsBetweenHubs();
  }

  @Override
  public long feeReserveToFund(@Nullable ChannelFacts channel) {
    return leases.feeReserveToFund(channel);
  }

  @Override
  public long depositsWanted() {
    return channels.depositsWanted();
  }

  @Override
  public long spareFunds() {
    return account.spare();
  }

  @Override
  public long fundsUnderWay() {
    return account.fundsUnderWay();
  }

  static void scan(Store store, int party, Records.Kind kind, BiConsumer<byte[], byte[]> visitor) {
    byte[] prefix = Records.prefix(party, kind);
    store.scan(
        prefix,
        prefix,
        (key, value) -> {
          visitor.accept(key, value);
          return true;
        });
  }
}
