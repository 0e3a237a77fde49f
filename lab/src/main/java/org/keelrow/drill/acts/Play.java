package org.keelrow.drill.acts;

/** One act of a scenario. */
interface Play {
  /** Keeps documents that may be old by the time of the act. Called several times before it. */
  default void collect() {}

  /** Does the act, and returns when the ledger has taken or refused all of it. */
  Score perform();

  /** How many things an act tried, and how many of them came to be in a block. */
  record Score(int tried, int taken) {
    Score plus(Score other) {
      return new Score(tried + other.tried, taken + other.taken);
    }
  }
}
