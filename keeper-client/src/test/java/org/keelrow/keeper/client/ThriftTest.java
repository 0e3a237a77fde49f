package org.keelrow.keeper.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.keeper.quorum.Writer.NOBODY;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ThriftTest {
  private static final long MS = 1_000_000;

  private final Thrift thrift = new Thrift(Duration.ofMillis(50), 0);
  private long seq;
  private long now;

  @Test
  void theSlowestIsSparedUntilAnotherIsSlower() {
    race(4, 9, 3);
    assertThat(thrift.toSpare(++seq, false, now + 10 * MS)).isEqualTo(1);
    for (int i = 0; i < 3; i++) {
      race(4, 3, 12);
    }
    assertThat(thrift.toSpare(++seq, false, now + 20 * MS)).isEqualTo(2);
  }

  @Test
  void aKeeperThatNeverAnswersIsTheSlowest() {
    race(4, 5);
    race(4, 5);
    assertThat(thrift.toSpare(++seq, false, now + 10 * MS)).isEqualTo(2);
  }

  @Test
  void allGetAnEntryThatFollowsAnUnsavedOne() {
    race(4, 9, 3);
    assertThat(thrift.toSpare(++seq, true, now + 10 * MS)).isEqualTo(NOBODY);
  }

  @Test
  void withNoHoldNobodyIsSpared() {
    Thrift none = new Thrift(Duration.ZERO, 0);
    assertThat(none.toSpare(1, false, 0)).isEqualTo(NOBODY);
    assertThat(none.toSpare(2, false, 0)).isEqualTo(NOBODY);
  }

  private void race(int... millis) {
    now += 50 * MS;
    assertThat(thrift.toSpare(++seq, false, now)).isEqualTo(NOBODY);
    for (int keeper = 0; keeper < millis.length; keeper++) {
      thrift.onMatched(keeper, seq, now + millis[keeper] * MS);
    }
  }
}
