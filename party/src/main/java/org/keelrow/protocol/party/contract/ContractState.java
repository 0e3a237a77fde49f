package org.keelrow.protocol.party.contract;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.message.Proposal;
import org.keelrow.protocol.party.core.Defended;
import org.keelrow.protocol.party.core.Heights;
import org.keelrow.protocol.party.core.Versions;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

/**
 * One end's state of a contract: its {@link Phase}, its {@link Dispute}, and the parts that hold
 * its versions, asks, leases and waits. {@link ContractRecord} is its stored form.
 */
final class ContractState extends Defended {

  final Hash address;
  final ContractTerms terms;
  final Side side;
  final String reference;
  final Versions<ContractVersion, Step> versions;
  final Asks asks;
  final RecentSteps recent;
  final Funding funding;
  final Routing routing;
  final Resize resize;
  final Waits waits;
  final UntoldSteps untold;
  final Thaws thaws;
  final Margining margining;
  final ContractInFlight inFlight = new ContractInFlight();

  private Phase phase;
  private Dispute dispute;
  private List<Proposal<ContractVersion, Step>> overtaken;
  private long changedIn;
  private String reason;

  /** Whether its {@link FixedFields} have been written as a record of their own. */
  private transient boolean termsWritten;

  /** From this version on, no other that could stand differs in its lease or in being settled. */
  private transient long fundedAsOf;

  ContractState(
      Hash address,
      FixedFields fixed,
      boolean termsWritten,
      Versions<ContractVersion, Step> versions,
      Asks asks,
      RecentSteps recent,
      Funding funding,
      Routing routing,
      Resize resize,
      Waits waits,
      UntoldSteps untold,
      Thaws thaws,
      Margining margining,
      Phase phase,
      Dispute dispute,
      List<Proposal<ContractVersion, Step>> overtaken,
      long changedIn,
      String reason) {
    this.address = address;
    this.terms = fixed.terms();
    this.reference = fixed.reference();
    this.termsWritten = termsWritten;
    this.versions = own(versions);
    this.asks = own(asks);
    this.recent = own(recent);
    this.funding = own(funding);
    this.routing = own(routing);
    this.resize = own(resize);
    this.waits = own(waits);
    this.untold = own(untold);
    this.thaws = own(thaws);
    this.margining = own(margining);
    this.phase = phase;
    this.dispute = dispute;
    this.overtaken = List.copyOf(overtaken);
    this.changedIn = changedIn;
    this.reason = reason;
    side = versions.side;
    fundedAsOf = versions.held().number();
  }

  static ContractState unopened(ContractTerms terms, Side side, String reference, boolean stays) {
    Hash address = terms.address();
    OptionalLong never = OptionalLong.empty();
    return new ContractState(
        address,
        new FixedFields(terms, reference),
        false,
        new Versions<>(side, ContractVersion.initial(address), null),
        new Asks(List.of(), Map.of(), Map.of(), 0),
        new RecentSteps(new ArrayList<>(), false),
        new Funding(Amounts.NONE, List.of(), 0, 0, 0),
        new Routing(stays, null, List.of(), 0, null, never),
        new Resize(Resize.Need.NONE, 0, 0),
        new Waits(0, never, never, 0),
        new UntoldSteps(List.of()),
        Thaws.none(),
        Margining.none(),
        Phase.Opening.NOW,
        Dispute.None.NOW,
        List.of(),
        0,
        "");
  }

  // What it is.

  Phase phase() {
    return phase;
  }

  Dispute dispute() {
    return dispute;
  }

  int peer() {
    return terms.account(side.other());
  }

  /** The latest version that changed anything but the marks and the path. */
  long changedIn() {
    return changedIn;
  }

  /** Why it is disputed, or how it has ended, in words; or empty. */
  String reason() {
    return reason;
  }

  boolean isOpened() {
    return !versions.held().lease().isZero();
  }

  boolean isLive() {
    return phase instanceof Phase.Live && !isDisputed();
  }

  /** Whether this end has made or seen a claim. */
  boolean isDisputed() {
    return !(dispute instanceof Dispute.None);
  }

  /** Whether a freeze has come or may be coming, so that no version is signed or comes to count. */
  boolean isHalted() {
    return isDisputed() || inFlight.isHaltedByANotice;
  }

  boolean isFrozen() {
    return dispute instanceof Dispute.Frozen;
  }

  /** Whether keepers can defend what the held version says of its lease and its settlement. */
  boolean isFundingSaved() {
    return isSaved(fundedAsOf);
  }

  /** Rule 3: whether this end may act on that. */
  boolean counts() {
    return !isHalted() && isFundingSaved();
  }

