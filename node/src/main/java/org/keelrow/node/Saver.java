package org.keelrow.node;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.client.Cache;
import org.keelrow.keeper.client.KeeperLog;
import org.keelrow.keeper.seal.Sealer;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Transport;
import org.keelrow.node.store.WriteBehindStore;
import org.keelrow.protocol.store.Write;

/** Takes writes to the keepers and, once they are saved there, into the local store. */
final class Saver implements KeeperLog.Listener, AutoCloseable {
  private static final long GROUP_BYTES = 1 << 20;

  /** The least time between two group commits. */
  private static final Duration PACE = Duration.ofMillis(1);

  /** How long one shard's writes wait for another that is still at work. */
  private static final long GATHER_NANOS = Duration.ofMillis(1).toNanos() / 2;

  private record Sent(List<Write> writes, long atNanos) {}

  private final WriteBehindStore store;
  private final Tally tally;
  private final LongConsumer whenSaved;
  private final Runnable whenFenced;
  private final LongConsumer turnIn;
  private final Beat beat = Beat.forCores(Runtime.getRuntime().availableProcessors());

  /** In order of ticket. Tickets count up from 1, so the head's is {@code saved + 1}. */
  private final Queue<Sent> unsaved = new ConcurrentLinkedQueue<>();

  private volatile @Nullable KeeperLog log;
  private volatile long saved;
  private volatile boolean awaitsBeat;

  // Guarded by this.
  private List<Write> group = new ArrayList<>();
  private final List<Sealer.Batch> sealedGroup = new ArrayList<>();
  private long groupBytes;
  private long groupSinceNanos;
  private long committed;
  private long beatNanos = System.nanoTime();

  /**
   * @param turnIn asks for a turn of the shards, and so a {@link #commit}, after some nanoseconds
   */
  Saver(
      WriteBehindStore store,
      Tally tally,
      LongConsumer whenSaved,
      Runnable whenFenced,
      LongConsumer turnIn) {
    this.turnIn = turnIn;
    this.store = store;
    this.tally = tally;
    this.whenSaved = whenSaved;
    this.whenFenced = whenFenced;
  }

  /** Fences earlier copies of the node, and blocks until the cache has caught up. */
  void open(Transport transport, List<Endpoint> keepers, Cache cache) throws InterruptedException {
    log = KeeperLog.open(transport, keepers, cache, store, this, PACE, beat.hold());
  }

  /** Adds a batch, to be saved whole or not at all by a later commit, and returns its ticket. */
  long append(List<Write> batch) {
    // Shards share no key, so each seals its own batches while the others go on.
    return add(batch, Objects.requireNonNull(log).seal(batch));
  }

  private synchronized long add(List<Write> batch, Sealer.Batch sealed) {
    long bytes = sealed.run().length;
    tally.recordsWritten.add(batch.size());
    tally.bytesWritten.add(bytes);
    if (groupBytes + bytes > GROUP_BYTES) {
      send();
    }
    if (group.isEmpty()) {
      groupSinceNanos = System.nanoTime();
    }
    group.addAll(batch);
    sealedGroup.add(sealed);
    groupBytes += bytes;
    return committed + 1;
  }

  /** Sends the batches so far to the keepers, unless more are coming and these can wait. */
  synchronized void commit(boolean moreComing) {
    long now = System.nanoTime();
    if (group.isEmpty() || (moreComing && now - groupSinceNanos <= GATHER_NANOS)) {
      return;
    }
    if (now - beatNanos >= 0) {
      beatNanos = now + beat.nanos();
      awaitsBeat = false;
      send();
    } else if (!awaitsBeat) {
      awaitsBeat = true;
      turnIn.accept(beatNanos - now);
    }
  }

  private void send() {
    if (!group.isEmpty()) {
      unsaved.add(new Sent(group, System.nanoTime()));
      committed = Objects.requireNonNull(log).appendSealed(sealedGroup);
      sealedGroup.clear();
      group = new ArrayList<>();
      groupBytes = 0;
    }
  }

  /** Whether a group is on its way to the keepers or waits for its beat. A turn follows either. */
  boolean isSaving() {
    return awaitsBeat || !unsaved.isEmpty();
  }

  /** Whether new work must wait for the keepers or the local disk. */
  boolean isFull() {
    KeeperLog open = log;
    return open == null || open.isFull() || store.isFull();
  }

  void useKeepers(List<Endpoint> keepers) {
    Objects.requireNonNull(log).useKeepers(keepers);
  }

  boolean isOverQuota() {
    KeeperLog open = log;
    return open != null && open.isOverQuota();
  }

  List<Endpoint> keepersOutOfStep() {
    KeeperLog open = log;
    return open == null ? List.of() : open.keepersOutOfStep();
  }

  int keepersInStep() {
    KeeperLog open = log;
    return open == null ? 0 : open.keepersInStep();
  }

  @Override
  public void onSaved(long ticket, byte[] watermark) {
    List<Write> writes = new ArrayList<>();
    for (long next = saved + 1; next <= ticket; next++) {
      Sent sent = unsaved.remove();
      writes.addAll(sent.writes);
      beat.onSaved(System.nanoTime() - sent.atNanos);
    }
    store.put(writes, watermark);
    saved = ticket;
    whenSaved.accept(ticket);
  }

  @Override
  public void onFenced() {
    whenFenced.run();
  }

  @Override
  public void close() {
    KeeperLog open = log;
    if (open != null) {
      open.close();
    }
  }
}
