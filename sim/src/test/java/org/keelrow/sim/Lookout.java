package org.keelrow.sim;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.store.Write;
import org.keelrow.protocol.watch.Watchtower;

/** The production watchtower, with its own feed of blocks, for one life of a keeper. */
final class Lookout {
  private final World world;
  private final Keepers keepers;
  private final String name;
  private final Watchtower.Holdings holdings;
  private final Dice dice;
  private final Watchtower tower;
  private final Set<Answer> waiting = new HashSet<>();
  private long readUntil;
  private long busyUntil;
  private boolean stopped;
  private boolean sendingFurther;

  Lookout(World world, Keepers keepers, String name, Watchtower.Holdings holdings) {
    this.world = world;
    this.keepers = keepers;
    this.name = name;
    this.holdings = holdings;
    dice = world.dice.fork();
    tower = new Watchtower(world.plan.params());
  }

  void stop() {
    stopped = true;
  }

  void onBlock(Block block) {
    if (!stopped) {
      long most = keepers.late ? (world.window() / 3L) * Clock.BLOCK : 100;
      readUntil = Math.max(readUntil, world.clock.now() + dice.between(1, most));
      world.clock.at(readUntil, () -> read(block));
    }
  }

  void onSave(List<Write> writes) {
    writes.forEach(write -> submit(tower.onSave(holdings, write)));
    answerFurther();
  }

  void read(Block block) {
    tower.onBlock(block);
    long statuses =
        block.statuses().stream()
            .filter(status -> status.accounts().contains(keepers.account))
            .count();
    work(statuses * world.plan.keeperTicks() / 10);
    while (tower.isReviewDue()) {
      submit(tower.review(holdings));
    }
    answerFurther();
  }

  /** One batch at a time, as a real keeper does. The batch is scaled down with the ration. */
  private void answerFurther() {
    if (!stopped && !sendingFurther && tower.isFurtherReviewDue()) {
      sendingFurther = true;
      submit(tower.reviewFurther(holdings, world.plan.ration()));
      world.clock.at(
          work(0),
          () -> {
            sendingFurther = false;
            answerFurther();
          });
    }
  }

  /** An answer that is waiting already takes no more work, and one reply serves for both. */
  private void submit(List<Watchtower.Found> answers) {
    for (Watchtower.Found found : answers) {
      if (keepers.watching
          && !stopped
          && !world.chain.wouldUndoItsCheat(keepers.account, found.answer())
          && waiting.add(found.answer())) {
        world.clock.at(work(world.plan.keeperTicks()), () -> send(found));
      } else {
        tower.onReply(found);
      }
    }
  }

  private void send(Watchtower.Found found) {
    Answer answer = found.answer();
    waiting.remove(answer);
    tower.onReply(found);
    if (!stopped) {
      world.chain.send(name, answer, false);
    }
  }

  /** Returns when it has done this too. */
  private long work(long ticks) {
    busyUntil = Math.max(busyUntil, world.clock.now()) + ticks;
    return busyUntil;
  }
}
