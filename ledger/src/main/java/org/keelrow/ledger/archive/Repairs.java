package org.keelrow.ledger.archive;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.raft.Reads;
import org.keelrow.ledger.wire.RecordFrames;
import org.keelrow.net.Problem;
import org.keelrow.net.Warnings;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.Out;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this replica's archive whole. One thread fills it as fast as it can, from where it was last
 * known to be whole. Another reads all of it from the disk itself, slowly and without end.
 */
final class Repairs {
  private static final Logger LOG = LoggerFactory.getLogger(Repairs.class);
  private static final Duration PAUSE = Duration.ofSeconds(3);

  /** A review looks at every segment, so those of a long archive are further apart. */
  private static final Duration REVIEW_PAUSE_A_SEGMENT = Duration.ofMillis(20);

  private static final int SCRUBBED_BYTES_A_SECOND = 8 << 20;

  private final StreamFiles stream;
  private final StreamWriter writer;
  private final StateFiles states;
  private final Copies copies;
  private final Retention retention;
  private final LongSupplier agreed;
  private final BooleanSupplier hasRoom;
  private final Mark wholeFrom;
  private final Mark wholeTo;
  private final Mark scrubbed;
  private final Warnings warnings = new Warnings(LOG);

  /** Where the kept part of the stream starts, or -1 until that is known. */
  private volatile long start = -1;

  private volatile boolean filling;

  /** Whether the scrubber has yet to get past damage that it has found. */
  private volatile boolean mending;

  /** Where the latest gap that a snapshot left ends. Guarded by this. */
  private long gapEnd;

  private volatile boolean lastCopy;
  private volatile boolean checked;
  private volatile @Nullable String lost;
  private volatile long lostNanos;
  private long reviewDueNanos = System.nanoTime();
  private long unpacedBytes;

  Repairs(
      Path folder,
      StreamFiles stream,
      StreamWriter writer,
      StateFiles states,
      Copies copies,
      Retention retention,
      LongSupplier agreed,
      BooleanSupplier hasRoom) {
    this.hasRoom = hasRoom;
    this.stream = stream;
    this.writer = writer;
    this.states = states;
    this.copies = copies;
    this.retention = retention;
    this.agreed = agreed;
    this.wholeFrom = new Mark(folder.resolve("whole-from"));
    this.wholeTo = new Mark(folder.resolve("whole-to"));
    this.scrubbed = new Mark(folder.resolve("scrubbed"));
  }

  /** Whether it has found, since it started, that it has all that the others can give it. */
  boolean isWhole() {
    return checked && !isFilling();
  }

  boolean isFilling() {
    return filling || mending;
  }

  /**
   * Notes at once whether a snapshot has left a gap, so that the replica is never ready with one.
   */
  synchronized void onSnapshot(Recording.Tip tip) {
    if (LongStream.of(wholeTo.read(0), tip.block().offset())
        .anyMatch(at -> at < tip.length() && !stream.hasRecordAt(at))) {
      filling = true;
      gapEnd = tip.length();
    }
  }

  /**
   * An operator goes on to the next disk once this replica is ready, so the first two prevent that.
   */
  @Nullable Problem problem() {
    if (isFilling()) {
      return Problem.waitingFor(
          "archive_filling",
          hasRoom.getAsBoolean()
              ? "a copy of part of its archive from the others"
              : "room on its disk to copy part of its archive from the others");
    }
    if (lastCopy) {
      return Problem.waitingFor(
          Archive.LAST_COPY,
          "another replica to copy its archive, which is the only whole one within reach");
    }
    String what = lost;
    return what == null
        ? null
        : Problem.warning(
            "archive_damaged",
            "lacks "
                + what
                + ", and no other replica has given it a copy. Restore it from a backup");
  }

  void countCopies() throws InterruptedException {
    Thread.sleep(PAUSE.dividedBy(3));
    lastCopy = copies.othersAreFilling();
  }

  void fillNext(LongFunction<Duration> ageOfBlock) throws InterruptedException {
    Thread.sleep(start < 0 ? PAUSE.dividedBy(10) : PAUSE);
    long end = agreed.getAsLong();
    try {
      if (end > 0) {
        writer.flush();
        review(end, ageOfBlock);
        fill(Math.max(start, wholeTo.read(0)), end);
      }
    } catch (IOException e) {
      warnings.warn("Cannot fill the archive yet: {}", e.getMessage());
    }
  }

  private void review(long end, LongFunction<Duration> ageOfBlock) throws IOException {
    if (System.nanoTime() - reviewDueNanos < 0) {
      return;
    }
    long from = retention.review(end, ageOfBlock);
    // Blocks that were deleted for their age go with their state.
    if (retention.first() instanceof SavedState first
        && first.offset() > 0
        && stream.hasRecordAt(0)) {
      noteLost(0, "the first state");
    }
    if (from < wholeFrom.read(Long.MAX_VALUE)) {
      wholeTo.write(from, true);
    }
    wholeFrom.write(from, false);
    start = from;
    reviewDueNanos = System.nanoTime() + REVIEW_PAUSE_A_SEGMENT.toNanos() * stream.segmentOf(end);
  }

