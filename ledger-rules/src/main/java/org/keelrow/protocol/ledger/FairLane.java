package org.keelrow.protocol.ledger;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One lane's transactions, shared among their senders by weight.
 *
 * <p>In each block a sender's next turn is at (places used + offset) / weight, and the lowest goes
 * first. The offset lies between 0 and 1 and moves evenly from block to block, so a sender owed a
 * fraction of a place gets one in that fraction of blocks, and nothing is carried between blocks.
 */
final class FairLane {
  /** By deadline, a sender can take up to this many times its share of a block. */
  private static final int URGENT_SHARES = 4;

  /** Of the places for claims, and of their ration, this much does not go by weight. */
  static final int ONE_EQUAL_PART_IN = 10;

  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  /** One place in a block, which the first sender with an acceptable item takes. */
  interface Place {
    /** Applies what it can of a transaction, and returns what must wait, if any must. */
    @Nullable Waiting take(Waiting tx);

    /** Whether an item has had to wait for want of room here, and not of budget for windows. */
    boolean isFull();

    /** Whether it is taken, and has room for more of its sender's transactions. */
    boolean wantsMore();

    /** The places that count against its sender; 0 while it is not taken. */
    double charge();

    /** Goes on to another sender's payouts, if it holds payouts and has room for more. */
    boolean nextSender();
  }

  /** A sender's transactions that draw on one budget, and so wait for it together. */
  private record Line(int sender, boolean waitsApart) {}

  private record Turn(double at, double used, Waiting head) {}

  private final boolean byDeadline;
  private final int blockCap;
  private final IntToLongFunction weights;
  private final Map<Integer, Map<Boolean, NavigableSet<Waiting>>> senders = new TreeMap<>();
  private int size;

  FairLane(boolean byDeadline, int blockCap, IntToLongFunction weights) {
    this.byDeadline = byDeadline;
    this.blockCap = blockCap;
    this.weights = weights;
  }

  int size() {
    return size;
  }

  Stream<Waiting> all() {
    return senders.keySet().stream().flatMap(this::linesOf).flatMap(Set::stream);
  }

  void add(Waiting tx) {
    senders
        .computeIfAbsent(tx.sender(), _ -> new TreeMap<>())
        .computeIfAbsent(tx.waitsApart(), _ -> new TreeSet<>(Waiting.DUE_FIRST))
        .add(tx);
    size++;
  }

  /** Removes the sender's least urgent transaction, if it has any here. */
  @Nullable Waiting removeLast(int sender) {
    Waiting last = linesOf(sender).map(NavigableSet::last).max(Waiting.DUE_FIRST).orElse(null);
    if (last != null) {
      remove(last);
    }
    return last;
  }

  int senders() {
    return senders.size();
  }

  Round round(long height, boolean hasEqualPart) {
    return new Round(height, hasEqualPart);
  }

  private Stream<NavigableSet<Waiting>> linesOf(int sender) {
    return senders.getOrDefault(sender, Map.of()).values().stream();
  }

  private void remove(Waiting tx) {
    Map<Boolean, NavigableSet<Waiting>> lines = requireNonNull(senders.get(tx.sender()));
    requireNonNull(lines.get(tx.waitsApart())).remove(tx);
    lines.values().removeIf(Set::isEmpty);
    if (lines.isEmpty()) {
      senders.remove(tx.sender());
    }
    size--;
  }

  private static Line lineOf(Waiting tx) {
    return new Line(tx.sender(), tx.waitsApart());
  }

  /** The order of the lane within one block. It visits each waiting sender once to begin. */
  final class Round {
    private final Comparator<Turn> byHead = Comparator.comparing(Turn::head, Waiting.DUE_FIRST);
    private final NavigableSet<Turn> fair =
        new TreeSet<>(Comparator.comparingDouble(Turn::at).thenComparing(byHead));
    private final NavigableSet<Turn> urgent = new TreeSet<>(byHead);
    private final NavigableSet<Turn> payouts = new TreeSet<>(fair.comparator());
    private final Set<Line> outOfBudget = new HashSet<>();
    private final long addedWeight;
    private final double urgentUpTo;
    private boolean urgentIsNext;

    private Round(long height, boolean hasEqualPart) {
      long weight = senders.keySet().stream().mapToLong(weights::applyAsLong).sum();
      addedWeight =
          hasEqualPart ? weight / (ONE_EQUAL_PART_IN - 1) / Math.max(1, senders.size()) : 0;
      urgentUpTo = byDeadline ? (double) URGENT_SHARES * blockCap / (double) weight : -1;
      urgentIsNext = height % 2 == 0;
      for (int sender : senders.keySet()) {
        long phase = HashCommon.murmurHash3((long) sender) + height * GOLDEN_RATIO;
        line(sender, (double) (phase >>> 11) * 0x1p-53);
      }
    }

    /**
     * Gives turns until a transaction takes a place, and says whether one did. Among hand-offs
     * every other place goes to the earliest deadline, so false deadlines cannot starve anyone.
     */
    boolean fillPlace(Place place) {
      while (!fair.isEmpty()) {
        give(urgentIsNext && !urgent.isEmpty() ? urgent.first() : fair.first(), place);
        if (place.charge() > 0) {
          while (!payouts.isEmpty() && place.nextSender()) {
            give(payouts.first(), place);
          }
          urgentIsNext = !urgentIsNext;
          return true;
        }
      }
      return false;
    }

    private void give(Turn turn, Place place) {
      fair.remove(turn);
      urgent.remove(turn);
      payouts.remove(turn);
      int sender = turn.head.sender();
      for (Waiting tx = turn.head; tx != null; tx = place.wantsMore() ? headOf(sender) : null) {
        remove(tx);
        Waiting rest = place.take(tx);
        if (rest != null) {
          add(rest);
          if (!place.isFull()) {
            outOfBudget.add(lineOf(rest));
          }
        }
      }
      line(sender, turn.used + place.charge());
    }

    private @Nullable Waiting headOf(int sender) {
      return linesOf(sender)
          .map(NavigableSet::first)
          .filter(head -> !outOfBudget.contains(lineOf(head)))
          .min(Waiting.DUE_FIRST)
          .orElse(null);
    }

    private void line(int sender, double used) {
      Waiting head = headOf(sender);
      if (head != null) {
        Turn turn =
            new Turn(used / (double) (weights.applyAsLong(sender) + addedWeight), used, head);
        fair.add(turn);
        if (head.isOfPayouts()) {
          payouts.add(turn);
        }
        if (turn.at <= urgentUpTo) {
          urgent.add(turn);
        }
      }
    }
  }
}