  /** Rule 7. Nor is anything signed above a settled version, on which rule 6 relies. */
  boolean maySign() {
    return !isHalted() && !versions.held().settled();
  }

  /** The version that stood, or until a freeze the held one. */
  ContractVersion standing() {
    return dispute instanceof Dispute.Frozen frozen && !wasPaidBeforeItFroze()
        ? frozen.status().shown()
        : versions.held();
  }

  @Override
  public long heldRank() {
    return versions.held().number();
  }

  @Override
  public @Nullable Answer answer() {
    Cosigned<ContractVersion> complete = versions.complete();
    return complete == null ? null : new Answer.OnContract(complete);
  }

  /** Whether the step is in a proposal of this end's that is built on the held version. */
  boolean isPending(StepId id) {
    return versions.anyPending(signed -> StepId.of(signed).equals(id));
  }

  /** This end's proposals that could still stand, until a version that overtook them counts. */
  List<Proposal<ContractVersion, Step>> overtaken() {
    return overtaken;
  }

  /** The step, if it is in an overtaken proposal. */
  @Nullable Step overtaken(StepId id) {
    for (Proposal<ContractVersion, Step> signed : overtaken) {
      for (Step step : signed.changes()) {
        if (StepId.of(step).equals(id)) {
          return step;
        }
      }
    }
    return null;
  }

  /** Its phase and its dispute in one word, as its owner sees them. */
  ContractView.Phase shownPhase() {
    if (isDisputed() && !phase.isOver()) {
      return isFrozen() ? ContractView.Phase.FROZEN : ContractView.Phase.DISPUTED;
    }
    return switch (phase) {
      case Phase.Live _ -> ContractView.Phase.LIVE;
      case Phase.Opening _ -> isInvited() ? ContractView.Phase.INVITED : ContractView.Phase.OPENING;
      case Phase.Settled _ -> ContractView.Phase.SETTLED;
      case Phase.Failed _ -> ContractView.Phase.FAILED;
      case Phase.Ended _ -> ContractView.Phase.ENDED;
    };
  }

  // Transitions.

  /** Holds a complete version, and keeps the proposals that it overtakes. */
  void complete(ContractVersion version, Signature own, Signature others) {
    boolean fundedAlike = isFundedAlike(version, versions.held());
    for (Proposal<ContractVersion, Step> signed : versions.pending()) {
      if (signed.version().number() != version.number()) {
        overtaken = Stream.concat(overtaken.stream(), Stream.of(signed)).toList();
        fundedAlike &= isFundedAlike(version, signed.version());
      }
    }
    fundedAsOf = fundedAlike ? fundedAsOf : version.number();
    completing();
    versions.complete(version, own, others);
    phase = phase.isOver() ? phase : Phase.of(version);
  }

  /** Holds a joint version that it had countersigned before a restart. */
  void completeDraft(Cosigned<ContractVersion> signed) {
    completing();
    versions.completeDraft(signed);
  }

  /** Holds a version of its own that stood on the ledger, and that it never got back. */
  void adopt(ContractVersion stood) {
    completed();
    fundedAsOf = stood.number();
    versions.adopt(stood);
    phase = phase.isOver() ? phase : Phase.of(stood);
  }

  /** A step in this version changes what an end can win or lose. */
  void positionChanged(long version) {
    changedIn = version;
    save();
  }

  /** Forgets the overtaken proposals that a saved version has killed. */
  void forgetOvertaken() {
    if (!overtaken.isEmpty() && !isHalted()) {
      overtaken =
          overtaken.stream().filter(signed -> !isSaved(signed.version().number() + 1)).toList();
      saveWithTheNextChange();
    }
  }

  /** Decides to claim it. That is saved before the claim leaves, and ends all signing. */
  void claim(long height) {
    require(!isDisputed(), "it is claimed only once");
    dispute(new Dispute.Claiming(), height);
  }

  /** Takes in what the ledger shows of a claim. */
  void onLedger(Status.Contract status, long height) {
    dispute(Dispute.of(status, dispute.claimedHere()), height);
  }

  private void dispute(Dispute next, long height) {
    if (!isDisputed() && versions.held().settled()) {
      waits.settled(progressedAt()); // Release 0.9.0 kept it only from here on.
    }
    dispute = next;
    waits.progressed(height);
    changed();
  }

  /** When it last made progress or, if it is settled, when that was signed. */
  long progressedAt() {
    return standing().settled() ? waits.settlingSince().orElse(waits.since()) : waits.since();
  }

  /** It goes on from this floor, and does not thaw again before that later height. */
  void thaw(ContractVersion floor, long height, long next) {
    long held = versions.held().number();
    thaws.landed(floor, held, next);
    changedIn = held == floor.base() ? changedIn : floor.number();
    adopt(floor);
    dispute = Dispute.None.NOW;
    reason = "";
    waits.progressed(height);
    changed();
  }

