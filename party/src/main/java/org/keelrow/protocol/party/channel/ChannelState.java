package org.keelrow.protocol.party.channel;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.Proxy;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.doc.Withdrawal;
import org.keelrow.protocol.message.Change;
import org.keelrow.protocol.message.Proposal;
import org.keelrow.protocol.party.core.Defended;
import org.keelrow.protocol.party.core.Heights;
import org.keelrow.protocol.party.core.ShortLived;
import org.keelrow.protocol.party.core.Versions;
import org.keelrow.protocol.party.seam.ChannelFacts;
import org.keelrow.protocol.party.seam.Removals;
import org.keelrow.protocol.store.Records;

/**
 * One party's state of a channel: its {@link ChannelPhase}, and the parts that hold its versions
 * and withdrawals. Its proxies are in their leases' records. It is always in memory, and {@link
 * ChannelRecord} is its stored form.
 */
final class ChannelState extends Defended implements ChannelFacts {
  final Side side;
  final Versions<ChannelVersion, Change> versions;
  final Counted counted;
  final Withdrawals withdrawals;
  final Advances advances;
  final FundingState funding;
  final UnwrittenRemovals unwritten;
  final ChannelInFlight inFlight = new ChannelInFlight();

  private ChannelPhase phase;
  private Status.Channel status;
  private String reason;
  private int proxies;
  private long writtenOff;
  private OptionalLong handOffUntil;
  private long heardAt;

  ChannelState(
      Status.Channel status,
      ChannelPhase phase,
      Versions<ChannelVersion, Change> versions,
      Counted counted,
      Withdrawals withdrawals,
      Advances advances,
      FundingState funding,
      UnwrittenRemovals unwritten,
      String reason,
      int proxies,
      long writtenOff,
      OptionalLong handOffUntil,
      long heardAt) {
    this.heardAt = heardAt;
    this.status = status;
    this.phase = phase;
    this.versions = own(versions);
    this.counted = own(counted);
    this.withdrawals = own(withdrawals);
    this.advances = own(advances);
    this.funding = own(funding);
    this.unwritten = own(unwritten);
    this.reason = reason;
    this.proxies = proxies;
    this.writtenOff = writtenOff;
    this.handOffUntil = handOffUntil;
    side = versions.side;
  }

  /** A channel as it was before the first deposit. */
  static ChannelState empty(int account, Status.Channel seen) {
    Status.Channel status =
        new Status.Channel(
            seen.id(),
            seen.first(),
            seen.second(),
            seen.nonce(),
            Amounts.NONE,
            Amounts.NONE,
            0,
            0,
            null,
            false,
            0,
            Amounts.NONE);
    ChannelVersion initial = ChannelVersion.initial(seen.id());
    return new ChannelState(
        status,
        ChannelPhase.Open.NOW,
        new Versions<>(seen.sideOf(account), initial, null),
        new Counted(initial, List.of(), List.of(), 0, List.of()),
        new Withdrawals(null, null, 0),
        Advances.none(),
        FundingState.byOwner(),
        UnwrittenRemovals.none(),
        "",
        0,
        0,
        OptionalLong.empty(),
        0);
  }

  // What it is.

  @Override
  public int id() {
    return status.id();
  }

  @Override
  public int peer() {
    return side == Side.FIRST ? status.second() : status.first();
  }

  @Override
  public Side side() {
    return side;
  }

  @Override
  public Status.Channel status() {
    return status;
  }

  ChannelPhase phase() {
    return phase;
  }

  @Override
  public boolean isUsable() {
    return phase instanceof ChannelPhase.Open;
  }

  @Override
  public long claimedAt() {
    return ((ChannelPhase.Claimed) phase).since();
  }

  /** Why it is being closed, in words; or empty. */
  String reason() {
    return reason;
  }

  @Override
  public long heldRank() {
    return versions.held().number();
  }

  @Override
  public @Nullable Answer answer() {
    Cosigned<ChannelVersion> complete = versions.complete();
    return complete == null ? null : new Answer.OnChannel(complete);
  }

  /** Whether the held version counts. */
  boolean isCurrent() {
    return counted.version().number() == versions.held().number();
  }

  @Override
  public boolean isReadyToCount() {
    return isUsable() && !isCurrent() && isSaved();
  }

  /**
   * Whether its leases' records alone can tell that the held version has been applied. They can if
   * that writes each of them, and gives the tree another root.
   */
  boolean mayCountUnwritten() {
    List<Change> changes = counted.unapplied();
    return isUsable()
        && !versions.held().root().equals(counted.version().root())
        && changes.size() <= ChannelProxies.FEW
        && changes.stream().allMatch(change -> change.pays() == null || change.removal() != null);
  }

