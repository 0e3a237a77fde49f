package org.keelrow.protocol.party;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SettlementPaceTest {
  @ParameterizedTest
  @ValueSource(ints = {300, 2_000, 20_000})
  void itFindsWhatTheNetworkCanDoAndKeepsItsQueueShort(int capacity) {
    SettlementPace pace = new SettlementPace();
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
