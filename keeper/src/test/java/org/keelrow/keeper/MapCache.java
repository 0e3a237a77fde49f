package org.keelrow.keeper;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.client.Cache;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.store.Write;

/** A node's cache in memory. */
final class MapCache implements Cache {
  final NavigableMap<Blob, Blob> records =
      new ConcurrentSkipListMap<>(Comparator.comparing(Blob::bytes, Arrays::compareUnsigned));
  private final Path spareFile =
      Path.of(System.getProperty("java.io.tmpdir"), "copy-" + UUID.randomUUID());
  int fullCopies;
  volatile boolean acceptsUnsealed;
  final AtomicInteger askedAboutUnsealed = new AtomicInteger();
  private boolean damaged;
  final List<Map<Blob, Blob>> setAside = new ArrayList<>();
  private volatile long epoch;
  private byte @Nullable [] watermark;

  MapCache copy() {
    MapCache copy = new MapCache();
    copy.records.putAll(records);
    copy.watermark = watermark;
    return copy;
  }

  @Override
  public byte @Nullable [] watermark() {
    return watermark;
  }

  @Override
  public boolean acceptsUnsealed() {
    askedAboutUnsealed.incrementAndGet();
    return acceptsUnsealed;
  }

  @Override
  public Path spareFile() {
    return spareFile;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    Blob value = records.get(new Blob(key));
    return value == null ? null : value.bytes();
  }

  /** The log only ever scans all records. */
  @Override
  public void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {
    for (Map.Entry<Blob, Blob> record : records.entrySet()) {
      if (!visitor.test(record.getKey().bytes(), record.getValue().bytes())) {
        return;
      }
    }
  }

  @Override
  public void sync() {}

  @Override
  public void setAside(@Nullable String damage) {
    setAside.add(Map.copyOf(records));
    damaged |= damage != null;
    records.clear();
    watermark = null;
  }

  @Override
  public boolean hasDamagedRecords() {
    return damaged;
  }

  @Override
  public long lastEpoch() {
    return epoch;
  }

  @Override
  public void noteEpoch(long next) {
    epoch = next;
  }

  @Override
  public void clear() {
    fullCopies++;
    records.clear();
    watermark = null;
  }

  @Override
  public void apply(List<Write> writes, byte @Nullable [] watermark) {
    for (Write write : writes) {
      if (write.value() == null) {
        records.remove(new Blob(write.key()));
      } else {
        records.put(new Blob(write.key()), new Blob(write.value()));
      }
    }
    if (watermark != null) {
      this.watermark = watermark;
    }
  }
}
