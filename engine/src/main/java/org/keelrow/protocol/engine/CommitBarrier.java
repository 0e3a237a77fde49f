package org.keelrow.protocol.engine;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.message.CreditMessage;
import org.keelrow.protocol.party.Effects;
import org.keelrow.protocol.store.Write;

/**
 * The only way out of a party: nothing is sent, submitted or replied before the writes of its flush
 * and all of that party's earlier writes are saved, but for mail that rests on none of them. Only
 * {@link #onSaved} may be called outside the engine's turns.
 */
final class CommitBarrier {
  private static final long BATCH_BYTES = 1 << 20;

  /** About the heap of a flush or of one of its effects, beside its encoded mail. */
  private static final long BYTES_AN_EFFECT = 256;

  private record Held(Hosted hosted, Effects effects) {}

  private record Batch<V>(long ticket, V content, long writtenNanos, long heldBytes) {}

  private final Ports ports;
  private final Admission admission;
  private final BiConsumer<Hosted, Effects> whenSaved;
  private final Queue<Batch<List<Held>>> batches = new ArrayDeque<>();

  // Guarded by this.
  private final Queue<Batch<Ports.Parcel>> parcels = new ArrayDeque<>();

  private volatile long saved;
  private long lastTicket;
  private long heldBytes;

  // The batch that is being filled.
  private List<Held> held = new ArrayList<>();
  private List<Write> writes = new ArrayList<>();
  private Ports.Parcel heldMail;
  private long bytes;

  /** Mail that depends on nothing unsaved, and leaves at the end of the turn. */
  private Ports.@Nullable Parcel freeMail;

  /**
   * @param whenSaved hears of each flush with writes, once they are saved and its effects have left
   */
  CommitBarrier(Ports ports, Admission admission, BiConsumer<Hosted, Effects> whenSaved) {
    this.ports = ports;
    this.admission = admission;
    this.whenSaved = whenSaved;
    this.heldMail = ports.parcel();
  }

  /**
   * @param canSave if not, no mail goes early, since it would draw others into a round that this
   *     party cannot finish
   */
  void add(Hosted hosted, Effects effects, boolean canSave) {
    reply(hosted, effects.confirmations());
    if (effects.writes().isEmpty() && hosted.unsavedFlushes == 0) {
      sendFreely(hosted.account, effects.sends());
      release(hosted, effects);
      return;
    }
    long size = sizeOf(effects.writes());
    if (bytes + size > BATCH_BYTES) {
      endBatch();
    }
    hosted.unsavedFlushes++;
    held.add(new Held(hosted, effects));
    writes.addAll(effects.writes());
    for (Effects.Send send : effects.sends()) {
      if (send.early() && canSave) {
        sendFreely(hosted.account, List.of(send));
      } else {
        heldMail.add(hosted.account, List.of(send));
      }
    }
    bytes += size;
  }

  /** Credit is not signed or saved, so it waits for nothing. */
  void send(int from, int to, CreditMessage message) {
    sendFreely(from, List.of(new Effects.Send(to, message)));
  }

  /** Hands the turn's writes to the log, and sends the mail that needs no save. */
  void endTurn() {
    endBatch();
    if (freeMail != null) {
      freeMail.send();
      freeMail = null;
    }
  }

  /**
   * Sends the mail that waited for this ticket, on the caller's thread. In a node that thread also
   * writes the sockets, so no other is woken for it.
   *
   * @return whether any batch is newly saved
   */
  synchronized boolean onSaved(long ticket) {
    saved = Math.max(saved, ticket);
    boolean any = false;
    while (!parcels.isEmpty() && parcels.element().ticket <= saved) {
      parcels.remove().content.send();
      any = true;
    }
    return any;
  }

  boolean hasUnsaved() {
    return !batches.isEmpty();
  }

  boolean hasUnsavedFrom(long nanos) {
    return !batches.isEmpty() && nanos - batches.element().writtenNanos > 0;
  }

  /** About how much heap waits for saves, beside the writes. */
  long heldBytes() {
    return heldBytes;
  }

  boolean hasSaved() {
    return !batches.isEmpty() && batches.element().ticket <= saved;
  }

  /** Lets the other effects of the saved batches go, after their mail. */
  void releaseSaved() {
    while (hasSaved()) {
      onSaved(saved); // The save may have been heard of before its batch was in the queue.
      heldBytes -= batches.element().heldBytes;
      for (Held one : batches.remove().content) {
        one.hosted.unsavedFlushes--;
        release(one.hosted, one.effects);
        if (!one.effects.writes().isEmpty()) {
          whenSaved.accept(one.hosted, one.effects);
        }
      }
    }
  }

  private void reply(Hosted hosted, List<Effects.Answered> replies) {
    for (Effects.Answered answered : replies) {
      admission.onReply(answered.ticket(), answered.reply());
      ports.reply(hosted.account, answered);
    }
  }

  private void sendFreely(int from, List<Effects.Send> sends) {
    if (!sends.isEmpty()) {
      freeMail = freeMail == null ? ports.parcel() : freeMail;
      freeMail.add(from, sends);
    }
  }

  /** A batch with no writes of its own waits for the one before it. */
  private void endBatch() {
    if (held.isEmpty()) {
      return;
    }
    if (!writes.isEmpty()) {
      lastTicket = ports.save(writes);
      writes = new ArrayList<>();
      bytes = 0;
    }
    long now = ports.nanos();
    long weight = heldMail.bytes() + held.stream().mapToLong(one -> weightOf(one.effects)).sum();
    heldBytes += weight;
    batches.add(new Batch<>(lastTicket, held, now, weight));
    held = new ArrayList<>();
    synchronized (this) {
      parcels.add(new Batch<>(lastTicket, heldMail, now, weight));
    }
    heldMail = ports.parcel();
  }

  private void release(Hosted hosted, Effects effects) {
    effects.submissions().forEach(ports::submit);
    reply(hosted, effects.replies());
    if (effects.lastEvent() > hosted.lastEvent) {
      hosted.lastEvent = effects.lastEvent();
      ports.onEvents(hosted.account, hosted.lastEvent);
    }
  }

  private static long weightOf(Effects effects) {
    return BYTES_AN_EFFECT
        * (1 + effects.sends().size() + effects.submissions().size() + effects.replies().size());
  }

  private static long sizeOf(List<Write> writes) {
    long size = 0;
    for (Write write : writes) {
      size += write.key().length + (write.value() == null ? 0 : write.value().length);
    }
    return size;
  }
}
