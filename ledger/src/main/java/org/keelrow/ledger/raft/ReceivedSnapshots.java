package org.keelrow.ledger.raft;

import java.io.IOException;
import java.nio.file.Path;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.util.FileUtils;

/**
 * What Ratis leaves undone for a snapshot from the leader. It gathers one in a folder of its own,
 * puts that in place of the old snapshot and purges the log, all with no sync. If the transfer
 * breaks off, that folder stays for good.
 */
record ReceivedSnapshots(RaftStorageDirectory storage) {
  /** To be called before the first part of a snapshot is taken. */
  void deleteEarlier() throws IOException {
    FileUtils.deleteFully(storage.getTmpDir());
  }

  /** To be called before a snapshot is put in place. */
  void sync() throws IOException {
    for (Path transfer : StoredLog.list(storage.getTmpDir().toPath())) {
      for (Path file : StoredLog.list(transfer)) {
        SnapshotFile.sync(file);
      }
      SnapshotFile.sync(transfer);
    }
  }

  /** To be called once it is in place. */
  void syncName() throws IOException {
    SnapshotFile.sync(storage.getRoot().toPath());
  }
}
