package org.keelrow.protocol.ledger;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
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
  private final Map<Waiting.Entry, Waiting.Entry> queued = new ConcurrentHashMap<>();
  private final Map<Integer, Backlog> backlogs = new HashMap<>();
  private final NavigableSet<Backlog> byLoad =
      new TreeSet<>(Comparator.comparingDouble(Backlog::load).thenComparingInt(Backlog::sender));

  /** By lease, a version in a queued hand-off. It only saves checking its signatures again. */
  private final Map<Hash, Waiting.Entry> shown = new ConcurrentHashMap<>();

  final QueuedReleases releases = new QueuedReleases();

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
    Waiting.Entry copy = queued.get(new Waiting.Entry(sender, item, 0));
    return copy == null ? -1 : copy.expiry;
  }

  /** A queued hand-off that shows exactly this version, if one is known. Any thread may ask. */
  @Nullable Shown shown(Hash lease, LeaseVersion version) {
    Waiting.Entry entry = shown.get(lease);
    Shown earlier = entry == null ? null : new Shown(entry.sender(), (Item.HandOff) entry.item());
    return earlier != null && requireNonNull(earlier.item.version()).version().equals(version)
        ? earlier
        : null;
  }

  /** Queues the new items as one transaction, and extends the expiry of those already here. */
  void add(Checked.Items tx) {
    Map<Waiting.Entry, Item> fresh = LinkedHashMap.newLinkedHashMap(tx.items().size());
    long due = Long.MAX_VALUE;
    for (Item item : tx.items()) {
      var entry = new Waiting.Entry(tx.sender(), item, tx.expiry());
      Waiting.Entry copy = queued.get(entry);
      if (copy == null) {
        fresh.put(entry, item);
        due = Math.min(due, due(item, tx.expiry()));
      } else {
        copy.expiry = Math.max(copy.expiry, tx.expiry());
      }
    }
    if (fresh.isEmpty()) {
      return;
    }
    Waiting waiting = new Waiting(arrivals, tx.sender(), due, List.copyOf(fresh.keySet()));
    Backlog old = backlogs.get(tx.sender());
    long more = bytesOf(waiting.entries());
    Backlog grown =
        new Backlog(
            tx.sender(), more + (old == null ? 0 : old.bytes), weights.applyAsLong(tx.sender()));
    Refusal.OVERLOADED.unless(grown.bytes <= senderLimit, "the sender has too much queued");
    makeRoom(more, grown);
    arrivals++;
    restore(grown);
    fresh.forEach(this::remember);
    lane(waiting.lane()).add(waiting);
  }

  /** What is left of a transaction, no longer as urgent as the items that have gone. */
  Waiting byOwnDeadline(Waiting rest) {
    long due =
        rest.entries().stream()
            .mapToLong(entry -> due(entry.item(), entry.expiry))
            .min()
            .orElseThrow();
    return new Waiting(rest.arrival(), rest.sender(), due, rest.entries());
  }

  /** Forgets a transaction's first so many items, which have left their lane. */
  void forget(Waiting tx, int count) {
    int sender = tx.sender();
    List<Waiting.Entry> entries = tx.entries().subList(0, count);
    for (Waiting.Entry entry : entries) {
      queued.remove(entry);
      if (tx.first() instanceof Item.ReleasePot) {
        releases.remove(entry);
      }
      if (tx.first() instanceof Item.HandOff
          && entry.item() instanceof Item.HandOff handOff
          && handOff.version() != null) {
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

  /** The transactions as they are now, for any thread to write later as {@link Stored}. */
  List<Writable> stored() {
    return lanes.values().stream().flatMap(FairLane::all).map(TxQueue::stored).toList();
  }

  private static Writable stored(Waiting tx) {
    long[] expiries = new long[tx.entries().size()];
    Arrays.setAll(expiries, i -> tx.entries().get(i).expiry);
    return out -> {
      List<Item> items = tx.entries().stream().map(Waiting.Entry::item).toList();
      out.put(new Stored(tx.arrival(), tx.sender(), tx.due(), items, LongArrayList.wrap(expiries)));
    };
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
    List<Waiting.Entry> entries = new ArrayList<>(tx.items.size());
    for (int i = 0; i < tx.items.size(); i++) {
      entries.add(new Waiting.Entry(tx.sender, tx.items.get(i), tx.expiries.get(i)));
      remember(entries.getLast(), tx.items.get(i));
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
          forget(evicted, evicted.entries().size());
          break;
        }
      }
    }
  }

  private void remember(Waiting.Entry entry, Item item) {
    queued.put(entry, entry);
    if (item instanceof Item.ReleasePot) {
      releases.add(entry);
    }
    if (item instanceof Item.HandOff handOff
        && handOff.version() != null
        && handOff.merged() == null) {
      shown.put(handOff.terms().address(), entry);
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
