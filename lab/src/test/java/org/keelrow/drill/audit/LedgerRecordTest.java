package org.keelrow.drill.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.drill.market.Roster;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Lane;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Hash;

class LedgerRecordTest {
  private static final List<Integer> PATH = List.of(1, 0, 2);

  private final LedgerRecord ledger = new LedgerRecord(new Roster(1, 2, 3));

  @ParameterizedTest
  @CsvSource({
    // The window's sender, the block that shows the stop, the stop, and what counts.
    "1, 20, 20, 20",
    "2, 20, 20, 20",
    "0, 20, 20, 50",
    "1, 15, 15, 50",
    "1, 20, 10, 50"
  })
  void theInterestStopsOnlyAsAnEndsWindowEnds(int sender, long block, long stop, long counts) {
    show(10, new Status.Window(sender, 10, 20), 0);
    show(block, null, stop);

    assertThat(ledger.earnsUntil(Hash.ZERO, 50)).isEqualTo(counts);
  }

  private void show(long height, Status.@Nullable Window window, long stop) {
    var lease =
        new Status.Lease(Hash.ZERO, PATH, null, window, null, null, null, 0, null, false, stop);
    ledger.onBlock(
        new Block(height, false, Collections.nCopies(Lane.values().length, 0), List.of(lease)), 0);
  }
}
