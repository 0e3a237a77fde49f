package org.keelrow.node;

import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.keelrow.keeper.client.Cache;
import org.keelrow.keeper.client.LastSave;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.PlainFiles;
import org.keelrow.net.ProcessConfig;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A mark outside a node's data that its log has begun. The leave to begin one is in the data, where
 * it comes back with any copy from before the first start, such as that under a mount point.
 */
record BegunLog(Fingerprint log, Path mark) {
  private static final Logger LOG = LoggerFactory.getLogger(BegunLog.class);

  static BegunLog of(ProcessConfig node, Fingerprint log) {
    return new BegunLog(log, node.nodeSettings().tokens().resolveSibling("begun-" + log.brief()));
  }

  /**
   * Takes from this disk a leave that has been used already, or has run out. The second is all that
   * shows a folder which has gone back as a whole, with the mark.
   */
  void voidLeaveIn(Cache disk) {
    LastSave note = LastSave.decode(log, disk.lastSave());
    LastSave left =
        note.isOfUnbegunLog() && Files.exists(mark)
            ? LastSave.running(log, note.position())
            : note.asOf(Instant.now());
    if (!left.equals(note)) {
      disk.noteLastSave(left.encode());
    }
  }

  /** Takes a leave that has not run out yet, if the ledger shows that it has been used. */
  void voidLeaveIfSeen(Cache disk, LedgerWitness witness) throws InterruptedException {
    LastSave note = LastSave.decode(log, disk.lastSave());
    if (note.isOfNewLog() && witness.hasSeenItServe()) {
      LOG.warn("The ledger has transactions of this node's parties, so it begins no new log");
      disk.noteLastSave(LastSave.running(log, note.position()).encode());
    }
  }

  /** A node that has money to defend starts even if it cannot write this. Each start tries. */
  void note() {
    try {
      if (!Files.exists(mark)) {
        PlainFiles.write(mark, new byte[0]);
      }
    } catch (UncheckedIOException e) {
      LOG.warn("Cannot note that its log has begun: {}", e.getMessage());
    }
  }
}
