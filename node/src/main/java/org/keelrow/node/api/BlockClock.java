package org.keelrow.node.api;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.keelrow.node.Host;

/** Estimates a block's time from the block interval. The ledger itself has no wall clock. */
record BlockClock(long height, Instant now, int blockMs) {
  private static final long FARTHEST_MS = Duration.ofDays(365_000).toMillis();

  static BlockClock of(Host host) {
    return new BlockClock(host.health().height(), Instant.now(), host.network().params().blockMs());
  }

  long heightAt(Instant time) {
    return height + Math.ceilDiv(Duration.between(now, time).toMillis(), blockMs);
  }

  String timeOf(long block) {
    long blocks = Math.min(block - height, FARTHEST_MS / blockMs);
    return now.plusMillis(blocks * blockMs).truncatedTo(ChronoUnit.SECONDS).toString();
  }
}
