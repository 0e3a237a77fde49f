package org.keelrow.sim;

/** What a schedule can find broken. */
enum Check {
  /** Promise 1. */
  HUB_REPAID,
  /** Promise 2. */
  CONTRACT_OUTLIVES_LOCKS,
  /** Promise 3. */
  END_PAID,
  /** Promises 1 and 3: a closed channel was left short of what it owes. */
  CHANNEL_PAYS,
  /** Promise 4. */
  LEAVES_ALONE,
  /** Promise 5. */
  NO_BOND_LOST,
  /** Promise 6. */
  MONEY_CONSERVED,
  /** Promise 8. */
  SIGNED_AS_SEEN,
  /** Promise 9. */
  PAYOUT_SET,
  /** Each payment of a portfolio arrives once, and each trade's id acts once. */
  PAYS_ONCE,
  /** No honest end signs an operation of a portfolio after the seal that closes it. */
  CLOSES_BLIND,
  /** Every unmet call closes its portfolio out, and none does so early. */
  CALLS_ACT,
  /**
   * An honest end signs only at the latest curve, and with no end short unless its owner said so.
   */
  MARGIN_HELD,
  /** No end loses more in a portfolio than its limit. */
  WITHIN_LIMIT,
  /** The keepers' promise: what a node was told is saved is never lost. */
  SAVES_KEPT,
  /** Rule 8: keepers can answer all that the ledger would still take. */
  DEFENCES_KEPT,

  /** Promise 7. */
  ANSWERS_LAND,
  /** Promise 10: a signature that is worth something is decided in time. */
  OPTIONS_END,
  /** Promise 10: leases that back nothing are few, and end in time. */
  NO_IDLE_STAKE,
  /** Promise 10: a lease costs no more than was accepted. */
  PRICE_HELD,
  /** Promise 11. */
  HARM_BOUNDED,
  /** Honest ends that can meet a call are never closed out. */
  CALLS_MET,
  /** A sweep leaves what its owner said to keep. */
  SWEEPS_SPARE,
  /** Rule 1. */
  SIGNS_ONCE,
  /** Rule 1: a keeper reads no signature of its party that is not saved. */
  SAVED_BEFORE_SHOWN,
  /** No claim that an honest end signed before a thaw acts after it. */
  ACTS_ONCE,

  /** Rule 5. */
  DEADLINES_GROW,
  /** A party's own statement disagrees with the ledger. */
  BOOKS_AGREE,
  /** A request acted twice, or its client was told something that is not so. */
  REPLIES_TRUE,
  /** A party's totals differ from its records, or money is not back by the height that it gave. */
  REPORTS_TRUE,
  PROGRESS;

  /** A failed check. */
  static final class Violation extends AssertionError {
    private static final long serialVersionUID = 1;

    final Check check;

    Violation(Check check, String detail) {
      super(check + ": " + detail);
      this.check = check;
    }
  }

  /** Whether it means that money was lost or made, or that a defence was not heard. */
  boolean isLoss() {
    return this != LEAVES_ALONE && compareTo(ANSWERS_LAND) <= 0;
  }

  @SuppressWarnings("AnnotateFormatMethod") // Its annotation is not on the class path.
  void that(boolean holds, String format, Object... details) {
    if (!holds) {
      throw new Violation(this, Trace.shorten(String.format(format, details)));
    }
  }
}
