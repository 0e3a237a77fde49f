package org.keelrow.protocol.party.core;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.message.Proposal;

/**
 * How two parties agree on the versions of a channel or a contract (rules 1 and 2). Each has at
 * most one proposal out. The first party's numbers are odd and the second's even, so when proposals
 * cross the higher wins with no further message. A refusal is saved, and so is final.
 */
public final class Versions<V extends Cosigned.Version, C extends Writable> extends Stored.Part {
  /** A party that is refused this often in a row stops signing. */
  private static final int MOST_PENDING = 16;

  /** So that a neighbour cannot use up the numbers. */
  private static final int LONGEST_JUMP = 4 * MOST_PENDING;

  /** What to do with the other party's proposal. */
  public enum Reception {
    CONSIDER,
    /** It builds on this party's own proposal, and has overtaken the acceptance of that. */
    KEEP,
    REPEAT_ACCEPTANCE,
    REPEAT_REFUSAL,
    IGNORE
  }

  public final Side side;

  /** The highest complete version. */
  private V held;

  /** The same with its signatures, unless it is version 0 or was learnt from the ledger. */
  private @Nullable Cosigned<V> complete;

  /** Signed by this party since {@code held} and built on it. Any of them could still stand. */
  private List<Proposal<V, C>> pending = List.of();

  /** Whether the last pending proposal has had no answer. */
  private boolean awaiting;

  private long refused;

  /** The other party's next version with this party's signature, made before it had the other's. */
  private @Nullable Proposal<V, C> draft;

  /**
   * Whether the held version beat this party's own. It then skips a number, to win the next
   * crossing; otherwise a busy neighbour would win them all. Not saved.
   */
  private transient boolean lostCrossing;

  /** When the proposal that is out was made, last went, and is to go again. Not saved. */
  private transient long proposedAt;

  private transient long sentAt;
  private transient long resendAt;

  public Versions(Side side, V held, @Nullable Cosigned<V> complete) {
    this.side = side;
    this.held = held;
    this.complete = complete;
  }

  public static <V extends Cosigned.Version, C extends Writable> Versions<V, C> read(
      In in,
      Side side,
      @Nullable Cosigned<V> complete,
      Function<In, V> version,
      Function<In, C> change) {
    Versions<V, C> versions =
        new Versions<>(side, complete == null ? version.apply(in) : complete.body(), complete);
    versions.pending = List.copyOf(in.list(MOST_PENDING, i -> Proposal.read(i, version, change)));
    versions.awaiting = in.flag();
    versions.refused = in.count();
    return versions;
  }

  /** Leaves out the complete version, which starts the record as its answer. */
  public void write(Out out) {
    write(out, Writable::write);
  }

  /** The same with another layout for each version. */
  public void write(Out out, BiConsumer<V, Out> layout) {
    if (complete == null) {
      layout.accept(held, out);
    }
    out.count(pending.size());
    pending.forEach(proposal -> proposal.write(out, layout));
    out.flag(awaiting).count(refused);
  }

  public V held() {
    return held;
  }

  public @Nullable Cosigned<V> complete() {
    return complete;
  }

  public List<Proposal<V, C>> pending() {
    return pending;
  }

  public @Nullable Proposal<V, C> draft() {
    return draft;
  }

  /** For a record that has just been read. */
  public void restoreDraft(V version, Signature own) {
    draft = new Proposal<>(version, List.of(), own);
    save();
  }

  public void signDraft(MachineContext c, Defended record, V version) {
    c.batches.count(1);
    restoreDraft(version, record.sign(c, version.digest(c.network)));
  }

  /**
   * Holds its draft complete. What it has proposed since can still stand, as if that were refused.
   */
  public void completeDraft(Cosigned<V> signed) {
    held = signed.body();
    complete = signed;
    draft = null;
    awaiting = false;
    changed();
  }

  /** Whether this party has signed a version above the held one, which the other may hold. */
  public boolean hasSignedAhead() {
    return !pending.isEmpty() || draft != null;
  }

  public boolean isAwaiting() {
    return awaiting;
  }

  /** Whether it is time to send the proposal that is out again. */
  public boolean isOverdue(long height) {
    return awaiting && height >= resendAt;
  }

  /** For how many blocks it has been so. */
  public long overdueFor(long height) {
    return height - resendAt;
  }

  /** When the proposal that is out was last sent, or 0 if that was before a restart. */
  public long sentAt() {
    return sentAt;
  }

  /** Whether a restart could read it back, and would find what it waits for. */
  public boolean isWhole() {
    return pending.size() <= MOST_PENDING
        && !(awaiting && pending.isEmpty())
        && (complete == null || complete.body().equals(held));
  }

  /**
   * Rule 1: its own proposals build on the held version, under its own numbers, each higher than
   * the last.
   */
  public boolean neverReuseANumber() {
    long last = held.number();
    for (Proposal<V, C> own : pending) {
      V version = own.version();
      if (version.number() <= last
          || (version.base() != held.number() && !isBesideADraft(version))
          || Side.proposerOf(version.number()) != side) {
        return false;
      }
      last = version.number();
    }
    return true;
  }

