package org.keelrow.node;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.party.Effects;
import org.keelrow.protocol.party.Party;
import org.keelrow.protocol.party.Setup;
import org.keelrow.protocol.rules.Refusal;

/**
 * Some of a node's parties, run in turns by its {@link Crew}. Each turn releases what has been
 * saved, gives the parties what has arrived, and flushes those that have work. Between turns, other
 * threads only add to its queues.
 */
final class Shard {
  /** Commands without a reply yet. One party may hold half, so it cannot shut the others out. */
  private static final int MAX_COMMANDS = 200_000;

  /**
   * Unchecked mail is quick to hand over, so this keeps a flood in the mailbox, which is bounded.
   */
  private static final int MOST_UNREAD = 4096;

  // A turn is kept short, because what is saved meanwhile waits for its end.
  private static final int TASKS_PER_TURN = 512;
  private static final long MAIL_NANOS_PER_TURN = Duration.ofMillis(1).toNanos();
  private static final long FLUSH_NANOS_PER_TURN = Duration.ofMillis(2).toNanos();
  private static final long LEISURE_NANOS_PER_TURN = FLUSH_NANOS_PER_TURN / 2;

  /** Where effects go. */
  record Outlets(
      Saver saver, Outbound outbound, Consumer<Submission> ledger, Map<Integer, Long> lastEvents) {}

  private static final class Hosted {
    final int account;
    final Party party;
    boolean queued;
    boolean backlogged;
    int heldEffects;
    int commands;
    int unread;
    long lastEvent;

    Hosted(Setup setup) {
      this.account = setup.account();
      this.party = new Party(setup);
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

  private final Mailbox mailbox = new Mailbox();
  private final AtomicInteger commands = new AtomicInteger();
  private final Unsaved<Held> unsaved;

  /** Whether it has left work undone because the node was full, or to keep its pace. */
  private volatile boolean heldBack;

  // Used in its turns only.
  private final Int2ObjectMap<Hosted> parties = new Int2ObjectOpenHashMap<>();
  private final Long2ObjectMap<Consumer<Reply>> callbacks = new Long2ObjectOpenHashMap<>();
  private final Queue<Hosted> toFlush = new ArrayDeque<>();

  /** Parties with work that nobody waits for this millisecond, such as a block's statuses. */
  private final Queue<Hosted> backlog = new ArrayDeque<>();

  private final Outbound.Parcel mailNow;
  private final StatusPace pace;

  /** How long the backlog may run; below zero after a flush that ran over. */
  private long backlogCreditNanos;

  /** The weight of the mail that its parties have been given and have not read. */
  private long unread;

  private long lastCommandTicket;
  private long currentAsOfNanos;

  /** Whether some party may have work that waits for a fresh view. */
  private boolean sawStale;

  Shard(Crew crew, Outlets outlets, Tally tally, Params params) {
    this.outlets = outlets;
    this.tally = tally;
    this.unsaved = new Unsaved<>(outlets.saver, outlets.outbound);
    this.mailNow = outlets.outbound.new Parcel();
    this.pace = new StatusPace(Duration.ofMillis(params.blockMs()));
    this.staleAfterNanos = Duration.ofMillis(params.staleAfterMs()).toNanos();
    this.currentAsOfNanos = System.nanoTime() - staleAfterNanos;
    this.crew = crew;
    this.seat = crew.seat(this::turn);
  }

  void submit(int account, String requestId, Command command, Consumer<Reply> callback) {
    if (commands.incrementAndGet() > MAX_COMMANDS) {
      overloaded(callback);
    } else {
      fromClients.add(() -> onCommand(parties.get(account), requestId, command, callback));
      seat.ready();
    }
  }

  /** Returns false if the sender should now wait for {@link #whenRoom}. */
  boolean deliver(Delivery delivery) {
    if (crew.isOneThread()) {
      delivery.leaveUnchecked();
    }
    boolean room = mailbox.add(delivery);
    seat.ready();
    crew.addChore(
        () -> {
          if (delivery.check()) {
            seat.ready();
          }
        },
        delivery::isBegun);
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
          pace.onBlock(statuses, System.nanoTime());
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
    return commands.get();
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
    Reply unknown = new Reply.Pending("the node to start again");
    callbacks.values().forEach(callback -> callback.accept(unknown));
    callbacks.clear();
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
      cutShort |= flushParties(atLeisure);
    }
    mailNow.send();
    if (cutShort || unsaved.hasSaved()) {
      return Crew.Next.AT_ONCE;
    }
    heldBack |= pace.isAhead(System.nanoTime());
    return heldBack || backlog.isEmpty() ? Crew.Next.WHEN_READY : Crew.Next.AT_LEISURE;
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
    queue(hosted); // Even with no work, its first flush tells the number of its last event.
  }

