package org.keelrow.ledger;

import java.time.InstantSource;
import org.keelrow.ledger.archive.Archive;
import org.keelrow.net.ProcessConfig;
import org.keelrow.rules.StandardRules;

/** Replicas for tests in other packages. */
public final class Replicas {
  private Replicas() {}

  /** One that dates its blocks by this clock, and is otherwise as usual. */
  public static LedgerServer withClock(ProcessConfig config, InstantSource clock) {
    Archive.Settings usual = Archive.Settings.keeping(config.archiveDays());
    return new LedgerServer(
        config,
        LedgerServer.ENTRIES_PER_SNAPSHOT,
        StandardRules.BOOK,
        new Archive.Settings(
            usual.keep(),
            usual.segmentBytes(),
            usual.coldSegmentRows(),
            usual.spareBytes(),
            clock));
  }
}
