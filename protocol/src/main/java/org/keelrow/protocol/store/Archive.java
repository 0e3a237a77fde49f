package org.keelrow.protocol.store;

import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;

/**
 * What has left parties' live records: events, finished requests, and ended contracts and leases. A
 * live record hides one here with the same key. After a start on an empty disk it arrives late.
 */
public interface Archive {
  /** It has nothing, so everything stays in the records. */
  Archive NONE = new Archive() {};

  Set<Records.Kind> BY_KEY =
      Set.of(Records.Kind.REQUEST, Records.Kind.CONTRACT, Records.Kind.TERMS, Records.Kind.LEASE);

  static Refused notHere() {
    return Refusal.NOT_READY.because(
        "the node has yet to get that part of its history from its keepers");
  }

  default boolean mayHaveEventsOf(int account) {
    return false;
  }

  /**
   * Visits the events after a number that have arrived, in order. Returns false if the visitor did.
   */
  default boolean readEvents(int account, long after, Predicate<Event> visitor) {
    return true;
  }

  /** Returns once all events have arrived, or throws {@link #notHere}. */
  default void awaitEvents() {}

  /** Whether all records but events have arrived. Until then {@link #get} finds none. */
  default boolean hasAllRecords() {
    return true;
  }

  default void requireRecords() {
    if (!hasAllRecords()) {
      throw notHere();
    }
  }

  default byte @Nullable [] get(byte[] key) {
    return null;
  }

  /** As {@link Store#scan}, or throws {@link #notHere}. */
  default void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {}

  /**
   * Scans the live records and these in one order. Records move only from there to here, so it
   * reads each stretch of keys there first, and misses none.
   */
  default void scanWith(
      Store live, byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {
    byte[] next = from;
    for (int most = 16; ; most = Math.min(4096, 2 * most)) {
      int size = most;
      NavigableMap<byte[], byte[]> found = new TreeMap<>(Arrays::compareUnsigned);
      live.scan(prefix, next, (key, value) -> found.put(key, value) == null && found.size() < size);
      int[] left = {size};
      scan(
          prefix,
          next,
          (key, value) -> {
            found.putIfAbsent(key, value);
            return --left[0] > 0;
          });
      for (int i = 0; i < size; i++) {
        Map.Entry<byte[], byte[]> record = found.pollFirstEntry();
        if (record == null || !visitor.test(record.getKey(), record.getValue())) {
          return;
        }
        next = Records.justAfter(record.getKey());
      }
    }
  }
}
