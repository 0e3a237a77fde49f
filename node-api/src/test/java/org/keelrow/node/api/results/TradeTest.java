package org.keelrow.node.api.results;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.crypto.Hash;

class TradeTest {
  /** An ended portfolio is known to be one only at its last event. Sorting at each took minutes. */
  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aContractWithVeryManyStepsIsReadQuickly() {
    Trade trade = new Trade(Hash.ZERO, 0);
    Months months = new Months(new ReportRoom.Kept(new ReportRoom(0).new Claim()));
    DayEnds ends = new DayEnds(LongStream.range(0, 300_000));
    for (long event = 1; event <= 300_000; event++) {
      trade.changed(event, event, Blob.EMPTY, months, ends);
    }
    assertThat(trade.at(1)).isEmpty();
  }
}
