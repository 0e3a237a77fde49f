package org.keelrow.node;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.keelrow.protocol.party.Effects;
import org.keelrow.protocol.store.Write;

/**
 * A shard's effects, from their flush until their writes and all earlier ones are saved. Only the
 * shard's turns use it, except for {@link #sendSavedMail}.
 *
 * @param <T> what the shard gets back for each
 */
final class Unsaved<T> {
  private static final long BATCH_BYTES = 1 << 20;

  private record Batch<V>(long ticket, V content) {}

  private final Saver saver;
  private final Outbound outbound;
  private final Queue<Batch<List<T>>> batches = new ArrayDeque<>();

  // Guarded by this.
  private final Queue<Batch<Outbound.Parcel>> parcels = new ArrayDeque<>();

  private List<T> nextHeld = new ArrayList<>();
  private List<Write> nextWrites = new ArrayList<>();
  private Outbound.Parcel nextMail;
  private long nextBytes;
  private long lastTicket;

  Unsaved(Saver saver, Outbound outbound) {
    this.saver = saver;
    this.outbound = outbound;
    this.nextMail = outbound.new Parcel();
  }

  /** Takes care of the writes and the sends. */
  void add(int account, Effects effects, T held) {
    long bytes = Saver.size(effects.writes());
    if (nextBytes + bytes > BATCH_BYTES) {
      startSaving();
    }
    nextHeld.add(held);
    nextWrites.addAll(effects.writes());
    nextMail.add(account, effects.sends());
    nextBytes += bytes;
  }

  /** Ends a batch. One with no writes of its own waits for the one before it. */
  void startSaving() {
    if (nextHeld.isEmpty()) {
      return;
    }
    if (!nextWrites.isEmpty()) {
      lastTicket = saver.append(nextWrites);
      nextWrites = new ArrayList<>();
      nextBytes = 0;
    }
    batches.add(new Batch<>(lastTicket, nextHeld));
    nextHeld = new ArrayList<>();
    synchronized (this) {
      parcels.add(new Batch<>(lastTicket, nextMail));
    }
    nextMail = outbound.new Parcel();
  }

  boolean isEmpty() {
    return batches.isEmpty();
  }

  boolean hasSaved() {
    return !batches.isEmpty() && batches.element().ticket <= saver.saved();
  }

  /** The oldest batch, once {@link #hasSaved}. Its mail has left. */
  List<T> takeSaved() {
    sendSavedMail();
    return batches.remove().content;
  }

  /**
   * The thread that hears of a save calls this. It also writes the sockets, so the mail of all
   * shards leaves in one write to each node, and no thread is woken for it.
   *
   * @return whether any batch was newly saved
   */
  synchronized boolean sendSavedMail() {
    boolean any = false;
    while (!parcels.isEmpty() && parcels.element().ticket <= saver.saved()) {
      parcels.remove().content.send();
      any = true;
    }
    return any;
  }
}
