package org.keelrow.node.store;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;

/**
 * Saved records, the newest of them still on the heap. Most records are rewritten several times
 * within moments, and this way RocksDB sees only the last value.
 */
public final class WriteBehindStore implements Store, AutoCloseable {
  private static final long FLUSH_BYTES = 8 << 20;
  private static final long FULL_BYTES = 48 << 20;
  private static final long ENTRY_OVERHEAD_BYTES = 128;

  private final RocksCache disk;

  /** An update reads a contract at each end. */
  private final HotRecords contracts;

  /** Those reads need the contract's terms too, which are written only once. */
  private final HotRecords terms;

  /** A lease that has been read is soon written, and sealing then needs its old value. */
  private final HotRecords leases;

  private final KeyFilter keys;
  private final Duration interval;
  private final Thread flusher;
  private volatile Layers layers = new Layers(new Layer(), new Layer());
  private volatile boolean closed;

  /** Until the first save, the keepers may still be filling the disk directly. */
  private volatile boolean restored;

  /** Writes go to {@code newer} while {@code older} is being copied to the disk. */
  private record Layers(Layer newer, Layer older) {}

  private static final class Layer {
    // By account, so that a scan looks through only its own party's writes.
    final Map<Integer, Map<Blob, Write>> writes = new ConcurrentHashMap<>();
    final AtomicLong bytes = new AtomicLong();
    byte @Nullable [] watermark;

    @Nullable Write find(Integer account, Blob key) {
      Map<Blob, Write> ofAccount = writes.get(account);
      return ofAccount == null ? null : ofAccount.get(key);
    }
  }

  /**
   * @param interval how long a write may stay on the heap
   * @param hotBytes how much of the heap may hold contracts' records for longer; leases get an
   *     eighth as much
   */
  public WriteBehindStore(RocksCache disk, Duration interval, long hotBytes) {
    this.disk = disk;
    this.contracts = new HotRecords(Records.Kind.CONTRACT, hotBytes - hotBytes / 3);
    this.terms = new HotRecords(Records.Kind.TERMS, hotBytes / 3);
    this.leases = new HotRecords(Records.Kind.LEASE, hotBytes / 8);
    this.keys = new KeyFilter(disk, KeyFilter.SMALLEST);
    this.interval = interval;
    this.flusher = Thread.ofPlatform().name("store").daemon().unstarted(this::run);
    flusher.start();
  }

  /** Takes writes that are saved, in the order of the log, with the watermark that covers them. */
  public synchronized void put(List<Write> writes, byte[] watermark) {
    restored = true;
    Layer layer = layers.newer;
    long grown = 0;
    for (Write write : writes) {
      Write replaced =
          layer
              .writes
              .computeIfAbsent(Records.account(write.key()), _ -> new ConcurrentHashMap<>())
              .put(new Blob(write.key()), write);
      grown += size(write) - (replaced == null ? 0 : size(replaced));
    }
    layer.watermark = watermark;
    if (layer.bytes.addAndGet(grown) > FLUSH_BYTES) {
      LockSupport.unpark(flusher);
    }
  }

  /** Whether the disk has fallen so far behind that the node must hold back new work. */
  public boolean isFull() {
    return layers.newer.bytes.get() > FULL_BYTES;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    Layers now = layers;
    Integer account = Records.account(key);
    Blob wrapped = new Blob(key);
    Write write = now.newer.find(account, wrapped);
    if (write == null) {
      write = now.older.find(account, wrapped);
    }
    if (write != null) {
      return write.value();
    }
    byte[] value = contracts.find(key);
    value = value != null ? value : terms.find(key);
    value = value != null ? value : leases.find(key);
    return value != null || keys.isAbsent(key) ? value : readDisk(key, now);
  }

  @Override
  public void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {
    Merge merge = new Merge(recent(prefix, from), visitor);
    disk.scan(prefix, from, merge::visitStored);
    merge.visitRecentUpTo(null);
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
      terms.offer(key, value, () -> layers.equals(searched));
      leases.offer(key, value, () -> layers.equals(searched));
    }
    return value;
  }

  private NavigableMap<byte[], Write> recent(byte[] prefix, byte[] from) {
    NavigableMap<byte[], Write> found = new TreeMap<>(Arrays::compareUnsigned);
    Layers now = layers;
    for (Layer layer : List.of(now.older, now.newer)) {
      var accounts =
          prefix.length < Integer.BYTES
              ? layer.writes.values()
              : List.of(layer.writes.getOrDefault(ByteBuffer.wrap(prefix).getInt(), Map.of()));
      for (Map<Blob, Write> ofAccount : accounts) {
        for (Write write : ofAccount.values()) {
          byte[] key = write.key();
          if (key.length >= prefix.length
              && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length)
              && Arrays.compareUnsigned(key, from) >= 0) {
            found.put(key, write);
          }
        }
      }
    }
    return found;
  }

  /** Visits stored records and recent writes in one order, the recent ones taking precedence. */
  private static final class Merge {
    private final NavigableMap<byte[], Write> recent;
    private final BiPredicate<byte[], byte[]> visitor;
    private boolean wanted = true;

    Merge(NavigableMap<byte[], Write> recent, BiPredicate<byte[], byte[]> visitor) {
      this.recent = recent;
      this.visitor = visitor;
    }

    boolean visitStored(byte[] key, byte[] value) {
      boolean replaced = recent.containsKey(key);
      visitRecentUpTo(key);
      wanted = wanted && (replaced || visitor.test(key, value));
      return wanted;
    }

    void visitRecentUpTo(byte @Nullable [] last) {
      while (wanted
          && !recent.isEmpty()
          && (last == null || Arrays.compareUnsigned(recent.firstKey(), last) <= 0)) {
        Write write = recent.pollFirstEntry().getValue();
        wanted = write.value() == null || visitor.test(write.key(), write.value());
      }
    }
  }

  private void run() {
    while (!closed) {
      LockSupport.parkNanos(interval.toNanos());
      flush();
    }
    flush();
  }

  private void flush() {
    Layer older;
    synchronized (this) {
      older = layers.newer;
      if (older.watermark == null) {
        return;
      }
      layers = new Layers(new Layer(), older);
    }
    List<Write> writes = new ArrayList<>();
    older.writes.values().forEach(ofAccount -> writes.addAll(ofAccount.values()));
    writes.sort(Comparator.comparing(Write::key, Arrays::compareUnsigned)); // Cheaper to insert.
    disk.apply(writes, older.watermark);
    writes.forEach(contracts::put);
    writes.forEach(terms::put);
    writes.forEach(leases::put);
    keys.onWritten(writes);
    synchronized (this) {
      layers = new Layers(layers.newer, new Layer());
    }
  }

  private static long size(Write write) {
    return ENTRY_OVERHEAD_BYTES + (write.value() == null ? 0 : write.value().length);
  }
}