  private void onCommand(Hosted hosted, String requestId, Command command, Consumer<Reply> reply) {
    if (hosted.commands >= MAX_COMMANDS / 2) {
      overloaded(reply);
      return;
    }
    hosted.commands++;
    callbacks.put(++lastCommandTicket, reply);
    hosted.party.onCommand(lastCommandTicket, requestId, command);
    queueIfWork(hosted);
  }

  private void overloaded(Consumer<Reply> callback) {
    commands.decrementAndGet();
    tally.commandsOverloaded.increment();
    callback.accept(new Reply.Failed(Refusal.OVERLOADED, "too many commands are under way"));
  }

  private boolean readMail() {
    long end = System.nanoTime() + MAIL_NANOS_PER_TURN;
    for (Delivery delivery; hasRoomForMail() && (delivery = mailbox.poll()) != null; ) {
      for (Mail mail : delivery.mail()) {
        Hosted hosted = parties.get(mail.to());
        hosted.party.onMessage(mail.from(), mail.message());
        queueIfWork(hosted);
      }
      if (System.nanoTime() - end > 0) {
        return true;
      }
    }
    return !hasRoomForMail();
  }

  private boolean hasRoomForMail() {
    return unread < MOST_UNREAD || !crew.isOneThread();
  }

  private void queueIfWork(Hosted hosted) {
    unread += hosted.party.mailWaiting() - hosted.unread;
    hosted.unread = hosted.party.mailWaiting();
    if (!hosted.queued && hosted.party.hasInput()) {
      queue(hosted);
    }
    if (!hosted.backlogged && hosted.party.hasBackgroundWork()) {
      hosted.backlogged = true;
      backlog.add(hosted);
    }
  }

  private void queue(Hosted hosted) {
    hosted.queued = true;
    toFlush.add(hosted);
  }

  private boolean isFresh() {
    return System.nanoTime() - currentAsOfNanos < staleAfterNanos;
  }

  private boolean flushParties(boolean atLeisure) {
    long began = System.nanoTime();
    long end = began + FLUSH_NANOS_PER_TURN;
    for (int left = toFlush.size(); left > 0 && System.nanoTime() - end < 0; left--) {
      Hosted hosted = toFlush.remove();
      hosted.queued = false;
      flush(hosted, Party::flushInput);
    }
    // The backlog has deadlines, so it earns time in step with the input.
    long now = System.nanoTime();
    backlogCreditNanos =
        atLeisure ? LEISURE_NANOS_PER_TURN : backlogCreditNanos + (now - began) / 2;
    end = now + backlogCreditNanos;
    while (!backlog.isEmpty() && System.nanoTime() - end < 0 && !pace.isAhead(now)) {
      Hosted hosted = backlog.remove();
      hosted.backlogged = false;
      flush(hosted, Party::flush);
    }
    backlogCreditNanos = backlog.isEmpty() || pace.isAhead(now) ? 0 : end - System.nanoTime();
    unsaved.startSaving();
    return !toFlush.isEmpty();
  }

  private void flush(Hosted hosted, BiFunction<Party, Boolean, Effects> how) {
    boolean fresh = isFresh();
    long renewals = hosted.party.renewals();
    int statuses = hosted.party.statusesWaiting();
    carryOut(hosted, how.apply(hosted.party, fresh));
    pace.onTaken(statuses - hosted.party.statusesWaiting());
    tally.renewals.add(hosted.party.renewals() - renewals);
    if (fresh) {
      queueIfWork(hosted);
    } else {
      sawStale = true;
    }
  }

  private void carryOut(Hosted hosted, Effects effects) {
    answer(hosted, effects.confirmations());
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
    answer(hosted, effects.replies());
    if (effects.lastEvent() > hosted.lastEvent) {
      hosted.lastEvent = effects.lastEvent();
      outlets.lastEvents.put(hosted.account, hosted.lastEvent);
    }
  }

  private void answer(Hosted hosted, List<Effects.Answered> replies) {
    for (Effects.Answered answered : replies) {
      hosted.commands--;
      commands.decrementAndGet();
      callbacks.remove(answered.ticket()).accept(answered.reply());
    }
  }
}
