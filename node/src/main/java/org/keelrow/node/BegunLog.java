package org.keelrow.node;

import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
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

  /** Takes from this disk a leave that has been used already. */
  void voidLeaveIn(Cache disk) {
    LastSave note = LastSave.decode(log, disk.lastSave());
    if (note.isOfNewLog() && Files.exists(mark)) {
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
