package org.keelrow.protocol.party;

import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Network;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.ChannelView;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Proxy;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.party.channel.ChannelState;
import org.keelrow.protocol.party.contract.ContractRecord;
import org.keelrow.protocol.party.core.Journal;
import org.keelrow.protocol.party.core.Margins;
import org.keelrow.protocol.party.lease.LeaseReading;
import org.keelrow.protocol.party.lease.LeaseState;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;

/** Reads a party's saved records, on any thread. Lists are in order of address or id. */
public final class Views {
  private final int account;
  private final Params params;
  private final Margins margins;
  private final Store store;

  public Views(int account, Network network, Store store) {
    this.account = account;
    this.store = store;
    params = network.params();
    margins = new Margins(params);
  }

  public @Nullable ChannelView channel(int id) {
    byte[] value = store.get(Records.key(account, Records.Kind.CHANNEL, id));
    return value == null ? null : view(ChannelState.decode(account, value));
  }

  public @Nullable LeaseView lease(Hash address) {
    byte[] value = store.get(Records.key(account, Records.Kind.LEASE, address));
    LeaseState lease =
        value == null ? null : new LeaseReader(account, params, store).read(address, value);
    return lease == null ? null : view(lease);
  }

  public @Nullable ContractView contract(Hash address) {
    byte[] value = store.get(Records.key(account, Records.Kind.CONTRACT, address));
    return value == null ? null : contractIn(address, value);
  }

  /** A note that {@code Command.PutNotes} saved. */
  public @Nullable Blob note(Blob id) {
    byte[] value = store.get(Records.key(account, Records.Kind.NOTE, id.bytes()));
    return value == null ? null : noteIn(value);
  }

  /** Visits from the given id on, for as long as the visitor returns true. */
  public void channels(int from, Predicate<ChannelView> visitor) {
    store.scan(
        Records.prefix(account, Records.Kind.CHANNEL),
        Records.key(account, Records.Kind.CHANNEL, from),
        (_, value) -> visitor.test(view(ChannelState.decode(account, value))));
  }

  public void leases(Hash from, Predicate<LeaseView> visitor) {
    LeaseReader reader = new LeaseReader(account, params, store);
    scan(
        Records.Kind.LEASE,
        from.encode(),
        (key, value) -> {
          LeaseState lease = reader.read(address(key), value);
          return lease == null || visitor.test(view(lease));
        });
  }

  public void contracts(Hash from, Predicate<ContractView> visitor) {
    scan(
        Records.Kind.CONTRACT,
        from.encode(),
        (key, value) -> visitor.test(contractIn(address(key), value)));
  }

  /** Visits ids and notes. */
  public void notes(Blob from, BiPredicate<Blob, Blob> visitor) {
    scan(
        Records.Kind.NOTE,
        from.bytes(),
        (key, value) -> visitor.test(new Blob(Records.id(key)), noteIn(value)));
  }

  /** Visits the events numbered above the cursor. They are kept for 45 lease lengths. */
  public void events(long after, Predicate<Event> visitor) {
    Journal.read(store, account, after, visitor);
  }

  /** By when a pot that is unjudged at this height has been judged, if the ledger has room. */
  public long judgedBy(long height) {
    return height + margins.patience() + 2L * params.window();
  }

  static Hash address(byte[] key) {
    return Hash.read(new In(Records.id(key)));
  }

  private ContractView contractIn(Hash address, byte[] value) {
    return ContractRecord.view(
        account,
        address,
        value,
        backing -> {
          LeaseState lease = LeaseState.load(store, account, backing, params);
          return lease == null ? null : new LeaseReading(lease, params);
        });
  }

  private void scan(Records.Kind kind, byte[] from, BiPredicate<byte[], byte[]> visitor) {
    store.scan(Records.prefix(account, kind), Records.key(account, kind, from), visitor);
  }

  private static Blob noteIn(byte[] value) {
    In in = new In(value);
    Records.answer(in);
    return Blob.read(in, value.length);
  }

  private static ChannelView view(ChannelState channel) {
    Amounts free = channel.status.closed() ? Amounts.NONE : channel.free(channel.applied);
    return new ChannelView(
        channel.status,
        channel.side,
        channel.peer(),
        channel.applied,
        channel.versions.complete(),
        free.of(channel.side),
        free.of(channel.side.other()),
        channel.owed(),
        channel.proxies,
        channel.versions.pending().size(),
        channel.reason);
  }

  private LeaseView view(LeaseState lease) {
    Verdict verdict = lease.likelyVerdict(params);
    long locked = 0;
    for (int hop : lease.hops()) {
      Proxy proxy = lease.proxy(hop);
      if (proxy != null) {
        locked +=
            (verdict == null ? proxy.locks(lease.terms) : proxy.pays(lease.terms, hop, verdict))
                .of(lease.sideOn(hop));
      }
    }
    LeaseView.Stage stage = lease.tallied.stage();
    return new LeaseView(
        lease.address,
        lease.terms,
        lease.position,
        stage,
        lease.term,
        lease.closed,
        lease.signedClose != null ? lease.signedClose : lease.signedTerm,
        lease.position > 0 ? lease.proxy(lease.position - 1) : null,
        lease.isLast() ? null : lease.proxy(lease.position),
        lease.status,
        verdict,
        locked,
        waitingFor(lease),
        stage == LeaseView.Stage.ENDED ? 0 : backBy(lease),
        lease.reason);
  }

  private static String waitingFor(LeaseState lease) {
    if (lease.unjudged() != null && lease.tallied.stage() != LeaseView.Stage.ENDED) {
      return "the unjudged pot to be judged, unless the neighbour pays out the proxy first";
    }
    return switch (lease.tallied.stage()) {
      case INSTALLING -> "everyone's signature, or else a refund after arm-by";
      case ACTIVE -> "the contract to end, or else a hand-off by the deadline";
      case LEAVING -> lease.closingSince > 0 ? "everyone's signature on the close" : "its hand-off";
      case RECOVERING ->
          lease.window() != null
              ? "the neighbour to pay out the proxy, or else the end of the dispute window"
              : "the neighbour to pay out the proxy, or else its channel to close";
      case ENDED -> "";
    };
  }

  /** At worst: the lease's verdict, then a silent neighbour, then a claim on its channel. */
  private long backBy(LeaseState lease) {
    Status.Window window = lease.window();
    long decided =
        switch (lease.tallied.stage()) {
          case INSTALLING ->
              Math.max(lease.terms.armBy(), lease.greatestDeadline) + 2L * params.window();
          case ACTIVE, LEAVING -> lease.greatestDeadline + 3L * params.window();
          case RECOVERING, ENDED ->
              Math.max(window == null ? lease.since : window.end(), lease.terms.armBy());
        };
    return decided + margins.patience() + 3L * params.window();
  }
}