  /** The freeze has decided every proposal of this end's. */
  void dropProposals() {
    overtaken = List.of();
    versions.dropPending();
    waits.optionEnded();
    save();
  }

  void explain(String words) {
    reason = words;
    save();
  }

  /** The open will not be carried out. */
  void fail(Reply.Failed why) {
    require(!isOpened() || standing().lease().isZero(), "only an open fails");
    phase = new Phase.Failed(why.code(), phase.endedAt());
    reason = why.detail();
    changed();
  }

  /** An open that this end gave up after signing it has stood on the ledger. */
  void openedAfterAll() {
    if (phase instanceof Phase.Failed(_, OptionalLong endedAt)) {
      phase =
          endedAt.isPresent() ? new Phase.Ended(endedAt.getAsLong()) : Phase.of(versions.held());
      save();
    }
  }

  /** Its last lease has paid. */
  void end(long height) {
    require(funding.leases().isEmpty(), "it ends only once it is paid");
    phase =
        phase instanceof Phase.Failed failed
            ? new Phase.Failed(failed.code(), Heights.of(height))
            : new Phase.Ended(Heights.of(height).getAsLong());
    save();
  }

  @Override
  protected void checkInvariants() {
    ContractVersion held = versions.held();
    require(phase.isOver() || phase.equals(Phase.of(held)), "its phase is its held version's");
    require(side == Side.FIRST || routing.candidate() == null, "only the first end drafts leases");
    require(versions.isWhole(), "its signatures and its answer are for versions that it has");
  }

  @Override
  protected void checkExpectations() {
    expect(versions.neverReuseANumber(), "rule 1");
    expect(
        versions.pending().isEmpty() || !versions.held().settled(),
        "nothing is signed above a settlement");
    expect(
        !isFrozen() || (versions.pending().isEmpty() && overtaken.isEmpty()),
        "a freeze decides every proposal");
    expect(
        funding.leases().size() < 2
            || Set.copyOf(funding.leases()).size() == funding.leases().size(),
        "a lease is there once");
    expect(funding.leases().size() <= ContractMoves.MOST_LEASES, "its leases are few");
    expect(
        asks.all().size() < 2
            || asks.all().stream().allMatch(ask -> ask.equals(asks.get(StepId.of(ask.step())))),
        "an id names one ask");
    expect(
        inFlight.givenUp.isEmpty()
            || inFlight.queue.keySet().containsAll(inFlight.givenUp.keySet()),
        "a step that is given up waits for the version that kills it");
    expect(phase.endedAt().isEmpty() || funding.trustStake() == 0, "trust is free once it ends");
  }

  /** Its terms are written before it and deleted after it, so a reader never misses them. */
  @Override
  protected List<Write> takeWrites(int account) {
    List<Write> own = super.takeWrites(account);
    boolean needsTerms = !isDeleted();
    if (termsWritten == needsTerms) {
      return own;
    }
    termsWritten = needsTerms;
    byte[] key = FixedFields.key(account, address);
    return needsTerms
        ? List.of(new Write(key, new FixedFields(terms, reference).encode()), own.getFirst())
        : List.of(own.getFirst(), new Write(key, null));
  }

  @Override
  protected byte[] encodeWhole() {
    return ContractRecord.encode(this);
  }

  @Override
  public byte[] key(int account) {
    return Records.key(account, Records.Kind.CONTRACT, address);
  }

  @Override
  public boolean isPinned() {
    return !inFlight.isEmpty() || !versions.pending().isEmpty();
  }

  @Override
  public String toString() {
    return "contract " + address;
  }

  /** Such a freeze decides nothing. It is the last thing to count as progress. */
  private boolean wasPaidBeforeItFroze() {
    ContractVersion held = versions.held();
    return held.settled()
        && (phase.endedAt().orElse(Long.MAX_VALUE) < waits.since() || isPaidAsSettled(held));
  }

  /** It may still wait for another lease, which neither version names. */
  private boolean isPaidAsSettled(ContractVersion held) {
    return !funding.has(held.lease())
        && dispute instanceof Dispute.Frozen frozen
        && frozen.status().shown().lease().equals(held.lease())
        && funding.payout() == funding.stakes().of(side) + side.pick(held.gain(), -held.gain());
  }

  private static boolean isFundedAlike(ContractVersion one, ContractVersion other) {
    return one.lease().equals(other.lease()) && !one.settled() && !other.settled();
  }

  private boolean isInvited() {
    return side == Side.SECOND
        && !asks.isEmpty()
        && asks.all().getFirst().stage() == Ask.Stage.WAITING;
  }
}
