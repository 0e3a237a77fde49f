package org.keelrow.protocol.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class RotaTest {
  private static final long MS = 1_000_000;
  private static final long FLUSH_NANOS = MS / 10;

  /** A flush takes one input, or else ten statuses. */
  private static final class Fake extends Rota.Member {
    int inputs;
    int statuses;

    @Override
    boolean hasInput() {
      return inputs > 0;
    }

    @Override
    boolean hasBacklog() {
      return statuses > 0;
    }

    @Override
    int statusesWaiting() {
      return statuses;
    }
  }

  private long now;
  private final Rota<Fake> rota = new Rota<>(this::flush, Duration.ofMillis(1500), () -> now);

  @Test
  void anIdleShardTakesALargeBlockEvenlyAndEndsInTime() {
    Fake hub = givenABlockOf(15_000);

    idleUntil(750 * MS);
    assertThat(hub.statuses).isBetween(7_400, 7_600);
    idleUntil(1_501 * MS);
    assertThat(hub.statuses).isZero();
    assertThat(rota.hasBacklog()).isFalse();
  }

  @Test
  void inputDoesNotWaitForThePace() {
    Fake hub = givenABlockOf(15_000);
    rota.turn(true);
    assertThat(rota.isAheadOfPace()).isTrue();

    hub.inputs = 1;
    rota.offer(hub);
    assertThat(rota.turn(false)).isFalse();
    assertThat(hub.inputs).isZero();
  }

  @Test
  void endlessInputLeavesTheBacklogAThirdOfTheTime() {
    Fake hub = givenABlockOf(1_000_000);
    Fake trader = new Fake();
    trader.inputs = 2_000;
    rota.offer(trader);

    while (trader.inputs > 0) {
      rota.turn(false);
    }
    assertThat(1_000_000 - hub.statuses).isBetween(9_900, 10_100);
  }

  @Test
  void aTurnEndsAfterTwoMillisecondsOfInput() {
    for (int i = 0; i < 100; i++) {
      rota.add(new Fake());
    }
    assertThat(rota.turn(false)).isTrue();
    assertThat(now).isEqualTo(2 * MS);
  }

  private Fake givenABlockOf(int statuses) {
    Fake party = new Fake();
    party.statuses = statuses;
    rota.offer(party);
    rota.onBlock(statuses);
    return party;
  }

  private void idleUntil(long nanos) {
    for (; now < nanos; now += MS / 2) {
      rota.turn(true);
    }
  }

  private void flush(Fake party, boolean withBacklog) {
    now += FLUSH_NANOS;
    if (withBacklog) {
      party.statuses -= 10;
    } else if (party.inputs > 0) {
      party.inputs--;
    }
    rota.offer(party);
  }
}
