package org.keelrow.protocol.party.lease;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.message.Change;
import org.keelrow.protocol.party.core.Stored;

/** A party's one or two proxies of a lease, by hop. */
final class Proxies extends Stored.Part {
  /** A lease must note each overtaken offer of its proxy, so it makes no more after this many. */
  private static final int MOST_OFFERS = 128;

  private final int position;
  private @Nullable Placed left;
  private @Nullable Placed right;
  private List<Signature> removals;
  private List<Long> offers;
  private long leftOffer;

  /** The slots under which its channels note what the lease's saved record lacks. */
  private transient OptionalInt unwrittenLeft = OptionalInt.empty();

  private transient OptionalInt unwrittenRight = OptionalInt.empty();

  Proxies(int position, @Nullable Placed left, @Nullable Placed right, List<Signature> removals) {
    this(position, left, right, removals, List.of(), 0);
  }

  Proxies(
      int position,
      @Nullable Placed left,
      @Nullable Placed right,
      List<Signature> removals,
      List<Long> offers,
      long leftOffer) {
    this.leftOffer = leftOffer;
    this.position = position;
    this.offers = List.copyOf(offers);
    this.left = left;
    this.right = right;
    this.removals = List.copyOf(removals);
  }

  @Nullable Placed on(int hop) {
    return hop == position ? right : left;
  }

  /** Neighbours' signatures on the removal of their proxies. */
  List<Signature> removals() {
    return removals;
  }

  /** The overtaken versions that this party signed to add its right proxy. */
  List<Long> offers() {
    return offers;
  }

  boolean mayOfferAgain() {
    return offers.size() < MOST_OFFERS;
  }

  /** The one such version for its left proxy, or 0. */
  long leftOffer() {
    return leftOffer;
  }

  boolean wasOfferedIn(int hop, long version) {
    return hop == position ? offers.contains(version) : version > 0 && version == leftOffer;
  }

  void offeredIn(int hop, long version) {
    if (hop == position) {
      offers = Stream.concat(offers.stream(), Stream.of(version)).toList();
    } else {
      leftOffer = version;
    }
    save();
  }

  OptionalInt unwrittenSlot(int hop) {
    return hop == position ? unwrittenRight : unwrittenLeft;
  }

  /** Adds or tops up a proxy, by a version of its channel that counts. */
  void place(int hop, Change change, long version) {
    Placed before = on(hop);
    set(
        hop,
        new Placed(
            change.slot(), change.proxy(), false, before == null ? version : before.addedIn()));
    changed();
  }

  void remove(int hop, @Nullable Signature removal) {
    set(hop, null);
    if (removal != null) {
      removals = Stream.concat(removals.stream(), Stream.of(removal)).toList();
    }
    changed();
  }

  /** The same, if its channel's record saves that; see {@link Repayments}. */
  void removalSavedByChannel(int hop) {
    potSavedByChannel(hop);
    set(hop, null);
    saveWithTheNextChange();
  }

  /** The proxy stays, and its channel's record saves the pot. */
  void potSavedByChannel(int hop) {
    setUnwritten(hop, OptionalInt.of(requireNonNull(on(hop)).slot()));
  }

  void removalWritten(int hop) {
    setUnwritten(hop, OptionalInt.empty());
  }

  /** The proxy keeps its leaf in the closed channel, for the proofs of others. */
  void paid(int hop) {
    Placed was = requireNonNull(on(hop));
    set(hop, new Placed(was.slot(), was.proxy(), true, was.addedIn()));
    changed();
  }

  private void set(int hop, @Nullable Placed placed) {
    if (hop == position) {
      right = placed;
    } else {
      left = placed;
    }
  }

  private void setUnwritten(int hop, OptionalInt slot) {
    if (hop == position) {
      unwrittenRight = slot;
    } else {
      unwrittenLeft = slot;
    }
  }
}
