package org.keelrow.protocol.engine;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.message.CreditMessage;

/**
 * Answers the asks for credit that one party gets. An ask waits until the party has read the mail
 * that came before it. The shorter that took, the more the asker may add to what it has under way.
 * Nothing is kept about the asker, so one that lies gains only what it could take unasked.
 */
final class Grants {
  /** More than this many asks are dropped, as if they were lost. */
  private static final int MOST_WAITING = 4096;

  /** Rounds bring most of their work after the next ask, so doubling them overshoots. */
  private static final double MOST_GROWTH = 1.5;

  /** A single command brings its work at once, and must not wait for a peer that is at ease. */
  private static final double MOST_GROWTH_OF_COMMANDS = 4;

  private static final double MOST_SHRINKING = 0.5;
  private static final int ADDED = 4;

  /** A node says that it is late once any mail has waited so many times what it should. */
  private static final int LATENESS = 6;

  /** Waits are averaged over so many times what they should be. */
  private static final int MEMORY = 12;

  /**
   * @param after how much mail the party must have read in all
   */
  private record Waiting(int from, CreditMessage.Ask ask, long arrivedNanos, long after) {}

  private final Params params;
  private final Queue<Waiting> waiting = new ArrayDeque<>(0);

  private boolean hasMail;
  private long mailSinceNanos;

  /** Averages over time. Work comes in waves, so one short wait does not show room for more. */
  private double usualNanos;

  private double usualForBulkNanos;
  private long notedAtNanos;

  Grants(Params params, long nowNanos) {
    this.notedAtNanos = nowNanos;
    this.params = params;
  }

  /**
   * How long mail should wait for its party. An open or a renewal gains from large batches, and
   * must only be answered well before it is repeated. Bulk updates must leave room for single ones.
   */
  static long longestWaitNanos(Params params, boolean bulk) {
    long millis = bulk ? Math.max(25, params.blockMs() / 80) : Math.max(150, params.blockMs() / 12);
    return Duration.ofMillis(millis).toNanos();
  }

  void add(int from, CreditMessage.Ask ask, long arrivedNanos, long after) {
    if (waiting.size() < MOST_WAITING) {
      waiting.add(new Waiting(from, ask, arrivedNanos, after));
    }
  }

  void onMail(long arrivedNanos) {
    mailSinceNanos = hasMail ? mailSinceNanos : arrivedNanos;
    hasMail = true;
  }

  boolean isDue(long read) {
    return !waiting.isEmpty() && waiting.element().after <= read;
  }

  /**
   * After each flush.
   *
   * @param swamped whether mail is read faster than its keepers can save what comes of it
   * @param oldestNanos the age of the node's oldest unread mail about channels and leases, or late
   *     repayments. An ask can pass long queues that its rounds and proposals must wait in
   */
  void answer(
      long read,
      long nowNanos,
      boolean swamped,
      LongSupplier oldestNanos,
      BiConsumer<Integer, CreditMessage> send) {
    if (hasMail) {
      hasMail = false;
      note(nowNanos - mailSinceNanos, nowNanos);
    }
    while (isDue(read)) {
      Waiting next = waiting.remove();
      CreditMessage.Ask ask = next.ask;
      long waited = nowNanos - next.arrivedNanos;
      note(waited, nowNanos);
      boolean late =
          MailClass.of(ask) == MailClass.FUNDING
              && ask.role() != CreditMessage.Role.FIRST_END
              && Math.max(waited, oldestNanos.getAsLong())
                  > LATENESS * longestWaitNanos(params, false);
      int rounds = late ? CreditMessage.LATE : roundsFor(ask, waited, swamped);
      send.accept(
          next.from, new CreditMessage.Grant(ask.role(), ask.bulk(), ask.askedAt(), rounds));
    }
  }

  private void note(long waitedNanos, long nowNanos) {
    long elapsed = nowNanos - notedAtNanos;
    notedAtNanos = nowNanos;
    usualNanos += (waitedNanos - usualNanos) * weight(elapsed, false);
    usualForBulkNanos += (waitedNanos - usualForBulkNanos) * weight(elapsed, true);
  }

  private double weight(long elapsedNanos, boolean bulk) {
    return Math.min(1, (double) elapsedNanos / (MEMORY * longestWaitNanos(params, bulk)));
  }

  /** A few are added for everybody, so that the askers' shares grow alike. */
  private int roundsFor(CreditMessage.Ask ask, long waitedNanos, boolean swamped) {
    double waited = Math.max((double) waitedNanos, ask.bulk() ? usualForBulkNanos : usualNanos);
    double ease =
        swamped && MailClass.of(ask) == MailClass.NEW
            ? MOST_SHRINKING
            : longestWaitNanos(params, ask.bulk()) / Math.max(1, waited);
    double most =
        ask.role() == CreditMessage.Role.COUNTERPARTY ? MOST_GROWTH_OF_COMMANDS : MOST_GROWTH;
    int rounds = (int) (ask.underWay() * Math.clamp(ease, MOST_SHRINKING, most));
    int least = ease >= MOST_GROWTH ? CreditLine.UNASKED : CreditLine.FEWEST;
    return Math.clamp(rounds + ADDED, least, CreditMessage.MOST);
  }
}
