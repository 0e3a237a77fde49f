package org.keelrow.node;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.keelrow.ledger.client.ViewClock;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Posting;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Urgency;
import org.keelrow.protocol.engine.CommandQueues;
import org.keelrow.protocol.engine.Credits;
import org.keelrow.protocol.engine.Engine;
import org.keelrow.protocol.engine.MailClass;
import org.keelrow.protocol.engine.Ports;
import org.keelrow.protocol.party.Effects;
import org.keelrow.protocol.party.Setup;
import org.keelrow.protocol.store.Write;

/**
 * Runs one {@link Engine}, with some of a node's parties, on the threads of a {@link Crew}. Other
 * threads only add to its queues, and each turn hands the engine what has arrived.
 */
final class Shard {
  // A turn is kept short, because what is saved meanwhile waits for its end.
  private static final int TASKS_PER_TURN = 512;

  /** Fewer are sealed in less time than another thread takes to wake. */
  private static final int WRITES_TO_HAND_OVER = 24;

  /** Where effects go. */
  record Outlets(
      Saver saver, Outbound outbound, Consumer<Submission> ledger, Map<Integer, Long> lastEvents) {}

  private record Due(int account, Effects.Answered answered) {}

  private final Outlets outlets;
  private final Tally tally;
  private final Crew crew;
  private final Crew.Seat seat;
  private final Engine engine;
  private final ShardLog log;

  private final Queue<Runnable> fromClients = new ConcurrentLinkedQueue<>();

  /** Apart, so that single commands do not wait behind them. */
  private final Queue<Runnable> bulkFromClients = new ConcurrentLinkedQueue<>();

  /** Apart, so that no crowd of commands can keep a block from its parties. */
  private final Queue<Runnable> fromLedger = new ConcurrentLinkedQueue<>();

  private final Mailbox mailbox;
  private final Callers callers;

  /** They leave together when the turn ends, so that a client's stream is woken once for all. */
  private final List<Due> replies = new ArrayList<>();

  /** Whether it has left work undone because the node was full. */
  private volatile boolean heldBack;

  private volatile boolean savedSinceTick;
  private volatile boolean engineIsFull;

  /** Whether its last turn left any work. */
  private volatile boolean hasBacklog;

  Shard(Crew crew, Outlets outlets, Tally tally, Params params, Credits credits) {
    this.outlets = outlets;
    this.tally = tally;
    this.callers = new Callers(tally);
    this.engine = new Engine(params, credits, new NodePorts());
    this.mailbox =
        new Mailbox(
            engine::unread,
            crew.threads(),
            crew::hasSpareThread,
            next -> crew.addChore(() -> checkAhead(next), next::isBegun));
    this.log = new ShardLog(outlets.saver::append, this::onSavedEarly);
    this.crew = crew;
    this.seat = crew.seat(this::turn, this::isLight);
  }

  /** A command of the node's own, which its party takes in order. */
  void submit(int account, String requestId, Command command, Consumer<Reply> callback) {
    add(
        fromClients,
        account,
        Callers.MOST_OWN,
        callback,
        ticket -> engine.onCommand(account, ticket, requestId, command));
  }

  /** A client's request. */
  void offer(
      int account, String requestId, Command command, Urgency urgency, Consumer<Reply> callback) {
    add(
        urgency == Urgency.BULK ? bulkFromClients : fromClients,
        account,
        Callers.mostFor(urgency),
        callback,
        ticket -> engine.onRequest(account, ticket, requestId, command, urgency));
  }

  private void add(
      Queue<Runnable> queue, int account, int most, Consumer<Reply> callback, LongConsumer start) {
    if (callers.admit(most, callback)) {
      queue.add(() -> callers.begin(account, most, callback, start));
      seat.ready();
    }
  }

  void deliver(Delivery delivery) {
    mailbox.add(delivery);
    seat.ready();
  }

  Mailbox mailbox() {
    return mailbox;
  }

  long mailAgeNanos(MailClass kind) {
    return mailbox.isEmpty() ? 0 : mailbox.ageNanos(kind, ViewClock.now());
  }

  long mailBytes() {
    return mailbox.bytes();
  }

  CommandQueues commandQueues() {
    return engine.commandQueues();
  }

  /** Loads the new parties, for whom this must be a snapshot, and gives all of them the block. */
  CompletableFuture<Void> onBlock(
      long height,
      Map<Integer, List<Status>> byAccount,
      Map<Integer, List<Posting>> missed,
      List<Setup> newParties) {
    CompletableFuture<Void> given = new CompletableFuture<>();
    post(
        () -> {
          newParties.forEach(engine::load);
          engine.onBlock(height, byAccount, missed);
          given.complete(null);
        });
    return given;
  }

  /** Goes through the same queue as the blocks, so it never vouches for one not yet given. */
  void onCurrent(long asOfNanos) {
    post(() -> engine.onCurrent(asOfNanos));
  }

  boolean isFull() {
    return engineIsFull;
  }