  public boolean mayPropose() {
    return !awaiting && pending.size() < MOST_PENDING;
  }

  /**
   * After two refusals only an unchanged state is proposed, to make sure that those two are dead.
   */
  public boolean mustProposeNothing() {
    return pending.size() >= 2;
  }

  /** This party had changes to propose when it accepted the held version, as in a lost crossing. */
  public void passedOver() {
    lostCrossing = true;
  }

  public boolean isOwedATurn() {
    return lostCrossing && pending.isEmpty();
  }

  /** A number above all that this party has signed, even in proposals that it has since dropped. */
  public long aboveAllSigned() {
    return passed() + LONGEST_JUMP;
  }

  public long nextNumber() {
    long next = passed() + (lostCrossing && pending.isEmpty() ? 3 : 1);
    return Side.proposerOf(next) == side ? next : next + 1;
  }

  public Proposal<V, C> propose(MachineContext c, Defended record, V version, List<C> changes) {
    Proposal<V, C> proposal =
        new Proposal<>(version, changes, record.sign(c, version.digest(c.network)));
    await(proposal);
    c.batches.count(changes.size());
    proposedAt = c.height();
    sentAt = c.height();
    resendAt = c.margins.resend(proposedAt, c.height());
    return proposal;
  }

  /** The proposal that is out, if it is time to send it again. */
  public @Nullable Proposal<V, C> takeOverdue(MachineContext c) {
    if (!isOverdue(c.height())) {
      return null;
    }
    proposedAt = Math.max(proposedAt, c.startedAt());
    sentAt = c.height();
    resendAt = c.margins.resend(proposedAt, c.height());
    return pending.getLast();
  }

  public Reception receive(V version) {
    long number = version.number();
    if (Side.proposerOf(number) == side) {
      return Reception.IGNORE;
    }
    if (complete != null && version.equals(held)) {
      return Reception.REPEAT_ACCEPTANCE;
    }
    if (version.base() != held.number()) {
      return awaited(version.base()) == null ? Reception.IGNORE : Reception.KEEP;
    }
    if (number == refused && number > held.number()) {
      return Reception.REPEAT_REFUSAL;
    }
    if (draft != null && number == draft.version().number() && number == passed()) {
      return version.equals(draft.version()) ? Reception.CONSIDER : Reception.REPEAT_REFUSAL;
    }
    return number > passed() && number <= passed() + LONGEST_JUMP
        ? Reception.CONSIDER
        : Reception.IGNORE;
  }

  public void refuse(V version) {
    refused = version.number();
    changed();
  }

  /** The other party has refused the proposal that was out, which could still stand. */
  public void onRefused() {
    awaiting = false;
    changed();
  }

  /** This party's signature on the held version. */
  public Signature ownSignature() {
    return requireNonNull(complete).by(side);
  }

  /** The proposal that is out, if it has this number. */
  public @Nullable Proposal<V, C> awaited(long number) {
    return awaiting && pending.getLast().version().number() == number ? pending.getLast() : null;
  }

  /** The pending proposal with this number, refused or not. */
  public @Nullable Proposal<V, C> signed(long number) {
    return pending.stream().filter(p -> p.version().number() == number).findAny().orElse(null);
  }

  /** Holds a complete version, which kills everything pending. */
  public void complete(V version, Signature own, Signature others) {
    lostCrossing = awaiting && Side.proposerOf(version.number()) != side;
    adopt(version);
    complete = Cosigned.of(version, side, own, others);
    changed();
  }

  /** Holds a version whose signatures only the ledger has. */
  public void adopt(V version) {
    held = version;
    complete = null;
    dropPending();
    save();
  }

  /** Only once no proposal of this party's can stand any more. */
  public void dropPending() {
    pending = List.of();
    draft = null;
    awaiting = false;
    save();
  }

  public boolean anyPending(Predicate<C> test) {
    for (Proposal<V, C> proposal : pending) {
      for (C change : proposal.changes()) {
        if (test.test(change)) {
          return true;
        }
      }
    }
    return false;
  }

  void await(Proposal<V, C> own) {
    pending =
        pending.isEmpty() ? List.of(own) : Stream.concat(pending.stream(), Stream.of(own)).toList();
    awaiting = true;
    save();
  }

  private long passed() {
    long signed = pending.isEmpty() ? held.number() : pending.getLast().version().number();
    return Math.max(Math.max(signed, refused), draft == null ? 0 : draft.version().number());
  }

  /** Whether it may have been proposed while the held version was only a draft here. */
  private boolean isBesideADraft(V own) {
    return own.base() == held.base()
        && Side.proposerOf(held.number()) != side
        && !held.revokes(side, held.base());
  }
}
