package org.keelrow.rig;

import java.util.OptionalDouble;

/** A line whose rate can be limited. Its connections take turns, a packet each. For any thread. */
final class Line {
  private static final int PACKET_BYTES = 1500;

  /** Timers fire late, and the line would stand idle for that long after each packet. */
  private static final long SLACK_NANOS = 5_000_000;

  private double nanosAByte;
  private long freeAt = System.nanoTime();

  /** With no rate, there is no limit. */
  synchronized void setRate(OptionalDouble mbitS) {
    nanosAByte = 8_000 / mbitS.orElse(Double.POSITIVE_INFINITY);
  }

  /** The most bytes that one turn may carry. */
  synchronized int packetBytes() {
    return nanosAByte == 0 ? Integer.MAX_VALUE : PACKET_BYTES;
  }

  /**
   * Takes the next turn, and returns when the bytes will have passed, by {@link System#nanoTime}.
   */
  synchronized long carry(int bytes) {
    long earliest = System.nanoTime() - SLACK_NANOS;
    if (nanosAByte == 0 || freeAt - earliest < 0) {
      freeAt = earliest;
    }
    freeAt += Math.round(bytes * nanosAByte);
    return freeAt;
  }
}
