package org.keelrow.ledger.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.wire.Request;
import org.keelrow.ledger.wire.Traffic;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;

/** Submissions of one kind of traffic, sent in batches and no faster than they are answered. */
final class Outbox {
  private static final long MAX_HELD_BYTES =
      Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 16);
  private static final int BATCH_BYTES = 64 << 10;

  /** A block holds over 4 MB, and a busy ledger takes a second to reply. */
  private static final int MAX_BATCHES = 32;

  /** About the answers to one full block. */
  private static final int SHUFFLED = 8192;

  private final Replicas replicas;
  private final Traffic traffic;
  private final Queue<Blob> unsent = new ArrayDeque<>();

  /** Unsent and unanswered ones. Parties repeat themselves, and a repeat waits with the first. */
  private final Map<Blob, CompletableFuture<Receipt>> held = new HashMap<>();

  /** The next of the unsent answers, in the order in which they will go. */
  private final List<Blob> shuffled = new ArrayList<>();

  private long heldBytes;
  private long unsentBytes;
  private int batches;

  Outbox(Replicas replicas, Traffic traffic) {
    this.replicas = replicas;
    this.traffic = traffic;
  }

  synchronized CompletableFuture<Receipt> add(Blob submission) {
    CompletableFuture<Receipt> receipt = held.get(submission);
    if (receipt != null) {
      return receipt.copy();
    }
    if (submission.size() > Params.MAX_TX_BYTES) {
      return refused(Refusal.INVALID.because("longer than " + Params.MAX_TX_BYTES + " bytes"));
    }
    if (heldBytes >= MAX_HELD_BYTES) {
      return refused(Refusal.OVERLOADED.because("too much is on its way to the ledger"));
    }
    receipt = new CompletableFuture<>();
    held.put(submission, receipt);
    unsent.add(submission);
    heldBytes += submission.size();
    unsentBytes += submission.size();
    return receipt.copy();
  }

  synchronized boolean isEmpty() {
    return held.isEmpty();
  }

  /**
   * Sends what it may. Small batches leave two at a time, so that a burst gathers in large ones.
   */
  synchronized void flush() {

    while (unsentBytes > 0 && batches < (unsentBytes >= BATCH_BYTES ? MAX_BATCHES : 2)) {
      List<Blob> batch = new ArrayList<>();
      long rest = Math.max(0, unsentBytes - BATCH_BYTES);
      while (unsentBytes > rest && batch.size() < Request.Submit.MAX_COUNT) {
        batch.add(next());
        unsentBytes -= batch.getLast().size();
      }
      batches++;
      replicas
          .call(new Request.Submit(traffic, batch), in -> in.list(batch.size(), Receipt::read))
          .whenCompleteAsync((receipts, thrown) -> answered(batch, receipts, thrown));
    }
  }

  /**
   * Everyone on a path and all their keepers have the same answers. In the same order they would
   * race each other for each one; in different orders they share the work.
   */
  private Blob next() {
    if (traffic == Traffic.TRANSACTIONS) {
      return unsent.remove();
    }
    if (shuffled.isEmpty()) {
      while (!unsent.isEmpty() && shuffled.size() < SHUFFLED) {
        shuffled.add(unsent.remove());
      }
      Collections.shuffle(shuffled);
    }
    return shuffled.removeLast();
  }

  private void answered(
      List<Blob> batch, @Nullable List<Receipt> receipts, @Nullable Throwable thrown) {
    List<CompletableFuture<Receipt>> waiting = release(batch);
    Refused failure = thrown == null ? null : (Refused) Replicas.cause(thrown);
    for (int i = 0; i < waiting.size(); i++) {
      waiting.get(i).complete(receipts == null ? new Receipt(failure) : receipts.get(i));
    }
  }

  private synchronized List<CompletableFuture<Receipt>> release(List<Blob> batch) {
    List<CompletableFuture<Receipt>> waiting = new ArrayList<>();
    for (Blob submission : batch) {
      waiting.add(held.remove(submission));
      heldBytes -= submission.size();
    }
    batches--;
    flush();
    return waiting;
  }

  private static CompletableFuture<Receipt> refused(Refused why) {
    return CompletableFuture.completedFuture(new Receipt(why));
  }
}
