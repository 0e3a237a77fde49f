package org.keelrow.node;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Chooses each party's shard. A shard runs on one thread at a time, so an exit takes as long as the
 * shard with the most leases. Half of a party's weight is therefore the money in its channels. The
 * other half is the same for all, since a rich party may also be idle.
 */
final class Placement {
  private final double[] loads;

  Placement(int shards) {
    loads = new double[shards];
  }

  /** Given the cents of each account that starts now, returns the index of its shard. */
  Map<Integer, Integer> place(Map<Integer, Long> cents) {
    double mean = 1 + cents.values().stream().mapToDouble(Long::doubleValue).average().orElse(0);
    Map<Integer, Integer> shards = new HashMap<>();
    for (var party :
        cents.entrySet().stream()
            .sorted(Map.Entry.<Integer, Long>comparingByValue().reversed())
            .toList()) {
      int lightest =
          IntStream.range(0, loads.length)
              .boxed()
              .min(Comparator.comparingDouble(shard -> loads[shard]))
              .orElseThrow();
      loads[lightest] += 1 + party.getValue().doubleValue() / mean;
      shards.put(party.getKey(), lightest);
    }
    return shards;
  }
}
