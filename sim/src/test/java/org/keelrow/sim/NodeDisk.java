package org.keelrow.sim;

import java.nio.file.Path;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.client.Cache;
import org.keelrow.protocol.store.Write;

/** The disk of a node that has a {@link Quorum}. It is empty at every start, the hardest case. */
final class NodeDisk implements Cache {
  Disk records = new Disk();
  private byte @Nullable [] watermark;
  private long epoch;
  private volatile byte @Nullable [] lastSave;

  @Override
  public byte @Nullable [] watermark() {
    return watermark;
  }

  /** Simulated keepers retain their whole log, so no copy replaces records. */
  @Override
  public Path spareFile() {
    return Path.of("no such folder", "copy");
  }

  @Override
  public void sync() {}

  @Override
  public void setAside(@Nullable String damage) {
    throw new AssertionError("records that were only ever restored are set aside: " + damage);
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
    lastSave = mark;
  }

  @Override
  public void noteEpoch(long next) {
    epoch = next;
  }

  @Override
  public void clear() {
    records = new Disk();
    watermark = null;
  }

  @Override
  public void apply(List<Write> writes, byte @Nullable [] next) {
    records.apply(writes);
    watermark = next == null ? watermark : next;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return records.get(key);
  }

  @Override
  public void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {
    records.scan(prefix, from, visitor);
  }
}
