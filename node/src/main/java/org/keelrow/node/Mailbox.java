package org.keelrow.node;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Mail that waits for a shard. When it is full, senders stop reading until there is room. */
final class Mailbox {
  private static final long FULL_BYTES = 8 << 20;

  /**
   * Unchecked mail is quick to hand over, so this keeps the rest in here. There it is bounded, and
   * spare threads can check it.
   */
  static final int MOST_UNREAD = 64;

  /** Fewer messages are checked in less time than another thread takes to wake. */
  static final int FEWEST_SHARED = 12;

  private final Queue<Delivery> deliveries = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> waitingForRoom = new ConcurrentLinkedQueue<>();
  private final AtomicLong bytes = new AtomicLong();
  private final AtomicLong messages = new AtomicLong();

  /** The weight of the mail that parties have been given and have not read. */
  private final LongSupplier unread;

  private final BooleanSupplier hasSpareThread;

  Mailbox(LongSupplier unread, BooleanSupplier hasSpareThread) {
    this.unread = unread;
    this.hasSpareThread = hasSpareThread;
  }

  /** Always takes the mail, and returns false if the sender should now wait for room. */
  boolean add(Delivery delivery) {

    messages.addAndGet(delivery.mail().size());
    deliveries.add(delivery);
    return bytes.addAndGet(delivery.bytes()) < FULL_BYTES;
  }

  void whenRoom(Runnable resume) {
    waitingForRoom.add(resume);
    resumeIfRoom();
  }

  /** The next delivery. Null if there is none, other threads check it, or too much is unread. */
  @Nullable Delivery poll() {
    Delivery next = deliveries.peek();
    if (next == null
        || !(next.isChecked()
            || (unread.getAsLong() < MOST_UNREAD && !isLeftToOthers() && next.leaveUnchecked()))) {
      return null;
    }
    deliveries.remove();
    messages.addAndGet(-next.mail().size());
    bytes.addAndGet(-next.bytes());
    resumeIfRoom();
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

  /** Checks are most of a busy party's work, and the only part that several threads can share. */
  private boolean isLeftToOthers() {
    return messages.get() + unread.getAsLong() >= FEWEST_SHARED && hasSpareThread.getAsBoolean();
  }

  private void resumeIfRoom() {
    Runnable resume;
    while (bytes.get() < FULL_BYTES / 2 && (resume = waitingForRoom.poll()) != null) {
      resume.run();
    }
  }
}
