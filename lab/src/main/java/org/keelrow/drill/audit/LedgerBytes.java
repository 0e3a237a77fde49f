package org.keelrow.drill.audit;

import java.time.Duration;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.keelrow.drill.run.Run;
import org.keelrow.drill.run.Threads;
import org.keelrow.ledger.client.BlockSizes;

/** Collects the blocks' sizes as the drill goes, since a replica forgets them when it restarts. */
final class LedgerBytes {
  private static final int BLOCKS_APART = 10;

  private final Run run;
  private final NavigableMap<Long, Long> byHeight = new TreeMap<>();

  LedgerBytes(Run run) {
    this.run = run;
  }

  /** Never returns. */
  void watch() {
    while (true) {
      ask();
      Threads.sleep(Duration.ofMillis((long) BLOCKS_APART * run.network().params().blockMs()));
    }
  }

  /** If the ledger is away, a later call catches up. */
  void ask() {
    var reply = run.ledger().sizes().thenAccept(this::hear);
    Threads.blocking(reply.orTimeout(10, TimeUnit.SECONDS).exceptionally(_ -> null)::get);
  }

  /** In the blocks above one height, up to and including another. */
  synchronized long between(long after, long last) {
    return byHeight.subMap(after, false, last, true).values().stream()
        .mapToLong(Long::longValue)
        .sum();
  }

  private synchronized void hear(BlockSizes sizes) {
    long height = sizes.height() - sizes.bytes().size();
    for (long bytes : sizes.bytes()) {
      byHeight.put(++height, bytes);
    }
  }
}
