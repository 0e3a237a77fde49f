package org.keelrow.protocol.party.lease;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.Interest;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Proxy;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.party.account.Tally;
import org.keelrow.protocol.party.core.Stored;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;

/** One party's record of a lease, with its one or two proxies. */
public final class LeaseState extends Stored {
  /**
   * A proxy in the version of its channel that counts.
   *
   * @param paid whether the ledger has paid it, or never will
   * @param addedIn the first version that counted with it
   */
  public record Placed(int slot, Proxy proxy, boolean paid, long addedIn) {
    /** Records from 0.3.0 and before do not say when it was added. */
    public static final long UNKNOWN = 0;

    public Placed withAddedIn(long version) {
      return new Placed(slot, proxy, paid, version);
    }
  }

  public static final int NOBODY = -1;
  public static final int NO_SLOT = -1;
  public static final int MOST_REQUESTS = 64;
  private static final int MOST_UNFINISHED = 16;

  public final Hash address;
  public final LeaseTerms terms;
  public final int position;

  /** The unsigned version of the round under way. */
  @Nullable LeaseVersion draft;

  /** Checked signatures from the right, on a version that this party has not signed. */
  @Nullable SignedLease offered;

  /** The ACTIVE version that this party signed last, while it is not complete. */
  public @Nullable SignedLease signedTerm;

  /** The one CLOSED version that it signed, while that is not complete. */
  public @Nullable SignedLease signedClose;

  /** The highest complete ACTIVE version. It has no signatures if the ledger holds them. */
  public @Nullable SignedLease term;

  public @Nullable SignedLease closed;

  /** The renewals above the held term that it signed as a hub, or drafted as the first end. */
  public List<LeaseVersion.Active> unfinished = List.of();

  /** The number of the highest ACTIVE version that this party ever signed, and its deadline. */
  public int signedNumber;

  public long greatestDeadline;

  /** It has never signed this lease, and now never will. */
  boolean abandoned;

  boolean sawHandOff;

  /** As an end, it has signed a release. */
  boolean released;

  /** As an end, it has been paid, and has told the contract. */
  public boolean collected;

  /** As a hub, it has been told to decline the next renewal. */
  public boolean leaving;

  /** The position of whoever declined the last draft. */
  public int declinedBy = NOBODY;

  public Refusal declinedFor = Refusal.DECLINED;

  // Heights, each 0 until it applies.
  long renewAt;
  long failedAt;
  long exitAt;
  public long closingSince;

  /** The last height at which a hand-off of this party's could still land. */
  long handOffUntil;

  /** When it last made progress; repeats are timed from this. */
  public long since;

  /** Neighbours' signatures on the removal of their proxies. */
  public List<Signature> removals = new ArrayList<>();

  /** The ids of the owner's requests that wait for its hand-off. */
  public List<Long> handOffRequests = List.of();

  /**
   * At an end, its contract's reference once an event has named it, so an exit need not read it.
   */
  public @Nullable String reference;

  public Status.@Nullable Lease status;
  public String reason = "";
  private @Nullable Placed left;
  private @Nullable Placed right;

  /** Not saved. */
  public Tally.Entry tallied = Tally.Entry.NONE;

  /** The text of a hand-off's event, until the batch that writes its status. */
  @Nullable String handOffNote;

  /** Whether it stays in memory while its proxies are removed; see {@link Repayments}. */
  public boolean repaying;

  /** The slots of the removed proxies that its saved record still shows. */
  private int unwrittenLeft = NO_SLOT;

  private int unwrittenRight = NO_SLOT;

  /** The principal that a closed channel gave for a proxy. An end collects in the same advance. */
  public @Nullable Long recovered;

  LeaseState(Hash address, LeaseTerms terms, int account) {
    this.address = address;
    this.terms = terms;
    position = terms.parties().indexOf(account);
  }

  public static @Nullable LeaseState load(Store store, int account, Hash address, Params params) {
    byte[] value = store.get(Records.key(account, Records.Kind.LEASE, address));
    return value == null ? null : decode(account, address, value, params);
  }

