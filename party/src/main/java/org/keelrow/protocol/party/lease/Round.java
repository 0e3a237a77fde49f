package org.keelrow.protocol.party.lease;

import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.party.core.Stored;
import org.keelrow.protocol.rules.Refusal;

/** The version of a lease that is in the making, and the terms that this party has signed. */
final class Round extends Stored.Part {
  static final int MOST_UNFINISHED = 16;

  private @Nullable LeaseVersion draft;
  private @Nullable SignedLease offered;
  private @Nullable SignedLease signedTerm;
  private List<LeaseVersion.Active> unfinished;
  private long signedRank;
  private long greatestDeadline;
  private OptionalInt declinedBy;
  private Refusal declinedFor;
  private OptionalLong renewAt;
  private long outrunFrom;

  Round(
      @Nullable LeaseVersion draft,
      @Nullable SignedLease offered,
      @Nullable SignedLease signedTerm,
      List<LeaseVersion.Active> unfinished,
      long signedRank,
      long greatestDeadline,
      OptionalInt declinedBy,
      Refusal declinedFor,
      OptionalLong renewAt,
      long outrunFrom) {
    this.outrunFrom = outrunFrom;
    this.draft = draft;
    this.offered = offered;
    this.signedTerm = signedTerm;
    this.unfinished = List.copyOf(unfinished);
    this.signedRank = signedRank;
    this.greatestDeadline = greatestDeadline;
    this.declinedBy = declinedBy;
    this.declinedFor = declinedFor;
    this.renewAt = renewAt;
  }

  static Round none() {
    return new Round(
        null,
        null,
        null,
        List.of(),
        0,
        0,
        OptionalInt.empty(),
        Refusal.DECLINED,
        OptionalLong.empty(),
        0);
  }

  /** The unsigned version under way. */
  @Nullable LeaseVersion draft() {
    return draft;
  }

  /** Checked signatures from the right, on a version that this party has not signed. */
  @Nullable SignedLease offered() {
    return offered;
  }

  /** The ACTIVE version that this party signed last, while it is not complete. */
  @Nullable SignedLease signedTerm() {
    return signedTerm;
  }

  /** The renewals above the held term that it signed as a hub, or drafted as the first end. */
  List<LeaseVersion.Active> unfinished() {
    return unfinished;
  }

  boolean hasRoomForARenewal() {
    return unfinished.size() < MOST_UNFINISHED;
  }

  boolean hasSigned() {
    return signedRank > 0;
  }

  /** Whether it has signed this draft, perhaps as a later hub shortened it, or a higher term. */
  boolean hasSigned(LeaseVersion.Active next, LeaseVersion.@Nullable Active held) {
    if (isPresumed(next)) {
      return false;
    }
    return next.rank() <= signedRank
        || (signedTerm != null
            && next.isSameRound((LeaseVersion.Active) signedTerm.version())
            && (held == null || !next.isSameRound(held)));
  }

  /** Whether it may have signed this first term, and lacks the signatures. It may sign it again. */
  boolean isPresumed(LeaseVersion version) {
    return signedTerm != null
        && signedTerm.signatures().isEmpty()
        && signedTerm.version().equals(version);
  }

  /** The rank of the highest ACTIVE version that this party ever signed, or 0. */
  long signedRank() {
    return signedRank;
  }

  /** The highest number that it has signed or left unfinished. */
  int greatestNumber() {
    return unfinished.stream()
        .mapToInt(LeaseVersion.Active::number)
        .reduce(LeaseVersion.Active.numberOf(signedRank), Math::max);
  }

  /** No version that this party has signed ends later. */
  long greatestDeadline() {
    return greatestDeadline;
  }

  /**
   * The latest start of a renewal that this hub signed, and that a term with an earlier start has
   * since outranked. 0 once the held term starts as late.
   */
  long outrunFrom() {
    return outrunFrom;
  }

  /** The position of whoever declined the last draft. */
  OptionalInt declinedBy() {
    return declinedBy;
  }

