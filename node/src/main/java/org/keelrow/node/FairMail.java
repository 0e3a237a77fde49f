package org.keelrow.node;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.engine.MailClass;

/**
 * Mail in a queue for each class and sender. Classes are read by their shares, and the senders of a
 * class in equal parts, so nobody starves and a flood delays only its own sender. One thread at a
 * time.
 */
final class FairMail {
  /** Once a class holds this much, a sender with its equal part of that is over its share. */
  static final long BYTES_A_CLASS = 8 << 20;

  private static final class Sender {
    final Object id;
    final Queue<Delivery> deliveries = new ArrayDeque<>(2);
    final List<Runnable> waitingForRoom = new ArrayList<>(0);
    long bytes;

    /** How much of its mail has been read, counted from where the others stood when it came. */
    long read;

    Sender(Object id, long read) {
      this.id = id;
      this.read = read;
    }
  }

  private static final class Lane {
    final MailClass kind;
    final Map<Object, Sender> senders = new HashMap<>();
    final Queue<Sender> turns =
        new PriorityQueue<>(
            Comparator.<Sender>comparingLong(sender -> sender.read)
                .thenComparingLong(sender -> sender.deliveries.element().arrivedNanos()));
    final SequencedSet<Delivery> byAge = new LinkedHashSet<>();
    long messages;
    long bytes;
    long sendersRead;

    /** As a sender's, but divided by its share. */
    double read;

    Lane(MailClass kind) {
      this.kind = kind;
    }

    long share() {
      return BYTES_A_CLASS / Math.max(1, senders.size());
    }
  }

  private final List<Lane> lanes = Arrays.stream(MailClass.values()).map(Lane::new).toList();
  private double lanesRead;

  void add(Delivery delivery) {
    Lane lane = laneOf(delivery.kind());
    lane.read = Math.max(lane.read, lanesRead);
    lane.messages += delivery.mail().size();
    lane.bytes += delivery.bytes();
    lane.byAge.add(delivery);
    Sender sender =
        lane.senders.computeIfAbsent(delivery.sender(), id -> new Sender(id, lane.sendersRead + 1));
    sender.bytes += delivery.bytes();
    sender.deliveries.add(delivery);
    if (sender.deliveries.size() == 1) {
      lane.turns.add(sender);
    }
  }

  @Nullable Delivery poll() {
    Lane lane = null;
    for (Lane other : lanes) {
      lane = !other.turns.isEmpty() && (lane == null || other.read < lane.read) ? other : lane;
    }
    if (lane == null) {
      return null;
    }
    Sender sender = lane.turns.remove();
    Delivery next = sender.deliveries.remove();
    int count = next.mail().size();
    lanesRead = lane.read;
    lane.read += (double) count / lane.kind.share();
    lane.sendersRead = sender.read;
    lane.messages -= count;
    lane.bytes -= next.bytes();
    lane.byAge.remove(next);
    sender.read += next.weight();
    sender.bytes -= next.bytes();
    if (sender.deliveries.isEmpty()) {
      lane.senders.remove(sender.id);
    } else {
      lane.turns.add(sender);
    }
    if (sender.bytes <= lane.share() / 2) {
      sender.waitingForRoom.forEach(Runnable::run);
      sender.waitingForRoom.clear();
    }
    return next;
  }

  boolean isOverItsShare(Object id, MailClass kind) {
    Lane lane = laneOf(kind);
    return lane.bytes >= BYTES_A_CLASS
        && lane.senders.get(id) instanceof Sender sender
        && sender.bytes >= lane.share();
  }

  /** Runs this once half of the sender's share is free, or now if it is not over that share. */
  void whenRoom(Object id, MailClass kind, Runnable resume) {
    if (isOverItsShare(id, kind) && laneOf(kind).senders.get(id) instanceof Sender sender) {
      sender.waitingForRoom.add(resume);
    } else {
      resume.run();
    }
  }

  long messages(MailClass kind) {
    return laneOf(kind).messages;
  }

  /** For how long its oldest has waited, or 0. */
  long ageNanos(MailClass kind, long now) {
    SequencedSet<Delivery> all = laneOf(kind).byAge;
    return all.isEmpty() ? 0 : now - all.getFirst().arrivedNanos();
  }

  private Lane laneOf(MailClass kind) {
    return lanes.get(kind.ordinal());
  }
}