  private void fill(long from, long end) throws IOException {
    long at = from;
    while (at < end && !Thread.currentThread().isInterrupted()) {
      long whole = RecordFrames.size(copies.readOwn(at, Copies.PAGE_BYTES));
      if (whole == 0) {
        filling = true;

        at = mend(at, end);
        wholeTo.write(at, false);
      }
      at += whole;
    }
    // Until a snapshot syncs the rest, the log has it too.
    if (stream.segmentOf(at) > stream.segmentOf(from)) {
      writer.sync();
      wholeTo.write(at, false);
    }
    // A silent replica may have older history.
    if (at >= end && retention.first() != null) {
      noteWholeTo(end);
    }
  }

  private synchronized void noteWholeTo(long end) {
    checked = true;
    if (filling && end >= gapEnd) {
      filling = false;
      LOG.info("It has copied all that the others have of its archive");
    }
  }

  /** Writes the records at an offset again, and returns the offset of a later one. */
  private long mend(long offset, long end) throws IOException {
    requireRoom();
    Out bytes = new Out();
    try {
      for (Blob record : copies.read(offset, Copies.PAGE_BYTES)) {
        bytes.raw(RecordFrames.frame(offset + bytes.size(), record.bytes()));
      }
    } catch (Copies.Missing missing) {
      if (!missing.everywhere) {
        throw missing;
      }
      noteLost(offset, "part of the blocks");
      return nextState(offset, end);
    }
    if (!retention.hasExpired(offset)) {
      stream.write(offset, bytes.toBytes());
      writer.sync();
    }
    return offset + bytes.size();
  }

  private void requireRoom() throws IOException {
    if (!hasRoom.getAsBoolean()) {
      throw new IOException("the rest of its disk is kept for new blocks");
    }
  }

  /** Past a record that is lost, only a state says where another begins. */
  private long nextState(long offset, long end) {
    for (long segment = stream.segmentOf(offset); segment <= stream.segmentOf(end); segment++) {
      SavedState state = states.in(segment);
      if (state != null && state.offset() > offset) {
        return state.offset();
      }
    }
    return end;
  }

  private void noteLost(long offset, String what) {
    if (!retention.hasExpired(offset)) {
      lostNanos = System.nanoTime();
      lost = what + " in segment " + stream.segmentOf(offset) + " of its archive";
      warnings.warn("No other replica has given it {}", lost);
    }
  }

  /** Reads on to the end of the archive, from where the last run of this process had come to. */
  void scrubNext() throws InterruptedException {
    Thread.sleep(PAUSE);
    long began = System.nanoTime();
    long first = start;
    long end = agreed.getAsLong();
    if (first < 0 || filling) {
      return;
    }
    try {
      writer.flush();
      long from = Math.max(first, scrubbed.read(0));
      long at = from;
      for (long segment = stream.segmentOf(at); segment <= stream.segmentOf(end); segment++) {
        scrubState(segment);
        while (at < end && stream.segmentOf(at) == segment) {
          at = Math.max(scrubSegment(at, end), start);
          scrubbed.write(at, false);
        }
      }
      scrubbed.write(0, false);
      mending = false;
      if (from == first && lostNanos - began < 0) {
        lost = null;
      }
    } catch (IOException e) {
      warnings.warn("Cannot mend the archive yet: {}", e.getMessage());
    }
  }

  /** Stops at the end of the segment, or after mending something. */
  private long scrubSegment(long from, long end) throws IOException, InterruptedException {
    long at = from;
    try (InputStream in = stream.open(from, Reads.FROM_DISK)) {
      while (at < end && stream.segmentOf(at) == stream.segmentOf(from)) {
        at += paced(RecordFrames.read(in, at));
      }
      mending = false;
      return at;
    } catch (IOException damage) {
      Thread.sleep(0); // An interrupt also fails a read.
      warnings.warn(
          "Mending segment {} of the archive: {}", stream.segmentOf(at), damage.toString());
      noteDamage();
      return mend(at, end);
    }
  }

  private void scrubState(long segment) throws IOException, InterruptedException {
    SavedState state = states.in(segment);
    if (state == null) {
      return;
    }
    try (InputStream in = states.open(segment, Reads.FROM_DISK)) {
      for (long at = 0; at < state.bytes(); ) {
        at += paced(RecordFrames.read(in, at));
      }
    } catch (IOException damage) {
      Thread.sleep(0);
      warnings.warn(
          "Mending the state in segment {} of the archive: {}", segment, damage.toString());
      noteDamage();
      requireRoom();
      if (!retention.hasExpired(state.offset()) && !copies.copyState(segment)) {
        noteLost(state.offset(), "the state");
      }
    }
  }

  /** What no replica has is met in every round, and has its own problem. */
  private void noteDamage() {
    mending = lost == null;
  }

  /** Returns the record's size. */
  private int paced(byte[] record) throws InterruptedException {
    unpacedBytes += RecordFrames.size(record);
    if (unpacedBytes >= Copies.PAGE_BYTES) {
      Thread.sleep(1000 * unpacedBytes / SCRUBBED_BYTES_A_SECOND);
      unpacedBytes = 0;
    }
    return RecordFrames.size(record);
  }
}
