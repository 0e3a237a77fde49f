package org.keelrow.ledger.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.MD5FileUtil;

/**
 * What Ratis leaves undone for a snapshot from the leader. It gathers one in a folder of its own,
 * puts that in place of the old snapshots and purges the log, all with no sync. If the transfer
 * breaks off, that folder stays for good.
 */
record ReceivedSnapshots(RaftStorageDirectory storage) {
  /** To be called before a snapshot is put in place, when no other is arriving. */
  void syncWholeAndDeleteOthers() throws IOException {
    for (Path transfer : list(storage.getTmpDir().toPath())) {
      List<Path> files = list(transfer);
      if (files.stream().anyMatch(file -> file.toString().endsWith(MD5FileUtil.MD5_SUFFIX))) {
        for (Path file : files) {
          SnapshotFile.sync(file);
        }
        SnapshotFile.sync(transfer);
      } else {
        FileUtils.deleteFully(transfer);
      }
    }
  }

  /** To be called once it is in place. */
  void syncName() throws IOException {
    SnapshotFile.sync(storage.getRoot().toPath());
  }

  private static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.toList();
    }
  }
}
