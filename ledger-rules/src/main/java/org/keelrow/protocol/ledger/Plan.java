package org.keelrow.protocol.ledger;

import java.util.function.LongConsumer;

/**
 * What an acceptable item would do. Making a plan changes nothing and may run on any thread, so the
 * same rules screen a submission and later judge it in a block.
 *
 * @param cents what the sender must have in its account, on top of the fee
 * @param price what it burns for what it leaves behind, if that is more than its share of the fee
 * @param answerBytes the largest possible answer in the window that it opens; 0 if it opens none
 * @param mayEndLate whether that window may be longer, if its own last block is booked
 * @param rationed whether a block opens only so many such windows, since they risk no bond and each
 *     may need an answer
 * @param effect takes the height at which that window ends
 */
record Plan(
    long cents,
    long price,
    int answerBytes,
    boolean mayEndLate,
    boolean rationed,
    LongConsumer effect) {
  static Plan of(Runnable effect) {
    return spending(0, effect);
  }

  static Plan spending(long cents, Runnable effect) {
    return new Plan(cents, 0, 0, false, false, _ -> effect.run());
  }

  Plan alsoSpending(long more) {
    return new Plan(cents + more, price, answerBytes, mayEndLate, rationed, effect);
  }

  Plan andThen(Runnable more) {
    return new Plan(
        cents, price, answerBytes, mayEndLate, rationed, effect.andThen(_ -> more.run()));
  }

  Plan endingLateIf(boolean allowed) {
    return new Plan(cents, price, answerBytes, allowed, rationed, effect);
  }

  Plan rationedIf(boolean limited) {
    return new Plan(cents, price, answerBytes, mayEndLate, limited, effect);
  }

  Plan at(long itemPrice) {
    return itemPrice == price
        ? this
        : new Plan(cents, itemPrice, answerBytes, mayEndLate, rationed, effect);
  }

  /** What is burnt for it, given the fee that its place has yet to pay. */
  long burns(long fee) {
    return Math.max(fee, price);
  }

  boolean opensWindow() {
    return answerBytes > 0;
  }
}
