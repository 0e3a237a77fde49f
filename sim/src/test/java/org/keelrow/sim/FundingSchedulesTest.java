package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Random schedules in which hubs match newcomers and refill channels. */
class FundingSchedulesTest {
  private static final int SEEDS = Integer.getInteger("funding.seeds", 150);

  private final AtomicInteger matches = new AtomicInteger();
  private final AtomicInteger refills = new AtomicInteger();

  @Test
  void hubsKeepToTheirBounds() {
    assertThat(LongStream.range(0, SEEDS).parallel().boxed().flatMap(this::failureOf)).isEmpty();
    assertThat(matches).hasValueGreaterThan(SEEDS);
    assertThat(refills).hasValueGreaterThan(SEEDS / 20);
  }

  @Test
  void aHandOffFromAMatchedChannelDoesNotFreeTheShare() {
    assertThat(Stream.of(338L, 1570L, 2906L).flatMap(this::failureOf)).isEmpty();
  }

  private Stream<String> failureOf(long seed) {
    Schedule schedule = new Schedule(Plan.of(seed), null).withoutSweeps();
    World world = schedule.world;
    List<FundingAudit> audits =
        world.honest().stream()
            .filter(host -> world.plan.isHub(host.account))
            .map(hub -> new FundingAudit(world, schedule.clients, hub))
            .toList();
    try {
      schedule.runAfter(new Newcomers(world, schedule.clients)::schedule);
    } catch (Check.Violation violation) {
      return Stream.of("seed " + seed + ": " + violation.getMessage());
    }
    for (FundingAudit audit : audits) {
      matches.addAndGet(audit.matches);
      refills.addAndGet(audit.refills);
    }
    return Stream.empty();
  }
}
