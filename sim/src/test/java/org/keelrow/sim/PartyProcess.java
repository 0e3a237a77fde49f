package org.keelrow.sim;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.Lane;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Posting;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.crypto.Signer;
import org.keelrow.protocol.engine.Credits;
import org.keelrow.protocol.engine.Engine;
import org.keelrow.protocol.engine.MailClass;
import org.keelrow.protocol.engine.Ports;
import org.keelrow.protocol.engine.Sentry;
import org.keelrow.protocol.message.Message;
import org.keelrow.protocol.party.Effects;
import org.keelrow.protocol.party.Setup;
import org.keelrow.protocol.party.core.InvitationRoom;
import org.keelrow.protocol.party.core.Journal;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;

/**
 * One life of a node with one party: the production {@link Engine} and {@link Sentry}, on a
 * simulated clock, network and disk.
 */
final class PartyProcess {
  /** Each look at the clock takes this long, so that a turn ends as it would in a node. */
  private static final long NANOS_A_READING = 200_000;

  private static final long NANOS_A_TICK = Plan.BLOCK_MS * 1_000_000L / Clock.BLOCK;

  private static final String OWN_DEBT = "rule 2: it signs no debt of its own";

  final Directory directory;

  private final World world;
  private final Host host;
  private final Dice dice;
  private final Credits credits;
  private final Engine engine;
  private final Sentry sentry;

  /** Null if its keepers are simulated as one. */
  private final @Nullable NodeLog log;

  /** What the turn under way has put out. None of it leaves before its work is done. */
  private final List<Runnable> output = new ArrayList<>();

  /** When each block that has not arrived yet was made. */
  private final Deque<Long> unseen = new ArrayDeque<>();

  private record Unread(int from, Message message, long arrivedNanos) {}

  private final Deque<Unread> mailbox = new ArrayDeque<>();

  /** What it will do when its pause ends, in order. Null while it runs. */
  private @Nullable List<Runnable> afterPause;

  /** What was saved when its successor started. Null while it has none. */
  private @Nullable Disk beforeItsSuccessor;

  private Disk disk;
  private boolean inTurn;
  private int written;

  /** The steps that its clock does not show yet, and how many reads it does. */
  private long steps;

  private long readsShown;
  private long lastTicket;
  private long savedTicket;
  private long nanos;
  private boolean alive = true;
  private boolean fenced;
  private boolean turnDue;
  private boolean stirred;
  private long height;

  private long lastBlockAt;
  private long lastReceivedAt;
  private long lastSavedAt;

  PartyProcess(World world, Host host, @Nullable NodeLog log) {
    this.log = log;
    this.world = world;
    this.host = host;
    directory = new Directory(Stamps.SCHEME, account -> account == host.account);
    dice = world.dice.fork();
    disk = log == null ? host.keepers.disk : log.cache;
    Block snapshot = snapshot();
    directory.apply(snapshot);
    Store store = host.archive.behind(() -> disk);
    Signer key = Stamps.keyOf(host.account);
    credits = new Credits(world.plan.params(), directory, this::nanos);
    engine = new Engine(world.plan.params(), credits, new SimulatedPorts());
    sentry = new Sentry(store, this::submit);
    Setup cold =
        new Setup(
                host.account,
                key,
                world.network,
                directory,
                host.rules,
                store,
                host.policy,
                () -> host.overQuota)
            .with(new InvitationRoom(() -> host.room), host.allowed)
            .keptBy(() -> host.keeperList)
            .reportingTo(host.onBreach);
    engine.load(log == null ? WarmCopy.takeOver(world, host, disk, cold) : cold);
    show(snapshot, Journal.bookedThrough(store, host.account).orElse(snapshot.height()));
  }

  void kill() {
    alive = false;
    if (log != null) {
      log.close();
    }
  }

  /** It keeps its memory, but takes no turn and lets nothing out. Saves that have left arrive. */
  void pause(long ticks) {
    if (afterPause == null) {
      List<Runnable> held = new ArrayList<>();
      afterPause = held;
      world.clock.after(
          ticks,
          () -> {
            afterPause = null;
            held.forEach(this::guarded);
          });
    }
  }

  /** A quorum does its own fencing. */
  void fence() {
    beforeItsSuccessor = host.keepers.disk.copy();
    if (log == null) {
      fenced = true;
      disk = disk.copy();
    }
  }

