package org.keelrow.node;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.party.Effects;
import org.keelrow.protocol.party.Party;
import org.keelrow.protocol.party.Setup;

/**
 * Some of a node's parties, run in turns by its {@link Crew}. Each turn releases what has been
 * saved, gives the parties what has arrived, and flushes those that have work. Between turns, other
 * threads only add to its queues.
 */
final class Shard {
  // A turn is kept short, because what is saved meanwhile waits for its end.
  private static final int TASKS_PER_TURN = 512;
  private static final long MAIL_NANOS_PER_TURN = Duration.ofMillis(1).toNanos();

  /** Where effects go. */
  record Outlets(
      Saver saver, Outbound outbound, Consumer<Submission> ledger, Map<Integer, Long> lastEvents) {}

  private static final class Hosted extends Rota.Member {
    final int account;
    final Party party;
    int heldEffects;
    int unread;
    long lastEvent;

    Hosted(Setup setup) {
      this.account = setup.account();
      this.party = new Party(setup);
    }

    @Override
    boolean hasInput() {
      return party.hasInput();
    }

    @Override
    boolean hasBacklog() {
      return party.hasBackgroundWork();
    }

    @Override
    int statusesWaiting() {
      return party.statusesWaiting();
    }
  }

  /** Effects that wait for a save. */
  private record Held(Hosted hosted, Effects effects) {}

  private final Outlets outlets;
  private final Tally tally;
  private final long staleAfterNanos;
  private final Crew crew;
  private final Crew.Seat seat;
  private final Queue<Runnable> fromClients = new ConcurrentLinkedQueue<>();

  /** Apart, so that no crowd of commands can keep a block from its parties. */
  private final Queue<Runnable> fromLedger = new ConcurrentLinkedQueue<>();

  private final Mailbox mailbox;
  private final Callers callers;
  private final Unsaved<Held> unsaved;

  /** Whether it has left work undone because the node was full, or to keep its pace. */
  private volatile boolean heldBack;

  // Used in its turns only.
  private final Int2ObjectMap<Hosted> parties = new Int2ObjectOpenHashMap<>();
  private final Rota<Hosted> rota;
  private final Outbound.Parcel mailNow;
  private long currentAsOfNanos;

  /** Whether some party may have work that waits for a fresh view. */
  private boolean sawStale;

  Shard(Crew crew, Outlets outlets, Tally tally, Params params) {
    this.outlets = outlets;
    this.tally = tally;
    this.unsaved = new Unsaved<>(outlets.saver, outlets.outbound);
    this.mailNow = outlets.outbound.new Parcel();
    this.mailbox = new Mailbox(!crew.isOneThread());
    this.callers = new Callers(tally);
    this.rota = new Rota<>(this::flush, Duration.ofMillis(params.spreadMs()), System::nanoTime);
    this.staleAfterNanos = Duration.ofMillis(params.staleAfterMs()).toNanos();
    this.currentAsOfNanos = System.nanoTime() - staleAfterNanos;
    this.crew = crew;
    this.seat = crew.seat(this::turn);
  }

  void submit(int account, String requestId, Command command, Consumer<Reply> callback) {
    if (callers.admit(callback)) {
      fromClients.add(() -> onCommand(parties.get(account), requestId, command, callback));
      seat.ready();
    }
  }

  /** Returns false if the sender should now wait for {@link #whenRoom}. */
  boolean deliver(Delivery delivery) {
    boolean room = mailbox.add(delivery);
    seat.ready();
    if (!delivery.isBegun()) {
      crew.addChore(() -> checkAhead(delivery), delivery::isBegun);
    }
    return room;
  }

  void whenRoom(Runnable resume) {
    mailbox.whenRoom(resume);
  }

  /** Loads the new parties, for whom this must be a snapshot, and gives all of them the block. */
  CompletableFuture<Void> onBlock(
      long height, Map<Integer, List<Status>> byAccount, List<Setup> newParties) {
    CompletableFuture<Void> given = new CompletableFuture<>();
    post(
        () -> {
          newParties.forEach(this::load);
          int statuses = 0;
          for (Hosted hosted : parties.values()) {
            hosted.party.onBlock(height, byAccount.getOrDefault(hosted.account, List.of()));
            statuses += hosted.party.statusesWaiting();
            queueIfWork(hosted);
          }
          rota.onBlock(statuses);
          given.complete(null);
        });
    return given;
  }

  /** Goes through the same queue as the blocks, so it never vouches for one not yet given. */
  void onCurrent(long asOfNanos) {
    post(
        () -> {
          currentAsOfNanos = asOfNanos;
          if (sawStale) {
            sawStale = false;
            parties.values().forEach(this::queueIfWork);
          }
        });
  }

  int commandsWaiting() {
    return callers.waiting();
  }