  /** What this party has proposed on top of the last version that counts. */
  List<Proposal<ChannelVersion, Change>> proposalsThatCouldStand() {
    return isCurrent() ? versions.pending() : counted.overtaken();
  }

  // Its money.

  /**
   * Each side's free balance in a version. A withdrawal is spent once it is signed or asked for.
   */
  Amounts free(ChannelVersion version) {
    Amounts withdrawn =
        Amounts.seenBy(
            side,
            withdrawn(side, withdrawals.own()),
            withdrawn(side.other(), withdrawals.neighbours()));
    return version.free(status.deposited(), withdrawn);
  }

  /** The least that a side has free in any version that could still stand. */
  long leastFree(Side of) {
    return leastFree(of, counted.version(), proposalsThatCouldStand());
  }

  private long leastFree(
      Side of, ChannelVersion counts, List<Proposal<ChannelVersion, Change>> proposals) {
    long least = Math.min(free(counts).of(of), free(versions.held()).of(of));
    for (Proposal<ChannelVersion, Change> proposal : proposals) {
      least = Math.min(least, free(proposal.version()).of(of));
    }
    return least;
  }

  @Override
  public Amounts freeNow() {
    Amounts free = free(versions.held());
    return new Amounts(free.of(side), free.of(side.other()));
  }

  @Override
  public long ownFree() {
    return free(counted.version()).of(side);
  }

  @Override
  public long halfSigned() {
    return halfSigned(counted.version(), proposalsThatCouldStand());
  }

  /** The same, for a reader that knows better than the record which version counts. */
  long halfSigned(ChannelVersion counts, List<Proposal<ChannelVersion, Change>> proposals) {
    return isUsable()
        ? Math.max(0, free(counts).of(side)) - Math.max(0, leastFree(side, counts, proposals))
        : 0;
  }

  @Override
  public long withdrawing() {
    return status.closed() ? 0 : withdrawn(side, withdrawals.own()) - status.withdrawn().of(side);
  }

  @Override
  public boolean neighbourIsInDebt() {
    return status.lone().count() > 0 && leastFree(side.other()) < 0;
  }

  @Override
  public long awayFrom(long resumedAt, int window) {
    Debtor debtor = inFlight.debtor;
    return debtor != null && debtor.isPinged()
        ? Math.max(debtor.silentSince, resumedAt) + window
        : Long.MAX_VALUE;
  }

  @Override
  public boolean hasWithdrawnFor(int slot) {
    // A close with no debt has taken the withdrawal from the free balance, so the proxy still pays.
    return advances.isPaid(slot) && (!status.closed() || status.lone().debts().of(side) > 0);
  }

  @Override
  public boolean isWithdrawingFor(int slot) {
    return advances.request() != null && advances.isAsked(slot);
  }

  boolean mayWithdrawAlone() {
    return maySign() && isCurrent() && status.lone().window() == null;
  }

  /** A version that it signed during its own lone withdrawal could cost it the bond. */
  boolean maySign() {
    return isUsable() && advances.request() == null;
  }

  @Override
  public long totalFree() {
    return counted.version().free(status.deposited(), status.withdrawn()).total();
  }

  @Override
  public long owed() {
    return status.owed().of(side) - writtenOff;
  }

  /** How much of what the ledger says it owes this party will never come. */
  long writtenOff() {
    return writtenOff;
  }

  @Override
  public boolean closedStale() {
    return status.closed() && status.shown() < counted.version().number();
  }

  @Override
  public boolean mayHaveClosedAtOwnProposal() {
    return Side.proposerOf(status.shown()) == side && status.shown() <= counted.lastOvertaken();
  }

  @Override
  public long heardAt() {
    return heardAt;
  }

  @Override
  public boolean isEmpty() {
    return status.closed() && status.holds() == 0 && status.unjudged() == 0;
  }

  @Override
  public boolean isSpent(long height, int window) {
    return isEmpty() && height >= spentAt(window);
  }

  /**
   * Only an unjudged or pending hand-off's pot can still come in. That may be of a lease which this
   * party has forgotten, so it waits until the longest window has passed with no news of the
   * channel.
   */
  long spentAt(int window) {
    return heardAt + (long) Params.LONGEST_WINDOWS * window;
  }

  // Its proxies.

  @Override
  public int proxies() {
    return proxies;
  }

  @Override
  public void forEachLease(Consumer<Hash> visitor) {
    inFlight.slots.forEach(visitor);
  }

  @Override
  public boolean mayTake(int slot) {
    return inFlight.slots.mayTake(slot);
  }

