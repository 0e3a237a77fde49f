package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Status;

/** Random schedules whose only fault is that traders sleep. Nothing else can excuse a close. */
class SleepersTest {
  private static final int SCHEDULES = Integer.getInteger("sleepers.seeds", 200);

  private int sleeps;

  @Test
  void onlyAnOwnerClosesAChannel() {
    LongStream.iterate(0, seed -> seed + 1)
        .mapToObj(Plan::of)
        .filter(plan -> plan.hasSleepers() && plan.cheats().isEmpty() && plan.quorums().isEmpty())
        .limit(SCHEDULES)
        .forEach(
            plan ->
                assertThatCode(() -> run(plan))
                    .as("seed %d", plan.seed())
                    .doesNotThrowAnyException());
    assertThat(sleeps).isGreaterThan(SCHEDULES);
  }

  private void run(Plan plan) {
    Schedule schedule = new Schedule(plan, null);
    World world = schedule.world;
    Exits exits = new Exits(world, schedule.clients);
    world.chain.watchers.add(
        block -> {
          for (Status status : block.statuses()) {
            if (status instanceof Status.Channel channel && !channel.isUsable()) {
              Check.LEAVES_ALONE.that(
                  exits.isClosedByItsOwner(channel), "nobody asked to close %s", channel);
            }
          }
        });
    Dice dice = world.dice.fork();
    world.hosts.subList(0, plan.traders()).forEach(trader -> sleepAtALetter(world, trader, dice));
    schedule.runAfter(() -> {}, _ -> {});
  }

  /** In the middle of a round, the trader is stopped, or paused with its mail held. */
  private void sleepAtALetter(World world, Host trader, Dice dice) {
    AtomicLong letters = new AtomicLong(dice.between(1, dice.oneOf(10, 60)));
    world.wires.readers.add(
        letter -> {
          long left = (world.plan.blocks() - 1) * Clock.BLOCK - world.clock.now();
          if (letter.to() == trader.account && letters.decrementAndGet() == 0 && left > 0) {
            sleeps++;
            long from = dice.between(0, 10);
            long ticks = dice.between(left / 2, left);
            if (dice.percent(70)) {
              world.clock.after(from, () -> trader.pause(ticks));
            } else {
              world.clock.after(from, trader::kill);
              world.clock.after(from + ticks, trader::start);
            }
          }
        });
  }
}
