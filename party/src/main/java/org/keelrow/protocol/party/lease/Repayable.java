package org.keelrow.protocol.party.lease;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.Proxy;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.message.Change;
import org.keelrow.protocol.party.seam.Removals.Removal;

/**
 * All that it takes to remove a lease's proxies after a fast hand-off, once the whole lease has
 * given the verdict that nothing can overturn (rule 4). It is never stored.
 *
 * @param pot the hand-off, as a channel's record notes it
 * @param reference at an end, that of its contract
 */
record Repayable(
    Hash address,
    LeaseTerms terms,
    int position,
    @Nullable Placed left,
    @Nullable Placed right,
    Verdict verdict,
    Removal pot,
    String reference)
    implements Holding, Writable {

  static Repayable read(Hash address, In in) {
    return new Repayable(
        address,
        LeaseTerms.read(in),
        in.id(),
        readPlaced(in, address),
        readPlaced(in, address),
        Verdict.read(in),
        new Removal(0, in.id(), in.flag(), in.count(), in.count(), true),
        in.text(Integer.MAX_VALUE));
  }

  @Override
  public void write(Out out) {
    out.put(terms).count(position);
    writePlaced(out, left);
    writePlaced(out, right);
    out.put(verdict).count(pot.potHop()).flag(pot.sentByLeft());
    out.count(pot.potHeight()).count(pot.since()).text(reference);
  }

  @Override
  public @Nullable Placed placedOn(int hop) {
    return hop == position ? right : left;
  }

  @Override
  public boolean isCollected() {
    return false;
  }

  /** The one change that it allows in this channel, or null if it has no proxy there. */
  @Nullable Change removalIn(int channel) {
    int hop = hopIn(channel);
    Placed placed = hop < 0 ? null : placedOn(hop);
    return placed == null
        ? null
        : new Change(placed.slot(), placed.proxy(), placed.proxy().pays(terms, hop, verdict), null);
  }

  Repayable without(int hop) {
    boolean onRight = hop == position;
    return new Repayable(
        address,
        terms,
        position,
        onRight ? left : null,
        onRight ? null : right,
        verdict,
        pot,
        reference);
  }

  Exposure exposure() {
    int sender = pot.sentByLeft() ? pot.potHop() : pot.potHop() + 1;
    return Exposure.after(this, verdict).withUnjudgedPot(sender == position);
  }

  private static @Nullable Placed readPlaced(In in, Hash lease) {
    return in.flag()
        ? new Placed(in.id(), Proxy.readWithoutLease(in, lease), in.flag(), in.count())
        : null;
  }

  private static void writePlaced(Out out, @Nullable Placed placed) {
    out.flag(placed != null);
    if (placed != null) {
      placed.proxy().writeWithoutLease(out.count(placed.slot()));
      out.flag(placed.paid()).count(placed.addedIn());
    }
  }
}
