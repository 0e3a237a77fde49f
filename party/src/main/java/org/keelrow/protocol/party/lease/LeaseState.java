package org.keelrow.protocol.party.lease;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.party.core.Defended;
import org.keelrow.protocol.store.Records;

/**
 * One party's state of a lease: its {@link Role}, the {@link Agreement} so far, and the parts that
 * hold its round, its proxies and its {@link Exit}. {@link LeaseRecord} is its stored form.
 */
final class LeaseState extends Defended implements Holding {
  final Hash address;
  final LeaseTerms terms;
  final int position;
  final Round round;
  final Ending ending;
  final Proxies proxies;
  final Mandates mandates;
  final LeaseInFlight inFlight = new LeaseInFlight();

  private Role role;
  private Agreement agreement;
  private Status.@Nullable Lease status;
  private long since;
  private String reason;
  private @Nullable String reference;

  LeaseState(
      Hash address,
      LeaseTerms terms,
      int position,
      Role role,
      Agreement agreement,
      Round round,
      Ending ending,
      Proxies proxies,
      Mandates mandates,
      Status.@Nullable Lease status,
      long since,
      String reason,
      @Nullable String reference) {
    this.address = address;
    this.terms = terms;
    this.position = position;
    this.role = role;
    this.agreement = agreement;
    this.round = own(round);
    this.ending = own(ending);
    this.proxies = own(proxies);
    this.mandates = own(mandates);
    this.status = status;
    this.since = since;
    this.reason = reason;
    this.reference = reference;
  }

  static LeaseState unarmed(Hash address, LeaseTerms terms, int account) {
    int position = terms.parties().indexOf(account);
    return new LeaseState(
        address,
        terms,
        position,
        Role.at(position, terms, false, false, false),
        Agreement.Arming.NOW,
        Round.none(),
        Ending.none(),
        new Proxies(position, null, null, List.of()),
        Mandates.none(),
        null,
        0,
        "",
        null);
  }

  // This party's place on the path.

  Role role() {
    return role;
  }

  @Override
  public LeaseTerms terms() {
    return terms;
  }

  @Override
  public int position() {
    return position;
  }

  @Override
  public @Nullable Placed placedOn(int hop) {
    return proxies.on(hop);
  }

  @Override
  public boolean isHub() {
    return role instanceof Role.Hub;
  }

  boolean isLast() {
    return role instanceof Role.Last;
  }

  boolean isLeaving() {
    return role instanceof Role.Hub hub && hub.leaving();
  }

  boolean isReleased() {
    return role instanceof Role.End end && end.released();
  }

  @Override
  public boolean isCollected() {
    return role instanceof Role.End end && end.collected();
  }

  // What is agreed.

  Agreement agreement() {
    return agreement;
  }

  boolean isAbandoned() {
    return agreement instanceof Agreement.Abandoned;
  }

  boolean isArmed() {
    return agreement.term() != null;
  }

  boolean isClosed() {
    return agreement.closed() != null;
  }

  boolean hasSignedClose() {
    return agreement instanceof Agreement.Closing || isClosed();
  }

  LeaseVersion.@Nullable Active active() {
    SignedLease term = agreement.term();
    return term == null ? null : (LeaseVersion.Active) term.version();
  }

  @Override
  public long heldRank() {
    SignedLease term = agreement.term();
    return isClosed() ? LeaseVersion.CLOSED_RANK : term == null ? 0 : term.version().rank();
  }

  /** The least rank above all that it has signed or holds, by which it declines a term. */
  long nextRank() {
    LeaseVersion.Active term = active();
    return Math.max(round.signedRank(), term == null ? 0 : term.rank()) + 1;
  }

  /** Whether a term that is not held yet comes after the lease's first. */
  boolean isRenewedBy(LeaseVersion version) {
    return version instanceof LeaseVersion.Active term && (isArmed() || term.number() > 1);
  }

  /** The highest version that this party has signed, if that is not complete. */
  @Nullable SignedLease incomplete() {
    return agreement instanceof Agreement.Closing closing
        ? closing.signedClose()
        : round.signedTerm();
  }

  /** The best complete version that this party has signatures for. */
  @Nullable SignedLease best() {
    SignedLease term = agreement.term();
    return isClosed()
        ? agreement.closed()
        : term == null || term.signatures().isEmpty() ? null : term;
  }

  @Override
  public @Nullable Answer answer() {
    SignedLease best = best();
    return best == null ? null : new Answer.OnLease(address, best, proxies.removals());
  }

  // What the ledger shows.

  Status.@Nullable Lease status() {
    return status;
  }

  Status.@Nullable Pot pot() {
    return status == null ? null : status.pot();
  }

  Status.@Nullable Unjudged unjudged() {
    return status == null ? null : status.unjudged();
  }

  Status.@Nullable Window window() {
    return status == null ? null : status.window();
  }

  @Nullable Verdict verdict() {
    return status == null ? null : status.verdict();
  }

  /** Whether an unjudged pot was drawn from one of this party's channels. */
  boolean isDrawnOn() {
    Status.Unjudged pot = unjudged();
    return pot != null && hopIn(pot.channel()) >= 0;
  }

  /** When it last made progress. Repeats are timed from this. */
  long since() {
    return since;
  }

  /** Why it did not open or is being left, in words; or empty. */
  String reason() {
    return reason;
  }

  /**
   * At an end, its contract's reference once an event has named it, so an exit need not read it.
   */
  @Nullable String reference() {
    return reference;
  }