  public static LeaseState decode(int account, Hash address, byte[] value, Params params) {
    In in = new In(value);
    Answer.OnLease answer = Records.answer(in, Answer.OnLease.class);
    LeaseState l = new LeaseState(address, LeaseTerms.read(in), account);
    Malformed.unless(l.position >= 0, "another party's lease");
    l.term = in.maybe(SignedLease::read);
    Malformed.unless(
        l.term == null || l.term.version() instanceof LeaseVersion.Active, "not a term");
    if (answer != null && answer.version().version() instanceof LeaseVersion.Closed) {
      l.closed = answer.version();
    } else if (answer != null) {
      l.term = answer.version();
    }
    l.removals = answer == null ? in.list(2, Signature::read) : answer.removals();
    l.draft = in.maybe(LeaseVersion::read);
    l.offered = in.maybe(SignedLease::read);
    l.signedTerm = in.maybe(SignedLease::read);
    l.signedClose = in.maybe(SignedLease::read);
    l.signedNumber = in.id();
    l.greatestDeadline = in.count();
    l.abandoned = in.flag();
    l.sawHandOff = in.flag();
    l.released = in.flag();
    l.collected = in.flag();
    l.leaving = in.flag();
    l.declinedBy = in.id() - 1;
    l.declinedFor = Refusal.read(in);
    l.renewAt = in.count();
    l.failedAt = in.count();
    l.exitAt = in.count();
    l.closingSince = in.count();
    l.handOffUntil = in.count();
    l.since = in.count();
    l.scheduled = in.count();
    l.status = in.maybe(i -> Status.read(i, Status.Lease.class));
    l.reason = in.text(Event.MAX_TEXT);
    l.left = in.maybe(l::readPlaced);
    l.right = in.maybe(l::readPlaced);
    if (!in.isDone()) {
      l.handOffRequests = in.list(MOST_REQUESTS, In::i64);
    }
    if (!in.isDone()) {
      l.unfinished = in.list(MOST_UNFINISHED, LeaseState::readTerm);
    } else if (l.position == 0 && l.draft != null) {
      // Records from before the list was kept have only the last such renewal.
      l.leaveUnfinished(l.draft);
    } else if (l.isHub() && l.signedTerm != null) {
      l.leaveUnfinished(l.signedTerm.version());
    }
    if (!in.isDone()) {
      l.left = l.left == null ? null : l.left.withAddedIn(in.count());
      l.right = l.right == null ? null : l.right.withAddedIn(in.count());
    }
    l.reference = in.isDone() ? null : in.text(Command.Open.MAX_REFERENCE);
    l.tallied = l.entry(params);
    return l;
  }

  @Override
  public byte[] encode() {
    Answer answer = answer();
    Out out =
        Records.begin(answer).put(terms).maybe(answer == null || closed != null ? term : null);
    if (answer == null) {
      out.list(removals);
    }
    out.maybe(draft).maybe(offered).maybe(signedTerm).maybe(signedClose);
    out.count(signedNumber).count(greatestDeadline);
    out.flag(abandoned).flag(sawHandOff).flag(released).flag(collected).flag(leaving);
    out.count(declinedBy + 1L).choice(declinedFor);
    out.count(renewAt).count(failedAt).count(exitAt).count(closingSince).count(handOffUntil);
    out.count(since).count(firstVisit()).maybe(status).text(reason);
    writePlaced(out, left);
    writePlaced(out, right);
    boolean dated = isDated(left) || isDated(right) || reference != null;
    if (dated || !handOffRequests.isEmpty() || !unfinished.isEmpty()) {
      out.count(handOffRequests.size());
      handOffRequests.forEach(out::i64);
    }
    if (dated || !unfinished.isEmpty()) {
      out.list(unfinished);
    }
    if (dated && left != null) {
      out.count(left.addedIn);
    }
    if (dated && right != null) {
      out.count(right.addedIn);
    }
    if (reference != null) {
      out.text(reference);
    }
    return out.toBytes();
  }

  @Override
  public byte[] key(int account) {
    return Records.key(account, Records.Kind.LEASE, address);
  }

  /** The best complete version that this party has signatures for. */
  @Nullable SignedLease best() {
    return closed != null ? closed : term == null || term.signatures().isEmpty() ? null : term;
  }

  @Nullable Answer answer() {
    SignedLease best = best();
    return best == null ? null : new Answer.OnLease(address, best, List.copyOf(removals));
  }

  public LeaseVersion.@Nullable Active active() {
    return term == null ? null : (LeaseVersion.Active) term.version();
  }

  long heldRank() {
    return closed != null ? LeaseVersion.CLOSED_RANK : term == null ? 0 : term.version().rank();
  }

  boolean hasRoomForARenewal() {
    return unfinished.size() < MOST_UNFINISHED;
  }

  /** Remembers a version, if it is a renewal, until it or a higher one is complete. */
  void leaveUnfinished(LeaseVersion version) {
    if (version instanceof LeaseVersion.Active renewal && renewal.number() > 1) {
      unfinished = Stream.concat(unfinished.stream(), Stream.of(renewal)).toList();
    }
  }

  boolean hasSignedClose() {
    return signedClose != null || closed != null;
  }

  public Status.@Nullable Pot pot() {
    return status == null ? null : status.pot();
  }

  public Status.@Nullable Unjudged unjudged() {
    return status == null ? null : status.unjudged();
  }

  /** Whether an unjudged pot was drawn from one of this party's channels. */
  boolean isDrawnOn() {
    Status.Unjudged pot = unjudged();
    return pot != null && hopIn(pot.channel()) >= 0;
  }

  public Status.@Nullable Window window() {
    return status == null ? null : status.window();
  }

  @Nullable Verdict verdict() {
    return status == null ? null : status.verdict();
  }

  public boolean isHub() {
    return position > 0 && !isLast();
  }

  public boolean isLast() {
    return position == terms.parties().size() - 1;
  }

  public int partyAt(int at) {
    return terms.parties().get(at);
  }

