package org.keelrow.node;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlacementTest {
  private static final int SHARDS = 5;

  private final Placement placement = new Placement(SHARDS);

  @Test
  void theBusiestHubSharesItsShardWithLittle() {
    Map<Integer, Long> cents = new HashMap<>();
    // Every third of the market's hubs, as a node of a drill has them.
    IntStream.range(0, 66).forEach(i -> cents.put(i, (long) (1e9 / Math.pow(2 + 3 * i, 0.8))));
    long[] placed = new long[SHARDS];
    long[] inTurn = new long[SHARDS];
    placement.place(cents).forEach((hub, shard) -> placed[shard] += requireNonNull(cents.get(hub)));
    cents.forEach((hub, its) -> inTurn[hub % SHARDS] += its);

    assertThat(Arrays.stream(placed).max().orElseThrow()).isLessThan(inTurn[0] * 85 / 100);
  }

  @Test
  void partiesWithNoChannelsAreSpreadEvenlyAlsoWhenTheyComeSingly() {
    Map<Integer, Integer> shards = new HashMap<>();
    IntStream.range(0, 4 * SHARDS)
        .forEach(party -> shards.putAll(placement.place(Map.of(party, 0L))));
    assertThat(IntStream.range(0, SHARDS))
        .allMatch(shard -> Collections.frequency(shards.values(), shard) == 4);
  }
}
