package org.keelrow.ledger.raft;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.crypto.Hash;

/** Drives a {@link Machine} from Ratis's log and snapshots, and spots this replica's entries. */
final class Applier<R> extends BaseStateMachine {
  /** Format 1 asks for no checkpoints, and its entries are in no running digest. */
  private static final byte FORMAT = 2;

  private static final int HEADER_BYTES = 1 + 3 * Long.BYTES;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  record Applied<R>(long index, R result) {}

  /** An entry for the log, and the result of applying it here. Cancel the result to forget it. */
  record Awaited<R>(byte[] entry, CompletableFuture<Applied<R>> result) {}

  private final Machine<R> machine;
  private final Standing standing;
  private final Membership membership;
  private final Digests digests;
  private final Eras eras;
  private final Checkpoints checkpoints;
  private final Agreement<R> agreement;
  private final LongConsumer onCommitted;

  /** New at each start, so that no entry on any disk can pass for one appended since. */
  private final long incarnation = new SecureRandom().nextLong();

  private final AtomicLong serials = new AtomicLong();
  private final Map<Long, CompletableFuture<Applied<R>>> awaited = new ConcurrentHashMap<>();

  private @Nullable ReceivedSnapshots received;
  private @Nullable LogNames names;
  private Hash running = Hash.ZERO;
  private volatile long begun;

  Applier(
      Machine<R> machine,
      Standing standing,
      Membership membership,
      Digests digests,
      Eras eras,
      Checkpoints checkpoints,
      Agreement<R> agreement,
      LongConsumer onCommitted) {
    this.machine = eras.keptWith(machine);
    this.eras = eras;
    this.membership = membership;
    this.standing = standing;
    this.digests = digests;
    this.checkpoints = checkpoints;
    this.agreement = agreement;
    this.onCommitted = onCommitted;
  }

  Awaited<R> await(byte[] payload) {
    long serial = serials.incrementAndGet();
    var result = new CompletableFuture<Applied<R>>();
    awaited.put(serial, result);
    result.whenComplete((_, _) -> awaited.remove(serial));
    ByteBuffer entry = ByteBuffer.allocate(HEADER_BYTES + payload.length);
    entry.put(FORMAT).putLong(incarnation).putLong(serial).putLong(checkpoints.dueAfter());
    return new Awaited<>(entry.put(payload).array(), result);
  }

  /** The last entry that can have changed the machine, though it may still be changing it. */
  long begun() {
    return begun;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto logged = transaction.getLogEntry();
    onCommitted.accept(logged.getIndex());
    if (standing.halted() == null) {
      try {
        apply(
            TermIndex.valueOf(logged),
            logged.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer());
      } catch (RuntimeException e) {
        halt("it cannot apply entry " + logged.getIndex(), e);
      }
    }
    updateLastAppliedTermIndex(logged.getTerm(), logged.getIndex());
    return CompletableFuture.completedFuture(Message.EMPTY);
  }

  private void apply(TermIndex at, ByteBuffer entry) {
    byte format = entry.get();
    if (format > FORMAT) {
      throw new IllegalStateException("log entry format " + format + " needs a newer release");
    }
    long appender = entry.getLong();
    long serial = entry.getLong();
    long checkpointAfter = format == 1 ? Checkpoints.NONE : entry.getLong();
    byte[] payload = new byte[entry.remaining()];
    entry.get(payload);
    begun = at.getIndex();
    long started = THREADS.getCurrentThreadCpuTime();
    R result = machine.apply(payload);
    checkpoints.worked(THREADS.getCurrentThreadCpuTime() - started);
    if (format == 1) {
      return;
    }
    running = running.extend(machine.outcome(result));
    eras.applied(at, appender, serial);
    checkpoints.applied(at, payload.length, checkpointAfter, running, machine);
    agreement.applied(at.getIndex(), running, result);
    CompletableFuture<Applied<R>> waiter = appender == incarnation ? awaited.get(serial) : null;
    if (waiter != null) {
      waiter.complete(new Applied<>(at.getIndex(), result));
    }
  }

  @Override
  public void notifyTermIndexUpdated(long term, long index) {
    super.notifyTermIndexUpdated(term, index);
    onCommitted.accept(index);
  }

  /** The new seats stand once the joint entry is committed, so a snapshot need hold no group. */
  @Override
  public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto entry) {
    try {
      Groups.seatsOf(entry).ifPresent(membership::settle);
    } catch (UncheckedIOException e) {
      standing.halt("it cannot save the new list of replicas");
      standing.diskFailed(e);
    }
  }

  private void halt(String what, RuntimeException cause) {
    LOG.error("The state machine failed", cause);
    standing.halt(what + ": " + cause.getMessage());
  }

  /** Ratis asks after every entry, and purges the log up to the index that it gets. */
  @Override
  public long takeSnapshot() {
    return checkpoints.takeNewlyKept();
  }

  @Override
  public void close() {
    agreement.close();
    checkpoints.close();
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId group, RaftStorage storage)
      throws IOException {
    super.initialize(server, group, storage);
    checkpoints.snapshots.init(storage);
    received = new ReceivedSnapshots(storage.getStorageDir());
    names = new LogNames(storage.getStorageDir().getCurrentDir().toPath());
    names.syncFolders();
    reinitialize();
  }

  /** Ratis calls this whenever it syncs the log, before those entries count. */
  @Override
  public CompletableFuture<Void> flush(long index) {
    try {
      requireNonNull(names).sync();
      return CompletableFuture.completedFuture(null);
    } catch (IOException e) {
      standing.diskFailed(e);
      return CompletableFuture.failedFuture(e);
    }
  }

  /** After a failed write Ratis refuses every later one, but it goes on running. */
  @Override
  public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto entry) {
    standing.diskFailed(cause);
  }

  /** Ratis calls this when it has received a snapshot, just before it puts that in place. */
  @Override
  public void pause() {
    try {
      requireNonNull(received).sync();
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
    digests.jump();
    // No snapshot of its own is put in place meanwhile.
    synchronized (checkpoints) {
      SingleFileSnapshotInfo latest = checkpoints.snapshots.loadLatestSnapshot();
      if (latest != null) {
        checkpoints.restored(latest, standing.halted() == null && restore(latest));
        setLastAppliedTermIndex(latest.getTermIndex());
      }
    }
    awaited
        .values()
        .forEach(result -> result.completeExceptionally(new IOException("may be in the snapshot")));
  }

  /** Returns whether the snapshot had digests. */
  private boolean restore(SingleFileSnapshotInfo snapshot) throws IOException {
    try {
      SnapshotFile.Seal seal = SnapshotFile.restore(snapshot.getFile().getPath(), machine);
      eras.restoredAt(snapshot.getIndex());
      if (seal != null) {
        running = seal.running();
        digests.add(seal.state());
        digests.add(snapshot.getIndex(), running);
      }
      return seal != null;
    } catch (RuntimeException e) {
      halt("it cannot read the state at entry " + snapshot.getIndex(), e);
      return false;
    }
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return checkpoints.snapshots;
  }
}
