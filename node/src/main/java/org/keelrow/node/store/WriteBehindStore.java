package org.keelrow.node.store;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.seal.Digested;
import org.keelrow.keeper.seal.Sealer;
import org.keelrow.keeper.seal.StateDigest;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;

/**
 * Saved records, the newest of them still on the heap. Most records are rewritten several times
 * within moments, and this way RocksDB sees only the last value.
 */
public final class WriteBehindStore implements Store, AutoCloseable {
  private static final long FLUSH_BYTES = 8 << 20;
  private static final long FULL_BYTES = 48 << 20;
  private static final RecentWrites NONE = new RecentWrites(0);

  private final RocksCache disk;
  private final HotRecords hot;
  private final KeyFilter keys;
  private final Stored stored = new Stored();
  private final WithDeltas withDeltas = new WithDeltas(stored);
  private final Duration interval;
  private final Thread flusher;
  private final Object flushing = new Object();
  private volatile Layers layers = new Layers(new RecentWrites(0), NONE);
  private byte @Nullable [] newerWatermark; // Guarded by this.
  private volatile boolean closed;

  /** Until the first save, the keepers may still be filling the disk directly. */
  private volatile boolean restored;

  /** Writes go to {@code newer} while {@code older} is being copied to the disk. */
  private record Layers(RecentWrites newer, RecentWrites older) {
    @Nullable Digested find(byte[] key) {
      Blob wrapped = new Blob(key);
      Digested found = newer.find(wrapped);
      return found != null ? found : older.find(wrapped);
    }
  }

  /**
   * @param interval how long a write may stay on the heap
   * @param hotBytes how much of the heap may hold records for longer
   */
  public WriteBehindStore(RocksCache disk, Duration interval, long hotBytes) {
    this.disk = disk;
    this.hot = new HotRecords(hotBytes);
    this.keys = new KeyFilter(disk, hotBytes / 32);
    this.interval = interval;
    this.flusher = Thread.ofPlatform().name("store").daemon().unstarted(this::run);
    flusher.start();
  }

  /** The records as the keepers hold them, with no {@link Deltas} applied. */
  public Sealer.Remembering stored() {
    return stored;
  }

  /** Takes what is saved, in the order of the log, with the watermark that covers it. */
  public synchronized void put(
      List<Digested> writes, List<Deltas.Change> changes, byte[] watermark) {
    restored = true;
    layers.newer.add(writes);
    withDeltas.onSaved(changes);
    newerWatermark = watermark;
    if (layers.newer.bytes() > FLUSH_BYTES) {
      LockSupport.unpark(flusher);
    }
  }

  /** Returns once the disk shows all that it was given before. */
  public void writeThrough() {
    flush();
  }

  /** Returns once the disk is known to have the records of its digest, and otherwise throws. */
  public void requireWhole() {
    synchronized (flushing) {
      disk.requireWhole();
    }
  }

  /** Whether the disk has fallen so far behind that the node must hold back new work. */
  public boolean isFull() {
    return layers.newer.bytes() > FULL_BYTES;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return withDeltas.get(key);
  }

  @Override
  public void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {
    withDeltas.scan(prefix, from, visitor);
  }

  /** Copies what is on the heap to the disk and stops. */
  @Override
  public void close() throws InterruptedException {
    closed = true;
    LockSupport.unpark(flusher);
    flusher.join();
  }

  /** A write that these layers lack reaches the disk, and then the cache, only under later ones. */
  private byte @Nullable [] readDisk(byte[] key, Layers searched) {
    boolean mayKeep = restored;
    byte[] value = disk.get(key);
    if (value != null && mayKeep) {
      hot.offer(key, value, () -> layers.equals(searched));
    }
    return value;
  }

  private void run() {
    while (!closed) {
      LockSupport.parkNanos(interval.toNanos());
      flush();
    }
    flush();
  }

  private void flush() {
    synchronized (flushing) {
      flushNewer();
    }
  }

  private void flushNewer() {
    RecentWrites older;
    byte[] watermark;
    synchronized (this) {
      watermark = newerWatermark;
      if (watermark == null) {
        return;
      }
      newerWatermark = null;
      older = layers.newer;
      layers = new Layers(new RecentWrites(older.count()), older);
    }
    List<Digested> sorted = older.all(); // Cheaper to insert.
    sorted.sort((one, other) -> Arrays.compareUnsigned(one.write().key(), other.write().key()));
    List<Write> writes = sorted.stream().map(Digested::write).toList();
    disk.apply(writes, watermark);
    hot.put(sorted);
    keys.onWritten(writes);
    synchronized (this) {
      layers = new Layers(layers.newer, NONE);
    }
  }

  private final class Stored implements Sealer.Remembering {
    @Override
    public byte @Nullable [] get(byte[] key) {
      Layers now = layers;
      Digested recent = now.find(key);
      if (recent != null) {
        return recent.write().value();
      }
      byte[] value = hot.find(key);
      return value != null || keys.isAbsent(key) ? value : readDisk(key, now);
    }

    @Override
    public StateDigest.@Nullable Member memberOf(byte[] key) {
      Digested recent = layers.find(key);
      return recent != null ? recent.member() : hot.memberOf(key);
    }

    @Override
    public void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {
      Layers now = layers;
      var merge = new MergedScan(List.of(now.newer, now.older), prefix, from, visitor);
      disk.scan(prefix, from, merge::visitStored);
      merge.visitRecentUpTo(null);
    }
  }
}
