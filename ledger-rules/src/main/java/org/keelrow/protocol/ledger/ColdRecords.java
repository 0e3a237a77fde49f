package org.keelrow.protocol.ledger;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.crypto.Hash;

/** The leases and contracts that have left the heap. */
final class ColdRecords {
  private final ColdStore store;
  private volatile List<Hash> segments = List.of();

  ColdRecords(ColdStore store) {
    this.store = store;
  }

  List<Hash> segments() {
    return segments;
  }

  void restore(List<Hash> listed) {
    segments = List.copyOf(listed);
    store.open(segments);
  }

  byte @Nullable [] find(Hash address) {
    List<Hash> listed = segments;
    return listed.isEmpty() ? null : store.find(listed, address);
  }

  /** Moves the tables' finished records here, if they fill a segment. */
  void takeFrom(List<Table<?>> tables, int segmentRows) {
    int count = tables.stream().mapToInt(Table::finishedCount).sum() / segmentRows;
    if (count == 0) {
      return;
    }
    List<ColdStore.Row> rows = new ArrayList<>();
    tables.forEach(table -> rows.addAll(table.finishedRows()));
    rows.sort(Comparator.comparing(ColdStore.Row::address));
    for (long i = 0; i < count; i++) {
      int from = (int) (i * rows.size() / count);
      int to = (int) ((i + 1) * rows.size() / count);
      Hash added = store.add(segments, rows.subList(from, to));
      segments = Stream.concat(segments.stream(), Stream.of(added)).toList();
    }
    // Only now, so that a look-up on another thread finds each in one place or the other.
    tables.forEach(Table::dropFinished);
  }

  /** Those that are here now. The stream reads one segment at a time. */
  Supplier<Stream<ColdStore.Row>> concerning(@Nullable IntSet accounts) {
    List<Hash> listed = segments;
    return () ->
        IntStream.range(0, listed.size())
            .boxed()
            .flatMap(number -> store.latestIn(listed, number, accounts).stream());
  }
}
