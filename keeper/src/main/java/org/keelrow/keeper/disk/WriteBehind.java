package org.keelrow.keeper.disk;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.protocol.store.Write;

/** Moves committed entries into the database on a thread of its own, each key's last write only. */
final class WriteBehind implements AutoCloseable {
  /** Beyond this the keeper stops taking writes, which bounds its memory. */
  private static final int MAX_WAITING_MIB = 96;

  /**
   * One node's changes since its last checkpoint.
   *
   * @param dropped spaces whose records a full copy has replaced
   */
  record Update(Checkpoint checkpoint, List<Entry> committed, List<Integer> dropped) {}

  private final Database database;
  private final Semaphore room = new Semaphore(MAX_WAITING_MIB);
  private final Queue<List<Update>> jobs = new ArrayDeque<>(); // Guarded by itself.
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("write-behind").factory());
  private volatile long durableBelow;

  WriteBehind(Database database) {
    this.database = database;
  }

  /**
   * Queues all changes below an address of the append log.
   *
   * @param flush whether to put the database on disk, so that the log below the address can go
   */
  void add(List<Update> updates, long bytes, long address, boolean flush) {
    int mib = (int) Math.min(MAX_WAITING_MIB, 1 + (bytes >> 20));
    room.acquireUninterruptibly(mib);
    synchronized (jobs) {
      jobs.add(updates);
    }
    thread.execute(
        () -> {
          updates.forEach(this::apply);
          synchronized (jobs) {
            jobs.remove();
          }
          if (flush) {
            database.flush();
            durableBelow = address;
          }
          room.release(mib);
        });
  }

  /** The address below which the append log is no longer needed. */
  long durableBelow() {
    return durableBelow;
  }

  /** The entries that the database may not show yet. */
  List<List<Entry>> waiting() {
    synchronized (jobs) {
      return jobs.stream().flatMap(List::stream).map(Update::committed).toList();
    }
  }

  void awaitIdle() {
    room.acquireUninterruptibly(MAX_WAITING_MIB);
    room.release(MAX_WAITING_MIB);
  }

  @Override
  public void close() {
    thread.close();
  }

  private void apply(Update update) {
    List<Write> writes = new ArrayList<>();
    update.committed().forEach(entry -> writes.addAll(Writes.decode(entry.writes())));
    // The sort is stable, so a key's last write ends its run; and RocksDB inserts faster in order.
    writes.sort((one, other) -> Arrays.compareUnsigned(one.key(), other.key()));
    database.write(
        batch -> {
          update.dropped().forEach(batch::drop);
          for (int i = 0; i < writes.size(); i++) {
            Write write = writes.get(i);
            if (i + 1 == writes.size() || !Arrays.equals(write.key(), writes.get(i + 1).key())) {
              batch.put(update.checkpoint().space(), write.key(), write.value());
            }
          }
          batch.put(update.checkpoint());
        });
  }
}
