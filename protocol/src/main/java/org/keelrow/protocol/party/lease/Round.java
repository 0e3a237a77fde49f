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
  private int signedNumber;
  private long greatestDeadline;
  private OptionalInt declinedBy;
  private Refusal declinedFor;
  private OptionalLong renewAt;

  Round(
      @Nullable LeaseVersion draft,
      @Nullable SignedLease offered,
      @Nullable SignedLease signedTerm,
      List<LeaseVersion.Active> unfinished,
      int signedNumber,
      long greatestDeadline,
      OptionalInt declinedBy,
      Refusal declinedFor,
      OptionalLong renewAt) {
    this.draft = draft;
    this.offered = offered;
    this.signedTerm = signedTerm;
    this.unfinished = List.copyOf(unfinished);
    this.signedNumber = signedNumber;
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
        OptionalLong.empty());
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
    return signedNumber > 0;
  }

  /** The number of the highest ACTIVE version that this party ever signed. They start at 1. */
  int signedNumber() {
    return signedNumber;
  }

  /** No version that this party has signed ends later. */
  long greatestDeadline() {
    return greatestDeadline;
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
      signedTerm = signed;
      signedNumber = term.number();
      greatestDeadline = term.deadline();
      if (role instanceof Role.Hub) {
        leaveUnfinished(term);
      }
    }
    offered = null;
    changed();
  }

  /** A close stays under way, since only a term can be declined. */
  void declined(int position, Refusal code) {
    declinedBy = OptionalInt.of(position);
    declinedFor = code;
    draft = draft instanceof LeaseVersion.Closed ? draft : null;
    changed();
  }

  void abandon() {
    draft = null;
    offered = null;
    changed();
  }

  /** A version is complete, which ends whatever it outranks. */
  void passedBy(LeaseVersion held) {
    if (held instanceof LeaseVersion.Active term) {
      signedTerm = term.number() == signedNumber ? null : signedTerm;
      renewAt = term.number() > 1 ? OptionalLong.empty() : renewAt;
      declinedBy = OptionalInt.empty();
    } else {
      signedTerm = null;
    }
    if (!unfinished.isEmpty()) {
      unfinished = unfinished.stream().filter(term -> term.rank() > held.rank()).toList();
    }
    draft = draft != null && draft.rank() <= held.rank() ? null : draft;
    offered = offered != null && offered.version().rank() <= held.rank() ? null : offered;
    save();
  }

  /** Remembers a version, if it is a renewal, until it or a higher one is complete. */
  private void leaveUnfinished(LeaseVersion version) {
    if (version instanceof LeaseVersion.Active renewal && renewal.number() > 1) {
      unfinished = Stream.concat(unfinished.stream(), Stream.of(renewal)).toList();
      save();
    }
  }
}
