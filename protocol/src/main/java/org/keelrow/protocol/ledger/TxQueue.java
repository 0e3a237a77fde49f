package org.keelrow.protocol.ledger;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Lane;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.rules.Refusal;

/** The bounded queue of signed transactions, which holds each sender's item once. */
final class TxQueue {
  /** The bounds, in blocks of full transactions. */
  private static final int TOTAL_BLOCKS = 32;

  private static final int SENDER_BLOCKS = 8;

  private static final List<Lane> EVICTED_FIRST = List.of(Lane.REST, Lane.CLAIMS, Lane.HAND_OFFS);

  /** What a sender has queued, and its weight when it last added to that. */
  record Backlog(int sender, long bytes, long weight) implements Writable {
    static Backlog read(In in) {
      return new Backlog(in.id(), in.count(), in.count());
    }

    double load() {
      return (double) bytes / (double) weight;
    }

    @Override
    public void write(Out out) {
      out.count(sender).count(bytes).count(weight);
    }
  }

  /** A queued transaction in an image, with the expiry of each item. */
  record Stored(long arrival, int sender, long due, List<Item> items, List<Long> expiries)
      implements Writable {
    Stored {
      Malformed.unless(
          !items.isEmpty() && items.size() == expiries.size(), "an expiry for each item");
    }

    static Stored read(In in) {
      return new Stored(
          in.count(),
          in.id(),
          in.count(),
          in.list(Params.MAX_TX_BYTES, Item::read),
          in.list(Params.MAX_TX_BYTES, In::count));
    }

    @Override
    public void write(Out out) {
      out.count(arrival).count(sender).count(due).list(items).counts(expiries);
    }
  }

  /** A queued hand-off that shows a version. */
  record Shown(int sender, Item.HandOff item) {
    @Nullable Signature signatureAt(int position) {
      return item.signatureAt(position, sender);
    }
  }

  private final long totalLimit;
  private final long senderLimit;
  private final IntToLongFunction weights;
  private final Map<Lane, FairLane> lanes = new EnumMap<>(Lane.class);
  private final Map<Hash, Long> expiries = new ConcurrentHashMap<>();
  private final Map<Integer, Backlog> backlogs = new HashMap<>();
  private final NavigableSet<Backlog> byLoad =
      new TreeSet<>(Comparator.comparingDouble(Backlog::load).thenComparingInt(Backlog::sender));

  /** By lease, a version in a queued hand-off. It only saves checking its signatures again. */
  private final Map<Hash, Shown> shown = new ConcurrentHashMap<>();

  private long bytes;
  private long arrivals;

  TxQueue(Params params, IntToLongFunction weights) {
    long block = (long) params.blockCap() * Params.MAX_TX_BYTES;
    totalLimit = TOTAL_BLOCKS * block;
    senderLimit = SENDER_BLOCKS * block;
    this.weights = weights;
    for (Lane lane : EVICTED_FIRST) {
      lanes.put(lane, new FairLane(lane == Lane.HAND_OFFS, params.blockCap(), weights));
    }
  }

  FairLane lane(Lane lane) {
    return requireNonNull(lanes.get(lane));
  }

  /** The expiry of the sender's queued copy of an item, or -1. Any thread may ask. */
  long expiry(int sender, Item item) {
    return expiry(Waiting.Entry.of(sender, item));
  }

  long expiry(Waiting.Entry entry) {
    return expiries.getOrDefault(entry.key(), -1L);
  }

  /** A queued hand-off that shows exactly this version, if one is known. Any thread may ask. */
  @Nullable Shown shown(Hash lease, LeaseVersion version) {
    Shown earlier = shown.get(lease);
    return earlier != null && requireNonNull(earlier.item.version()).version().equals(version)
        ? earlier
        : null;
  }

