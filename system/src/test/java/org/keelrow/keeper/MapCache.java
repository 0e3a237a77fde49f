package org.keelrow.keeper;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.client.Cache;
import org.keelrow.keeper.client.LastSave;
import org.keelrow.keeper.seal.Junction;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Identity;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.store.Write;

/** A node's cache in memory. */
final class MapCache implements Cache {
  final NavigableMap<Blob, Blob> records =
      new ConcurrentSkipListMap<>(Comparator.comparing(Blob::bytes, Arrays::compareUnsigned));

  /** Apart from the parties' records, since each start adds one. */
  final NavigableMap<Blob, Blob> junctions = new ConcurrentSkipListMap<>(records.comparator());

  private final Path spareFile =
      Path.of(System.getProperty("java.io.tmpdir"), "copy-" + UUID.randomUUID());
  int fullCopies;
  volatile CompletableFuture<Boolean> noteSynced = CompletableFuture.completedFuture(true);
  private @Nullable MapCache synced;
  final List<Map<Blob, Blob>> setAside = new ArrayList<>();
  final List<byte[]> notes = Collections.synchronizedList(new ArrayList<>());
  private volatile long epoch;
  private volatile byte @Nullable [] lastSave;
  private volatile byte @Nullable [] watermark;

  /** The disk that a node has when it has just joined. */
  static MapCache ofNewLog(Identity key, List<Endpoint> keepers) {
    MapCache disk = new MapCache();
    disk.lastSave = LastSave.ofNewLog(key.fingerprint(), keepers).encode();
    return disk;
  }

  /** All its records as keepers hold them. */
  List<Write> sealed(LogKey key) {
    List<Write> all = new ArrayList<>();
    scan(
        new byte[0],
        new byte[0],
        (name, value) -> all.add(key.cipher().seal(new Write(name, value))));
    return all;
  }

  MapCache copy() {
    MapCache copy = new MapCache();
    copy.records.putAll(records);
    copy.junctions.putAll(junctions);
    copy.watermark = watermark;
    copy.lastSave = lastSave;
    return copy;
  }

  @Override
  public byte @Nullable [] watermark() {
    return watermark;
  }

  @Override
  public Path spareFile() {
    return spareFile;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    Blob value = mapOf(key).get(new Blob(key));
    return value == null ? null : value.bytes();
  }

  /** The log only ever scans all records, or its junctions. */
  @Override
  public void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {
    for (var map : prefix.length == 0 ? List.of(records, junctions) : List.of(junctions)) {
      for (Map.Entry<Blob, Blob> record : map.entrySet()) {
        if (!visitor.test(record.getKey().bytes(), record.getValue().bytes())) {
          return;
        }
      }
    }
  }

  @Override
  public void sync() {
    synced = copy();
  }

  /** Takes back all that was applied since the last sync. */
  void losePower() {
    MapCache kept = Objects.requireNonNull(synced);
    records.clear();
    records.putAll(kept.records);
    junctions.clear();
    junctions.putAll(kept.junctions);
    watermark = kept.watermark;
  }

  @Override
  public void setAside(@Nullable String damage) {
    setAside.add(Map.copyOf(records));
    records.clear();
    junctions.clear();
    watermark = null;
  }

  @Override
  public long lastEpoch() {
    return epoch;
  }

  @Override
  public byte @Nullable [] lastSave() {
    return lastSave;
  }

  @Override
  public void noteLastSave(byte[] mark) {
    noteSynced.join();
    lastSave = mark;
    notes.add(mark);
  }

  @Override
  public void noteEpoch(long next) {
    epoch = next;
  }

  @Override
  public void clear() {
    fullCopies++;
    records.clear();
    junctions.clear();
    watermark = null;
  }

  @Override
  public void apply(List<Write> writes, byte @Nullable [] watermark) {
    for (Write write : writes) {
      if (write.value() == null) {
        mapOf(write.key()).remove(new Blob(write.key()));
      } else {
        mapOf(write.key()).put(new Blob(write.key()), new Blob(write.value()));
      }
    }
    if (watermark != null) {
      this.watermark = watermark;
    }
  }

  private Map<Blob, Blob> mapOf(byte[] key) {
    return Junction.of(key) == null ? records : junctions;
  }
}
