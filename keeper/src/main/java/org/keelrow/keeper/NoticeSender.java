package org.keelrow.keeper;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.keelrow.keeper.disk.Vault;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.store.Notices;

/**
 * Sends the notices that nodes have left, once they are due. Nearly all are withdrawn within a
 * moment, so it keeps no index, and looks at those that are there ten times a window. It shares no
 * thread with answers.
 */
final class NoticeSender implements AutoCloseable {
  // For one log at one look.
  private static final int MOST_RECORDS = 131_072;
  private static final int MOST_BYTES_READ = 128 << 20;
  private static final int MOST_SENT = 1024;

  private final Vault vault;
  private final LongSupplier height;
  private final Function<List<Tx>, CompletableFuture<?>> submit;
  private final Map<Fingerprint, CompletableFuture<?>> lastSent = new HashMap<>();
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().name("notices").factory());

  NoticeSender(Vault vault, LongSupplier height, Function<List<Tx>, CompletableFuture<?>> submit) {
    this.vault = vault;
    this.height = height;
    this.submit = submit;
  }

  /** A keeper that has been down first gets half a window to learn what was withdrawn. */
  void start(Params params) {
    long windowMs = (long) params.window() * params.blockMs();
    var _ =
        thread.scheduleWithFixedDelay(
            this::look, windowMs / 2, Math.ceilDiv(windowMs, 10), TimeUnit.MILLISECONDS);
  }

  /** Once it returns, the keeper's records are no longer read. */
  @Override
  public void close() {
    thread.close();
  }

  void look() {
    try {
      vault.readNotices(MOST_RECORDS, this::send);
    } catch (RuntimeException | Error failure) {
      // The executor would swallow it, and never look again.
      Thread.currentThread()
          .getUncaughtExceptionHandler()
          .uncaughtException(Thread.currentThread(), failure);
    }
  }

  /**
   * Those that have acted stay until their owner is back, so of too many it takes a random sample.
   */
  private void send(Fingerprint node, Stream<byte[]> records) {
    if (lastSent.get(node) instanceof CompletableFuture<?> last && !last.isDone()) {
      return;
    }
    List<Tx> sample = new ArrayList<>();
    int seen = 0;
    long read = 0;
    for (Iterator<byte[]> each = records.iterator(); each.hasNext() && read < MOST_BYTES_READ; ) {
      byte[] record = each.next();
      read += record.length;
      for (Tx due : Notices.dueIn(record, height.getAsLong())) {
        int place = ThreadLocalRandom.current().nextInt(++seen);
        if (seen <= MOST_SENT) {
          sample.add(due);
        } else if (place < MOST_SENT) {
          sample.set(place, due);
        }
      }
    }
    if (sample.isEmpty()) {
      var _ = lastSent.remove(node);
    } else {
      var _ = lastSent.put(node, submit.apply(sample));
    }
  }
}
