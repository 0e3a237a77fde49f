package org.keelrow.node.api;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.keelrow.node.Host;
import org.keelrow.protocol.chain.BlockTimes;

/**
 * Blocks' times as the ledger gives them. A ledger under its first edition gives none, so they are
 * then counted from this machine's clock.
 */
record BlockClock(long height, Instant now, int blockMs, BlockTimes times) {
  private static final long FARTHEST_MS = Duration.ofDays(365_000).toMillis();

  BlockClock(long height, Instant now, int blockMs) {
    this(height, now, blockMs, new BlockTimes());
  }

  static BlockClock of(Host host) {
    int blockMs = host.network().params().blockMs();
    return new BlockClock(host.health().height(), Instant.now(), blockMs, host.directory().times());
  }

  long heightAt(Instant time) {
    return times
        .heightAt(time.toEpochMilli(), blockMs)
        .orElseGet(() -> height + Math.ceilDiv(Duration.between(now, time).toMillis(), blockMs));
  }

  String timeOf(long block) {
    long near = Math.min(block, height + FARTHEST_MS / blockMs);
    long epochMs = times.of(near, blockMs).orElse(now.toEpochMilli() + (near - height) * blockMs);
    return Instant.ofEpochMilli(epochMs).truncatedTo(ChronoUnit.SECONDS).toString();
  }
}
