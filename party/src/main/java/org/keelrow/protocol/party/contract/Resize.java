package org.keelrow.protocol.party.contract;

import org.keelrow.protocol.party.core.Stored;

/** Whether a first end must look for a lease of the size that its contract now needs, and when. */
final class Resize extends Stored.Part {
  /** Only ever appended to. */
  enum Need {
    NONE,
    /** The stakes may have changed. A later hand-off ends the search, as it ends the interest. */
    WHILE_ON_HUBS,
    /** They changed after a hand-off, so only a new lease can bring the ends their cash. */
    AFTER_HAND_OFF
  }

  private Need need;
  private int failures;
  private long notBefore;

  Resize(Need need, int failures, long notBefore) {
    this.need = need;
    this.failures = failures;
    this.notBefore = notBefore;
  }

  Need need() {
    return need;
  }

  /** How many moves have failed since the need arose. */
  int failures() {
    return failures;
  }

  /** When the node may try again a move that it began by itself, also one away from a hub. */
  long notBefore() {
    return notBefore;
  }

  void restart(Need next) {
    need = next;
    failures = 0;
    notBefore = 0;
    changed();
  }

  void failed(long nextTry) {
    failures++;
    notBefore = nextTry;
    changed();
  }

  void endPause() {
    notBefore = 0;
    changed();
  }
}
