package org.keelrow.node;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.net.Problem;
import org.keelrow.node.store.ArchiveFiles;
import org.keelrow.protocol.rules.Refused;
import org.keelrow.protocol.store.MissingEvents;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the whole archive, so that a loss is known while a backup may still have the files. */
final class ArchiveCheck {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveCheck.class);
  private static final String CAUSE = "archive_incomplete";

  private final Host host;
  private final ArchiveFiles archive;
  private volatile @Nullable Problem gap;

  ArchiveCheck(Host host, ArchiveFiles archive) {
    this.host = host;
    this.archive = archive;
  }

  void run() {
    Problem found = null;
    for (int account : host.accounts()) {
      try {
        long through = archive.through(account);
        host.views(account)
            .events(
                0, event -> event.number() <= through && !Thread.currentThread().isInterrupted());
      } catch (MissingEvents e) {
        found =
            Problem.warning(CAUSE, "has lost events of account " + account + ": " + e.getMessage());
      } catch (UncheckedIOException | Refused e) {
        LOG.warn("Cannot check the archive of account {}: {}", account, e.toString());
      }
    }
    gap = found;
  }

  @Nullable Problem problem() {
    List<Path> files = archive.unreadable();
    return files.isEmpty()
        ? gap
        : Problem.warning(CAUSE, "cannot read its archive's " + files.getFirst());
  }
}
