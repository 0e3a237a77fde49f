package org.keelrow.keeper;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.keelrow.keeper.disk.Vault;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.ledger.client.Receipt;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.store.Notices;

/**
 * Sends the notices that nodes have left, once they are due. Nearly all are withdrawn within a
 * moment, so it keeps no index, and looks at those that are there up to ten times a window.
 *
 * <p>They share the keeper's line with answers. So one small batch is on its way at a time, and the
 * next gives way to any answer.
 */
final class NoticeSender implements AutoCloseable {
  // For one log at one look.
  private static final int MOST_RECORDS = 131_072;
  private static final int MOST_BYTES_READ = 128 << 20;
  private static final int MOST_SENT = 1024;

  private static final int BATCH_BYTES = Params.MAX_TX_BYTES;
  private static final int MOST_RESTING = 65_536;
  private static final int LONGEST_REST_WINDOWS = 4;
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final Vault vault;
  private final LongSupplier height;
  private final LedgerClient ledger;
  private final Params params;
  private final long lookNanos;

  /** For each that the ledger has no use for, the height at which it is tried again. */
  private final SequencedMap<Hash, Long> resting = new LinkedHashMap<>();

  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().name("notices").factory());

  NoticeSender(Vault vault, LongSupplier height, LedgerClient ledger, Params params) {
    this.vault = vault;
    this.height = height;
    this.ledger = ledger;
    this.params = params;
    this.lookNanos = TimeUnit.MILLISECONDS.toNanos((long) params.window() * params.blockMs()) / 10;
  }

  /** A keeper that has been down first gets half a window to learn what was withdrawn. */
  void start() {
    var _ =
        thread.scheduleWithFixedDelay(this::look, 5 * lookNanos, lookNanos, TimeUnit.NANOSECONDS);
  }

  /** Once it returns, the keeper's records are no longer read. */
  @Override
  public void close() {
    thread.close();
  }

  private void look() {
    try {
      vault.readNotices(MOST_RECORDS, (_, records) -> send(records));
    } catch (RuntimeException | Error failure) {
      // The executor would swallow it, and never look again.
      Thread.currentThread()
          .getUncaughtExceptionHandler()
          .uncaughtException(Thread.currentThread(), failure);
    }
  }

  /** One log's turn. It is short, since others wait, and what it has read may be withdrawn. */
  void send(Stream<byte[]> records) {
    Queue<Blob> unsent = new ArrayDeque<>(sampleOfDue(records));
    long began = System.nanoTime();
    while (!unsent.isEmpty() && hasTimeSince(began)) {
      List<Blob> batch = new ArrayList<>();
      for (int room = BATCH_BYTES; !unsent.isEmpty() && unsent.element().size() <= room; ) {
        room -= unsent.element().size();
        batch.add(unsent.remove());
      }
      giveWayToAnswers();
      List<List<Receipt>> replies = ledger.submitToEach(batch).join();
      if (replies.isEmpty()) {
        return;
      }
      restThoseRefused(batch, replies);
    }
  }

  private List<Blob> sampleOfDue(Stream<byte[]> records) {
    long now = height.getAsLong();
    List<Blob> sample = new ArrayList<>();
    int seen = 0;
    long read = 0;
    for (Iterator<byte[]> each = records.iterator(); each.hasNext() && read < MOST_BYTES_READ; ) {
      byte[] record = each.next();
      read += record.length;
      for (Tx tx : Notices.dueIn(record, now)) {
        Blob due = new Blob(tx.encode());
        if (resting.get(Hash.of(due.bytes())) instanceof Long until && now < until) {
          continue;
        }
        int place = ThreadLocalRandom.current().nextInt(++seen);
        if (seen <= MOST_SENT) {
          sample.add(due);
        } else if (place < MOST_SENT) {
          sample.set(place, due);
        }
      }
    }
    Collections.shuffle(sample);
    return sample;
  }

  /** It does not wait for ever, or a stream of claims could keep every notice back. */
  private void giveWayToAnswers() {
    for (long began = System.nanoTime(); ledger.isSubmitting() && hasTimeSince(began); ) {
      LockSupport.parkNanos(POLL_NANOS);
    }
  }

  private boolean hasTimeSince(long began) {
    return System.nanoTime() - began < lookNanos && !thread.isShutdown();
  }

  /**
   * Those that have acted stay until their owner is back. The ledger says the same of one that is
   * only queued or behind another, so each rests for as long as it has been due, and none for good.
   */
  private void restThoseRefused(List<Blob> batch, List<List<Receipt>> replies) {
    long now = height.getAsLong();
    for (int i = 0; i < batch.size(); i++) {
      byte[] sent = batch.get(i).bytes();
      if (allRefuse(replies, i)
          && In.decode(sent, Submission::read) instanceof Tx tx
          && tx.items().getFirst() instanceof Item.Notice notice) {
        long longest = (long) LONGEST_REST_WINDOWS * params.window();
        resting.putLast(Hash.of(sent), now + Math.min(now - notice.due().height(), longest));
        if (resting.size() > MOST_RESTING) {
          resting.pollFirstEntry();
        }
      }
    }
  }

  private static boolean allRefuse(List<List<Receipt>> replies, int place) {
    return replies.stream()
        .allMatch(
            receipts ->
                place < receipts.size()
                    && receipts.get(place).code() instanceof Refusal why
                    && !why.isTransient());
  }
}
