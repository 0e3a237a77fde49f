package org.keelrow.keeper.disk;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArraySet;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.wire.Writes;

/** Which nodes have had records of each account. Any thread may use it. */
final class Accounts {
  /** The ledger counts its ids from 0, so a bit for each is the cheapest way to skip known ones. */
  private static final int DENSE_IDS = 1 << 22;

  private final Map<Integer, Set<Shelf>> holders = new ConcurrentHashMap<>();
  private final Map<Shelf, BitSet> known = new HashMap<>(); // Guarded by this.

  /** A live view that only grows. */
  Set<Integer> all() {
    return holders.keySet();
  }

  Set<Shelf> holdersOf(int account) {
    return holders.getOrDefault(account, Set.of());
  }

  synchronized void note(Shelf shelf, Entry entry) {
    BitSet ofShelf = known.computeIfAbsent(shelf, _ -> new BitSet());
    for (Writes each = new Writes(entry.writes()); each.next(); ) {
      int account = each.account();
      if (account >= DENSE_IDS) {
        note(shelf, account);
      } else if (account >= 0 && !ofShelf.get(account)) {
        ofShelf.set(account);
        note(shelf, account);
      }
    }
  }

  void note(Shelf shelf, int account) {
    if (account >= 0) { // The ledger gives no other id.
      holders.computeIfAbsent(account, _ -> new CopyOnWriteArraySet<>()).add(shelf);
    }
  }
}
