package org.keelrow.ledger.cold;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.ratis.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.raft.Background;
import org.keelrow.ledger.raft.Reads;
import org.keelrow.ledger.wire.ArchiveQuery;
import org.keelrow.net.Problem;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.ledger.ColdStore;
import org.keelrow.protocol.rules.Refusal;
import org.rocksdb.RocksDBException;

/**
 * The {@link ColdStore} in a folder. A read that meets a damaged file or index waits until that has
 * been replaced, and so never gives a wrong answer.
 */
public final class DiskColdStore implements ColdStore, AutoCloseable {
  /** With so many segments unwritten, the ledger waits for its disk. */
  private static final int MOST_UNWRITTEN = 8;

  /** From so many rows on, a segment is read whole. */
  private static final int MANY_ROWS = 2000;

  private static final int SCRUBBED_BYTES_A_MS = 8 << 10;
  private static final int LEAST_ROUND_MS = 5000;

  private record Unwritten(Segment segment, List<Row> rows, CompletableFuture<Void> written) {}

  private interface Query<T> {
    T of(SegmentIndex index) throws RocksDBException;
  }

  private interface Read<T> {
    T get() throws IOException;
  }

  private final SegmentFiles files;
  private final SegmentWriter writer;

  // Anyone can ask for an export, so replicas must not wait behind those.
  private final ExecutorService forReplicas = thread("cold-replicas");
  private final ExecutorService forExports = thread("cold-exports");

  /** The newest first. One leaves only after the index has it. */
  private final Deque<Unwritten> unwritten = new ConcurrentLinkedDeque<>();

  private volatile CompletableFuture<Void> opened = CompletableFuture.completedFuture(null);
  private volatile List<Hash> listed = List.of();
  private int scrubbed;

  /** It touches no file until the ledger has a segment. */
  public DiskColdStore(Path folder, Supplier<List<SegmentSource>> others) {
    this.files = new SegmentFiles(folder);
    this.writer = new SegmentWriter(files, others);
  }

