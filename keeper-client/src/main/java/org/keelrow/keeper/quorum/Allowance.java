package org.keelrow.keeper.quorum;

/**
 * How often one keeper may change a view or have a proof checked: a few times at once, then once a
 * second. A change voids the answers that are on their way, and a check takes time, so without a
 * limit one keeper could stop all saves.
 */
final class Allowance {
  private static final int TICKS_EACH = 10;
  private static final int MOST = 6 * TICKS_EACH;

  private int ticks = MOST;

  void tick() {
    ticks = Math.min(ticks + 1, MOST);
  }

  boolean take() {
    if (ticks < TICKS_EACH) {
      return false;
    }
    ticks -= TICKS_EACH;
    return true;
  }
}
