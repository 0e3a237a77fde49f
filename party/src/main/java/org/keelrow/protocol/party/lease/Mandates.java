package org.keelrow.protocol.party.lease;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.doc.Mandate;
import org.keelrow.protocol.party.core.Stored;

/** What a party keeps of a lease's mandates, besides those in its held term. */
final class Mandates extends Stored.Part {
  private long signedUntil;
  private long plannedUntil;
  private long reserveWanted;
  private Mandate.@Nullable Signed next;

  Mandates(long signedUntil, long plannedUntil, Mandate.@Nullable Signed next, long reserveWanted) {
    this.reserveWanted = reserveWanted;
    this.signedUntil = signedUntil;
    this.plannedUntil = plannedUntil;
    this.next = next;
  }

  static Mandates none() {
    return new Mandates(0, 0, null, 0);
  }

  boolean isEmpty() {
    return signedUntil == 0 && plannedUntil == 0 && next == null;
  }

  /** The greatest last height that this end has signed, or 0. */
  long signedUntil() {
    return signedUntil;
  }

  /** The last height that the first end means to sign with its draft, and funds. */
  long plannedUntil() {
    return plannedUntil;
  }

  /**
   * The last end's newest mandate. That end keeps it until its hub has it, and the hub until a term
   * has it.
   */
  Mandate.@Nullable Signed next() {
    return next;
  }

  /** What the first end's proxy needs for its next mandate, if its last was short. Otherwise 0. */
  long reserveWanted() {
    return reserveWanted;
  }

  void wantReserve(long cents) {
    reserveWanted = cents;
    save();
  }

  void plan(long until) {
    plannedUntil = until;
    changed();
  }

  void signed(Mandate mandate) {
    signedUntil = Math.max(signedUntil, mandate.last());
    plannedUntil = 0;
    save();
  }

  /** The first end may have signed what it planned, and may yet do so again. */
  void presumeSigned(long deadline) {
    signedUntil = Math.max(signedUntil, Math.max(plannedUntil, deadline));
    saveWithTheNextChange();
  }

  void keep(Mandate.Signed mandate) {
    next = mandate;
    save();
  }

  /** This mandate of the last end's has got where {@link #next} was going. */
  void delivered(Mandate mandate) {
    if (next != null && next.mandate().last() <= mandate.last()) {
      next = null;
      save();
    }
  }
}
