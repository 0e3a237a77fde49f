package org.keelrow.node;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/** Mail that waits for a shard. When it is full, senders stop reading until there is room. */
final class Mailbox {
  private static final long FULL_BYTES = 8 << 20;

  private record Delivery(List<Mail> mail, long bytes) {}

  private final Queue<Delivery> deliveries = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> waitingForRoom = new ConcurrentLinkedQueue<>();
  private final AtomicLong bytes = new AtomicLong();

  /** Always takes the mail, and returns false if the sender should now wait for room. */
  boolean add(List<Mail> mail, long size) {
    deliveries.add(new Delivery(mail, size));
    return bytes.addAndGet(size) < FULL_BYTES;
  }

  void whenRoom(Runnable resume) {
    waitingForRoom.add(resume);
    resumeIfRoom();
  }

  /** The next delivery, or no mail if there is none. */
  List<Mail> poll() {
    Delivery delivery = deliveries.poll();
    if (delivery == null) {
      return List.of();
    }
    bytes.addAndGet(-delivery.bytes);
    resumeIfRoom();
    return delivery.mail;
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
