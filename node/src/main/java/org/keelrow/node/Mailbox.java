package org.keelrow.node;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Mail that waits for a shard. When it is full, senders stop reading until there is room. */
final class Mailbox {
  private static final long FULL_BYTES = 8 << 20;

  private final Queue<Delivery> deliveries = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> waitingForRoom = new ConcurrentLinkedQueue<>();
  private final AtomicLong bytes = new AtomicLong();

  /** Always takes the mail, and returns false if the sender should now wait for room. */
  boolean add(Delivery delivery) {
    deliveries.add(delivery);
    return bytes.addAndGet(delivery.bytes()) < FULL_BYTES;
  }

  void whenRoom(Runnable resume) {
    waitingForRoom.add(resume);
    resumeIfRoom();
  }

  /** The next delivery, checked. Null if there is none, or another thread is still checking it. */
  @Nullable Delivery poll() {
    Delivery next = deliveries.peek();
    if (next == null || !(next.check() || next.isChecked())) {
      return null;
    }
    deliveries.remove();
    bytes.addAndGet(-next.bytes());
    resumeIfRoom();
    return next;
  }

  boolean isEmpty() {
    return deliveries.isEmpty();
  }

  private void resumeIfRoom() {
    Runnable resume;
    while (bytes.get() < FULL_BYTES / 2 && (resume = waitingForRoom.poll()) != null) {
      resume.run();
    }
  }
}
