package org.keelrow.ledger.raft;

import java.lang.reflect.Field;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.TimeDuration;

/**
 * Ratis's election timeout, with an upper end that grows while disks or links are slow. The lower
 * end stays, because it also paces the leader's heartbeats.
 */
final class ElectionTimeout implements DivisionProperties {
  static final Duration LONGEST = Duration.ofSeconds(10);

  /** Most timeouts then leave room for a vote, and for a new leader's first syncs. */
  private static final int TIMES_THE_DELAY = 5;

  private final RaftServer.Division division;
  private final DivisionProperties fixed;
  private volatile TimeDuration max;

  /**
   * Ratis reads its timeouts once, and has no call that changes them, so this takes their place.
   */
  ElectionTimeout(RaftServer.Division division) {
    this.division = division;
    this.fixed = division.properties();
    this.max = fixed.maxRpcTimeout();
    try {
      Field field = division.getClass().getDeclaredField("divisionProperties");
      field.setAccessible(true);
      field.set(division, this);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("this release of Ratis keeps its timeouts elsewhere", e);
    }
  }

  void allowFor(Duration delay) {
    long millis =
        Math.clamp(delay.toMillis() * TIMES_THE_DELAY, fixed.maxRpcTimeoutMs(), LONGEST.toMillis());
    max = TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
    // Until its first leader, Ratis reads the settings instead.
    RaftServerConfigKeys.Rpc.setTimeoutMax(division.getRaftServer().getProperties(), max);
  }

  @Override
  public TimeDuration minRpcTimeout() {
    return fixed.minRpcTimeout();
  }

  @Override
  public TimeDuration maxRpcTimeout() {
    return max;
  }

  @Override
  public TimeDuration rpcSleepTime() {
    return fixed.rpcSleepTime();
  }

  @Override
  public TimeDuration rpcSlownessTimeout() {
    return fixed.rpcSlownessTimeout();
  }
}
