package org.keelrow.ledger.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.apache.ratis.util.FileUtils;
import org.keelrow.net.PlainFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's folder. A log that is damaged is moved to {@code damaged}, and the replica starts
 * empty. While that folder exists, the replica knows that it has lost entries.
 */
final class LogFolder {
  private static final Logger LOG = LoggerFactory.getLogger(LogFolder.class);
  private static final int TRIES = 3;

  private final Path storage;
  private final Path damaged;
  private final Path blank;

  /**
   * @param alone whether there is no other replica to mend a damaged log from
   */
  LogFolder(Path folder, UUID network, boolean alone) throws IOException {
    this.storage = folder.resolve(network.toString());
    this.damaged = folder.resolve("damaged");
    this.blank = folder.resolve("blank");
    refuseOtherLogs(folder);
    if (!Files.exists(storage.resolve("current")) && !isMending()) {
      PlainFiles.write(blank, new byte[0]);
    }
    prepare(folder, alone);
  }

  /** Ratis would open every log that it finds, and apply them all to the one machine. */
  private void refuseOtherLogs(Path folder) throws IOException {
    try (var logs = Files.newDirectoryStream(PlainFiles.createFolder(folder), "*-*-*-*-*")) {
      for (Path log : logs) {
        if (!log.equals(storage)) {
          throw new IOException("it holds the log of a network with another genesis");
        }
      }
    }
  }

  private void prepare(Path folder, boolean alone) throws IOException {
    try {
      takeBackIfWhole(folder);
      prepare(storage);
    } catch (StoredLog.Damage damage) {
      if (alone) {
        throw new IOException(damage.getMessage() + ", and no other replica has a copy", damage);
      }
      LOG.error("Its files are damaged, so it copies the others': {}", damage.getMessage());
      if (isMending()) {
        FileUtils.deleteFully(storage);
      } else {
        Files.move(storage, damaged);
      }
      SnapshotFile.sync(folder);
    }
  }

  /** Files that could not be read may be whole after all, and nothing has replaced them yet. */
  private void takeBackIfWhole(Path folder) throws IOException {
    if (!isMending() || !new StoredLog(storage).isEmpty() || new StoredLog(damaged).isEmpty()) {
      return;
    }
    try {
      prepare(damaged);
    } catch (StoredLog.Damage still) {
      return;
    }
    LOG.info("The files in {} are whole after all, so it goes on from them", damaged);
    FileUtils.deleteFully(storage);
    Files.move(damaged, storage);
    SnapshotFile.sync(folder);
  }

  /** A read that fails once is no damage. */
  private static void prepare(Path log) throws IOException, StoredLog.Damage {
    for (int tries = 1; ; tries++) {
      try {
        new StoredLog(log).prepare();
        return;
      } catch (StoredLog.Damage damage) {
        if (tries == TRIES) {
          throw damage;
        }
      }
    }
  }

  /** Ratis's folder. */
  Path storage() {
    return storage;
  }

  boolean isMending() {
    return Files.exists(damaged);
  }

  /** Whether it began empty, and has neither caught up since nor found the whole ledger new. */
  boolean isBlank() {
    return Files.exists(blank);
  }

  void noLongerBlank() {
    try {
      if (Files.deleteIfExists(blank)) {
        SnapshotFile.sync(blank.resolveSibling("."));
      }
    } catch (IOException e) {
      LOG.warn("Cannot delete {}", blank, e);
    }
  }

  /** The replica again holds everything that it can have acknowledged. */
  void mended() {
    try {
      FileUtils.deleteFully(damaged);
    } catch (IOException e) {
      LOG.warn("Cannot delete {}", damaged, e);
    }
  }
}