  /** Whether it is in the middle of a turn, or waits for a save. */
  boolean isWorking() {
    return turnDue || savedTicket < lastTicket;
  }

  void give(Consumer<Engine> event) {
    guarded(() -> event.accept(engine));
    stirred = true;
    if (alive && !turnDue) {
      turnDue = true;
      world.clock.after(dice.between(0, 4), () -> guarded(this::turn));
    }
  }

  void receive(int from, Message message) {
    var sender = directory.listing(from);
    if (sender != null) {
      credits.onHeard(from, sender.profile().node());
    }
    if (world.clock.now() < host.mailUnreadUntil) {
      mailbox.add(new Unread(from, message, nanos()));
      world.clock.at(host.mailUnreadUntil, () -> give(_ -> read(mailbox.remove())));
    } else {
      give(_ -> read(new Unread(from, message, nanos())));
    }
  }

  private void read(Unread mail) {
    steps++;
    engine.onMessage(mail.from, host.account, mail.message, mail.arrivedNanos);
  }

  void feed(Block block) {
    long now = world.clock.now();
    unseen.add(now);
    long due = Math.max(host.feedFrozenUntil, now + dice.between(1, host.feedTicks));
    lastBlockAt = Math.max(lastBlockAt, due);
    world.clock.at(lastBlockAt, () -> arrive(block));
  }

  private void arrive(Block block) {
    long made = unseen.remove();
    if (alive && block.height() > height) {
      // A follower that is far behind is sent a snapshot in place of the blocks that it missed.
      boolean farBehind = world.clock.now() - made > 2 * Clock.BLOCK && dice.percent(20);
      Block next = farBehind && !host.getsEveryBlock ? snapshot() : host.blinkers.apply(block);
      directory.apply(world.plan.isInARush() ? busy(next, world.plan.params()) : next);
      show(next, height);
    }
  }

  static Block busy(Block block, Params params) {
    List<Integer> byLane = new ArrayList<>(block.byLane());
    byLane.set(Lane.HAND_OFFS.ordinal(), params.blockCap());
    return new Block(block.height(), block.snapshot(), byLane, block.statuses());
  }

  private Block snapshot() {
    return host.blinkers.apply(world.chain.ledger.snapshot(List.of(host.account)));
  }

  private void show(Block block, long after) {
    Map<Integer, List<Posting>> missed =
        block.snapshot() ? Map.of(host.account, host.postingsAfter(after)) : Map.of();
    height = block.height();
    List<Status> own =
        block.statuses().stream()
            .filter(status -> status.accounts().contains(host.account))
            .toList();
    guarded(() -> sentry.onBlock(block, account -> account == host.account));
    give(_ -> engine.onBlock(block.height(), Map.of(host.account, own), missed));
  }

  private void turn() {
    if (afterPause != null) {
      afterPause.add(this::turn);
      return;
    }
    // The boldest reading that rule 7 allows: current until the first block that it has not seen.
    engine.onCurrent(unseen.isEmpty() ? nanos() : unseen.element() * NANOS_A_TICK);
    stirred = false;
    written = 0;
    int statuses = engine.statusesWaiting();
    readsShown = disk.reads;
    inTurn = true;
    Engine.Next next = engine.turn(dice.percent(50));
    inTurn = false;
    long ticks = (statuses - engine.statusesWaiting() + written) * host.workTicks;
    if (host.stepTicks > 0) {
      ticks += Math.max(0, nanos() / NANOS_A_TICK - world.clock.now());
    }
    List<Runnable> effects = List.copyOf(output);
    output.clear();
    if (ticks == 0) {
      finish(effects, next);
    } else {
      world.clock.after(ticks, () -> guarded(() -> finish(effects, next)));
    }
  }

  private void finish(List<Runnable> effects, Engine.Next next) {
    turnDue = false;
    effects.forEach(this::effect);
    if (stirred || next != Engine.Next.NEVER) {
      give(_ -> {});
    }
  }

  private long nanos() {
    if (inTurn) {
      steps += disk.reads - readsShown;
      readsShown = disk.reads;
    }
    nanos = Math.max(nanos + NANOS_A_READING, world.clock.now() * NANOS_A_TICK);
    nanos += (long) (steps * host.stepTicks * NANOS_A_TICK);
    steps = 0;
    return nanos;
  }

