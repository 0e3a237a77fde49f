package org.keelrow.protocol.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A map whose values are also in an array, which is copied far faster than a map is walked. One
 * thread changes and copies it, and any may look a key up.
 */
final class CopyableMap<K, V> {
  private static final class Slot<V> {
    final V value;
    int position;

    Slot(V value) {
      this.value = value;
    }
  }

  private final Map<K, Slot<V>> byKey = new ConcurrentHashMap<>();
  private final List<Slot<V>> slots = new ArrayList<>();

  @Nullable V get(K key) {
    Slot<V> slot = byKey.get(key);
    return slot == null ? null : slot.value;
  }

  /** Returns the value that it replaces. */
  @Nullable V put(K key, V value) {
    var slot = new Slot<>(value);
    Slot<V> old = byKey.put(key, slot);
    if (old == null) {
      slot.position = slots.size();
      slots.add(slot);
      return null;
    }
    slot.position = old.position;
    slots.set(slot.position, slot);
    return old.value;
  }

  @Nullable V remove(K key) {
    Slot<V> old = byKey.remove(key);
    if (old == null) {
      return null;
    }
    Slot<V> last = slots.getLast();
    last.position = old.position;
    slots.set(last.position, last);
    slots.removeLast();
    return old.value;
  }

  int size() {
    return slots.size();
  }

  /** The values as they are now, in no order, for any thread to read later. */
  Supplier<Stream<V>> copy() {
    List<Slot<V>> copy = new ArrayList<>(slots);
    return () -> copy.stream().map(slot -> slot.value);
  }
}
