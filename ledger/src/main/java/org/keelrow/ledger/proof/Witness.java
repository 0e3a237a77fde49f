package org.keelrow.ledger.proof;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.client.Sighting;
import org.keelrow.ledger.feed.EncodedBlock;
import org.keelrow.ledger.seen.SeenRun;
import org.keelrow.protocol.crypto.Hash;

/**
 * Compares an export's blocks, in order, with those that one node was shown when they were made.
 */
public final class Witness implements AutoCloseable {
  private final String name;
  private final Queue<Path> unopened;
  private final List<SeenRun> open = new ArrayList<>();
  private final List<Path> damaged = new ArrayList<>();

  /** No block up to this one is in doubt. */
  private long soundThrough = -1;

  private long confirmedThrough;

  /**
   * @param name what messages call the node
   * @param folder that of its {@link SeenBlocks}
   */
  public Witness(String name, Path folder) throws IOException {
    this.name = name;
    this.unopened = new ArrayDeque<>(SeenRun.filesIn(folder));
  }

  public String name() {
    return name;
  }

  /** The last block whose hash the node noted, which stands for all before it. It is 0 for none. */
  public long confirmedThrough() {
    return confirmedThrough;
  }

  /** The node's files that could not be read to their ends, as after a power cut. */
  public List<Path> damaged() {
    return damaged;
  }

  void compare(long height, Hash hash, EncodedBlock block) throws WrongExport {
    soundThrough = soundThrough < 0 ? height - 1 : soundThrough;
    while (!unopened.isEmpty() && SeenRun.firstHeightOf(unopened.element()) <= height) {
      open(unopened.remove(), height);
    }
    boolean confirmed = false;
    for (SeenRun run : List.copyOf(open)) {
      SeenRun.Note note = noteFrom(run, height);
      if (note == null) {
        continue;
      }
      boolean noted = note.height() == height;
      if (!block.shareOf(run.accounts()).equals(noted ? note.statuses() : Sighting.NO_STATUSES)) {
        throw WrongExport.between(
            noted && note.hash().equals(hash) ? height : soundThrough + 1,
            height,
            "%s was shown other results in block %d".formatted(name, height));
      }
      if (noted && !note.hash().equals(hash)) {
        throw WrongExport.between(
            soundThrough + 1,
            height,
            "%s was shown another history up to block %d".formatted(name, height));
      }
      confirmed |= noted;
    }
    if (confirmed) {
      soundThrough = height;
      confirmedThrough = height;
    }
  }

  private void open(Path file, long height) {
    try {
      open.add(new SeenRun(file));
      var _ = noteFrom(open.getLast(), height);
    } catch (IOException e) {
      damaged.add(file);
    }
  }

  /** A run's first note of this block or a later one. A run that has none is closed. */
  private SeenRun.@Nullable Note noteFrom(SeenRun run, long height) {
    SeenRun.Note note = null;
    try {
      note = run.noteFrom(height);
    } catch (IOException e) {
      damaged.add(run.file());
    }
    if (note == null) {
      open.remove(run);
      run.close();
    }
    return note;
  }

  @Override
  public void close() {
    open.forEach(SeenRun::close);
  }
}
