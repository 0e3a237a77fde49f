package org.keelrow.protocol.ledger;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;

/** The plainest {@link ColdStore}. */
final class HeapColdStore implements ColdStore {
  private final Map<Hash, List<Row>> byName = new HashMap<>();

  @Override
  public Hash add(List<Hash> segments, List<Row> rows) {
    Hash name = Hash.of(new Out().list(rows).toBytes());
    byName.put(name, List.copyOf(rows));
    return name;
  }

  @Override
  public void open(List<Hash> segments) {}

  @Override
  public byte @Nullable [] find(List<Hash> segments, Hash address) {
    return segments.reversed().stream()
        .flatMap(this::rowsOf)
        .filter(row -> row.address().equals(address))
        .map(Row::value)
        .findFirst()
        .orElse(null);
  }

  @Override
  public List<Row> latestIn(List<Hash> segments, int number, @Nullable IntSet accounts) {
    List<Hash> later = segments.subList(number + 1, segments.size());
    return rowsOf(segments.get(number))
        .filter(row -> row.concerns(accounts) && find(later, row.address()) == null)
        .toList();
  }

  boolean isEmpty() {
    return byName.isEmpty();
  }

  private Stream<Row> rowsOf(Hash segment) {
    return Objects.requireNonNull(byName.get(segment)).stream();
  }
}
