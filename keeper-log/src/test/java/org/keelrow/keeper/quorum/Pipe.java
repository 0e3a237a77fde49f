package org.keelrow.keeper.quorum;

/** One direction between two machines. It keeps order, and what was sent outlives its sender. */
final class Pipe {
  private final SimClock clock;
  private final int longestDelay;
  private long freeAt;

  Pipe(SimClock clock) {
    this.clock = clock;
    this.longestDelay = clock.percent(15) ? 60 : 4;
  }

  void stall(long millis) {
    freeAt = Math.max(freeAt, clock.now() + millis);
  }

  boolean isStalled() {
    return freeAt > clock.now() + longestDelay;
  }

  void send(Runnable arrival) {
    freeAt = Math.max(freeAt, clock.now() + clock.between(1, longestDelay));
    clock.after(freeAt - clock.now(), arrival);
  }
}
