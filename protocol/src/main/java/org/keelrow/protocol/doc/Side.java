package org.keelrow.protocol.doc;

import org.keelrow.protocol.codec.In;

/**
 * One of two parties: a contract's A and B, or a channel's opener and its neighbour. A channel's
 * sides are fixed, whichever way a path crosses it.
 */
public enum Side {
  FIRST,
  SECOND;

  private static final Side[] VALUES = values();

  public static Side read(In in) {
    return in.choice(VALUES);
  }

  /** The first party proposes odd version numbers and the second even ones. */
  public static Side proposerOf(long number) {
    return number % 2 == 1 ? FIRST : SECOND;
  }

  public Side other() {
    return this == FIRST ? SECOND : FIRST;
  }

  public long pick(long first, long second) {
    return this == FIRST ? first : second;
  }
}
