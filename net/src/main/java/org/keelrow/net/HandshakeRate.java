package org.keelrow.net;

import java.net.InetAddress;
import java.util.HashSet;
import java.util.Set;

/**
 * Spreads a listener's handshakes over time, so that a crowd which dials at once does not hold up
 * those that are connected. Half of each turn is kept for addresses that have had none in it.
 */
final class HandshakeRate {
  private static final int TURNS_A_SECOND = 10;

  private final int perTurn;
  private final Set<InetAddress> served = new HashSet<>();
  private long turn;
  private int taken;

  HandshakeRate(int perSecond) {
    this.perTurn = perSecond / TURNS_A_SECOND;
  }

  boolean admits(InetAddress from, long nowNanos) {
    long current = Math.floorDiv(nowNanos, 1_000_000_000 / TURNS_A_SECOND);
    if (current != turn) {
      turn = current;
      taken = 0;
      served.clear();
    }
    boolean admitted = taken < perTurn && (served.add(from) || taken - served.size() < perTurn / 2);
    taken += admitted ? 1 : 0;
    return admitted;
  }
}
