package org.keelrow.ledger.share;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A bounded number of connections. When they are all taken, a newcomer is refused, unless a
 * stranger makes way: any stranger for a member, and one of a far more crowded address for another
 * stranger. So members stay, and nobody who was put out can put out another in turn. Any thread may
 * call.
 *
 * @param <C> a connection
 */
public final class Places<C> {
  /** Enough for a node, its standby and connections that are dying. Any more are a stranger's. */
  static final int PER_MEMBER = 8;

  private record Holder(Object host, @Nullable Object member) {}

  private final int capacity;
  private final Consumer<C> evict;
  private final Map<C, Holder> holders = new HashMap<>();
  private final Map<Object, Integer> members = new HashMap<>();
  private final Map<Object, SequencedSet<C>> strangers = new HashMap<>();

  public Places(int capacity, Consumer<C> evict) {
    this.capacity = capacity;
    this.evict = evict;
  }

  public synchronized boolean isFull() {
    return holders.size() >= capacity;
  }

  /**
   * @param member its identity, if the ledger lists that
   */
  public synchronized boolean take(C connection, Object host, @Nullable Object member) {
    Object counted = member != null && members.getOrDefault(member, 0) < PER_MEMBER ? member : null;
    if (isFull()) {
      int least =
          counted != null ? 1 : strangers.getOrDefault(host, new LinkedHashSet<>()).size() + 2;
      Optional<C> leaver =
          strangers.values().stream()
              .max(Comparator.comparingInt(Set::size))
              .filter(crowd -> crowd.size() >= least)
              .map(SequencedSet::getLast);
      if (leaver.isEmpty()) {
        return false;
      }
      release(leaver.get());
      evict.accept(leaver.get());
    }
    holders.put(connection, new Holder(host, counted));
    if (counted != null) {
      members.merge(counted, 1, Integer::sum);
    } else {
      strangers.computeIfAbsent(host, _ -> new LinkedHashSet<>()).add(connection);
    }
    return true;
  }

  /** Does nothing if it has no place. */
  public synchronized void release(C connection) {
    Holder holder = holders.remove(connection);
    if (holder != null && holder.member != null) {
      members.computeIfPresent(holder.member, (_, count) -> count > 1 ? count - 1 : null);
    } else if (holder != null) {
      strangers.computeIfPresent(
          holder.host, (_, crowd) -> crowd.remove(connection) && crowd.isEmpty() ? null : crowd);
    }
  }
}
