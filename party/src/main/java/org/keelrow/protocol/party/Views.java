package org.keelrow.protocol.party;

import static java.util.Objects.requireNonNull;

import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Network;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.ChannelView;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.MarkTrace;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.party.channel.ChannelRecord;
import org.keelrow.protocol.party.contract.AskOutcomes;
import org.keelrow.protocol.party.contract.ContractRecord;
import org.keelrow.protocol.party.core.Journal;
import org.keelrow.protocol.party.core.Margins;
import org.keelrow.protocol.party.core.PartyState;
import org.keelrow.protocol.party.core.RequestState;
import org.keelrow.protocol.party.core.Requests;
import org.keelrow.protocol.party.core.TokenUses;
import org.keelrow.protocol.party.lease.LeaseViews;
import org.keelrow.protocol.rules.Labels;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;

/** Reads a party's saved records, on any thread. Lists are in order of address or id. */
public final class Views {
  private final int account;
  private final Params params;
  private final Margins margins;
  private final Store store;

  private final ReferenceIndex references;

  /** Its searches by reference miss what is opened after the first of them. */
  public Views(int account, Network network, Store store) {
    this(account, network, store, new ReferenceIndex());
  }

  public Views(int account, Network network, Store store, ReferenceIndex references) {
    this.references = references;
    this.account = account;
    this.store = store;
    params = network.params();
    margins = new Margins(params);
  }

  public @Nullable ChannelView channel(int id) {
    byte[] value = store.get(Records.key(account, Records.Kind.CHANNEL, id));
    return value == null ? null : ChannelRecord.view(account, value, store, leaseViews());
  }

  public @Nullable LeaseView lease(Hash address) {
    byte[] value = store.get(Records.key(account, Records.Kind.LEASE, address));
    return value == null ? null : leaseViews().view(address, value);
  }

  public @Nullable ContractView contract(Hash address) {
    byte[] value = store.get(Records.key(account, Records.Kind.CONTRACT, address));
    return value == null ? null : contractIn(address, value);
  }

  /** Whether this is a contract with a lease, or a lease that has not ended. */
  public boolean holdsMoney(Hash address) {
    return ContractRecord.hasALease(store, account, address)
        || (lease(address) instanceof LeaseView lease && lease.stage() != LeaseView.Stage.ENDED);
  }

  /** A contract's terms, which are read without its version unless it is stored in format 1. */
  public @Nullable ContractTerms terms(Hash address) {
    return ContractRecord.terms(store, account, address);
  }

  /** Whether a request id has a record. */
  public boolean knows(String requestId) {
    long id = Requests.idOf(account, requestId);
    return store.get(Records.key(account, Records.Kind.REQUEST, id)) != null;
  }

  public MarkTrace traceOf(String requestId, Hash contract) {
    return ContractRecord.traceOf(store, account, contract, Requests.idOf(account, requestId));
  }

  /** Whether a mark that was first tried so long ago may have been forgotten. */
  public boolean mayForgetMarkAfter(long ageMs) {
    return ageMs > margins.oldestRepeatMs();
  }

  /** What {@link #outcome} knows a command by. */
  public static long digestOf(Command.Once command) {
    return Requests.digestOf(command);
  }

  /**
   * How a request other than a mark stands. Unlike a repeat, this can start nothing.
   *
   * @param contract the one that it opens or acts on, or zero
   * @return null if the party has not taken that command under this id
   */
  public @Nullable Reply outcome(String requestId, long digest, Hash contract) {
    long id = Requests.idOf(account, requestId);
    RequestState request = Requests.load(store, account, id);
    if (request == null || request.command != digest) {
      return null;
    }
    ContractView view = contract.isZero() ? null : contract(contract);
    Reply.Done done = request.done();
    // A contract's nonce follows from the id of its open, whose success has no record of its own.
    if (done == null && view != null && view.isOpened() && view.terms().nonce().w0() == id) {
      done = new Reply.Done(contract, 1, null);
    }
    boolean disputed = view != null && view.phase() == ContractView.Phase.DISPUTED;
    if (disputed || (done == null && request.failed() == null)) {
      return new Reply.Pending(disputed ? "the end of a dispute" : "its outcome");
    }
    if (view != null
        && done != null
        && done.version() != null
        && (done.number() > view.version().number()
            || ContractRecord.wasUndone(store, account, contract, done.number()))) {
      return new Reply.Failed(Refusal.DISPUTED, "the contract froze at an earlier version");
    }
    return done != null ? done : request.failed();
  }

  /** How an ask of the other end's stands. Null if the party does not know it. */
  public @Nullable Reply askOutcome(Hash contract, long ask) {
    Reply saved = AskOutcomes.saved(store, account, contract, ask);
    if (saved instanceof Reply.Done done
        && contract(contract) instanceof ContractView view
        && (done.number() > view.version().number()
            || ContractRecord.wasUndone(store, account, contract, done.number()))) {
      return new Reply.Failed(Refusal.DISPUTED, "the contract froze at an earlier version");
    }
    return saved;
  }

