package org.keelrow.drill.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Params;

class BulkTest {
  @Test
  void aSlowHubOnFewPathsGetsNoLongQueue() {
    List<Runnable> atFastHubs = new ArrayList<>();
    List<Runnable> atSlowHub = new ArrayList<>();
    Bulk<Integer> bulk =
        new Bulk<>(
            IntStream.range(0, 10_000).boxed().toList(),
            Params.DEFAULT,
            item -> List.of("hub " + item % 10),
            (item, done) -> (item % 10 == 0 ? atSlowHub : atFastHubs).add(done));

    long now = 0;
    int longestQueue = 0;
    for (boolean more = true; more; now += Duration.ofMillis(100).toNanos()) {
      more = bulk.tick(now);
      longestQueue = Math.max(longestQueue, atSlowHub.size());
      atFastHubs.forEach(Runnable::run);
      atFastHubs.clear();
      // Ten a second, so a queue of 600 would pass an arm-by.
      atSlowHub.removeFirst().run();
    }

    assertThat(bulk.finished() + atSlowHub.size()).isEqualTo(10_000);
    assertThat(longestQueue).isLessThan(100);
  }

  @Test
  void aFullLaneStopsNoOther() {
    List<Runnable> answered = new ArrayList<>();
    Bulk<Integer> bulk =
        new Bulk<>(
            IntStream.range(0, 10_000).boxed().toList(),
            Params.DEFAULT,
            item -> List.of("node " + item % 10),
            (item, done) -> answered.add(item % 10 == 0 ? () -> {} : done));

    for (int tick = 0; tick < 20; tick++) {
      bulk.tick(Duration.ofMillis(100L * tick).toNanos());
      answered.forEach(Runnable::run);
      answered.clear();
    }

    assertThat(bulk.finished()).isEqualTo(9_000);
  }

  @Test
  void oneQuickReplyDoesNotKeepASlowNetworksCallsFew() {
    Map<Long, List<Runnable>> byTick = new HashMap<>();
    long[] tick = {0};
    Bulk<Integer> bulk =
        new Bulk<>(
            IntStream.range(0, 10_000).boxed().toList(),
            Params.DEFAULT,
            Bulk::oneLane,
            (item, done) ->
                byTick
                    .computeIfAbsent(tick[0] + (item == 0 ? 1 : 10), _ -> new ArrayList<>())
                    .add(done));

    // All but the first take a second. With 32 at a time they would take five minutes.
    while (bulk.tick(Duration.ofMillis(100 * tick[0]).toNanos())) {
      byTick.getOrDefault(++tick[0], List.of()).forEach(Runnable::run);
    }

    assertThat(Duration.ofMillis(100 * tick[0])).isLessThan(Duration.ofSeconds(20));
  }

  @Test
  void aFarAwayMachineAmongManyDoesNotHoldTheRestUp() {
    List<Runnable> near = new ArrayList<>();
    Map<Long, List<Runnable>> farByTick = new HashMap<>();
    long[] tick = {0};
    Bulk<Integer> bulk =
        new Bulk<>(
            IntStream.range(0, 200_000).boxed().toList(),
            Params.DEFAULT,
            item -> List.of("node " + item % 100),
            (item, done) ->
                (item % 100 == 0
                        ? farByTick.computeIfAbsent(tick[0] + 30, _ -> new ArrayList<>())
                        : near)
                    .add(done));

    // It answers in 3 s however much it is asked. With 32 at a time, its 2,000 would take 187 s.
    while (bulk.tick(Duration.ofMillis(100 * tick[0]).toNanos())) {
      near.addAll(farByTick.getOrDefault(++tick[0], List.of()));
      near.forEach(Runnable::run);
      near.clear();
    }

    assertThat(Duration.ofMillis(100 * tick[0])).isLessThan(Duration.ofSeconds(60));
  }
}
