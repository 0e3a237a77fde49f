package org.keelrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.ledger.share.Allowance;

class AllowanceTest {
  private final Allowance allowance = new Allowance("things", 1600);

  @Test
  void eachHostGetsHalfOfWhatTheEarlierOnesLeftAndGivesItBack() {
    List<Runnable> first = takeAll("first");
    assertThat(first).hasSize(80);
    assertThat(takeAll("second")).hasSize(40);
    assertThat(takeAll("third")).hasSize(20);

    first.forEach(Runnable::run);

    assertThat(takeAll("first")).hasSize(50);
  }

  private List<Runnable> takeAll(String host) {
    List<Runnable> taken = new ArrayList<>();
    Throwable refusal = null;
    while (refusal == null) {
      refusal = catchThrowable(() -> taken.add(allowance.take(host, 10)));
    }
    assertThat(refusal).hasMessageContaining("too many things");
    return taken;
  }
}