  /** Which end this party is. Not for a hub. */
  Side endSide() {
    return position == 0 ? Side.FIRST : Side.SECOND;
  }

  /** Not for a hub. */
  int otherEnd() {
    return position == 0 ? terms.parties().getLast() : partyAt(0);
  }

  /** The hops next to this party: two for a hub and one for an end. */
  public int[] hops() {
    return isHub() ? new int[] {position - 1, position} : new int[] {Math.max(0, position - 1)};
  }

  /** This party's hop that the channel carries, or -1. */
  public int hopIn(int channel) {
    for (int hop : hops()) {
      if (terms.channels().get(hop) == channel) {
        return hop;
      }
    }
    return -1;
  }

  /** First if this party is the hop's left party. */
  public Side sideOn(int hop) {
    return hop == position ? Side.FIRST : Side.SECOND;
  }

  public @Nullable Placed placed(int hop) {
    return hop == position ? right : left;
  }

  /** The hop's proxy, until it is removed or paid. */
  public @Nullable Proxy proxy(int hop) {
    Placed placed = placed(hop);
    return placed == null || placed.paid ? null : placed.proxy;
  }

  public void place(int hop, @Nullable Placed placed) {
    if (hop == position) {
      right = placed;
    } else {
      left = placed;
    }
  }

  public int unwrittenSlot(int hop) {
    return hop == position ? unwrittenRight : unwrittenLeft;
  }

  void setUnwrittenSlot(int hop, int slot) {
    if (hop == position) {
      unwrittenRight = slot;
    } else {
      unwrittenLeft = slot;
    }
  }

  /** The interest that a hop's proxy must have been given to cover a term. */
  long reserveFor(LeaseVersion.Active version, int hop, Params params) {
    return Interest.onHop(
        version.earnedBy(version.deadline(), terms.total(), params.blockMs()), hop);
  }

  /** How the lease has ended or is about to. For showing only; see {@link Grounds} for acting. */
  public @Nullable Verdict likelyVerdict(Params params) {
    Status.Pot pot = pot();
    LeaseVersion.Active active = active();
    if (verdict() != null) {
      return verdict();
    } else if (closed != null) {
      return ((LeaseVersion.Closed) closed.version()).verdict();
    } else if (pot != null
        && active != null
        && (unjudged() == null || pot.height() <= active.deadline())) {
      return active.handedOff(pot.hop(), pot.height(), terms.total(), params.blockMs());
    }
    return abandoned ? new Verdict.Voided() : null;
  }

  public Tally.Entry entry(Params params) {
    Status.Unjudged pot = unjudged();
    Tally.Entry entry = entryOfItsMoney(params);
    return pot == null ? entry : entry.withUnjudgedPot(pot.sender() == partyAt(position));
  }

  private Tally.Entry entryOfItsMoney(Params params) {
    Verdict verdict = likelyVerdict(params);
    if (verdict != null) {
      long owed = 0;
      boolean any = false;
      for (int hop : hops()) {
        any |= proxy(hop) != null;
        owed += proxy(hop) == null ? 0 : verdict.principalOn(terms, hop).of(sideOn(hop));
      }
      boolean inPot = verdict instanceof Verdict.HandedOff && !isHub() && !collected;
      long stake = inPot ? terms.stakes().of(isLast() ? Side.SECOND : Side.FIRST) : 0;
      if (any) {
        return new Tally.Entry(LeaseView.Stage.RECOVERING, owed, 0, 0, false).withPot(stake);
      }
      return isHub() || collected ? Tally.Entry.NONE : Tally.Entry.IN_A_POT.withPot(stake);
    }
    long principal =
        isHub() ? terms.total() : terms.stakes().of(isLast() ? Side.SECOND : Side.FIRST);
    long reserve = right == null ? 0 : right.proxy.reserve();
    LeaseVersion.Active active = active();
    if (active == null) {
      return new Tally.Entry(LeaseView.Stage.INSTALLING, principal, reserve, 0, false);
    }
    boolean atRisk = failedAt > 0 || exitAt > 0 || handOffUntil > 0;
    LeaseView.Stage stage =
        atRisk || leaving || closingSince > 0 ? LeaseView.Stage.LEAVING : LeaseView.Stage.ACTIVE;
    return new Tally.Entry(stage, principal, reserve, active.deadline(), atRisk);
  }

  private static LeaseVersion.Active readTerm(In in) {
    if (LeaseVersion.read(in) instanceof LeaseVersion.Active term) {
      return term;
    }
    throw new Malformed("not a term");
  }

  private Placed readPlaced(In in) {
    return new Placed(
        in.id(), new Proxy(address, in.cents(), in.cents()), in.flag(), Placed.UNKNOWN);
  }

  private static boolean isDated(@Nullable Placed placed) {
    return placed != null && placed.addedIn != Placed.UNKNOWN;
  }

  private static void writePlaced(Out out, @Nullable Placed placed) {
    out.flag(placed != null);
    if (placed != null) {
      out.count(placed.slot)
          .count(placed.proxy.funded())
          .count(placed.proxy.paid())
          .flag(placed.paid);
    }
  }
}
