package org.keelrow.drill.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.drill.market.Deal;
import org.keelrow.drill.market.Position;
import org.keelrow.protocol.doc.Side;

class ArithmeticTest {
  @Test
  void interestIsRoundedDown() {
    long micro = Arithmetic.microCents(12_000_000, 80_000, Duration.ofDays(2).toMillis());
    assertThat(micro / Arithmetic.MILLION).isEqualTo(5260);
  }

  @Test
  void aMeanIsRoundedHalfUp() {
    List<Long> values = new ArrayList<>(Collections.nCopies(19, 514_600L));
    values.add(514_450L);
    assertThat(Arithmetic.mean(values)).isEqualTo(514_593);
    assertThat(Arithmetic.mean(List.of(1L, 1L, 2L))).isEqualTo(1);
  }

  @Test
  void aLossStopsAtTheStake() {
    Deal selling =
        new Deal(0, 1, 2, List.of(0), 300, 500, Side.SECOND, 0, 10, 1000, 1, false, false);
    assertThat(Position.opened(selling).gainAt(990)).isEqualTo(100);
    assertThat(Position.opened(selling).gainAt(1100)).isEqualTo(-300);
    assertThat(Position.opened(selling).gainAt(1)).isEqualTo(500);
  }
}
