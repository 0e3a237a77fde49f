package org.keelrow.ledger;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.keelrow.ledger.archive.Archive;
import org.keelrow.net.ProcessConfig;
import org.keelrow.rules.StandardRules;

/**
 * Runs the replicas with these configs for a moment, so that a small ledger gets the snapshot and
 * the files of finished records that only a large one would have.
 */
final class EarlySnapshot {
  private static final int ENTRIES_A_SNAPSHOT = 10;
  private static final int ROWS_A_FILE = 2;

  static void main(String[] configs) throws Exception {
    var usual = Archive.Settings.keeping(null);
    var early =
        new Archive.Settings(
            null, usual.segmentBytes(), ROWS_A_FILE, usual.spareBytes(), usual.clock());
    List<LedgerServer> replicas =
        Stream.of(configs)
            .map(file -> ProcessConfig.read(Path.of(file)))
            .map(config -> new LedgerServer(config, ENTRIES_A_SNAPSHOT, StandardRules.BOOK, early))
            .toList();
    Thread.sleep(Duration.ofSeconds(15));
    for (LedgerServer replica : replicas) {
      replica.close();
    }
    System.exit(0);
  }
}