  /** More of the node's log is saved. */
  void onSaved() {
    if (unsaved.sendSavedMail() || heldBack) {
      seat.ready();
    }
  }

  /** Looks again at what held it back, since neither its disk nor its pace tells anybody. */
  void onTick() {
    if (heldBack) {
      seat.ready();
    }
  }

  /** Has it take a turn now, even with nothing to do. */
  void takeTurn() {
    seat.ready();
    crew.call();
  }

  /** Answers every command that waits, once the crew has stopped. Nothing unsaved is released. */
  void abandon() {
    callers.abandon();
  }

  private void checkAhead(Delivery delivery) {
    if (delivery.check()) {
      seat.ready();
    }
  }

  private void post(Runnable task) {
    fromLedger.add(task);
    takeTurn();
  }

  private Crew.Next turn(boolean atLeisure) {
    releaseSaved();
    boolean cutShort = run(fromLedger);
    cutShort |= run(fromClients);
    boolean full = outlets.saver.isFull();
    heldBack = full;
    if (!full) {
      // A stale party could only pile mail up, so the senders hold it instead.
      cutShort |= isFresh() && readMail();
      cutShort |= rota.turn(atLeisure);
      unsaved.startSaving();
    }
    mailNow.send();
    if (cutShort || unsaved.hasSaved()) {
      return Crew.Next.AT_ONCE;
    }
    heldBack |= rota.isAheadOfPace();
    return heldBack || !rota.hasBacklog() ? Crew.Next.WHEN_READY : Crew.Next.AT_LEISURE;
  }

  /** Returns whether it may have left some for the next turn, as the other two steps do. */
  private static boolean run(Queue<Runnable> queue) {
    int left = TASKS_PER_TURN;
    for (Runnable task; left > 0 && (task = queue.poll()) != null; left--) {
      task.run();
    }
    return left == 0;
  }

  private void load(Setup setup) {
    Hosted hosted = new Hosted(setup);
    parties.put(hosted.account, hosted);
    rota.add(hosted); // Even with no work, its first flush tells the number of its last event.
  }

  private void onCommand(Hosted hosted, String requestId, Command command, Consumer<Reply> reply) {
    callers.begin(
        hosted.account, reply, ticket -> hosted.party.onCommand(ticket, requestId, command));
    queueIfWork(hosted);
  }

  private boolean readMail() {
    long end = System.nanoTime() + MAIL_NANOS_PER_TURN;
    for (Delivery delivery; (delivery = mailbox.poll()) != null; ) {
      for (Mail mail : delivery.mail()) {
        Hosted hosted = parties.get(mail.to());
        hosted.party.onMessage(mail.from(), mail.message());
        queueIfWork(hosted);
      }
      if (System.nanoTime() - end > 0) {
        return true;
      }
    }
    return mailbox.waitsForReaders();
  }

  private void queueIfWork(Hosted hosted) {
    mailbox.addUnread(hosted.party.mailWaiting() - hosted.unread);
    hosted.unread = hosted.party.mailWaiting();
    rota.offer(hosted);
  }

  private boolean isFresh() {
    return System.nanoTime() - currentAsOfNanos < staleAfterNanos;
  }

  private void flush(Hosted hosted, boolean withBacklog) {
    boolean fresh = isFresh();
    long renewals = hosted.party.renewals();
    carryOut(hosted, withBacklog ? hosted.party.flush(fresh) : hosted.party.flushInput(fresh));
    tally.renewals.add(hosted.party.renewals() - renewals);
    if (fresh) {
      queueIfWork(hosted);
    } else {
      sawStale = true;
    }
  }

  private void carryOut(Hosted hosted, Effects effects) {
    callers.answer(hosted.account, effects.confirmations());
    if (effects.writes().isEmpty() && hosted.heldEffects == 0) {
      mailNow.add(hosted.account, effects.sends());
      release(hosted, effects);
    } else {
      hosted.heldEffects++;
      unsaved.add(hosted.account, effects, new Held(hosted, effects));
    }
  }

  private void releaseSaved() {
    while (unsaved.hasSaved()) {
      for (Held held : unsaved.takeSaved()) {
        held.hosted.heldEffects--;
        release(held.hosted, held.effects);
        if (!held.effects.writes().isEmpty()) {
          held.hosted.party.onSaved(held.effects.batch());
          queueIfWork(held.hosted);
        }
      }
    }
  }

  private void release(Hosted hosted, Effects effects) {
    effects.submissions().forEach(outlets.ledger);
    callers.answer(hosted.account, effects.replies());
    if (effects.lastEvent() > hosted.lastEvent) {
      hosted.lastEvent = effects.lastEvent();
      outlets.lastEvents.put(hosted.account, hosted.lastEvent);
    }
  }
}
