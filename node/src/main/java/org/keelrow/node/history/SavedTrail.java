package org.keelrow.node.history;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.AuditEntry;
import org.keelrow.keeper.history.Segment;
import org.keelrow.net.PrivateFiles;
import org.keelrow.node.AuditTrail;
import org.keelrow.node.history.AuditSpool.Spooled;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

/**
 * The audit trail, first on the node's disk, then in numbered records of its log, then in segments.
 */
public final class SavedTrail implements AuditTrail {
  private static final int OWNER = Records.LOG_ACCOUNT;
  private static final byte[] PREFIX = Records.prefix(OWNER, Records.Kind.AUDIT);
  private static final Duration PATIENCE = Duration.ofMillis(400);
  private static final Duration PATIENCE_AT_A_STOP = Duration.ofSeconds(5);
  private static final Duration POLL = Duration.ofMillis(10);
  static final int BATCH_BYTES = 256 << 10;
  private static final int RUN_BYTES = 64 << 10;
  private static final int BATCHES_A_PAGE = 64;

  private final History history;
  private final Segments segments;
  private final List<Runnable> beforeStop = new CopyOnWriteArrayList<>();

  // Guarded by this.
  private final AuditSpool spool;
  private final Queue<Spooled> unsent;
  private final Queue<Spooled> unsaved = new ArrayDeque<>();
  private @Nullable Batch earlier;
  private boolean stopped;

  /** The last batch that was appended, or 0 until the records have been read. */
  private long last;

  /**
   * @param folder where entries are kept until they are saved
   */
  public SavedTrail(History history, Path folder) {
    this(history, new AuditSpool(folder, PrivateFiles::write));
  }

  SavedTrail(History history, AuditSpool spool) {
    this.history = history;
    this.segments = history.segments;
    this.spool = spool;
    this.unsent = new ArrayDeque<>(spool.takeLeftOver());
  }

