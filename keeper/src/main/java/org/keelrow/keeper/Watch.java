package org.keelrow.keeper;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.disk.Vault;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.store.Write;
import org.keelrow.protocol.watch.Watchtower;

/** Runs the {@link Watchtower} on a keeper's records, away from the thread that saves them. */
final class Watch implements Vault.Observer, AutoCloseable {
  private static final long POLL_MILLIS = 50;

  /** Each change of accounts costs the ledger a snapshot, so they are gathered. */
  private static final int POLLS_PER_FOLLOW = 5;

  private static final long MAX_QUEUED_BYTES = 32 << 20;

  private final Vault vault;
  private final SyncLoop loop;
  private final Consumer<Answer> submit;
  private final Watchtower tower; // Guarded by this.
  private final Queue<Entry> saves = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicBoolean missedSaves = new AtomicBoolean();
  private final CountDownLatch closing = new CountDownLatch(1);
  private final Set<Integer> followed = new HashSet<>();
  private volatile boolean disputesOpen;

  Watch(KeeperServer server, Params params, Consumer<Answer> submit) {
    this.vault = server.vault();
    this.loop = server.loop();
    this.submit = submit;
    this.tower = new Watchtower(params);
  }

  /** Starts to check saves, and to pass on the accounts whose disputes {@link #onBlock} needs. */
  void start(Consumer<List<Integer>> follow) {
    loop.execute(() -> vault.observe(this));
    Thread.ofPlatform().name("watch").start(() -> poll(follow));
  }

  synchronized void onBlock(Block block) {
    if (isOpen()) {
      disputesOpen = true; // Set before any record is read, so that no save falls in between.
      tower.onBlock(block, new Latest()).forEach(submit);
      disputesOpen = tower.openDisputes() > 0;
    }
  }

  @Override
  public void onEntry(Entry entry) {
    if (!disputesOpen) {
      return;
    }
    if (queuedBytes.get() > MAX_QUEUED_BYTES) {
      missedSaves.set(true);
    } else {
      queuedBytes.addAndGet(entry.writes().length);
      saves.add(entry);
    }
  }

  @Override
  public void onOtherChange() {
    missedSaves.set(true);
  }

  /** Once it returns, the keeper's records are no longer read. */
  @Override
  public synchronized void close() {
    closing.countDown();
  }

  private boolean isOpen() {
    return closing.getCount() > 0;
  }

  private void poll(Consumer<List<Integer>> follow) {
    try {
      for (long polls = 0; !closing.await(POLL_MILLIS, MILLISECONDS); polls++) {
        checkSaves();
        if (polls % POLLS_PER_FOLLOW == 0 && vault.accounts().size() > followed.size()) {
          follow.accept(vault.accounts().stream().filter(followed::add).toList());
        }
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException("nothing interrupts this thread", e);
    }
  }

  private synchronized void checkSaves() {
    for (int left = saves.size(); left > 0 && isOpen(); left--) {
      Entry entry = saves.remove();
      queuedBytes.addAndGet(-entry.writes().length);
      for (Write write : Writes.decode(entry.writes())) {
        tower.onSave(write).forEach(submit);
      }
    }
    if (missedSaves.getAndSet(false) && isOpen()) {
      tower.reviewAll(new Latest()).forEach(submit);
    }
  }

  /** The database together with the entries that have not reached it. Good for one review. */
  private final class Latest implements Watchtower.Holdings {
    private @Nullable Map<Blob, List<byte[]>> recent;

    @Override
    public List<byte[]> values(byte[] key) {
      if (recent == null) {
        recent = lastOfEach(loop.call(vault::recent));
      }
      List<byte[]> values = new ArrayList<>(vault.values(key));
      values.addAll(recent.getOrDefault(new Blob(key), List.of()));
      return values;
    }

    private static Map<Blob, List<byte[]>> lastOfEach(List<List<Entry>> runs) {
      Map<Blob, List<byte[]>> values = new HashMap<>();
      for (List<Entry> run : runs) {
        Map<Blob, byte[]> last = new HashMap<>();
        for (Entry entry : run) {
          for (Write write : Writes.decode(entry.writes())) {
            if (write.value() != null) {
              last.put(new Blob(write.key()), write.value());
            }
          }
        }
        last.forEach(
            (key, value) -> values.computeIfAbsent(key, _ -> new ArrayList<>()).add(value));
      }
      return values;
    }
  }
}
