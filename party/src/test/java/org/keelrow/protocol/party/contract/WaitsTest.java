package org.keelrow.protocol.party.contract;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;

class WaitsTest {
  private static final int MONTHS = 12;

  @Test
  void aDelayThatRelease05ToldOfLeavesNoMonthToTellOf() {
    int told = In.decode(new Out().flag(true).toBytes(), Waits::readPartsPassed);
    assertThat(savedAndRead(told)).isGreaterThanOrEqualTo(MONTHS);
    assertThat(In.decode(new Out().flag(false).toBytes(), Waits::readPartsPassed)).isZero();
  }

  @Test
  void theMonthsThatHavePassedAreSaved() {
    for (int passed = 0; passed <= MONTHS; passed++) {
      assertThat(savedAndRead(passed)).isEqualTo(passed);
    }
  }

  private static int savedAndRead(int passed) {
    var waits = new Waits(0, OptionalLong.empty(), OptionalLong.empty(), passed);
    return In.decode(new Out().count(waits.storedPartsPassed()).toBytes(), Waits::readPartsPassed);
  }
}
