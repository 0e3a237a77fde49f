package org.keelrow.ledger.share;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Work that waits in turn: hosts take turns, and within a host its connections. Not thread-safe.
 */
public final class FairQueue<T> {
  private final class Line {
    final Deque<T> items = new ArrayDeque<>();
    long size;
  }

  private final class Host {
    final SequencedMap<Object, Line> lines = new LinkedHashMap<>();
    long size;
  }

  private final ToIntFunction<T> sizeOf;
  private final SequencedMap<Object, Host> hosts = new LinkedHashMap<>();
  private long size;

  public FairQueue(ToIntFunction<T> sizeOf) {
    this.sizeOf = sizeOf;
  }

  /** The sizes of all items together. */
  public long size() {
    return size;
  }

  public void add(Client client, T item) {
    Host host = hosts.computeIfAbsent(client.host(), _ -> new Host());
    Line line = host.lines.computeIfAbsent(client.connection(), _ -> new Line());
    line.items.add(item);
    resize(host, line, sizeOf.applyAsInt(item));
  }

  /**
   * The oldest item of the next client whose oldest is ready. That client then goes to the back.
   */
  public @Nullable T poll(Predicate<T> ready) {
    for (var host : hosts.entrySet()) {
      for (var line : host.getValue().lines.entrySet()) {
        if (ready.test(line.getValue().items.getFirst())) {
          hosts.putLast(host.getKey(), host.getValue());
          host.getValue().lines.putLast(line.getKey(), line.getValue());
          return removed(host, line, line.getValue().items.removeFirst());
        }
      }
    }
    return null;
  }

  /** Removes the newest item of whoever has most waiting. The queue must not be empty. */
  public T shed() {
    var host =
        Collections.max(hosts.entrySet(), Comparator.comparingLong(one -> one.getValue().size));
    var line =
        Collections.max(
            host.getValue().lines.entrySet(), Comparator.comparingLong(one -> one.getValue().size));
    return removed(host, line, line.getValue().items.removeLast());
  }

  private T removed(Map.Entry<Object, Host> host, Map.Entry<Object, Line> line, T item) {
    resize(host.getValue(), line.getValue(), -sizeOf.applyAsInt(item));
    if (line.getValue().items.isEmpty()) {
      host.getValue().lines.remove(line.getKey());
    }
    if (host.getValue().lines.isEmpty()) {
      hosts.remove(host.getKey());
    }
    return item;
  }

  private void resize(Host host, Line line, int change) {
    line.size += change;
    host.size += change;
    size += change;
  }
}