  // Transitions.

  void draft(LeaseVersion next, long height) {
    round.draft(next, role);
    since = height;
    changed();
  }

  /** Rule 1: this is saved before the signature leaves. */
  void signed(SignedLease signed, long height) {
    round.signed(signed, role);
    if (signed.version() instanceof LeaseVersion.Closed) {
      require(!isAbandoned() && !isClosed(), "only a lease that is under way is closed");
      agreement = new Agreement.Closing(agreement.term(), signed);
      ending.startClosing(height);
    }
    since = height;
    changed();
  }

  /** Holds a higher complete term. Its signatures are missing if it comes from the ledger. */
  void hold(SignedLease term) {
    boolean renews = isRenewedBy(term.version());
    agreement = agreement.holding(term);
    round.passedBy(term.version(), renews, role);
    reason = renews ? "" : reason;
    save();
  }

  /** The held term, which came from the ledger, has now come with its signatures. */
  void addSignatures(SignedLease term) {
    agreement = agreement.holding(term);
    changed();
  }

  /** Holds the complete CLOSED version. */
  void close(SignedLease closed) {
    agreement = agreement.closedBy(closed);
    round.passedBy(closed.version(), false, role);
    save();
  }

  /**
   * Comes just before it holds a version that everyone has signed. After the verdict that is no
   * progress, or a neighbour could put off its payout with each term that it had kept back.
   */
  void endRound(long height) {
    if (verdict() == null) {
      since = height;
    }
    completing();
  }

  /** Rule 4's first ground: from now on this party never signs the lease. */
  void abandonIfUnsigned(String why, long height) {
    if (!round.hasSigned() && !isAbandoned()) {
      agreement = new Agreement.Abandoned(agreement);
      round.abandon();
      reason = why;
      since = height;
      changed();
    }
  }

  /** Takes in what the ledger says. A pot or a verdict that comes or goes is progress. */
  void onLedger(Status.Lease next, long height) {
    Status.Pot pot = next.pot();
    if (pot != null && !pot.equals(pot())) {
      ending.potSeen(next.unjudged() != null);
      explainPot(pot);
    }
    if ((pot == null) != (pot() == null) || (next.verdict() == null) != (verdict() == null)) {
      since = height;
    }
    status = next;
    changed();
  }

  /** The same for an unjudged pot that its channel's record saves; see {@link Repayments}. */
  void potSavedByChannel(Status.Lease next, long height) {
    ending.potSavedByChannel();
    explainPot(requireNonNull(next.pot()));
    status = next;
    since = height;
    saveWithTheNextChange();
  }

  /** A proxy that came to count after the verdict is progress too. */
  void owedFrom(long height) {
    since = height;
    changed();
  }

  void explain(String words) {
    reason = words;
    save();
  }

  /** Gives a reason, unless it has one. A restart would find the same. */
  void explainHandOff(String words) {
    reason = reason.isEmpty() ? words : reason;
    saveWithTheNextChange();
  }

  void noteReference(String ofContract) {
    reference = ofContract;
    saveWithTheNextChange();
  }

  /** The hub is to decline the next renewal. */
  void leave() {
    require(isHub(), "only a hub declines a renewal");
    role = new Role.Hub(true);
    changed();
  }

  /** The end signs a release of the pot, after which the lease never backs a contract. */
  void release() {
    if (!isReleased()) {
      role = ((Role.End) role).with(true, isCollected());
      save();
    }
  }

  void collect() {
    role = ((Role.End) role).with(isReleased(), true);
    save();
  }

  @Override
  public boolean isPinned() {
    return !round.hasSigned() && ImpliedSignatures.isImplied(this);
  }

  @Override
  protected void checkInvariants() {
    require(round.unfinished().size() <= Round.MOST_UNFINISHED, "a restart can read its renewals");
    require(ending.requests().size() <= Ending.MOST_REQUESTS, "a restart can read its requests");
    require(!isFirst() || proxies.on(-1) == null, "the first end has no proxy on its left");
    require(!isLast() || proxies.on(position) == null, "the last has none on its right");
  }

  @Override
  protected void checkExpectations() {
    expect(!isAbandoned() || !round.hasSigned(), "rule 4: it abandons only what it never signed");
    expect(
        round.signedTerm() == null || round.signedTerm().version().rank() == round.signedRank(),
        "the term that waits is the last that it signed");
    expect(
        round.draft() == null || round.draft().rank() > heldRank() || holdsWhatItNeverSigned(),
        "a draft is above the held version");
    expect(
        round.unfinished().stream().allMatch(term -> term.rank() > heldRank())
            || holdsWhatItNeverSigned(),
        "an unfinished renewal is above the held term");
    expect(pot() == null || ending.hasSeenAPot(), "rule 5: it remembers every pot");
  }

  @Override
  protected byte[] encodeWhole() {
    return LeaseRecord.encode(this);
  }

  @Override
  public byte[] key(int account) {
    return Records.key(account, Records.Kind.LEASE, address);
  }

  @Override
  public String toString() {
    return "lease " + address;
  }

  /** A term has its signature by a mandate, or because a cheat has used its key. */
  private boolean holdsWhatItNeverSigned() {
    LeaseVersion.Active term = active();
    return term != null && term.rank() > round.signedRank();
  }

  private void explainPot(Status.Pot pot) {
    if (reason.isEmpty()) {
      reason = "handed off from channel " + terms.channels().get(pot.hop());
    }
  }
}
