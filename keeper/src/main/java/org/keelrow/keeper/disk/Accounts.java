package org.keelrow.keeper.disk;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.function.ToIntFunction;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.ledger.wire.Request;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.store.Records;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Which nodes have had records of each account. Any thread may use it. */
final class Accounts {
  /**
   * The most that a node's own stream from the ledger can name. Nodes choose their keys, so without
   * a limit one could fill the heap of a keeper that others need.
   */
  static final int MOST_PER_NODE = Request.Follow.MAX_ACCOUNTS;

  private static final Logger LOG = LoggerFactory.getLogger(Accounts.class);

  /** The ledger counts its ids from 0, so a bit for each is the cheapest way to skip known ones. */
  private static final int DENSE_IDS = 1 << 22;

  private final Map<Integer, Set<Shelf>> holders = new ConcurrentHashMap<>();
  private final Map<Shelf, BitSet> known = new HashMap<>(); // Guarded by this.
  private final Map<Shelf, Integer> counts = new HashMap<>(); // Guarded by this.

  private final ToIntFunction<Fingerprint> mostAccounts;

  Accounts(ToIntFunction<Fingerprint> mostAccounts) {
    this.mostAccounts = mostAccounts;
  }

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

  synchronized void note(Shelf shelf, int account) {
    int most = mostAccounts.applyAsInt(shelf.node);
    // The ledger gives no negative id.
    if (account >= 0
        && account != Records.LOG_ACCOUNT
        && counts.getOrDefault(shelf, 0) < most
        && holders.computeIfAbsent(account, _ -> new CopyOnWriteArraySet<>()).add(shelf)
        && counts.merge(shelf, 1, Integer::sum) == most) {
      LOG.error(
          "Log {} has records of {} accounts, and no further one is defended",
          shelf.node.brief(),
          most);
    }
  }
}
