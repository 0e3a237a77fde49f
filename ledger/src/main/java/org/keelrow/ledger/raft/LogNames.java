package org.keelrow.ledger.raft;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Ratis syncs what its log's files hold, but not their names. Only its writer's thread calls. */
final class LogNames {
  /** The time alone is too coarse, and the names alone miss a file that was made anew. */
  private record Listing(FileTime changed, List<Path> files) {}

  private final Path current;
  private @Nullable Listing synced;

  LogNames(Path current) {
    this.current = current.toAbsolutePath();
  }

  /** Syncs the folder if it has changed. */
  void sync() throws IOException {
    var listing = new Listing(Files.getLastModifiedTime(current), StoredLog.list(current));
    if (!listing.equals(synced)) {
      SnapshotFile.sync(current);
      synced = listing;
    }
  }

  /** Syncs the names of the folders that lead to the log. */
  void syncFolders() throws IOException {
    Path storage = requireNonNull(current.getParent());
    SnapshotFile.sync(storage);
    SnapshotFile.sync(requireNonNull(storage.getParent()));
  }
}
