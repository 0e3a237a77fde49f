package org.keelrow.node;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Mail that waits for a shard. When it is full, senders stop reading until there is room. */
final class Mailbox {
  private static final long FULL_BYTES = 8 << 20;

  /** Unchecked mail is quick to hand over, so this keeps a flood in here, where it is bounded. */
  static final int MOST_UNREAD = 4096;

  private final boolean checks;
  private final Queue<Delivery> deliveries = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> waitingForRoom = new ConcurrentLinkedQueue<>();
  private final AtomicLong bytes = new AtomicLong();

  /** The weight of the mail that parties have been given and have not read. */
  private final LongSupplier unread;

  /**
   * @param checks whether mail comes out checked, which pays only if other threads can help
   */
  Mailbox(boolean checks, LongSupplier unread) {
    this.unread = unread;
    this.checks = checks;
  }

  /** Always takes the mail, and returns false if the sender should now wait for room. */
  boolean add(Delivery delivery) {
    if (!checks) {
      delivery.leaveUnchecked();
    }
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
    if (next == null || waitsForReaders() || !(next.check() || next.isChecked())) {
      return null;
    }
    deliveries.remove();
    bytes.addAndGet(-next.bytes());
    resumeIfRoom();
    return next;
  }

  boolean waitsForReaders() {
    return !checks && unread.getAsLong() >= MOST_UNREAD;
  }

  private void resumeIfRoom() {
    Runnable resume;
    while (bytes.get() < FULL_BYTES / 2 && (resume = waitingForRoom.poll()) != null) {
      resume.run();
    }
  }
}
