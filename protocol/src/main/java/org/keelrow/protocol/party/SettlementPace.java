package org.keelrow.protocol.party;

/**
 * How many settlements at maturity the parties of one node may begin in a block. A month's
 * contracts mature together, and if all began at once their messages would wait so long that each
 * was sent many times. So the number follows how many ended in the last block, and how soon.
 */
public final class SettlementPace {
  /** These may begin even if none ended, so that absent parties cannot stop the rest. */
  static final int FEWEST = 128;

  private long height;
  private int allowed = FEWEST;
  private int endedPromptly;
  private int endedLate;

  synchronized boolean tryBegin(long now) {
    moveTo(now);
    if (allowed == 0) {
      return false;
    }
    allowed--;
    return true;
  }

  /** For the first end only, so that each counts once. */
  synchronized void ended(long settledAt, long now) {
    moveTo(now);
    if (now - settledAt <= 1) {
      endedPromptly++;
    } else {
      endedLate++;
    }
  }

  private void moveTo(long now) {
    if (now > height) {
      int earned = endedPromptly * 5 / 4 + (endedLate == 0 ? FEWEST : endedLate / 2);
      allowed = now == height + 1 ? Math.max(FEWEST, earned) : FEWEST;
      endedPromptly = 0;
      endedLate = 0;
      height = now;
    }
  }
}
