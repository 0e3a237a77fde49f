package org.keelrow.protocol.party;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RoundPaceTest {
  @Test
  void aQuietBlockCostsLittleOfThePaceAndAQuietMonthAllOfIt() {
    RoundPace pace = new RoundPace();
    int before = 0;
    for (long height = 1; height <= 10; height++) {
      before = settleAll(pace, height);
    }
    assertThat(settleAll(pace, 12)).isGreaterThan(before * 3 / 4).isGreaterThan(2000);
    assertThat(settleAll(pace, 1_000_000)).isEqualTo(RoundPace.FEWEST);
  }

  private static int settleAll(RoundPace pace, long height) {
    int count = 0;
    for (; pace.tryBegin(height); count++) {
      pace.ended(height, height);
    }
    return count;
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 2_000, 20_000})
  void itFindsWhatTheNetworkCanDoAndKeepsItsQueueShort(int capacity) {
    RoundPace pace = new RoundPace();
    Queue<Long> begun = new ArrayDeque<>();
    long ended = 0;
    for (long height = 1; height <= 200; height++) {
      while (pace.tryBegin(height)) {
        begun.add(height);
      }
      for (int i = 0; i < capacity && !begun.isEmpty(); i++, ended++) {
        assertThat(height - begun.element()).as("blocks in the queue").isLessThan(4);
        pace.ended(begun.remove(), height);
      }
    }
    assertThat(ended).isGreaterThan(170L * capacity);
  }
}
