package org.keelrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BatchLimitTest {
  private static final long MS = 1_000_000;

  private final BatchLimit limit = new BatchLimit();

  @Test
  void entriesAreLargeOnlyWhileTheyAreReplicatedQuickly() {
    limit.replicated(100, 1);
    assertThat(limit.bytes()).isEqualTo(BatchLimit.LEAST_BYTES);
    limit.replicated(512 << 10, 20 * MS);
    assertThat(limit.bytes()).isEqualTo(BatchLimit.MOST_BYTES);
    limit.replicated(2 << 20, 800 * MS);
    assertThat(limit.bytes()).isEqualTo(1 << 20);
    limit.failed();
    assertThat(limit.bytes()).isEqualTo(BatchLimit.LEAST_BYTES);
  }
}