  /** Returns once the node's disk has them, or if that is slow, once the keepers have. */
  @Override
  public void append(List<AuditEntry> entries) {
    Duration patience = spool.isWriting() ? Duration.ZERO : PATIENCE;
    List<Spooled> batches = send(entries);
    awaitDisk(patience);
    while (spool.isWriting() && !batches.stream().allMatch(this::isSaved)) {
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
  }

  private void awaitDisk(Duration most) {
    long began = System.nanoTime();
    while (spool.isWriting() && System.nanoTime() - began < most.toNanos()) {
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
  }

  private synchronized boolean isSaved(Spooled batch) {
    return maySend() && batch.isSavedIn(history.live);
  }

  private synchronized List<Spooled> send(List<AuditEntry> entries) {
    boolean sends = maySend();
    if (sends) {
      resume();
    }
    List<Spooled> batches = cut(entries).stream().map(spool::add).toList();
    unsent.addAll(batches);
    if (sends) {
      sendAll();
    }
    return batches;
  }

  @Override
  public boolean awaitSaved() {
    return awaitSaved(resume());
  }

  private boolean awaitSaved(long number) {
    long began = System.nanoTime();
    while (lastSaved() < number) {
      if (System.nanoTime() - began > PATIENCE.toNanos()) {
        return false;
      }
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
    return true;
  }

  private synchronized long lastSaved() {
    requireSending();
    while (!unsaved.isEmpty() && unsaved.element().isSavedIn(history.live)) {
      spool.remove(unsaved.remove());
    }
    return last - unsaved.size();
  }

  /** Records move only from the log to segments, so it reads the log's first, and misses none. */
  @Override
  public void scan(long from, long below, long sinceMs, Predicate<Batch> visitor) {
    resume();
    for (long next = from; next < below; ) {
      List<Batch> page = page(next);
      long firstLive =
          Math.min(below, page.isEmpty() ? Math.max(next, FIRST) : page.getFirst().number());
      if (!scanPacked(next, firstLive, sinceMs, visitor) || page.isEmpty()) {
        return;
      }
      next = firstLive;
      for (int i = 0;
          i < page.size() && page.get(i).number() == next && next < below;
          i++, next++) {
        if (!visitor.test(page.get(i))) {
          return;
        }
      }
    }
  }

  @Override
  public @Nullable Batch lastOfEarlierRuns() {
    Batch found;
    synchronized (this) {
      resume();
      found = earlier;
    }
    Refusal.NOT_READY.unless(
        found == null || awaitSaved(found.number()), "the audit trail waits for the keepers");
    return found;
  }

  @Override
  public void beforeStop(Runnable task) {
    beforeStop.add(task);
  }

  /** Comes while the log is still open. */
  public void stop() {
    beforeStop.forEach(Runnable::run);
    synchronized (this) {
      stopped = true;
    }
    awaitDisk(PATIENCE_AT_A_STOP);
  }

  /** Packs all but the last record, if they fill a segment or the oldest has waited so long. */
  void pack(long waitMs) throws IOException, InterruptedException {
    var draft = new SegmentDraft(Segment.Kind.AUDIT);
    List<Batch> gathered = new ArrayList<>();
    long bytes = 0;
    for (List<Batch> page = page(FIRST); page.size() > 1; page = page(page.getLast().number())) {
      for (Batch batch : page.subList(0, page.size() - 1)) {
        gathered.add(batch);
        bytes += sizeOf(batch);
        if (bytes >= SegmentDraft.FULL_BYTES) {
          move(draft, gathered);
          bytes = 0;
        }
      }
    }
    if (!gathered.isEmpty()
        && gathered.getFirst().latestMs() < System.currentTimeMillis() - waitMs) {
      move(draft, gathered);
    }
  }

  /** Divides entries into batches. */
  private static List<List<AuditEntry>> cut(List<AuditEntry> entries) {
    List<List<AuditEntry>> batches = new ArrayList<>();
    long room = 0;
    for (AuditEntry entry : entries) {
      if (room <= 0) {
        batches.add(new ArrayList<>());
        room = BATCH_BYTES;
      }
      batches.getLast().add(entry);
      room -= entry.getSerializedSize();
    }
    return batches;
  }

  /** The batches must have consecutive numbers. */
  static void addRun(SegmentDraft draft, List<Batch> batches) {
    long latest = batches.stream().mapToLong(Batch::latestMs).max().orElseThrow();
    draft.add(
        new Run(
            OWNER, batches.getFirst().number(), batches.getLast().number(), Math.max(0, latest)),
        out -> batches.forEach(batch -> write(out, batch)));
  }

  private void move(SegmentDraft draft, List<Batch> gathered)
      throws IOException, InterruptedException {
    List<Batch> fresh =
        gathered.stream()
            .filter(one -> !segments.holds(OWNER, one.number(), one.number()))
            .toList();
    for (int from = 0, to = 1; from < fresh.size(); from = to++) {
      for (long bytes = sizeOf(fresh.get(from));
          to < fresh.size()
              && bytes < RUN_BYTES
              && fresh.get(to).number() == fresh.get(to - 1).number() + 1; ) {
        bytes += sizeOf(fresh.get(to++));
      }
      addRun(draft, fresh.subList(from, to));
    }
    history.add(draft);
    history.log.append(
        gathered.stream().map(batch -> new Write(keyOf(batch.number()), null)).toList());
    gathered.clear();
  }

  private boolean scanPacked(long from, long below, long sinceMs, Predicate<Batch> visitor) {
    if (from < below) {
      segments.awaitAll(Segment.Kind.AUDIT, sinceMs);
    }
    for (long next = from;
        next < below && segments.runAfter(OWNER, next - 1) instanceof RunIndex.Located found;
        next = found.run().last() + 1) {
      Run run = found.run();
      if (run.latest() >= sinceMs && run.first() < below) {
        In in = segments.read(found);
        for (long number = run.first(); number <= run.last() && number < below; number++) {
          Batch batch = read(number, in);
          if (number >= next && !visitor.test(batch)) {
            return false;
          }
        }
      }
    }
    return true;
  }

  private boolean maySend() {
    return segments.isLeading() && !stopped;
  }

  private void requireSending() {
    Refusal.NOT_READY.unless(maySend(), "the node is starting or stopping");
  }

  /** Returns the number of the last batch. The first time, it sends what waited for the log. */
  private synchronized long resume() {
    requireSending();
    if (last == 0) {
      Write[] found = {null};
      history.live.scan(PREFIX, PREFIX, (key, value) -> (found[0] = new Write(key, value)) != null);
      earlier = found[0] == null ? null : batchIn(found[0]);
      last = earlier == null ? FIRST - 1 : earlier.number();
      sendAll();
    }
    return last;
  }

  private void sendAll() {
    for (Spooled next = unsent.poll(); next != null; next = unsent.poll()) {
      if (next.isSavedIn(history.live)) {
        spool.remove(next);
        continue;
      }
      var batch = new Batch(++last, next.entries());
      Out value = Records.begin(null);
      write(value, batch);
      history.log.append(List.of(new Write(keyOf(last), value.toBytes()), next.receipt()));
      unsaved.add(next);
      if (spool.isLeftOver(next)) {
        earlier = batch;
      }
    }
  }

  private List<Batch> page(long from) {
    return Records.page(history.live, PREFIX, keyOf(from), BATCHES_A_PAGE).stream()
        .map(SavedTrail::batchIn)
        .toList();
  }

  private static Batch batchIn(Write record) {
    In in = new In(Objects.requireNonNull(record.value()));
    Records.answer(in);
    return read(ByteBuffer.wrap(Records.id(record.key())).getLong(), in);
  }

  private static Batch read(long number, In in) {
    return new Batch(number, in.list(Integer.MAX_VALUE, SavedTrail::readEntry));
  }

  private static AuditEntry readEntry(In in) {
    try {
      return AuditEntry.parseFrom(in.bytes(Integer.MAX_VALUE));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a saved audit entry cannot be read", e);
    }
  }

  private static void write(Out out, Batch batch) {
    out.count(batch.entries().size());
    batch.entries().forEach(entry -> out.bytes(entry.toByteArray()));
  }

  private static long sizeOf(Batch batch) {
    return batch.entries().stream().mapToLong(AuditEntry::getSerializedSize).sum();
  }

  private static byte[] keyOf(long number) {
    return Records.key(OWNER, Records.Kind.AUDIT, number);
  }
}
