package org.keelrow.sim;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.party.lease.SavedLeases;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Unshown;
import org.keelrow.protocol.store.Write;

/**
 * A party's keepers, seen as one: the records that two of them hold, the batches that so far only
 * one holds, and a watchtower. Beside a {@link Quorum} it only keeps count.
 */
final class Keepers {
  final int account;

  /** What is saved. */
  Disk disk = new Disk();

  /** Whether they answer disputes. A cheat's may not. */
  boolean watching = true;

  /** Whether they read the ledger as late in a window as the promises allow. */
  boolean late;

  /** Each sees every write that leaves the node, even one that no honest keeper gets. */
  final List<Consumer<Write>> readers = new ArrayList<>();

  /** Each sees every write just before it is saved. */
  final List<Consumer<Write>> checks = new ArrayList<>();

  /** Each sees every batch once it is saved. */
  final List<Consumer<List<Write>>> watchers = new ArrayList<>();

  final EarlySignatures early;
  final LeftNotices notices;

  private final World world;

  private final Dice dice;
  private final Lookout lookout;
  private final Deque<List<Write>> onOne = new ArrayDeque<>();

  /** The last value that one keeper got of each record, if they answer from what is not saved. */
  private final Disk received = new Disk();

  Keepers(World world, int account) {
    this.world = world;
    this.account = account;
    dice = world.dice.fork();
    early = new EarlySignatures(world, account);
    notices = new LeftNotices(world, this);
    lookout = new Lookout(world, this, "keeper" + account, this::values);
    if (!world.plan.hasAQuorum(account)) {
      world.chain.watchers.add(lookout::onBlock);
    }
  }

  /** All that a keeper can read of a write. */
  static @Nullable Answer readablePart(Write write) {
    return write.value() == null ? null : Records.answer(write.key(), write.value());
  }

  /**
   * A batch leaves the node.
   *
   * @param beforeItsSuccessor what was saved when another copy started, if one has
   */
  void onSent(List<Write> writes, @Nullable Disk beforeItsSuccessor) {
    List<Disk> saved =
        beforeItsSuccessor == null ? List.of(disk) : List.of(disk, beforeItsSuccessor);
    for (Write write : writes) {
      early.onSent(write, saved);
      readers.forEach(reader -> reader.accept(write));
    }
  }

  /** The next batch reaches its first keeper. */
  void receive(List<Write> writes) {
    onOne.add(writes);
    if (world.plan.hasEagerKeepers()) {
      received.apply(writes);
      lookout.onSave(writes);
    }
  }

  /** The oldest batch that only one keeper holds reaches a second. */
  void saveOldest() {
    save(onOne.remove());
  }

  void save(List<Write> writes) {
    checks.forEach(writes::forEach);
    disk.apply(writes);
    lookout.onSave(writes);
    for (Write write : writes) {
      early.onSaved(write);
      if (write.value() != null
          && Unshown.heldAnswer(write.key(), write.value()) instanceof Answer held) {
        world.defences.onHeld(account, held);
      }
      Answer answer = readablePart(write);
      if (answer != null) {
        world.defences.onSaved(account, answer);
      }
      checkLease(write);
    }
    watchers.forEach(watcher -> watcher.accept(writes));
  }

  private List<byte[]> values(byte[] key) {
    return Stream.of(disk.get(key), received.get(key)).filter(Objects::nonNull).toList();
  }

  /** A lease's own invariants spare a record that holds a term it never signed. Only cheats may. */
  private void checkLease(Write write) {
    byte[] value = write.value();
    if (value != null
        && write.key()[Integer.BYTES] == Records.Kind.LEASE.ordinal()
        && world.plan.isHonest(account)) {
      Check.SIGNS_ONCE.that(
          SavedLeases.knowsOfItsSignature(write.key(), value, world.plan.params()),
          "%s saved a term that it does not remember signing",
          world.plan.nameOf(account));
    }
  }

  /** A new start fences the old one. Batches on one keeper survive only if it takes part. */
  void fence() {
    for (int kept = dice.below(onOne.size() + 1); kept > 0; kept--) {
      saveOldest();
    }
    onOne.clear();
  }
}
