package org.keelrow.keeper.quorum;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/** One direction of a simulated connection: ordered, and delayed for as long as it is stalled. */
final class Pipe {
  private Queue<Message> queue = new ArrayDeque<>();
  private final Consumer<Message> receiver;
  boolean stalled;

  Pipe(Consumer<Message> receiver) {
    this.receiver = receiver;
  }

  void send(Message message) {
    queue.add(message);
  }

  void deliver(int most) {
    for (int i = 0; i < most && !stalled && !queue.isEmpty(); i++) {
      receiver.accept(queue.remove());
    }
  }

  /** Sends on the present connection, so nothing that it sends arrives after a {@link #reset}. */
  Consumer<Message> connection() {
    return queue::add;
  }

  void reset() {
    queue = new ArrayDeque<>();
  }
}
