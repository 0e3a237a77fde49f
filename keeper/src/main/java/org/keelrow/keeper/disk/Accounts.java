package org.keelrow.keeper.disk;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.ledger.wire.Request;
import org.keelrow.net.Fingerprint;

/**
 * Which nodes have had records of each account. A keeper defends all of those, so a log's limit
 * applies only to what it may add. Any thread may use it.
 */
final class Accounts {
  /**
   * The most that a node's own stream from the ledger can name. Nodes choose their keys, so without
   * a limit one could fill the heap of a keeper that others need.
   */
  static final int MOST_PER_NODE = Request.Follow.MAX_ACCOUNTS;

  /** A node is told at its limit, long before its saves are refused. */
  private static final int LIMITS_TO_REFUSE = 2;

  private static final long REFUSAL_NANOS = Duration.ofSeconds(5).toNanos();

  private record Refusal(int limit, long untilNanos) {}

  private final Map<Integer, List<Shelf>> holders = new ConcurrentHashMap<>();
  private final Map<Fingerprint, IntSet> byNode = new HashMap<>(); // Guarded by this.
  private final Map<Fingerprint, Refusal> refusals = new HashMap<>(); // Guarded by this.
  private final ToIntFunction<Fingerprint> limits;

  Accounts(ToIntFunction<Fingerprint> limits) {
    this.limits = limits;
  }

  /** A live view that only grows. */
  Set<Integer> all() {
    return holders.keySet();
  }

  List<Shelf> holdersOf(int account) {
    return holders.getOrDefault(account, List.of());
  }

  /** Notes these accounts and those of the entries, or none if they are too many. */
  synchronized boolean admit(Shelf shelf, List<Integer> accounts, List<Entry> entries) {
    IntSet known = of(shelf.node);
    int limit = limits.applyAsInt(shelf.node);
    int room = Math.max(0, Math.min(LIMITS_TO_REFUSE * limit, MOST_PER_NODE) - known.size());
    IntSet added = new IntOpenHashSet(0);
    IntConsumer see =
        account -> {
          if (isParty(account) && !known.contains(account) && added.size() <= room) {
            added.add(account);
          }
        };
    accounts.forEach(see::accept);
    for (Entry entry : entries) {
      for (Writes each = new Writes(entry.writes()); each.next(); ) {
        see.accept(each.account());
      }
    }
    if (added.size() > room) {
      refusals.put(shelf.node, new Refusal(limit, System.nanoTime() + REFUSAL_NANOS));
      return false;
    }
    refusals.remove(shelf.node);
    added.intStream().forEach(account -> note(shelf, account));
    return true;
  }

  /** For an account that the log holds already. */
  synchronized void note(Shelf shelf, int account) {
    IntSet known = of(shelf.node);
    if (isParty(account) && known.size() < MOST_PER_NODE && known.add(account)) {
      holders.merge(
          account,
          List.of(shelf),
          (old, one) -> Stream.concat(old.stream(), one.stream()).toList());
    }
  }

  /** Null unless a node has more accounts than its limit, or what it last sent had too many. */
  synchronized @Nullable String excess(Fingerprint node) {
    int limit = limits.applyAsInt(node);
    String outcome = refusal(node) == null ? "it should open nothing" : "its records are refused";
    return refusal(node) == null && of(node).size() <= limit
        ? null
        : "it has more than the " + limit + " parties that it may have here, so " + outcome;
  }

  synchronized boolean wasJustRefused(Fingerprint node) {
    return refusals.get(node) instanceof Refusal last && System.nanoTime() - last.untilNanos < 0;
  }

  private @Nullable Refusal refusal(Fingerprint node) {
    Refusal last = refusals.get(node);
    return last != null && last.limit == limits.applyAsInt(node) ? last : null;
  }

  private IntSet of(Fingerprint node) {
    return byNode.computeIfAbsent(node, _ -> new IntOpenHashSet());
  }

  /** A node chooses its keys, and these numbers go into the keeper's request to the ledger. */
  private static boolean isParty(int account) {
    return Request.Follow.mayBeAnAccount(account);
  }
}
