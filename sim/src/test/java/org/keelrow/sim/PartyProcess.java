package org.keelrow.sim;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.Lane;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.crypto.Signer;
import org.keelrow.protocol.party.Effects;
import org.keelrow.protocol.party.OpenPace;
import org.keelrow.protocol.party.Party;
import org.keelrow.protocol.party.RoundPace;
import org.keelrow.protocol.party.Setup;
import org.keelrow.protocol.store.Store;
import org.keelrow.rules.StandardRules;

/** One life of a production {@link Party}, hosted by the same contract as in a node. */
final class PartyProcess {
  final Directory directory;

  private final World world;
  private final Host host;
  private final Dice dice;
  private final Party party;

  /** Null if its keepers are simulated as one. */
  private final @Nullable NodeLog log;

  /** Flushes whose outputs wait for their own or earlier writes. */
  private final Deque<Effects> held = new ArrayDeque<>();

  /** When each block that has not arrived yet was made. */
  private final Deque<Long> unseen = new ArrayDeque<>();

  private Disk disk;
  private boolean inputOnly;
  private boolean alive = true;
  private boolean fenced;
  private boolean flushDue;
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
    Store store =
        new Store() {
          @Override
          public byte @Nullable [] get(byte[] key) {
            return disk.get(key);
          }

          @Override
          public void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {
            disk.scan(prefix, from, visitor);
          }
        };
    Signer key = Stamps.keyOf(host.account);
    party =
        new Party(
            new Setup(
                host.account,
                key,
                world.network,
                directory,
                StandardRules.BOOK,
                store,
                host.policy,
                () -> host.overQuota,
                new RoundPace(),
                new OpenPace()));
    show(snapshot);
  }

  void kill() {
    alive = false;
    if (log != null) {
      log.close();
    }
  }

  /** A quorum does its own fencing. */
  void fence() {
    if (log == null) {
      fenced = true;
      disk = disk.copy();
    }
  }

  void give(Consumer<Party> event) {
    guarded(() -> event.accept(party));
    if (alive && !flushDue && party.hasWork()) {
      flushDue = true;
      world.clock.after(dice.between(0, 4), () -> guarded(this::flush));
    }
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
      Block next = farBehind ? snapshot() : host.blinkers.apply(block);
      directory.apply(world.plan.isInARush() ? busy(next) : next);
      show(next);
    }
  }

  private Block busy(Block block) {
    List<Integer> byLane = new ArrayList<>(block.byLane());
    byLane.set(Lane.HAND_OFFS.ordinal(), world.plan.params().blockCap());
    return new Block(block.height(), block.snapshot(), byLane, block.statuses());
  }

  private Block snapshot() {
    return host.blinkers.apply(world.chain.ledger.snapshot(List.of(host.account)));
  }

  private void show(Block block) {
    height = block.height();
    List<Status> own =
        block.statuses().stream()
            .filter(status -> status.accounts().contains(host.account))
            .toList();
    give(_ -> party.onBlock(block.height(), own));
  }

  /**
   * The boldest reading that rule 7 allows: stale only once a third of a window has been missed.
   */
  private boolean isFresh() {
    return unseen.isEmpty()
        || world.clock.now() - unseen.element() < world.window() * Clock.BLOCK / 3;
  }

  private void flush() {
    flushDue = false;
    boolean fresh = isFresh();
    // As a node does, it takes turns with flushes that leave the backlog alone.
    inputOnly = !inputOnly && party.hasInput();
    int statuses = party.statusesWaiting();
    Effects effects = inputOnly ? party.flushInput(fresh) : party.flush(fresh);
    int work = statuses - party.statusesWaiting() + effects.writes().size();
    long ticks = work * world.plan.partyTicks();
    if (ticks == 0) {
      finish(effects, fresh);
    } else {
      flushDue = true;
      world.clock.after(
          ticks,
          () ->
              guarded(
                  () -> {
                    flushDue = false;
                    finish(effects, true);
                  }));
    }
  }

  /** Nothing of a flush leaves before its work is done. */
  private void finish(Effects effects, boolean goesOn) {
    effects.confirmations().forEach(this::reply);
    if (!effects.writes().isEmpty()) {
      effect(() -> save(effects));
    }
    held.add(effects);
    release();
    if (goesOn) {
      give(_ -> {});
    }
  }

  private void save(Effects effects) {
    effects
        .writes()
        .forEach(write -> world.trace.mix(write.value() == null ? write.key() : write.value()));
    if (log != null) {
      log.save(effects.writes(), () -> saved(effects));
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
    world.clock.at(
        lastReceivedAt, () -> whileCurrent(() -> host.keepers.receive(effects.writes())));
    world.clock.at(
        lastSavedAt,
        () ->
            whileCurrent(
                () -> {
                  host.keepers.saveOldest();
                  saved(effects);
                }));
  }

  private void saved(Effects effects) {
    held.remove();
    emit(effects);
    release();
    give(_ -> party.onSaved(effects.batch()));
  }

  private void release() {
    while (!held.isEmpty() && held.element().writes().isEmpty()) {
      emit(held.remove());
    }
  }

  private void emit(Effects effects) {
    for (Effects.Send send : effects.sends()) {
      effect(() -> world.wires.send(new Wires.Letter(host.account, send.to(), send.message())));
    }
    for (Submission submission : effects.submissions()) {
      if (host.answers || !(submission instanceof Answer)) {
        effect(() -> world.chain.send(host, submission, true));
      }
    }
    effects.replies().forEach(this::reply);
  }

  private void reply(Effects.Answered answered) {
    effect(() -> host.onReply.accept(answered.ticket(), answered.reply()));
  }

  private void effect(Runnable effect) {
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
    }
  }
}
