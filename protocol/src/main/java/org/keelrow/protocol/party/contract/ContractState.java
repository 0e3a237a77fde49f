package org.keelrow.protocol.party.contract;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.HubPrice;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.message.Proposal;
import org.keelrow.protocol.party.core.Stored;
import org.keelrow.protocol.party.core.Versions;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;

/** One end's record of a contract. */
public final class ContractState extends Stored {
  /** Names a step: each end chooses the ids of its own. */
  record StepId(Side by, long id) {
    static StepId of(Step step) {
      return new StepId(step.by(), step.id());
    }
  }

  /** A step that is in a complete version. */
  record Recent(StepId step, long number) implements Writable {
    @Override
    public void write(Out out) {
      out.choice(step.by).i64(step.id).count(number);
    }
  }

  /** A reply that waits for a complete version to count. */
  record Unconfirmed(long batch, long number, long id, Reply reply) {}

  /** A proposal of this end's that could still stand, until the batch that overtook it counts. */
  record Overtaken(long batch, Proposal<ContractVersion, Step> proposal) {}

  static final int MOST_RECENT = 8;

  public final Hash address;
  public final ContractTerms terms;
  public final Side side;
  public final String reference;
  public final Versions<ContractVersion, Step> versions;

  /** The stakes of the lease that the held version names. */
  public Amounts stakes = Amounts.NONE;

  /** Its leases that have not paid this end yet. */
  public List<Hash> leases = new ArrayList<>();

  /** What either end has asked for. */
  public List<Ask> asks = new ArrayList<>();

  List<Recent> recent = new ArrayList<>();

  /** Whether the recent steps have overflowed, so that this end's marks are filed too. */
  boolean filesMarks;

  List<Overtaken> overtaken = List.of();

  /** When the first end may ask again for an operation that is due. Not saved. */
  long dueAskAt;

  /** Whether its owner has been told that its maturity waits. */
  boolean toldOfDelay;

  /**
   * For the first end: the lease that it is opening for a move, and the hubs that have declined.
   */
  public @Nullable Hash candidate;

  List<Integer> avoid = new ArrayList<>();
  int attempts;
  public long leasesMade;

  /** Whether it takes a hand-off rather than a re-route when a hub declines. */
  boolean stay;

  /** Whether this end has decided to claim it. */
  public boolean claimed;

  public Status.@Nullable Contract status;

  /** Why the open failed. */
  @Nullable Refusal failure;

  /** When all was collected, or the open failed; 0 until then. */
  public long endedAt;

  /** When it last made progress other than by a mark; repeats are timed from this. */
  public long since;

  /** When this end first signed a step, other than a mark, that is still undecided; or 0. */
  long signedAt;

  /** For the first end, from the open on. Records from 0.4.0 have none until they next need it. */
  @Nullable HubPrice price;

  /** The latest version that changed anything but the marks and the path. */
  long changedIn;

  /** What approvals by trust have put at stake in it, until it ends. */
  public long trustStake;

  /** When the owner asked for the path that is being sought, at the rates of then; or 0. */
  long pricedAt;

  /** When this end first offered to settle it at maturity; or 0. */
  long settlingSince;

  public long payout;
  public String reason = "";

  // Not saved.
  /** Steps that this end is to propose, until they are in a complete version. */
  final Map<StepId, Step> queue = new LinkedHashMap<>();

  /** Those of them that are refused, but are in a version that could still stand. */
  final Map<StepId, Reply.Failed> doomed = new LinkedHashMap<>();

  final Deque<Unconfirmed> unconfirmed = new ArrayDeque<>(1);

  /** A proposal that came before its base, or before the lease that it names counts here. */
  public @Nullable Proposal<ContractVersion, Step> parked;

  /** When the other end last wrote about it, and when to ask again whether it is there. */
  long heardAt;

  long pingAt;

  /** Whether its leases must hear of a change, once that counts. */
  boolean leasesBehind;

  public ContractView.Phase tallied = ContractView.Phase.OPENING;

  ContractState(
      Hash address,
      ContractTerms terms,
      String reference,
      Versions<ContractVersion, Step> versions) {
    this.address = address;
    this.terms = terms;
    this.reference = reference;
    this.versions = versions;
    side = versions.side;
  }

  static ContractState unopened(ContractTerms terms, Side side, String reference) {
    Hash address = terms.address();
    return new ContractState(
        address, terms, reference, new Versions<>(side, ContractVersion.initial(address), null));
  }

  public static @Nullable ContractState load(Store store, int account, Hash address) {
    byte[] value = store.get(Records.key(account, Records.Kind.CONTRACT, address));
    return value == null ? null : decode(account, address, value);
  }

