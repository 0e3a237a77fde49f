package org.keelrow.protocol.party.core;

import java.util.ArrayDeque;
import java.util.Deque;

/** Numbers a party's atomic writes, and keeps each within its size. */
public final class Batches {
  /** A proxy's change or a contract's step writes under a kilobyte, and a batch has a limit. */
  private static final int MOST_CHANGES = 4096;

  private record Written(long batch, long height) {}

  private final Deque<Written> unsaved = new ArrayDeque<>(2);

  private long current = 1;
  private long saved;

  /** The height at which the newest saved batch was written. */
  private long savedFrom = Long.MIN_VALUE;

  /** How many channels, changes to proxies and steps of contracts the batch has so far. */
  private int changes;

  private boolean keepersAreFar;

  /** Whether a save takes so long that one fewer in a row is worth a write more. */
  public boolean areKeepersFar() {
    return keepersAreFar;
  }

  public void onKeepers(boolean far) {
    keepersAreFar = far;
  }

  /** The batch that the next flush writes. */
  public long current() {
    return current;
  }

  /** Whether the batch is on the keepers' disks. */
  public boolean isSaved(long batch) {
    return batch <= saved;
  }

  public void count(int more) {
    changes += more;
  }

  /** Input stops at half, so that a stream of it cannot keep the channels from proposing. */
  public boolean hasRoomForInput() {
    return changes < MOST_CHANGES / 2;
  }

  public boolean isFull() {
    return changes >= MOST_CHANGES;
  }

  /** Ends the current batch, and gives its number. */
  public long close() {
    changes = 0;
    return current++;
  }

  /** A batch that has writes is on its way to the keepers. */
  public void onWritten(long batch, long height) {
    unsaved.add(new Written(batch, height));
  }

  /** Whether one that was written before this height is still not saved. */
  public boolean hasUnsavedBefore(long height) {
    return !unsaved.isEmpty() && unsaved.element().height < height;
  }

  /** Whether mail would leave with no save in this block or the last to show that saves work. */
  public boolean needsAWriteToShowItSaves(long height) {
    return unsaved.isEmpty() && !hasJustSaved(height);
  }

  /** Whether one that was written in this block or the last has been saved. */
  public boolean hasJustSaved(long height) {
    return savedFrom >= height - 1;
  }

  /** The newest that has writes. */
  public long lastWritten() {
    return unsaved.isEmpty() ? saved : unsaved.getLast().batch;
  }

  public void onSaved(long batch) {
    saved = batch;
    while (!unsaved.isEmpty() && isSaved(unsaved.element().batch)) {
      savedFrom = unsaved.remove().height;
    }
  }
}