  boolean isDeclined() {
    return declinedBy.isPresent();
  }

  Refusal declinedFor() {
    return declinedFor;
  }

  /** When to renew the first term, if its owner chose that. */
  OptionalLong renewAt() {
    return renewAt;
  }

  void renewFirstAt(long height) {
    renewAt = OptionalLong.of(height);
    save();
  }

  /** Makes a draft the one under way. */
  void draft(LeaseVersion next, Role role) {
    draft = next;
    if (role instanceof Role.First) {
      leaveUnfinished(next);
    } else if (role instanceof Role.Last) {
      offered = new SignedLease(next, List.of());
    }
    changed();
  }

  void offer(SignedLease fromTheRight) {
    offered = fromTheRight;
    changed();
  }

  /** This party has signed what was offered. */
  void signed(SignedLease signed, Role role) {
    if (signed.version() instanceof LeaseVersion.Active term) {
      if (role instanceof Role.Hub) {
        leaveUnfinished(term);
      }
      signedTerm = signed;
      signedRank = term.rank();
      greatestDeadline = term.deadline();
    }
    offered = null;
    changed();
  }

  /** See {@link ImpliedSignatures}. */
  void presumeSigned(LeaseVersion.Active term) {
    signedTerm = new SignedLease(term, List.of());
    signedRank = term.rank();
    greatestDeadline = term.deadline();
    saveWithTheNextChange();
  }

  /** A close stays under way, since only a term can be declined. */
  void declined(int position, Refusal code) {
    declinedBy = OptionalInt.of(position);
    declinedFor = code;
    draft = draft instanceof LeaseVersion.Closed ? draft : null;
    changed();
  }

  /** The first end gives up a draft that it had dated back to a deadline which no longer holds. */
  void extendedPast(long deadline) {
    if (draft instanceof LeaseVersion.Active renewal && renewal.from() == deadline) {
      abandon();
    }
  }

  void abandon() {
    draft = null;
    offered = null;
    changed();
  }

  /** A version is complete, which ends whatever it outranks. */
  void passedBy(LeaseVersion held, boolean renews, Role role) {
    if (held instanceof LeaseVersion.Active term) {
      boolean passed = term.mandated() ? term.rank() >= signedRank : term.rank() == signedRank;
      signedTerm = passed ? null : signedTerm;
      renewAt = renews ? OptionalLong.empty() : renewAt;
      declinedBy = OptionalInt.empty();
      if (role instanceof Role.Hub) {
        long latest =
            unfinished.stream()
                .filter(other -> other.rank() <= term.rank())
                .mapToLong(LeaseVersion.Active::from)
                .reduce(outrunFrom, Math::max);
        outrunFrom = latest > term.from() ? latest : 0;
      }
    } else {
      signedTerm = null;
    }
    if (!unfinished.isEmpty()) {
      unfinished =
          unfinished.stream()
              .filter(
                  term ->
                      role instanceof Role.First ? outlasts(term, held) : term.rank() > held.rank())
              .toList();
    }
    draft = draft != null && outlasts(draft, held) ? draft : null;
    offered = offered != null && offered.version().rank() <= held.rank() ? null : offered;
    save();
  }

  /** A draft that a hub shortened outranks the term that it became, and is over all the same. */
  private static boolean outlasts(LeaseVersion draft, LeaseVersion held) {
    return draft.rank() > held.rank()
        && !(draft instanceof LeaseVersion.Active next
            && held instanceof LeaseVersion.Active term
            && next.number() <= term.number());
  }

  /**
   * Remembers a term after the first until it or a higher one is complete. An extension stands for
   * the shorter ones before it.
   */
  private void leaveUnfinished(LeaseVersion version) {
    if (version instanceof LeaseVersion.Active renewal && (hasSigned() || renewal.number() > 1)) {
      unfinished =
          Stream.concat(
                  unfinished.stream().filter(other -> !other.isSameRound(renewal)),
                  Stream.of(renewal))
              .toList();
      save();
    }
  }
}
