package org.keelrow.protocol.party;

/**
 * How many settlements at maturity and renewals the parties of one node may begin in a block. A
 * month's contracts mature together, and an outage leaves many leases due. If all began at once
 * their messages would wait so long that each was sent many times. So the number follows how many
 * ended in the last block, and how soon.
 */
public final class RoundPace {
  /** These may begin even if none ended, so that absent parties cannot stop the rest. */
  static final int FEWEST = 128;

  private static final double KEPT_A_BLOCK = 0.875;

  private long height;
  private int allowed = FEWEST;
  private int begun;
  private int endedPromptly;
  private int endedLate;

  public synchronized boolean tryBegin(long now) {
    moveTo(now);
    if (begun == allowed) {
      return false;
    }
    begun++;
    return true;
  }

  /** For the first end only, so that each counts once. */
  public synchronized void ended(long begunAt, long now) {
    moveTo(now);
    if (now - begunAt <= 1) {
      endedPromptly++;
    } else {
      endedLate++;
    }
  }

  private void moveTo(long now) {
    if (now > height) {
      int earned = endedPromptly * 5 / 4 + (endedLate == 0 ? FEWEST : endedLate / 2);
      // A block in which few wanted to begin says nothing against the pace.
      double kept = endedLate == 0 ? allowed * Math.pow(KEPT_A_BLOCK, (double) (now - height)) : 0;
      allowed = Math.max(FEWEST, Math.max((int) kept, now == height + 1 ? earned : 0));
      begun = 0;
      endedPromptly = 0;
      endedLate = 0;
      height = now;
    }
  }
}
