package org.keelrow.node.api.common;

import java.time.Duration;
import java.time.Instant;
import java.time.YearMonth;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.keelrow.api.Maturity;
import org.keelrow.node.Host;
import org.keelrow.protocol.chain.BlockTimes;

/**
 * Blocks' times as the ledger gives them. A ledger under its first edition gives none, so they are
 * then counted from this machine's clock.
 */
public record BlockClock(long height, Instant now, int blockMs, BlockTimes times) {
  public static final String DISPUTED = "the ledger's time is over an hour from this node's clock";

  private static final long FARTHEST_MS = Duration.ofDays(365_000).toMillis();
  private static final Instant LAST_TIME = Instant.EPOCH.plus(Duration.ofDays(Integer.MAX_VALUE));
  private static final Duration AGREED_WITHIN = Duration.ofHours(1);

  public BlockClock(long height, Instant now, int blockMs) {
    this(height, now, blockMs, new BlockTimes());
  }

  public static BlockClock of(Host host) {
    return of(host, Instant.now());
  }

  public static BlockClock of(Host host, Instant now) {
    int blockMs = host.network().params().blockMs();
    return new BlockClock(host.health().height(), now, blockMs, host.directory().times());
  }

  /** Whether the ledger's time is so far from this machine's that one of them is wrong. */
  public boolean isDisputed() {
    long ledgerMs = times.of(height, blockMs).orElse(now.toEpochMilli());
    return Math.abs(ledgerMs - now.toEpochMilli()) > AGREED_WITHIN.toMillis();
  }

  /** While the time is disputed, this goes by this machine's clock, as its users do. */
  public long heightAt(Instant time) {
    long counted = height + Math.ceilDiv(Duration.between(now, time).toMillis(), blockMs);
    return isDisputed() ? counted : times.heightAt(time.toEpochMilli(), blockMs).orElse(counted);
  }

  /** A month's usual cut-off. */
  public long cutOffOf(YearMonth month) {
    return heightAt(Maturity.usualFor(month));
  }

  /** The blocks that {@link #timeOf} dates from one time up to but without another. */
  public List<BlockTimes.Span> between(Instant from, Instant to) {
    return times.of(height, blockMs).isPresent()
        ? times.between(from.toEpochMilli(), to.toEpochMilli(), blockMs)
        : List.of(new BlockTimes.Span(heightAt(from), heightAt(to)));
  }

  /** The block with which the ledger last passed a time. */
  public long firstFrom(Instant time) {
    return between(time, LAST_TIME).getLast().first();
  }

  public String timeOf(long block) {
    return Instant.ofEpochMilli(epochMsOf(block)).truncatedTo(ChronoUnit.SECONDS).toString();
  }

  public long epochMsOf(long block) {
    long near = Math.min(block, height + FARTHEST_MS / blockMs);
    return times.of(near, blockMs).orElse(now.toEpochMilli() + (near - height) * blockMs);
  }
}
