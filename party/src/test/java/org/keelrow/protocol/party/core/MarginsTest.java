package org.keelrow.protocol.party.core;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.crypto.Hash;

class MarginsTest {
  private static final long NOW = 1000;

  private static Margins margins(int window, int spareBlocks) {
    return new Margins(new Params(2000, 300, window, 4 * window + spareBlocks, 1, 1, 500));
  }

  @Property(seed = "1")
  void everyPartyHandsOffBeforeTheDeadline(
      @ForAll @IntRange(min = 6, max = 200) int window,
      @ForAll @IntRange(max = 100_000) int spareBlocks,
      @ForAll long address) {
    Margins margins = margins(window, spareBlocks);
    Hash lease = new Hash(0, address, 0, 0);
    long deadline = margins.deadline(NOW, lease);
    long failedAt = margins.giveUp((NOW + deadline) / 2, deadline);
    long slot = margins.handOffSlot(failedAt, deadline, lease);

    assertThat(deadline)
        .isBetween(margins.armBy(NOW) + 2L * window + 1, NOW + margins.params().lease());
    assertThat(slot).isBetween(failedAt, (failedAt + deadline) / 2);
    assertThat(margins.fallback(slot, deadline, true))
        .isBetween(slot, margins.fallback(slot, deadline, false));
    assertThat(margins.fallback(slot, deadline, false)).isLessThan(deadline);
  }

  @Property(seed = "2")
  void retriesAreAtMostAWindowApart(
      @ForAll @IntRange(min = 6, max = 200) int window, @ForAll @IntRange(max = 5000) int waited) {
    assertThat(margins(window, 0).retry(NOW, NOW + waited))
        .isBetween(NOW + waited + 1, NOW + waited + window);
  }

  @Test
  void anOpenIsRefusedForALateHubAtItsLastTurnButNeverWithinThreeMinutes() {
    Margins usual = new Margins(Params.DEFAULT);
    assertThat(usual.refusedFrom(NOW)).isEqualTo(usual.lastTurn(NOW));

    Margins quick = new Margins(new Params(250, 300, 16, 64, 1, 1, 500));
    assertThat(quick.lastTurn(NOW)).isEqualTo(NOW + 8);
    assertThat(quick.refusedFrom(NOW)).isEqualTo(NOW + 3 * 60 * 4);
  }
}
