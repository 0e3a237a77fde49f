package org.keelrow.ledger.archive;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.history.Attestor;
import org.keelrow.ledger.history.ChainHead;
import org.keelrow.ledger.raft.Background;
import org.keelrow.ledger.raft.Loops;
import org.keelrow.ledger.raft.Peers;
import org.keelrow.ledger.wire.ArchiveQuery;
import org.keelrow.ledger.wire.Cursor;
import org.keelrow.ledger.wire.PostingsPage;
import org.keelrow.ledger.wire.Request.AskPostings.After;
import org.keelrow.net.PlainFiles;
import org.keelrow.net.Problem;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.ledger.Image;
import org.keelrow.protocol.rules.Refusal;

/**
 * One replica's archive: builds its parts, runs their threads, and is the only way to them. It
 * shows nothing until a majority of the replicas is known to have made the same.
 */
public final class Archive implements Recording.Sink, AutoCloseable {
  /** The problem of a replica whose disk the history cannot do without. */
  public static final String LAST_COPY = "archive_last_copy";

  /** States take at most about one part in so many of the archive. */
  private static final int STREAM_BYTES_A_STATE_BYTE = 4;

  /**
   * @param keep for how long, or null for good
   * @param segmentBytes the same at every replica and every start
   * @param coldSegmentRows how many finished records leave the heap together, at every replica
   * @param spareBytes with less free on its disk, it copies no history from the others
   */
  public record Settings(
      @Nullable Duration keep,
      int segmentBytes,
      int coldSegmentRows,
      long spareBytes,
      InstantSource clock) {
    public static Settings keeping(@Nullable Integer days) {
      return new Settings(
          days == null ? null : Duration.ofDays(days),
          16 << 20,
          16_384,
          1 << 30,
          InstantSource.system());
    }
  }

  private record DueState(ChainHead head, long offset, long epochMs, Image image) {}

  private final Settings settings;
  private final Attestor attestor;
  private final StreamFiles stream;
  private final StreamWriter writer;
  private final StateFiles states;
  private final Copies copies;
  private final Retention retention;
  private final Repairs repairs;
  private final DiskThread stateWriter = new DiskThread("archive-state");
  private final Loops loops = new Loops();

  // Clients' reads may wait for other replicas, so those must never wait behind them.
  private final ExecutorService forReplicas = threads("archive-replicas", 2);
  private final ExecutorService forPostings = threads("archive-postings", 4);
  private final ExecutorService forExports = threads("archive-exports", 2);

  /** Guarded by this. */
  private final Queue<DueState> unagreedStates = new ArrayDeque<>();

  private volatile Recording.@Nullable Tip agreed;

  /** It reads nothing that grows with the archive's age. */
  public Archive(Path folder, Settings settings, Peers peers, Attestor attestor)
      throws IOException {
    var mark = new Mark(folder.resolve("agreed-to"));
    if (!Files.exists(folder)) {
      PlainFiles.createFolder(folder);
      mark.write(0, false);
    }
    this.settings = settings;
    this.attestor = attestor;
    this.stream = new StreamFiles(folder, settings.segmentBytes);
    this.writer = new StreamWriter(stream, mark);
    this.states = new StateFiles(folder);
    this.copies = new Copies(peers, stream, writer, states, this::length);
    BooleanSupplier hasRoom = () -> folder.toFile().getUsableSpace() >= settings.spareBytes;
    this.retention = new Retention(settings, stream, states, copies, hasRoom);
    this.repairs =
        new Repairs(folder, stream, writer, states, copies, retention, this::length, hasRoom);
  }

  private static ExecutorService threads(String name, int count) {
    return Executors.newFixedThreadPool(count, Thread.ofPlatform().daemon().name(name).factory());
  }

  /** Starts to fill gaps, look for damage and delete what is too old. */
  public void start(LongFunction<Duration> ageOfBlock) {
    loops.repeat("archive-fill", () -> repairs.fillNext(ageOfBlock));
    loops.repeat("archive-copies", repairs::countCopies);
    loops.repeat("archive-scrub", repairs::scrubNext);
  }

