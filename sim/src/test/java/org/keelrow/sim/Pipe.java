package org.keelrow.sim;

/** One direction of a connection to or between keepers, which keeps its order. */
final class Pipe {
  private final Clock clock;
  private long lastArrival;

  Pipe(Clock clock) {
    this.clock = clock;
  }

  void deliver(long notBefore, Runnable arrival) {
    lastArrival = Math.max(lastArrival, notBefore);
    clock.at(lastArrival, arrival);
  }
}
