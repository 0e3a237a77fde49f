package org.keelrow.keeper.quorum;

import org.keelrow.keeper.quorum.Message.State;

/** What a {@link Writer} knows of a keeper on its current connection. */
final class Keeper {
  /** After this many ticks without an answer a keeper is taken to be away. */
  private static final int SILENT_TICKS = 20;

  boolean connected;
  State state = new State(0, 0, false, Promise.NONE, Position.START, State.NO_MATCH);
  long sent = State.NO_MATCH;
  long toldSaved;
  int silentTicks;
  int ticks;

  /** Its view has changed since this round began. */
  boolean needsRound;

  /** It has promised a later epoch than the writer's, to a copy that it does not hear. */
  boolean overtaken;

  void onState(State next) {
    needsRound |= next.view() != state.view();
    state = next;
    // A keeper can lose its match, by fetching from a peer before this epoch has an entry there.
    sent = next.matched() == State.NO_MATCH ? State.NO_MATCH : Math.max(sent, next.matched());
  }

  boolean answers() {
    return silentTicks < SILENT_TICKS;
  }

  /** Whether it answers, counts, and lacks no entry before the oldest that can still be sent. */
  boolean isInStep(long oldest) {
    return answers() && state.counts() && sent + 1 >= oldest;
  }
}