  public static ContractState decode(int account, Hash address, byte[] value) {
    In in = new In(value);
    Answer.OnContract answer = Records.answer(in, Answer.OnContract.class);
    ContractTerms terms = ContractTerms.read(in);
    Side side = terms.first() == account ? Side.FIRST : Side.SECOND;
    ContractState k =
        new ContractState(
            address,
            terms,
            in.text(Command.Open.MAX_REFERENCE),
            Versions.read(
                in,
                side,
                answer == null ? null : answer.version(),
                ContractVersion::read,
                Step::read));
    k.stakes = Amounts.read(in);
    k.leases = in.list(Integer.MAX_VALUE, i -> i.flag() ? Hash.read(i) : k.versions.held.lease());
    k.asks = in.list(Integer.MAX_VALUE, Ask::read);
    k.recent = in.list(MOST_RECENT, i -> new Recent(new StepId(Side.read(i), i.i64()), i.count()));
    k.candidate = in.maybe(Hash::read);
    k.avoid = in.list(Integer.MAX_VALUE, In::id);
    k.attempts = in.id();
    k.leasesMade = in.count();
    k.stay = in.flag();
    k.claimed = in.flag();
    k.status = in.maybe(i -> Status.read(i, Status.Contract.class));
    k.failure = in.maybe(Refusal::read);
    k.endedAt = in.count();
    k.since = in.count();
    k.scheduled = in.count();
    k.payout = in.cents();
    k.reason = in.text(Event.MAX_TEXT);
    if (!in.isDone()) {
      k.filesMarks = in.flag();
      // Whatever is read is saved, so its batch counts.
      k.overtaken =
          in.list(
              Integer.MAX_VALUE,
              i -> new Overtaken(0, Proposal.read(i, ContractVersion::read, Step::read)));
    }
    if (!in.isDone()) {
      k.signedAt = in.count();
      k.price = in.maybe(HubPrice::read);
      k.toldOfDelay = in.flag();
    }
    // An older record does not say, so whatever was asked on an earlier version is stale.
    k.changedIn = in.isDone() ? k.versions.held.number() : in.count();
    k.trustStake = in.isDone() ? 0 : in.cents();
    k.pricedAt = in.isDone() ? 0 : in.count();
    k.settlingSince = in.isDone() ? 0 : in.count();
    for (Proposal<ContractVersion, Step> signed : k.versions.pending) {
      signed.changes().forEach(step -> k.queue.put(StepId.of(step), step));
    }
    k.tallied = k.phase();
    return k;
  }

  @Override
  public byte[] encode() {
    Out out = Records.begin(answer()).put(terms).text(reference);
    versions.write(out);
    out.put(stakes).count(leases.size());
    leases.forEach(lease -> out.maybe(lease.equals(versions.held.lease()) ? null : lease));
    out.list(asks).list(recent).maybe(candidate).counts(avoid).count(attempts).count(leasesMade);
    out.flag(stay).flag(claimed).maybe(status).flag(failure != null);
    if (failure != null) {
      out.choice(failure);
    }
    out.count(endedAt).count(since).count(firstVisit()).count(payout).text(reason);
    out.flag(filesMarks).list(overtaken.stream().map(Overtaken::proposal).toList());
    out.count(signedAt).maybe(price).flag(toldOfDelay).count(changedIn).count(trustStake);
    return out.count(pricedAt).count(settlingSince).toBytes();
  }

  @Override
  public byte[] key(int account) {
    return Records.key(account, Records.Kind.CONTRACT, address);
  }

  @Override
  public boolean isPinned() {
    return !queue.isEmpty()
        || !unconfirmed.isEmpty()
        || !versions.pending.isEmpty()
        || parked != null
        || leasesBehind;
  }

  public int peer() {
    return terms.account(side.other());
  }

  @Nullable Answer answer() {
    return versions.complete == null ? null : new Answer.OnContract(versions.complete);
  }

  /** Rule 7: whether this end has made or seen a claim. */
  public boolean isDisputed() {
    return claimed || status != null;
  }

  public boolean isFrozen() {
    return status != null && status.window() == null;
  }

  /** The version that stood, or until a freeze the held one. */
  public ContractVersion standing() {
    return status != null && isFrozen() && !wasPaidBeforeItFroze() ? status.shown() : versions.held;
  }

  /** Such a freeze decides nothing. It is the last thing to set {@link #since}. */
  private boolean wasPaidBeforeItFroze() {
    return versions.held.settled() && endedAt != 0 && endedAt < since;
  }

  boolean isOpened() {
    return !versions.held.lease().isZero();
  }

  @Nullable Ask ask(StepId id) {
    for (Ask ask : asks) {
      if (StepId.of(ask.step()).equals(id)) {
        return ask;
      }
    }
    return null;
  }

  void setStage(Ask ask, Ask.Stage stage) {
    asks.remove(ask);
    asks.add(ask.at(stage));
  }

  @Nullable Recent recent(StepId id) {
    for (Recent done : recent) {
      if (done.step.equals(id)) {
        return done;
      }
    }
    return null;
  }

  /** Whether the step is in a proposal of this end's that is built on the held version. */
  boolean isPending(StepId id) {
    return versions.anyPending(signed -> StepId.of(signed).equals(id));
  }

  /** The step, if it is in an overtaken proposal. */
  @Nullable Step overtaken(StepId id) {
    for (Overtaken signed : overtaken) {
      for (Step step : signed.proposal.changes()) {
        if (StepId.of(step).equals(id)) {
          return step;
        }
      }
    }
    return null;
  }

  /** Holds a complete version, and keeps the proposals that it overtakes. */
  void complete(long batch, ContractVersion version, Signature own, Signature others) {
    for (Proposal<ContractVersion, Step> signed : versions.pending) {
      if (signed.version().number() != version.number()) {
        overtaken =
            Stream.concat(overtaken.stream(), Stream.of(new Overtaken(batch, signed))).toList();
      }
    }
    versions.complete(version, own, others);
  }

  public ContractView.Phase phase() {
    if (failure != null) {
      return ContractView.Phase.FAILED;
    } else if (endedAt > 0) {
      return ContractView.Phase.ENDED;
    } else if (isDisputed()) {
      return isFrozen() ? ContractView.Phase.FROZEN : ContractView.Phase.DISPUTED;
    } else if (isOpened()) {
      return versions.held.settled() ? ContractView.Phase.SETTLED : ContractView.Phase.LIVE;
    }
    boolean invited =
        side == Side.SECOND && !asks.isEmpty() && asks.getFirst().stage() == Ask.Stage.WAITING;
    return invited ? ContractView.Phase.INVITED : ContractView.Phase.OPENING;
  }
}