  /** Queues the new items as one transaction, and extends the expiry of those already here. */
  void add(Checked.Items tx) {
    Map<Hash, Waiting.Entry> fresh = new LinkedHashMap<>();
    long due = Long.MAX_VALUE;
    for (Item item : tx.items()) {
      Waiting.Entry entry = Waiting.Entry.of(tx.sender(), item);
      if (expiries.computeIfPresent(entry.key(), (_, old) -> Math.max(old, tx.expiry())) == null) {
        fresh.put(entry.key(), entry);
        due = Math.min(due, due(item, tx.expiry()));
      }
    }
    if (fresh.isEmpty()) {
      return;
    }
    Waiting waiting = new Waiting(arrivals, tx.sender(), due, List.copyOf(fresh.values()));
    Backlog old = backlogs.get(tx.sender());
    long more = bytesOf(waiting.entries());
    Backlog grown =
        new Backlog(
            tx.sender(), more + (old == null ? 0 : old.bytes), weights.applyAsLong(tx.sender()));
    Refusal.OVERLOADED.unless(grown.bytes <= senderLimit, "the sender has too much queued");
    makeRoom(more, grown);
    arrivals++;
    restore(grown);
    waiting.entries().forEach(entry -> remember(tx.sender(), entry, tx.expiry()));
    lane(waiting.lane()).add(waiting);
  }

  /** What is left of a transaction, no longer as urgent as the items that have gone. */
  Waiting byOwnDeadline(Waiting rest) {
    long due =
        rest.entries().stream()
            .mapToLong(entry -> due(entry.item(), expiry(entry)))
            .min()
            .orElseThrow();
    return new Waiting(rest.arrival(), rest.sender(), due, rest.entries());
  }

  /** Forgets items that have left their lane. */
  void forget(int sender, List<Waiting.Entry> entries) {
    for (Waiting.Entry entry : entries) {
      expiries.remove(entry.key());
      if (entry.item() instanceof Item.HandOff handOff && handOff.version() != null) {
        shown.remove(handOff.terms().address());
      }
    }
    Backlog old = requireNonNull(backlogs.get(sender));
    restore(new Backlog(sender, old.bytes - bytesOf(entries), old.weight));
  }

  long bytes() {
    return bytes;
  }

  long arrivals() {
    return arrivals;
  }

  List<Backlog> backlogs() {
    return List.copyOf(byLoad);
  }

  List<Stored> stored() {
    return lanes.values().stream()
        .flatMap(FairLane::all)
        .map(
            tx ->
                new Stored(
                    tx.arrival(),
                    tx.sender(),
                    tx.due(),
                    tx.entries().stream().map(Waiting.Entry::item).toList(),
                    tx.entries().stream().map(entry -> expiries.get(entry.key())).toList()))
        .toList();
  }

  void restoreArrivals(long count) {
    arrivals = count;
  }

  void restore(Backlog backlog) {
    Backlog old = backlogs.remove(backlog.sender);
    if (old != null) {
      byLoad.remove(old);
      bytes -= old.bytes;
    }
    if (backlog.bytes > 0) {
      backlogs.put(backlog.sender, backlog);
      byLoad.add(backlog);
      bytes += backlog.bytes;
    }
  }

  void restore(Stored tx) {
    List<Waiting.Entry> entries =
        tx.items.stream().map(item -> Waiting.Entry.of(tx.sender, item)).toList();
    for (int i = 0; i < entries.size(); i++) {
      remember(tx.sender, entries.get(i), tx.expiries.get(i));
    }
    Waiting waiting = new Waiting(tx.arrival, tx.sender, tx.due, entries);
    lane(waiting.lane()).add(waiting);
  }

  /** A full queue drops from the sender that has most queued for its weight, if that is another. */
  private void makeRoom(long more, Backlog newcomer) {
    while (bytes + more > totalLimit) {
      Backlog worst = byLoad.last();
      Refusal.OVERLOADED.unless(
          worst.sender != newcomer.sender && worst.load() > newcomer.load(), "the queue is full");
      for (Lane lane : EVICTED_FIRST) {
        Waiting evicted = lane(lane).removeLast(worst.sender);
        if (evicted != null) {
          forget(worst.sender, evicted.entries());
          break;
        }
      }
    }
  }

  private void remember(int sender, Waiting.Entry entry, long expiry) {
    expiries.put(entry.key(), expiry);
    if (entry.item() instanceof Item.HandOff handOff
        && handOff.version() != null
        && handOff.merged() == null) {
      shown.put(handOff.terms().address(), new Shown(sender, handOff));
    }
  }

  private static long due(Item item, long expiry) {
    return switch (item) {
      case Item.HandOff handOff -> handOff.due(expiry);
      case Item.FastHandOff _, Item.ShortHandOff _ -> expiry;
      default -> 0;
    };
  }

  private static long bytesOf(List<Waiting.Entry> entries) {
    return entries.stream().mapToLong(Waiting.Entry::bytes).sum();
  }
}
