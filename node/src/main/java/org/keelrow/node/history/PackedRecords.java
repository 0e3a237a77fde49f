package org.keelrow.node.history;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.history.Segment;
import org.keelrow.keeper.history.SegmentName;
import org.keelrow.net.PlainFiles;
import org.keelrow.node.store.RocksCache;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

/**
 * The records of the segments that are read by key, in a database of their own. It is outside the
 * log's digest, and is made again from the segments if it is lost. One thread at a time changes it.
 */
final class PackedRecords implements AutoCloseable {
  private static final byte[] MARKS = Records.prefix(Records.LOG_ACCOUNT, Records.Kind.SEGMENT);
  private static final int DELETES_A_BATCH = 10_000;

  /** A record, which is there until a height has passed. */
  record Packed(Blob key, Blob value, long expiry) implements Writable {
    Packed(Write record, long expiry) {
      this(new Blob(record.key()), new Blob(Objects.requireNonNull(record.value())), expiry);
    }

    static Packed read(In in) {
      return new Packed(
          Blob.read(in, Records.MAX_KEY), Blob.read(in, Integer.MAX_VALUE), in.count());
    }

    @Override
    public void write(Out out) {
      out.put(key).raw(stored());
    }

    private byte[] stored() {
      return new Out().put(value).count(expiry).toBytes();
    }
  }

  private final Path folder;
  private final LongSupplier height;

  /** The segments that it has taken in. Each has a mark, written in one step with its records. */
  private final Set<SegmentName> taken = ConcurrentHashMap.newKeySet();

  /** Null until there is anything to hold, since a database has a cost even when it is empty. */
  private volatile @Nullable RocksCache database;

  PackedRecords(Path folder, LongSupplier height) {
    this.folder = folder;
    this.height = height;
    if (Files.exists(folder)) {
      opened().scan(MARKS, MARKS, (_, value) -> taken.add(In.decode(value, SegmentName::read)));
    }
  }

  boolean has(Segment segment) {
    return taken.contains(segment.name());
  }

  /** Whether it holds nothing of another log, or of a part of this one that was given up. */
  boolean isOf(List<Segment> listed) {
    return listed.stream().filter(this::has).count() == taken.size();
  }

  /** A later segment's value of a key replaces an earlier one's, so those must be taken again. */
  void take(SegmentName name, List<Packed> records) {
    List<Write> writes = unmark(other -> other.number() >= name.number());
    records.forEach(packed -> writes.add(new Write(packed.key.bytes(), packed.stored())));
    writes.add(new Write(Segment.key(name.number()), name.encode()));
    opened().apply(writes, null);
    taken.add(name);
  }

  void clear() {
    taken.clear();
    opened().clear();
  }

  /** Deletes what these segments held, which has all expired. */
  void purge(List<SegmentName> retired) {
    RocksCache open = opened();
    List<Write> deletes = new ArrayList<>();
    open.scan(
        new byte[0],
        new byte[0],
        (key, value) -> {
          if (!Records.listsASegment(key) && unexpired(value) == null) {
            deletes.add(new Write(key, null));
          }
          if (deletes.size() == DELETES_A_BATCH) {
            open.apply(deletes, null);
            deletes.clear();
          }
          return !Thread.currentThread().isInterrupted();
        });
    deletes.addAll(unmark(retired::contains));
    open.apply(deletes, null);
  }

  byte @Nullable [] get(byte[] key) {
    RocksCache open = database;
    byte[] stored = open == null ? null : open.get(key);
    return stored == null ? null : unexpired(stored);
  }

  void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {
    RocksCache open = database;
    if (open != null) {
      open.scan(
          prefix,
          from,
          (key, stored) ->
              !(unexpired(stored) instanceof byte[] value) || visitor.test(key, value));
    }
  }

  @Override
  public void close() {
    RocksCache open = database;
    if (open != null) {
      open.close();
    }
  }

  private List<Write> unmark(Predicate<SegmentName> which) {
    List<Write> deletes = new ArrayList<>();
    for (SegmentName name : taken.stream().filter(which).toList()) {
      taken.remove(name);
      deletes.add(new Write(Segment.key(name.number()), null));
    }
    return deletes;
  }

  private byte @Nullable [] unexpired(byte[] stored) {
    In in = new In(stored);
    byte[] value = in.bytes(Integer.MAX_VALUE);
    return height.getAsLong() > in.count() ? null : value;
  }

  private RocksCache opened() {
    RocksCache open = database;
    if (open == null) {
      open = new RocksCache(folder);
      database = open;
      Path setAside = open.damage().aside().folder();
      if (Files.exists(setAside)) {
        PlainFiles.deleteTree(setAside);
      }
    }
    return open;
  }
}
