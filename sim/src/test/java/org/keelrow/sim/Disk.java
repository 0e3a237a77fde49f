package org.keelrow.sim;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;

/** Records in memory. */
final class Disk implements Store {
  private final NavigableMap<byte[], byte[]> records = new TreeMap<>(Arrays::compareUnsigned);

  /** How many records have been looked up. */
  long reads;

  /** How many have been written or deleted. */
  long writes;

  @Nullable WarmCopy standby;

  Disk copy() {
    Disk copy = new Disk();
    copy.records.putAll(records);
    return copy;
  }

  void apply(List<Write> writes) {
    if (standby == null) {
      store(writes);
    } else {
      standby.onWrites(writes, () -> store(writes));
    }
  }

  Store uncounted() {
    return new Store() {
      @Override
      public byte @Nullable [] get(byte[] key) {
        return peek(key);
      }

      @Override
      public void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {
        Disk.this.scan(prefix, from, visitor);
      }
    };
  }

  private void store(List<Write> writes) {
    this.writes += writes.size();
    for (Write write : writes) {
      if (write.value() == null) {
        records.remove(write.key());
      } else {
        records.put(write.key(), write.value());
      }
    }
  }

  /** For checks, whose reads are not counted. */
  byte @Nullable [] peek(byte[] key) {
    return records.get(key);
  }

  List<Write> all() {
    return records.entrySet().stream().map(one -> new Write(one.getKey(), one.getValue())).toList();
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    reads++;
    return records.get(key);
  }

  @Override
  public void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {
    byte[] start = Arrays.compareUnsigned(from, prefix) > 0 ? from : prefix;
    for (Map.Entry<byte[], byte[]> record : records.tailMap(start, true).entrySet()) {
      byte[] key = record.getKey();
      if (key.length < prefix.length
          || !Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length)
          || !visitor.test(key, record.getValue())) {
        return;
      }
    }
  }
}