  @Override
  public void append(long offset, byte[] bytes) {
    writer.append(offset, bytes);
  }

  /** Whether a state of that size is to be kept after a block that took the stream so far. */
  public boolean isStateDue(long from, long to, long stateBytes) {
    long segments = STREAM_BYTES_A_STATE_BYTE * stateBytes / settings.segmentBytes;
    // A power of two, so that the boundaries do not move as the state grows.
    long apart = Math.max(1, 2 * Long.highestOneBit(segments));
    return stream.segmentOf(from) / apart != stream.segmentOf(to) / apart;
  }

  /** Keeps the state at the end of a block, from which the stream goes on at that offset. */
  public synchronized void keepState(ChainHead head, long offset, Image image) {
    unagreedStates.add(new DueState(head, offset, settings.clock.millis(), image));
  }

  /** A majority has the same history up to here. */
  public synchronized void agreed(Recording.Tip tip) {
    if (agreed == null || tip.length() > length()) {
      writer.agreed(tip.length());
      agreed = tip;
    }
    while (!unagreedStates.isEmpty() && unagreedStates.element().offset <= tip.length()) {
      DueState due = unagreedStates.remove();
      stateWriter.later(() -> write(due));
    }
  }

  private void write(DueState due) throws IOException {
    states.write(
        "draft",
        stream.segmentOf(due.offset),
        new Cursor(due.head.height(), due.offset),
        due.epochMs,
        records -> {
          records.accept(due.head.encode());
          due.image.write(records);
        });
  }

  /** The ledger's state is now that of a snapshot. */
  public synchronized void skipTo(Recording.Tip tip) {
    unagreedStates.clear();
    writer.skipTo(tip.length());
    repairs.onSnapshot(tip);
    agreed(tip);
  }

  /** Returns once the history up to this agreed point is on disk, so that the log may be purged. */
  public void save(Recording.Tip tip) throws IOException {
    agreed(tip);
    writer.sync();
    stateWriter.await(() -> {});
  }

  /** Null until a majority is known to have begun the history. */
  public Recording.@Nullable Tip tip() {
    return agreed;
  }

  /** The bytes of the stream so far, with any that were deleted for their age. */
  public long length() {
    Recording.Tip tip = agreed;
    return tip == null ? 0 : tip.length();
  }

  /**
   * Reads each account's postings back from the agreed cursor at its position. It refuses with
   * {@code NOT_READY} if the next is at no replica within reach.
   *
   * @param beforeArchive gives the postings of the blocks before the archive's first, oldest first
   */
  public CompletableFuture<PostingsPage> postings(
      List<After> accounts, List<Cursor> cursors, Function<After, List<Blob>> beforeArchive) {
    return Background.call(
        forPostings,
        () -> {
          writer.flush();
          return new PostingsReader(copies, retention, beforeArchive).read(accounts, cursors);
        });
  }

  public CompletableFuture<Writable> answer(ArchiveQuery query) {
    return Background.call(
        forExports,
        () -> {
          Recording.Tip tip = agreed;
          if (tip == null) {
            throw Refusal.OVERLOADED.because("this replica has yet to catch up");
          }
          writer.flush();
          return new ExportReader(tip, stream, states, copies, retention).answer(query, attestor);
        });
  }

  /** Answers the body of another replica's {@link Call#ARCHIVE}. */
  public CompletableFuture<byte[]> serve(byte[] call) {
    return Background.call(forReplicas, () -> copies.serve(call, repairs.isFilling()));
  }

  /** Whether it has copied all that the other replicas have. */
  public boolean isWhole() {
    return repairs.isWhole();
  }

  public @Nullable Problem problem() {
    return repairs.problem();
  }

  /** Throws once a write has failed. */
  public void checkHealth() {
    IOException failure = writer.failure() == null ? stateWriter.failure() : writer.failure();
    if (failure != null) {
      throw new UncheckedIOException(failure.getMessage(), failure);
    }
  }

  @Override
  public void close() {
    loops.close();
    forReplicas.shutdownNow();
    forPostings.shutdownNow();
    forExports.shutdownNow();
    stateWriter.close();
    writer.close();
  }
}
