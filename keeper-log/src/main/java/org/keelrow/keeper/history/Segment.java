package org.keelrow.keeper.history;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

/**
 * The record that makes a sealed, immutable file part of a node's history. These are numbered from
 * 1 with no gap, and keepers can read them, so the log's seal vouches for every byte of history.
 *
 * @param epoch the run that sealed it, which says under which key
 * @param last as its kind says
 */
public record Segment(SegmentName name, long epoch, Kind kind, long last) {
  private static final int FORMAT = 1;

  /** Only ever appended to. */
  public enum Kind {
    /** Nobody needs its file any more. */
    RETIRED,
    EVENTS,
    /** Its last is the time of its latest entry. */
    AUDIT,
    /** Records that are found by key. Its last is the height after which all have expired. */
    RECORDS
  }

  public static byte[] key(long number) {
    return Records.key(Records.LOG_ACCOUNT, Records.Kind.SEGMENT, number);
  }

  /** Reads the record, sealed or not. */
  public static @Nullable Segment in(byte @Nullable [] value) {
    if (value == null) {
      return null;
    }
    In in = new In(value).format(FORMAT);
    return new Segment(SegmentName.read(in), in.count(), in.choice(Kind.values()), in.count());
  }

  /** All of a log's segments, the oldest first. */
  public static List<Segment> all(LongFunction<@Nullable Segment> byNumber) {
    List<Segment> all = new ArrayList<>();
    for (Segment next; (next = byNumber.apply(all.size() + 1L)) != null; ) {
      all.add(next);
    }
    return all;
  }

  /** The files that those need, the newest first. */
  public static List<SegmentName> filesOf(List<Segment> all) {
    return all.reversed().stream().filter(one -> !one.isRetired()).map(Segment::name).toList();
  }

  public boolean isRetired() {
    return kind == Kind.RETIRED;
  }

  public Segment retired() {
    return new Segment(name, epoch, Kind.RETIRED, last);
  }

  public Write write() {
    Out out = new Out().u8(FORMAT).put(name).count(epoch).choice(kind).count(last);
    return new Write(key(name.number()), out.toBytes());
  }
}