  private static ExecutorService thread(String name) {
    return Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name(name).factory());
  }

  @Override
  public Hash add(List<Hash> segments, List<Row> rows) {
    Unwritten oldest = unwritten.peekLast();
    if (oldest != null && unwritten.size() >= MOST_UNWRITTEN) {
      await(oldest.written);
    }
    byte[] file = Segment.encode(rows);
    var segment = new Segment(segments.size(), Hash.of(file));
    var added = new Unwritten(segment, rows, writer.add(segment, file));
    unwritten.addFirst(added);
    var _ = added.written.thenRun(() -> unwritten.removeIf(each -> each.segment.equals(segment)));
    listed = Stream.concat(segments.stream(), Stream.of(segment.hash())).toList();
    return segment.hash();
  }

  /** It does not wait, since the others may be waiting for this replica's segments too. */
  @Override
  public void open(List<Hash> segments) {
    opened = writer.open(segments);
    listed = segments;
  }

  /** Whether it has every segment that it was opened with. */
  public boolean isOpen() {
    return opened.state() == Future.State.SUCCESS;
  }

  /** Waits until it has every segment that it was opened with. */
  public void awaitOpen() {
    await(opened);
  }

  @Override
  public byte @Nullable [] find(List<Hash> segments, Hash address) {
    awaitOpen();
    for (Unwritten each : unwritten) {
      if (Segment.withId(segments, each.segment.id()) != null) {
        var wanted = new Row(address, new int[0], new byte[0]);
        int at = Collections.binarySearch(each.rows, wanted, Comparator.comparing(Row::address));
        if (at >= 0) {
          return each.rows.get(at).value();
        }
      }
    }
    Found found = writer.index() == null ? null : locate(segments, address);
    return found == null ? null : found.row.value();
  }

  private record Found(Segment segment, Row row) {}

  private @Nullable Found locate(List<Hash> segments, Hash address) {
    for (SegmentIndex.Place place : ask(index -> index.placesOf(segments, address))) {
      Hash segment = place.segment().hash();
      Row row =
          read(
                  segment,
                  () ->
                      files.readRows(
                          segment, each -> each.address().w0() == address.w0(), place.offset()))
              .getFirst();
      if (row.address().equals(address)) {
        return new Found(place.segment(), row);
      }
    }
    return null;
  }

  @Override
  public List<Row> latestIn(List<Hash> segments, int number, @Nullable IntSet accounts) {
    awaitOpen();
    for (Unwritten each : unwritten) {
      if (each.segment.number() < segments.size()) {
        await(each.written);
      }
    }
    Segment segment = Segment.of(segments, number);
    IntSet doubtful = ask(index -> index.mayBeReplaced(segment));
    List<Row> rows = new ArrayList<>();
    visit(
        segment,
        accounts,
        (row, offset) -> {
          if (row.concerns(accounts)
              && (!doubtful.contains(offset)
                  || requireNonNull(locate(segments, row.address())).segment.equals(segment))) {
            rows.add(row);
          }
        });
    return rows;
  }

  /** Visits at least the rows that concern these accounts. */
  private void visit(Segment segment, @Nullable IntSet accounts, Segment.Visitor visitor) {
    Hash name = segment.hash();
    int[] offsets = accounts == null ? null : ask(index -> index.offsetsOf(segment, accounts));
    if (offsets == null || offsets.length >= MANY_ROWS) {
      Segment.visit(read(name, () -> files.readWhole(name, Reads.CACHED)), visitor);
    } else if (offsets.length > 0) {
      List<Row> rows =
          read(name, () -> files.readRows(name, row -> row.concerns(accounts), offsets));
      for (int i = 0; i < offsets.length; i++) {
        visitor.visit(rows.get(i), offsets[i]);
      }
    }
  }

  private <T> T ask(Query<T> query) {
    while (true) {
      SegmentIndex index = requireNonNull(writer.index());
      try {
        return query.of(index);
      } catch (RocksDBException e) {
        await(writer.replace(index, e));
      }
    }
  }

  private <T> T read(Hash segment, Read<T> read) {
    while (true) {
      try {
        return read.get();
      } catch (IOException e) {
        await(writer.repair(segment));
      }
    }
  }

  private static void await(CompletableFuture<Void> job) {
    try {
      job.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("the replica is closed");
    } catch (ExecutionException e) {
      throw new IllegalStateException(requireNonNull(e.getCause()).getMessage(), e);
    }
  }

  /** Returns once every segment so far is on disk, so that the log may be purged. */
  public void sync() throws IOException {
    IOUtils.getFromFuture(writer.drain(), () -> "writing finished records");
  }

  /** Keeps a segment's file that comes from elsewhere, before {@link #open} lists it. */
  public void receive(Hash segment, byte[] file) {
    try {
      files.write(segment, file);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + files.folder() + ": " + e.getMessage(), e);
    }
  }

  /** Gives a piece from this disk alone. It refuses with {@code OVERLOADED} if it cannot. */
  public CompletableFuture<byte[]> piece(ArchiveQuery.Finished wanted, boolean forReplica) {
    return Background.call(
        forReplica ? forReplicas : forExports,
        () -> {
          try {
            if (wanted.offset() == 0) {
              var _ = files.readWhole(wanted.segment(), Reads.CACHED);
            }
            return files.readPiece(wanted.segment(), wanted.offset(), SegmentSource.PIECE_BYTES);
          } catch (IOException e) {
            throw Refusal.OVERLOADED.because("this replica has no whole copy of that segment");
          }
        });
  }

  /** Checks the next file below the page cache, and pauses so as to read 8 MiB a second. */
  public void scrubNext() throws InterruptedException {
    List<Hash> segments = listed;
    long pauseMs = 250;
    if (!segments.isEmpty() && opened.isDone() && writer.lacking() == null) {
      scrubbed = (scrubbed + 1) % segments.size();
      Hash segment = segments.get(scrubbed);
      try {
        int bytes = files.readWhole(segment, Reads.FROM_DISK).length;
        pauseMs = Math.max(bytes / SCRUBBED_BYTES_A_MS, LEAST_ROUND_MS / segments.size());
      } catch (IOException e) {
        var _ = writer.rewrite(segment);
      }
    }
    Thread.sleep(pauseMs);
  }

  public @Nullable Problem problem() {
    Hash lacking = writer.lacking();
    return lacking == null
        ? null
        : Problem.waitingFor("mending", "another replica's copy of " + files.path(lacking));
  }

  /** Throws once a write has failed. */
  public void checkHealth() {
    writer.checkHealth();
  }

  /** Ends every wait for another replica, so that the log can be closed before this is. */
  public void stopCopying() {
    writer.stopCopying();
  }

  @Override
  public void close() {
    forReplicas.shutdownNow();
    forExports.shutdownNow();
    writer.close();
  }
}