  private void save(List<Write> writes, long ticket) {
    writes.forEach(write -> world.trace.mix(write.value() == null ? write.key() : write.value()));
    host.keepers.onSent(writes, beforeItsSuccessor);
    if (log != null) {
      log.save(writes, () -> saved(ticket));
      return;
    }
    long sent = Math.max(world.clock.now(), host.savesStalledUntil);
    lastReceivedAt =
        Math.max(
            lastReceivedAt,
            Math.max(world.clock.now(), host.receiptsStalledUntil)
                + dice.between(1, host.saveTicks));
    lastSavedAt =
        Math.max(lastSavedAt, Math.max(sent, lastReceivedAt) + dice.between(1, host.saveTicks));
    world.clock.at(lastReceivedAt, () -> whileCurrent(() -> host.keepers.receive(writes)));
    world.clock.at(
        lastSavedAt,
        () ->
            whileCurrent(
                () -> {
                  host.keepers.saveOldest();
                  saved(ticket);
                }));
  }

  private void saved(long ticket) {
    savedTicket = ticket;
    give(_ -> engine.onSaved(ticket));
  }

  private void submit(Submission submission) {
    if (!(submission instanceof Answer answer)
        || (host.answers && !world.chain.wouldUndoItsCheat(host.account, answer))) {
      effect(() -> world.chain.send(host, submission, true));
    }
  }

  private void effect(Runnable effect) {
    if (inTurn) {
      output.add(effect);
      return;
    }
    if (afterPause != null) {
      afterPause.add(() -> effect(effect));
      return;
    }
    if (alive) {
      host.beforeEffect();
    }
    if (alive) {
      effect.run();
    }
  }

  private void whileCurrent(Runnable action) {
    if (alive && !fenced) {
      action.run();
    }
  }

  /** A cheat feeds its own party lies, so that party may fail. An honest one never may. */
  private void guarded(Runnable action) {
    try {
      if (alive) {
        action.run();
      }
    } catch (RuntimeException failure) {
      if (world.plan.isHonest(host.account)) {
        throw failure;
      }
      world.trace.log(host, "fails", failure);
      host.kill();
    } catch (AssertionError broken) {
      // A fenced copy, or a cheat on an old disk, can hear of a withdrawal that it never signed.
      if ((beforeItsSuccessor == null && world.plan.isHonest(host.account))
          || !OWN_DEBT.equals(broken.getMessage())) {
        throw broken;
      }
      world.trace.log(host, "stops a copy", broken);
      kill();
    }
  }

  private final class SimulatedPorts implements Ports {
    @Override
    public long nanos() {
      return PartyProcess.this.nanos();
    }

    @Override
    public long save(List<Write> batch) {
      written += batch.size();
      steps += batch.size();
      host.instalments.save(
          batch,
          piece -> {
            long ticket = ++lastTicket;
            effect(() -> PartyProcess.this.save(piece, ticket));
          });
      return lastTicket;
    }

    @Override
    public long mailAgeNanos(MailClass kind) {
      return mailbox.stream()
          .filter(mail -> MailClass.of(mail.message) == kind)
          .findFirst()
          .map(mail -> nanos() - mail.arrivedNanos)
          .orElse(0L);
    }

    @Override
    public boolean areKeepersFar() {
      return host.keepersAreFar;
    }

    @Override
    public void wake() {
      give(_ -> {});
    }

    @Override
    public Parcel parcel() {
      List<Wires.Letter> letters = new ArrayList<>();
      return new Parcel() {
        @Override
        public void add(int from, List<Effects.Send> sends) {
          sends.forEach(send -> letters.add(new Wires.Letter(from, send.to(), send.message())));
        }

        @Override
        public void send() {
          letters.forEach(letter -> effect(() -> host.send(PartyProcess.this, letter)));
        }
      };
    }

    @Override
    public void submit(Submission submission) {
      PartyProcess.this.submit(submission);
    }

    @Override
    public void reply(int account, Effects.Answered answered) {
      if (answered.ticket() != Host.OWN_TICKET) {
        effect(() -> host.onReply.accept(answered.ticket(), answered.reply()));
      }
    }

    @Override
    public void onEvents(int account, long last) {}
  }
}
