package org.keelrow.ledger.raft;

import static java.util.Objects.requireNonNull;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/** Drives a {@link Machine} from Ratis's log and snapshots, and spots this replica's entries. */
final class Applier<R> extends BaseStateMachine {
  private static final byte FORMAT = 1;
  private static final int HEADER_BYTES = 1 + Long.BYTES + Long.BYTES;

  private static final long LEAST_BYTES_PER_SNAPSHOT = 64 << 20;

  /** An entry for the log, and the result of applying it here. Cancel the result to forget it. */
  record Awaited<R>(byte[] entry, CompletableFuture<R> result) {}

  private final Machine<R> machine;
  private final int entriesPerSnapshot;
  private final SimpleStateMachineStorage snapshots = new SimpleStateMachineStorage();

  /** New at each start, so that no entry on any disk can pass for one appended since. */
  private final long incarnation = new SecureRandom().nextLong();

  private final AtomicLong serials = new AtomicLong();
  private final Map<Long, CompletableFuture<R>> awaited = new ConcurrentHashMap<>();

  private @Nullable CompletableFuture<SingleFileSnapshotInfo> writing;

  private @Nullable ReceivedSnapshots received;
  private volatile boolean diskFailed;
  private long entriesSinceSnapshot;
  private long bytesSinceSnapshot;

  Applier(Machine<R> machine, int entriesPerSnapshot) {
    this.entriesPerSnapshot = entriesPerSnapshot;
    this.machine = machine;
  }

  Awaited<R> await(byte[] payload) {
    long serial = serials.incrementAndGet();
    var result = new CompletableFuture<R>();
    awaited.put(serial, result);
    result.whenComplete((_, _) -> awaited.remove(serial));
    ByteBuffer entry = ByteBuffer.allocate(HEADER_BYTES + payload.length);
    entry.put(FORMAT).putLong(incarnation).putLong(serial).put(payload);
    return new Awaited<>(entry.array(), result);
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto logged = transaction.getLogEntry();
    ByteBuffer entry = logged.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer();
    byte format = entry.get();
    if (format != FORMAT) {
      throw new IllegalStateException("log entry format " + format + " needs a newer release");
    }
    boolean ours = entry.getLong() == incarnation;
    long serial = entry.getLong();
    byte[] payload = new byte[entry.remaining()];
    entry.get(payload);
    R result = machine.apply(payload);
    entriesSinceSnapshot++;
    bytesSinceSnapshot += payload.length;
    updateLastAppliedTermIndex(logged.getTerm(), logged.getIndex());
    CompletableFuture<R> waiter = ours ? awaited.get(serial) : null;
    if (waiter != null) {
      waiter.complete(result);
    }
    return CompletableFuture.completedFuture(Message.EMPTY);
  }

  /**
   * Ratis calls this on the applying thread, after every entry, until it gets an index. So the file
   * is written in the background, and a large state holds up no block.
   */
  @Override
  public long takeSnapshot() throws IOException {
    if (writing == null && isSnapshotDue()) {
      entriesSinceSnapshot = 0;
      bytesSinceSnapshot = 0;
      TermIndex last = getLastAppliedTermIndex();
      File file = snapshots.getSnapshotFile(last.getTerm(), last.getIndex());
      Machine.Frozen state = machine.freeze();
      writing =
          CompletableFuture.supplyAsync(
              () -> new SingleFileSnapshotInfo(SnapshotFile.write(file, state), last),
              task -> Thread.ofPlatform().daemon().name("snapshot").start(task));
    }
    if (writing == null || !writing.isDone()) {
      return RaftLog.INVALID_LOG_INDEX;
    }
    CompletableFuture<SingleFileSnapshotInfo> written = writing;
    writing = null;
    if (written.isCompletedExceptionally()) {
      throw new IOException("cannot write a snapshot", written.exceptionNow());
    }
    return snapshots.updateLatestSnapshot(written.resultNow()).getIndex();
  }

  /** Ratis counts only entries, though one may be a hundred thousand times the size of another. */
  private boolean isSnapshotDue() {
    if (entriesSinceSnapshot >= entriesPerSnapshot) {
      return true;
    }
    if (bytesSinceSnapshot < LEAST_BYTES_PER_SNAPSHOT) {
      return false;
    }
    SingleFileSnapshotInfo latest = snapshots.getLatestSnapshot();
    return latest == null || bytesSinceSnapshot >= latest.getFile().getPath().toFile().length();
  }

  @Override
  public void close() {
    if (writing != null) {
      writing.handle((_, _) -> true).join();
    }
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId group, RaftStorage storage)
      throws IOException {
    super.initialize(server, group, storage);
    snapshots.init(storage);
    received = new ReceivedSnapshots(storage.getStorageDir());
    reinitialize();
  }

  /** After a failed write Ratis refuses every later one, but it goes on running. */
  @Override
  public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto entry) {
    if (!diskFailed) {
      diskFailed = true;
      LOG.error("Cannot write the log", cause);
    }
  }

  boolean hasDiskFailed() {
    return diskFailed;
  }

  /** Ratis calls this when it has received a snapshot, just before it puts that in place. */
  @Override
  public void pause() {
    try {
      requireNonNull(received).syncWholeAndDeleteOthers();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
      getLifeCycle().transition(LifeCycle.State.PAUSED);
    }
  }

  @Override
  public void reinitialize() throws IOException {
    getLifeCycle().startAndTransition(this::restoreLatest, IOException.class);
  }

  private void restoreLatest() throws IOException {
    requireNonNull(received).syncName();
    SingleFileSnapshotInfo latest = snapshots.loadLatestSnapshot();
    if (latest != null) {
      SnapshotFile.restore(latest.getFile(), machine);
      setLastAppliedTermIndex(latest.getTermIndex());
      awaited
          .values()
          .forEach(
              result -> result.completeExceptionally(new IOException("may be in the snapshot")));
    }
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return snapshots;
  }
}