  @Override
  public boolean mayChange(Hash lease) {
    return couldStand(change -> change.lease().equals(lease));
  }

  @Override
  public boolean mayLockFor(Hash lease) {
    return couldStand(change -> change.locks() && change.lease().equals(lease));
  }

  private boolean couldStand(Predicate<Change> such) {
    for (Change change : counted.unapplied()) {
      if (such.test(change)) {
        return true;
      }
    }
    return proposalsThatCouldStand().stream()
        .flatMap(proposal -> proposal.changes().stream())
        .anyMatch(such);
  }

  @Override
  public Item.Proven prove(int slot, Proxy proxy) {
    return new Item.Proven(proxy, inFlight.slots.tree.proof(slot));
  }

  @Override
  public OptionalLong handOffUntil() {
    return handOffUntil;
  }

  @Override
  public Removals removals() {
    return unwritten;
  }

  // Transitions.

  /** Holds a complete version. Its changes wait until it counts. */
  void complete(
      ChannelVersion version,
      Signature own,
      Signature others,
      List<Change> changes,
      List<Signature> given) {
    List<Proposal<ChannelVersion, Change>> overtaken = List.of();
    for (Proposal<ChannelVersion, Change> mine : versions.pending()) {
      if (!mine.version().equals(version)) {
        overtaken = ShortLived.add(overtaken, mine);
      }
    }
    counted.await(changes, overtaken, given);
    completing();
    versions.complete(version, own, others);
  }

  /** Decides to claim it. That is saved before the claim leaves, and ends all signing. */
  void claim(long height) {
    long since =
        phase instanceof ChannelPhase.Claimed was ? was.since() : Heights.of(height).getAsLong();
    phase = ChannelPhase.claimed(status, since, true);
    changed();
  }

  /** Takes in what the ledger says. */
  void onLedger(Status.Channel next, long height) {
    status = next;
    if (phase instanceof ChannelPhase.Claimed was) {
      phase = ChannelPhase.claimed(next, was.since(), was.claimedHere());
    } else if (!next.isUsable()) {
      phase = ChannelPhase.claimed(next, Heights.of(height).getAsLong(), false);
    }
    changed();
  }

  /** That block had, or may have had, a status of the closed channel. */
  void heard(long height) {
    heardAt = Math.max(heardAt, height);
    save();
  }

  void explain(String words) {
    reason = words;
    save();
  }

  /** The held version counts, and the leases and slots have its changes. */
  void letCount(boolean leasesShowIt) {
    counted.advanceTo(versions.held());
    proxies = inFlight.slots.count();
    if (leasesShowIt) {
      saveWithTheNextChange();
      markReady();
    } else {
      changed();
    }
  }

  /** A proxy of the closed channel has been paid or written off. */
  void proxyEnded() {
    proxies--;
    save();
  }

  void writeOff(long cents) {
    writtenOff += cents;
    changed();
  }

  void handOffSent(long until) {
    handOffUntil = OptionalLong.of(until);
    save();
  }

  @Override
  protected void checkInvariants() {
    require(versions.isWhole(), "its signatures and its answer are for versions that it has");
    require(proxies >= 0, "it has no fewer proxies than none");
    require(status.isUsable() || !(phase instanceof ChannelPhase.Open), "rule 7: a claim ends it");
  }

  @Override
  protected void checkExpectations() {
    expect(versions.neverReuseANumber(), "rule 1");
    expect(
        !isCurrent() || (counted.unapplied().isEmpty() && counted.overtaken().isEmpty()),
        "rule 3: nothing waits once the held version counts");
    expect(status.closed() || proxies == inFlight.slots.count(), "each proxy has a slot");
    expect(
        status.closed() || inFlight.slots.tree.root().equals(counted.version().root()),
        "rule 3: the tree is that of the version which counts");
    expect(
        !maySign() || status.lone().count() > 0 || leastFree(side) >= 0,
        "rule 2: it signs no debt of its own");
  }

  @Override
  protected byte[] encodeWhole() {
    return ChannelRecord.encode(this);
  }

  @Override
  public byte[] key(int account) {
    return Records.key(account, Records.Kind.CHANNEL, id());
  }

  @Override
  public boolean isPinned() {
    return true;
  }

  @Override
  public String toString() {
    return "channel " + id();
  }

  private long withdrawn(Side of, @Nullable Withdrawal signed) {
    Advances.Request own = of == side && !status.closed() ? advances.request() : null;
    long alone =
        own != null
            ? own.total()
            : status.lone().askedBy(of == Side.FIRST ? status.first() : status.second());
    return Math.max(
        Math.max(status.withdrawn().of(of), alone), signed == null ? 0 : signed.total());
  }
}
