package org.keelrow.ledger.seen;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.client.BlockHeader;
import org.keelrow.ledger.client.Sighting;
import org.keelrow.ledger.wire.RecordFrames;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.Warnings;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notes what a node is shown of each block, in files that {@link SeenRun} reads.
 *
 * <p>A block's hash stands for all before it. So the note of a block that showed nothing gives way
 * to that of the next, if the next names it as its parent. Nothing else is ever overwritten, so a
 * ledger cannot make a node forget a history by showing it another. One thread at a time may call.
 */
public final class SeenBlocks {
  private static final Logger LOG = LoggerFactory.getLogger(SeenBlocks.class);

  /** So that any export of this many blocks has one whose hash can be compared. */
  private static final int BLOCKS_A_KEPT_NOTE = 32;

  private final Path folder;
  private final Warnings warnings = new Warnings(LOG);
  private @Nullable Sighting last;
  private @Nullable Path file;

  /** Where the next note goes, which is the place of the last unless that one is to be kept. */
  private long offset;

  public SeenBlocks(Path folder) {
    this.folder = folder;
  }

  /** It is outside the node's data, which is a cache that may be emptied. */
  public static Path folderOf(ProcessConfig node) {
    return node.nodeSettings().tokens().resolveSibling("blocks-seen");
  }

  /** The node's parties do not need these files, so a failure is only logged. */
  public void note(Sighting seen) {
    BlockHeader header = seen.header();
    try {
      boolean begins = !continuesRun(seen);
      if (begins) {
        file =
            Files.createDirectories(folder)
                .resolve(SeenRun.nameFor(header.height(), System.currentTimeMillis()));
        offset = write(0, SeenRun.firstRecord(seen.accounts()));
      }
      long end =
          write(offset, new SeenRun.Note(header.height(), header.hash(), seen.statuses()).encode());
      if (begins
          || header.height() % BLOCKS_A_KEPT_NOTE == 0
          || !seen.statuses().equals(Sighting.NO_STATUSES)) {
        offset = end;
      }
      last = seen;
    } catch (IOException e) {
      last = null;
      warnings.warn("Cannot note block {} in {}: {}", header.height(), folder, e.toString());
    }
  }

  private boolean continuesRun(Sighting seen) {
    if (last == null || seen.header().height() != last.header().height() + 1) {
      return false;
    }
    if (!seen.header().parent().equals(last.header().hash())) {
      LOG.error(
          "Block {} does not follow from the one before it. Check the ledger with 'keelrow ledger verify'",
          seen.header().height());
      return false;
    }
    return Objects.equals(seen.accounts(), last.accounts());
  }

  /** Returns where the record ends. */
  private long write(long at, byte[] record) throws IOException {
    try (var opened = new RandomAccessFile(requireNonNull(file).toFile(), "rw")) {
      opened.seek(at);
      opened.write(RecordFrames.frame(at, record));
      return opened.getFilePointer();
    }
  }
}
