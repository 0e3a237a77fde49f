package org.keelrow.keeper.quorum;

import java.util.Arrays;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a starting node has read all that there is. Any two honest keepers hold every save,
 * but one of two may lie and hide a save that only the third shares. So the node waits for the
 * third as long as it can afford to, and believes no head until it has read up to it.
 */
final class Hearing {
  /** How long a keeper that says nothing is waited for, once two others have answered. */
  static final int SILENT_TICKS = 20;

  /** How long a keeper gets to show the entries that it claims to have. */
  static final int CLAIM_TICKS = 100;

  private static final int TRIES = 2;

  private final @Nullable Position[] heads = new Position[Writer.KEEPERS];
  private final int[] failures = new int[Writer.KEEPERS];
  private final int[] waited = new int[Writer.KEEPERS];
  private int patience = SILENT_TICKS;
  private int lastAsked;
  private Position confirmed = Position.START;

  /** Until the node has read this far, it gives up on no keeper. */
  void expect(Position saved) {
    confirmed = saved;
  }

  /** A silent keeper then gets as long as a liar could hold up the start anyway. */
  void waitLonger() {
    patience = CLAIM_TICKS;
  }

  /** A keeper has promised the node's epoch. What it said still stands if it then goes away. */
  void onHead(int keeper, Position head) {
    heads[keeper] = head;
  }

  @Nullable Position headOf(int keeper) {
    return heads[keeper];
  }

  /** To be called for each tick in which two keepers that count have answered. */
  void tick() {
    Arrays.setAll(waited, keeper -> waited[keeper] + 1);
  }

  /** Those that had answered must do so again. One that never did is not waited for twice. */
  void onNewEpoch() {
    for (int keeper = 0; keeper < Writer.KEEPERS; keeper++) {
      if (heads[keeper] != null) {
        heads[keeper] = null;
        waited[keeper] = 0;
        failures[keeper] = 0;
      }
    }
  }

  /** The next keeper to read from. They take turns, so that a slow one holds up no other. */
  OptionalInt nextAhead(Position held) {
    for (int turn = 0; turn < Writer.KEEPERS; turn++) {
      lastAsked = (lastAsked + 1) % Writer.KEEPERS;
      Position head = heads[lastAsked];
      if (head != null && head.isAfter(held)) {
        return OptionalInt.of(lastAsked);
      }
    }
    return OptionalInt.empty();
  }

  void onRead(int keeper, boolean gained) {
    failures[keeper] = gained ? 0 : failures[keeper] + 1;
  }

  boolean isOver(Position held) {
    if (confirmed.isAfter(held)) {
      return Arrays.stream(heads).allMatch(head -> head != null && !head.isAfter(held));
    }
    for (int keeper = 0; keeper < Writer.KEEPERS; keeper++) {
      Position head = heads[keeper];
      boolean done =
          head == null
              ? waited[keeper] >= patience
              : !head.isAfter(held) || (failures[keeper] >= TRIES && waited[keeper] >= CLAIM_TICKS);
      if (!done) {
        return false;
      }
    }
    return true;
  }
}
