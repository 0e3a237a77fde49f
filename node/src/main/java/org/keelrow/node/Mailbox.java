package org.keelrow.node;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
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

  private final Queue<Delivery> deliveries = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> waitingForRoom = new ConcurrentLinkedQueue<>();
  private final AtomicLong bytes = new AtomicLong();

  /** The weight of the mail that parties have been given and have not read. */
  private final LongSupplier unread;

  Mailbox(LongSupplier unread) {
    this.unread = unread;
  }

  /** Always takes the mail, and returns false if the sender should now wait for room. */
  boolean add(Delivery delivery) {

    deliveries.add(delivery);
    return bytes.addAndGet(delivery.bytes()) < FULL_BYTES;
  }

  void whenRoom(Runnable resume) {
    waitingForRoom.add(resume);
    resumeIfRoom();
  }

  /** The next delivery. Null if there is none, it is being checked, or too much is unread. */
  @Nullable Delivery poll() {
    Delivery next = deliveries.peek();
    if (next == null
        || !(next.isChecked() || (unread.getAsLong() < MOST_UNREAD && next.leaveUnchecked()))) {
      return null;
    }
    deliveries.remove();
    bytes.addAndGet(-next.bytes());
    resumeIfRoom();
    return next;
  }

  /** Whether mail waits that no other thread is checking, and will announce. */
  boolean hasMore() {
    Delivery next = deliveries.peek();
    return next != null && (!next.isBegun() || next.isChecked());
  }

  private void resumeIfRoom() {
    Runnable resume;
    while (bytes.get() < FULL_BYTES / 2 && (resume = waitingForRoom.poll()) != null) {
      resume.run();
    }
  }
}
