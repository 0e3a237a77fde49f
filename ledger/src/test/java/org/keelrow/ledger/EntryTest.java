package org.keelrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.keelrow.protocol.codec.In;

class EntryTest {
  @Test
  void aStoredBlockIsMadeByTheRulesOfTheReleaseThatLoggedIt() {
    assertThat(read(new byte[] {1, 5}))
        .isEqualTo(new Entry.Tick(5, Entry.Tick.UNBOUNDED, false, 0));
    assertThat(read(new byte[] {3, 5, 7})).isEqualTo(new Entry.Tick(5, 7, false, 0));
    assertThat(read(new byte[] {4, 5, 7})).isEqualTo(new Entry.Tick(5, 7, true, 0));
    assertThat(read(new byte[] {5, 5, 7, 8})).isEqualTo(new Entry.Tick(5, 7, true, 9));
  }

  private static Entry read(byte[] stored) {
    return In.decode(stored, Entry::read);
  }
}