  /** How much of its daily limit a token has used at this height. */
  public long tokenUse(String token, long height) {
    return TokenUses.saved(store, account, token, height, params);
  }

  /** What one request counts for against a token's limit. */
  public long tokenUse(String token, String requestId) {
    return TokenUses.saved(store, account, token, Requests.idOf(account, requestId));
  }

  /** Whether its policy makes anything wait for a second token. */
  public boolean hasGuard() {
    return PartyState.load(store, account).policyOr(Policy.DEFAULT).guard() != null;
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
        (_, value) -> visitor.test(ChannelRecord.view(account, value, store, leaseViews())));
  }

  /**
   * A close takes what was withdrawn alone from the free balance, and keeps only the rest from the
   * proxies' payouts. This is what those proxies will still bring. It reads every lease, but only
   * while the ledger has such a debt.
   */
  public ChannelView.Due dueBeyondTheDebt(ChannelView channel) {
    long debt = channel.status().lone().debts().of(channel.side());
    ChannelView.Due[] due = {new ChannelView.Due(-debt, 0)};
    if (debt > 0 && channel.proxies() > 0) {
      LeaseViews reader = leaseViews();
      byte[] prefix = Records.prefix(account, Records.Kind.LEASE);
      store.scan(
          prefix,
          prefix,
          (key, value) -> {
            due[0] =
                due[0].plus(
                    reader.withdrawnFrom(channel.status().id(), Records.address(key), value));
            return true;
          });
    }
    return due[0];
  }

  public void leases(Hash from, Predicate<LeaseView> visitor) {
    LeaseViews reader = leaseViews();
    scan(
        Records.Kind.LEASE,
        from.encode(),
        (key, value) -> {
          LeaseView lease = reader.view(Records.address(key), value);
          return lease == null || visitor.test(lease);
        });
  }

  public void contracts(Hash from, Predicate<ContractView> visitor) {
    scan(
        Records.Kind.CONTRACT,
        from.encode(),
        (key, value) -> {
          ContractView contract = contractIn(Records.address(key), value);
          return contract == null || visitor.test(contract);
        });
  }

  /** The same for those with a reference, which must not be empty. */
  public void contractsUnder(String reference, Hash from, Predicate<ContractView> visitor) {
    boolean[] wanted = {true};
    for (Hash start : references.startsOf(reference, account, this)) {
      if (wanted[0] && (start.compareTo(from) > 0 || ReferenceIndex.hasStart(from, start))) {
        scan(
            Records.Kind.CONTRACT,
            (start.compareTo(from) > 0 ? start : from).encode(),
            (key, value) -> {
              if (!ReferenceIndex.hasStart(Records.address(key), start)) {
                return false;
              }
              ContractView contract = contractIn(Records.address(key), value);
              wanted[0] =
                  contract == null
                      || !Labels.match(contract.reference(), reference)
                      || visitor.test(contract);
              return wanted[0];
            });
      }
    }
  }

  /** Visits ids and notes. */
  public void notes(Blob from, BiPredicate<Blob, Blob> visitor) {
    store.scan(
        Records.prefix(account, Records.Kind.NOTE),
        Records.key(account, Records.Kind.NOTE, from.bytes()),
        (key, value) -> visitor.test(new Blob(Records.id(key)), noteIn(value)));
  }

  /** Visits those events above the cursor that are not lost. No report may be made of them. */
  public void keptEvents(long after, Predicate<Event> visitor) {
    Journal.readKept(store, account, after, visitor);
  }

  /** Visits the events numbered above the cursor, and throws {@code MissingEvents} at a gap. */
  public void events(long after, Predicate<Event> visitor) {
    Journal.read(store, account, after, visitor);
  }

  /** By when a pot that is unjudged at this height has been judged, if the ledger has room. */
  public long judgedBy(long height) {
    return height + margins.patience() + 2L * params.window();
  }

  /** By when a channel's half-signed money is free again, if no such version comes to count. */
  public long halfSignedBackBy(ChannelView channel, long height) {
    return channel.changing().stream()
        .mapToLong(leaseViews()::halfSignedBackBy)
        .filter(backBy -> backBy > 0)
        .max()
        .orElse(height);
  }

  private @Nullable ContractView contractIn(Hash address, byte[] value) {
    return ContractRecord.view(
        store, account, address, value, backing -> leaseViews().facts(backing));
  }

  private LeaseViews leaseViews() {
    return new LeaseViews(
        account,
        params,
        store,
        channel ->
            ChannelRecord.facts(
                account,
                requireNonNull(store.get(Records.key(account, Records.Kind.CHANNEL, channel)))));
  }

  private void scan(Records.Kind kind, byte[] from, BiPredicate<byte[], byte[]> visitor) {
    store
        .archive()
        .scanWith(store, Records.prefix(account, kind), Records.key(account, kind, from), visitor);
  }

  private static Blob noteIn(byte[] value) {
    In in = new In(value);
    Records.answer(in);
    return Blob.read(in, value.length);
  }
}
