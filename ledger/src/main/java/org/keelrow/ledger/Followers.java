package org.keelrow.ledger;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.keelrow.net.Connection;

/** Who follows this replica now, and the latest edition that each one's program can read. */
final class Followers {
  static final int MOST_NAMED = 3;

  private final Map<Connection, Integer> editions = new ConcurrentHashMap<>();

  void add(Connection follower, int edition) {
    editions.put(follower, edition);
  }

  void remove(Connection follower) {
    editions.remove(follower);
  }

  /** Names some of those that could not follow this edition. */
  List<String> lacking(int edition) {
    return editions.entrySet().stream()
        .filter(each -> each.getValue() < edition)
        .map(each -> each.getKey().peer().brief() + " at " + each.getKey().host())
        .distinct()
        .limit(MOST_NAMED)
        .toList();
  }
}
