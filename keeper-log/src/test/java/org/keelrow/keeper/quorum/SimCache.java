package org.keelrow.keeper.quorum;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.client.Cache;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.store.Write;

/** A node's disk. A crash keeps some of what was not synced, in order. */
final class SimCache implements Cache {
  /** The disk at one moment. Its map is never changed. */
  record Image(
      NavigableMap<byte[], byte[]> records,
      @Nullable Blob watermark,
      long epoch,
      @Nullable Blob note) {
    static final Image EMPTY = new Image(new TreeMap<>(Arrays::compareUnsigned), null, 0, null);

    Image withNote(@Nullable Blob other) {
      return new Image(records, watermark, epoch, other);
    }

    Image withoutARecord() {
      NavigableMap<byte[], byte[]> fewer = new TreeMap<>(records);
      fewer.pollFirstEntry();
      return new Image(fewer, watermark, epoch, note);
    }
  }

  private final List<Image> sinceSync = new ArrayList<>();
  private @Nullable Blob note;

  SimCache(Image image) {
    sinceSync.add(image);
    note = image.note;
  }

  Image now() {
    return sinceSync.getLast().withNote(note);
  }

  Image torn(SimClock clock) {
    return clock.oneOf(sinceSync).withNote(note);
  }

  @Override
  public void apply(List<Write> writes, byte @Nullable [] watermark) {
    NavigableMap<byte[], byte[]> records = new TreeMap<>(now().records);
    writes.forEach(write -> records.compute(write.key(), (_, _) -> write.value()));
    sinceSync.add(
        new Image(
            records, watermark == null ? now().watermark : new Blob(watermark), lastEpoch(), null));
  }

  @Override
  public void clear() {
    sinceSync.add(new Image(Image.EMPTY.records, null, lastEpoch(), null));
  }

  @Override
  public void setAside(@Nullable String damage) {
    clear();
  }

  @Override
  public void sync() {
    sinceSync.subList(0, sinceSync.size() - 1).clear();
  }

  @Override
  public Staged stage() {
    SimCache copy = new SimCache(Image.EMPTY);
    return new Staged() {
      @Override
      public void add(List<Write> writes) {
        copy.apply(writes, null);
      }

      @Override
      public void replaceCache(byte[] watermark, Runnable beforeClearing) {
        beforeClearing.run();
        sinceSync.add(new Image(copy.now().records, new Blob(watermark), lastEpoch(), null));
        sync();
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public Path spareFile() {
    return Path.of("no such folder", "copy");
  }

  @Override
  public byte @Nullable [] watermark() {
    return now().watermark instanceof Blob stored ? stored.bytes() : null;
  }

  @Override
  public long lastEpoch() {
    return sinceSync.getLast().epoch;
  }

  @Override
  public void noteEpoch(long epoch) {
    sinceSync.add(new Image(now().records, now().watermark, epoch, null));
    sync();
  }

  @Override
  public byte @Nullable [] lastSave() {
    return note == null ? null : note.bytes();
  }

  @Override
  public void noteLastSave(byte[] mark) {
    note = new Blob(mark);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return now().records.get(key);
  }

  @Override
  public void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {
    var _ =
        now().records.entrySet().stream()
            .allMatch(each -> visitor.test(each.getKey(), each.getValue()));
  }
}
