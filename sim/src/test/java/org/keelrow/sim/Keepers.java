package org.keelrow.sim;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;
import org.keelrow.protocol.watch.Watchtower;

/**
 * A party's keepers, seen as one: the records that two of them hold, the batches that so far only
 * one holds, and the production watchtower over what is saved.
 */
final class Keepers {
  /** What is saved. */
  Disk disk = new Disk();

  /** Whether they answer disputes. A cheat's may not. */
  boolean watching = true;

  /** Whether they read the ledger as late in a window as the promises allow. */
  boolean late;

  private final World world;
  private final int account;
  private final String name;
  private final Dice dice;
  private final Watchtower tower;
  private final Deque<List<Write>> onOne = new ArrayDeque<>();
  private long readUntil;

  Keepers(World world, int account) {
    this.world = world;
    this.account = account;
    name = "keeper" + account;
    dice = world.dice.fork();
    tower = new Watchtower(world.plan.params());
    world.chain.watchers.add(this::onBlock);
  }

  /** The next batch reaches its first keeper. */
  void receive(List<Write> writes) {
    onOne.add(writes);
  }

  /** The oldest batch that only one keeper holds reaches a second. */
  void saveOldest() {
    List<Write> writes = onOne.remove();
    disk.apply(writes);
    for (Write write : writes) {
      submit(tower.onSave(write));
      Answer answer = write.value() == null ? null : Records.answer(write.value());
      if (answer != null) {
        world.defences.onSaved(account, answer);
      }
    }
  }

  /** A new start fences the old one. Batches on one keeper survive only if it takes part. */
  void fence() {
    for (int kept = dice.below(onOne.size() + 1); kept > 0; kept--) {
      saveOldest();
    }
    onOne.clear();
  }

  private void onBlock(Block block) {
    long most = late ? (world.window() / 3L) * Clock.BLOCK : 100;
    readUntil = Math.max(readUntil, world.clock.now() + dice.between(1, most));
    world.clock.at(readUntil, () -> read(block));
  }

  private void read(Block block) {
    tower.onBlock(block);
    while (tower.isReviewDue()) {
      submit(tower.review(this::values));
    }
  }

  private List<byte[]> values(byte[] key) {
    return Stream.ofNullable(disk.get(key)).toList();
  }

  private void submit(List<Answer> answers) {
    if (watching) {
      answers.forEach(answer -> world.chain.send(name, answer, false));
    }
  }
}
