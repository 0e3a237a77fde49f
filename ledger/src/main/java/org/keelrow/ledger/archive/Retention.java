package org.keelrow.ledger.archive;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides from which state on this replica keeps the history. It copies the later states that it
 * lacks, and deletes what is older than the operator wants.
 */
final class Retention {
  private final @Nullable Duration keep;

  private final StreamFiles stream;
  private final StateFiles states;
  private final Copies copies;
  private final BooleanSupplier hasRoom;

  private volatile @Nullable SavedState first;
  private volatile long expiredBefore;
  private long deletedBefore;

  Retention(
      Archive.Settings settings,
      StreamFiles stream,
      StateFiles states,
      Copies copies,
      BooleanSupplier hasRoom) {
    this.hasRoom = hasRoom;
    this.keep = settings.keep();

    this.stream = stream;
    this.states = states;
    this.copies = copies;
  }

  /** The oldest state that is kept. It is null while a silent replica may have an older one. */
  @Nullable SavedState first() {
    return first;
  }

  /** Whether the operator has said that the stream need not reach back to this offset. */
  boolean hasExpired(long offset) {
    return offset < expiredBefore;
  }

  /**
   * Goes through all replicas' states, from the newest back.
   *
   * @param ageOfBlock by the ledger's own times, which no one replica's clock can move
   * @return the offset from which the stream is to be whole
   */
  long review(long length, LongFunction<Duration> ageOfBlock) throws IOException {
    List<Integer> answering = new ArrayList<>(copies.others());
    SavedState oldest = null;
    for (SavedState state = lastUpTo(stream.segmentOf(length), answering);
        state != null;
        state = lastUpTo(state.segment() - 1, answering)) {
      oldest = state;
      if (states.in(state.segment()) == null && hasRoom.getAsBoolean()) {
        var _ = copies.copyState(state.segment());
      }
      if (state.offset() == 0
          || (isOld(ageOfBlock.apply(state.height())) && states.in(state.segment()) != null)) {
        first = state;
        deleteBefore(state);
        return state.offset();
      }
    }
    if (answering.size() == copies.others().size()) {
      first = oldest;
    }
    return oldest == null ? 0 : oldest.offset();
  }

  private boolean isOld(Duration age) {
    return keep != null && age.compareTo(keep) >= 0;
  }

  /** Drops from the list the replicas that are silent. */
  private @Nullable SavedState lastUpTo(long segment, List<Integer> answering) {
    SavedState last = states.lastUpTo(segment);
    for (Integer peer : List.copyOf(answering)) {
      if (segment < 0 || (last != null && last.segment() == segment)) {
        break;
      }
      try {
        SavedState theirs = copies.lastStateAt(peer, segment);
        last =
            theirs != null && (last == null || theirs.segment() > last.segment()) ? theirs : last;
      } catch (IOException silent) {
        answering.remove(peer);
      }
    }
    return last;
  }

  private void deleteBefore(SavedState state) throws IOException {
    expiredBefore = state.offset();
    for (; deletedBefore < state.segment(); deletedBefore++) {
      states.delete(deletedBefore);
      stream.delete(deletedBefore);
    }
  }
}