  int commandsWaiting() {
    return callers.waiting();
  }

  /** The node's log is saved up to this ticket. Returns whether that calls for a turn. */
  boolean onSaved(long ticket) {
    savedSinceTick = true;
    boolean work = engine.onSaved(log.savedWith(ticket)) || heldBack;
    if (work) {
      seat.ready();
    }
    return work;
  }

  /**
   * Looks at its keepers, and at what held it back, since its disk tells nobody when it has room.
   * Returns false if it is idle.
   */
  boolean onTick() {
    boolean hasQuorum = outlets.saver.hasQuorum();
    engine.onKeepers(hasQuorum);
    if (heldBack) {
      seat.ready();
      crew.call();
    }
    boolean saved = savedSinceTick;
    savedSinceTick = false;
    return saved || heldBack || hasBacklog || !hasQuorum;
  }

  /** Answers every command that waits, once the crew has stopped. Nothing unsaved is released. */
  void abandon() {
    callers.abandon();
  }

  private void onSavedEarly() {
    if (onSaved(0)) {
      crew.call();
    }
  }

  private void checkAhead(Delivery delivery) {
    if (delivery.check()) {
      seat.ready();
    }
  }

  private void post(Runnable task) {
    fromLedger.add(task);
    seat.ready();
    crew.call();
  }

  /** Whether its next turn should be short, so that the network thread may take it. */
  private boolean isLight() {
    return !hasBacklog && fromLedger.isEmpty();
  }

  private Crew.Next turn(boolean atLeisure) {
    engine.release();
    reply();
    boolean cutShort = run(fromLedger);
    cutShort |= run(fromClients);
    cutShort |= run(bulkFromClients);
    boolean full = outlets.saver.isFull();
    heldBack = full;
    engineIsFull = engine.isFull();
    Engine.Next next = Engine.Next.NEVER;
    if (!full) {
      // A stale party could only pile mail up, so the senders hold it instead.
      cutShort |= engine.isFresh() && readMail();
      long renewals = engine.renewals();
      next = engine.turn(atLeisure);
      tally.renewals.add(engine.renewals() - renewals);
    }

    reply();
    hasBacklog = full || cutShort || next != Engine.Next.NEVER;
    boolean isBusy = cutShort || next != Engine.Next.NEVER || !mailbox.isEmpty();
    if (!(isBusy && log.unsealedWrites() >= WRITES_TO_HAND_OVER && crew.handOver(log::flush))) {
      log.flush();
    }
    if (cutShort || next == Engine.Next.AT_ONCE) {
      return Crew.Next.AT_ONCE;
    }
    return next == Engine.Next.AT_LEISURE ? Crew.Next.AT_LEISURE : Crew.Next.WHEN_READY;
  }

  private void reply() {
    replies.forEach(due -> callers.answer(due.account, due.answered));
    replies.clear();
  }

  /** Returns whether it may have left some for the next turn, as {@link #readMail} does. */
  private static boolean run(Queue<Runnable> queue) {
    int left = TASKS_PER_TURN;
    for (Runnable task; left > 0 && (task = queue.poll()) != null; left--) {
      task.run();
    }
    return left == 0;
  }

  private boolean readMail() {
    int left = TASKS_PER_TURN;
    for (Delivery delivery; left > 0 && (delivery = mailbox.poll()) != null; left--) {
      for (Mail mail : delivery.mail()) {
        engine.onMessage(mail.from(), mail.to(), mail.message(), delivery.arrivedNanos());
      }
    }
    if (!mailbox.isEmpty()) {
      crew.onInput(); // More mail has come up for checking.
    }
    return mailbox.hasMore();
  }

  private final class NodePorts implements Ports {
    @Override
    public long nanos() {
      return ViewClock.now();
    }

    @Override
    public long save(List<Write> batch) {
      return log.add(batch);
    }

    @Override
    public boolean isCongested() {
      return outlets.saver.isCongested();
    }

    @Override
    public long mailAgeNanos(MailClass kind) {
      return Shard.this.mailAgeNanos(kind);
    }

    @Override
    public boolean areKeepersFar() {
      return outlets.saver.areKeepersFar() && !isCongested();
    }

    @Override
    public boolean isRevoked(long ticket) {
      return callers.isRevoked(ticket);
    }

    @Override
    public void onTaken(long ticket) {
      callers.onTaken(ticket);
    }

    @Override
    public void wake() {
      seat.ready();
      outlets.saver.expectWrites();
    }

    @Override
    public Parcel parcel() {
      return outlets.outbound.new Parcel(outlets.saver::gapWhenBehindNanos);
    }

    @Override
    public void submit(Submission submission) {
      outlets.ledger.accept(submission);
    }

    @Override
    public void reply(int account, Effects.Answered answered) {
      replies.add(new Due(account, answered));
    }

    @Override
    public void onEvents(int account, long last) {
      outlets.lastEvents.put(account, last);
    }
  }
}
