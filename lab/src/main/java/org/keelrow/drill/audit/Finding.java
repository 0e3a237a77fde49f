package org.keelrow.drill.audit;

import com.google.errorprone.annotations.FormatMethod;

/**
 * Something that is not as the model says.
 *
 * @param subject what it is about; findings of one kind about one subject count once
 * @param party who is short, if {@code cents} is above 0
 */
record Finding(Kind kind, Object subject, int party, long cents, String text) {
  enum Kind {
    WRONG,
    /** Money that should have come back by now. It is given time before it counts. */
    HELD_UP,
    /** The same, in a lease that never armed. */
    STUCK_INSTALL,
    CONFIRMED_LOST,
    KILLED,
    STALE_WON,
    MISSED_DEADLINE,
    DRIFT;

    boolean mayPass() {
      return this == HELD_UP || this == STUCK_INSTALL;
    }
  }

  @FormatMethod
  static Finding of(Kind kind, Object subject, String format, Object... values) {
    return new Finding(kind, subject, -1, 0, subject + ": " + format.formatted(values));
  }

  /** A party has another amount than it is owed. */
  static Finding amount(Object subject, int party, String what, long owed, long has) {
    return new Finding(
        Kind.WRONG,
        subject + " " + party + " " + what,
        party,
        owed - has,
        "%s: party %d should have %d cents %s, and has %d"
            .formatted(subject, party, owed, what, has));
  }

  Finding costing(int loser, long loss) {
    return new Finding(kind, subject, loser, loss, text);
  }
}
