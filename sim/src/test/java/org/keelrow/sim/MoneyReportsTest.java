package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.STAKE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.command.ChannelView;
import org.keelrow.protocol.command.Command;

/** What a party reports as free, as locked and as due back is what its own rules go by. */
class MoneyReportsTest {
  @Test
  void aStakeThatADeadHubNeverSignedForIsNotFree() {
    Scene scene = new Scene(1, 40, false, 80 * WINDOW);
    World world = scene.world;
    int id = scene.channel(ALICE, PATH.getFirst()).id();
    world.run(WINDOW);
    world.host(PATH.getFirst()).kill();
    scene.ended(scene.askToOpen(80 * WINDOW));

    ChannelView channel = requireNonNull(world.host(ALICE).views().channel(id));
    assertThat(channel.halfSigned()).isGreaterThanOrEqualTo(STAKE);
    assertThat(scene.summary(ALICE).halfSigned()).isEqualTo(channel.halfSigned());
    long backBy = world.host(ALICE).views().halfSignedBackBy(channel, world.height());
    long free = channel.free() - channel.halfSigned();
    assertThat(scene.ended(scene.clients.ask(ALICE, new Command.Withdraw(id, free + 1))).isDone())
        .isFalse();
    scene.done(scene.clients.ask(ALICE, new Command.Withdraw(id, free)));

    world.run(backBy - world.height());
    assertThat(world.chain.channel(id).closed()).isTrue();
  }

  @Test
  void reportsHoldWhenOnePartyGoesForGoodAndAnotherSleeps() {
    Stream<String> failures =
        LongStream.range(0, Integer.getInteger("reports.seeds", 100))
            .parallel()
            .boxed()
            .flatMap(MoneyReportsTest::failureOf);
    assertThat(failures).isEmpty();
  }

  /** In these a claim is lost three times, and a hub spares a neighbour that comes and goes. */
  @ParameterizedTest
  @ValueSource(longs = {3769, 15216})
  void aLateClaimBreaksNoPromise(long seed) {
    assertThatCode(() -> Schedule.of(seed, null).withoutPortfolios().run())
        .doesNotThrowAnyException();
  }

  private static Stream<String> failureOf(long seed) {
    Schedule schedule = new Schedule(Plan.of(seed), null);
    World world = schedule.world;
    Faults faults = new Faults(world);
    faults.schedule();
    new Workload(world, schedule.clients).schedule();
    Dice dice = new Dice(seed);
    long end = world.plan.blocks() * Clock.BLOCK;
    world.clock.at(dice.between(0, end), world.host(dice.below(world.hosts.size()))::retire);
    try {
      world.run(world.plan.blocks());
      world.host(dice.below(world.hosts.size())).kill();
      world.run(dice.between(0, world.plan.params().lease()));
      faults.heal();
      ReportAudit audit = new ReportAudit(world);
      audit.watch();
      audit.watchTotals();
      world.run(3L * world.plan.params().lease());
      return Stream.empty();
    } catch (Check.Violation violation) {
      return Stream.of("seed " + seed + ": " + violation.getMessage());
    }
  }
}
