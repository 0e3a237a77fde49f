package org.keelrow.node;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.engine.MailClass;

/**
 * Mail that waits for a shard. Most of it waits in {@link FairMail}. The little that is next to be
 * read stands in one line, where spare threads can check it.
 */
final class Mailbox {
  /** Mail that parties have been given is read in order, so this keeps the rest in here. */
  static final int MOST_UNREAD = 64;

  /** Checked mail is read much faster. */
  static final int MOST_UNREAD_IF_CHECKED = 2048;

  /** Fewer messages are checked in less time than another thread takes to wake. */
  static final int FEWEST_SHARED = 12;

  /** About what a thread checks during a long turn. */
  private static final int NEXT_A_SPARE_THREAD = 256;

  /** The weight of the mail that parties have been given and have not read. */
  private final LongSupplier unread;

  private final BooleanSupplier hasSpareThread;
  private final Consumer<Delivery> whenNext;
  private final int mostNext;
  private final Queue<Delivery> deliveries = new ConcurrentLinkedQueue<>();
  private final AtomicLong messages = new AtomicLong();
  private final AtomicLong bytes = new AtomicLong();

  // Guarded by this.
  private final FairMail rest = new FairMail();

  /**
   * @param whenNext hears of each delivery once it is worth checking
   */
  Mailbox(
      LongSupplier unread,
      int threads,
      BooleanSupplier hasSpareThread,
      Consumer<Delivery> whenNext) {
    this.unread = unread;
    this.mostNext = MOST_UNREAD + NEXT_A_SPARE_THREAD * (threads - 1);
    this.hasSpareThread = hasSpareThread;
    this.whenNext = whenNext;
  }

  /** Always takes the mail. */
  synchronized void add(Delivery delivery) {
    bytes.addAndGet(delivery.bytes());
    rest.add(delivery);
    lineUp();
  }

  synchronized boolean isOverItsShare(Object sender, MailClass kind) {
    return rest.isOverItsShare(sender, kind);
  }

  synchronized void whenRoom(Object sender, MailClass kind, Runnable resume) {
    rest.whenRoom(sender, kind, resume);
  }

  /** The next delivery. Null if there is none, other threads check it, or too much is unread. */
  @Nullable Delivery poll() {
    Delivery next = deliveries.peek();
    if (next == null
        || !(next.isChecked()
            ? unread.getAsLong() < MOST_UNREAD_IF_CHECKED
            : unread.getAsLong() < MOST_UNREAD && !isLeftToOthers() && next.leaveUnchecked())) {
      return null;
    }
    deliveries.remove();
    messages.addAndGet(-next.mail().size());
    bytes.addAndGet(-next.bytes());
    lineUp();
    return next;
  }

  /** Whether mail waits that no other thread will check and announce. */
  boolean hasMore() {
    Delivery next = deliveries.peek();
    return next != null && (next.isChecked() || !(next.isBegun() || isLeftToOthers()));
  }

  long bytes() {
    return bytes.get();
  }

  boolean isEmpty() {
    return deliveries.isEmpty();
  }

  /** How many messages wait, beyond those that are next. */
  synchronized long waiting(MailClass kind) {
    return rest.messages(kind);
  }

  /** For how long the oldest of those has waited, or 0. */
  synchronized long ageNanos(MailClass kind, long now) {
    return rest.ageNanos(kind, now);
  }

  /** Checks are most of a busy party's work, and the only part that several threads can share. */
  private boolean isLeftToOthers() {
    return messages.get() + unread.getAsLong() >= FEWEST_SHARED && hasSpareThread.getAsBoolean();
  }

  private synchronized void lineUp() {
    for (Delivery next; messages.get() < mostNext && (next = rest.poll()) != null; ) {
      messages.addAndGet(next.mail().size());
      deliveries.add(next);
      whenNext.accept(next);
    }
  }
}
