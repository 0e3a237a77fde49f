package org.keelrow.keeper.quorum;

import org.keelrow.keeper.quorum.Message.Append;
import org.keelrow.keeper.quorum.Message.State;
import org.keelrow.net.Endpoint;

/** What a {@link Writer} knows of a keeper, in one epoch and on one connection. */
final class Follower {
  /** After this many ticks without an answer a keeper is taken to be away. */
  private static final int SILENT_TICKS = 20;

  final Endpoint endpoint;
  final boolean connected;
  State state = new State(0, 0, Status.BLANK, Promise.NONE, Position.START, State.NO_MATCH, false);

  /** Requests from this stamp on were sent after its session began. */
  long sessionSeenAt = Long.MAX_VALUE;

  long sent = State.NO_MATCH;
  long toldSaved;
  int silentTicks;

  /** Whether it has had a proof checked or all keepers asked again, since the last tick. */
  boolean hasCausedWork;

  /** The last save did without it, so its entries gather until it is next asked. */
  boolean isSpare;

  /** It has promised a later epoch than the writer's. */
  boolean overtaken;

  /** As {@link Append#reinstate}. */
  boolean reinstate;

  Follower(Endpoint endpoint, boolean connected) {
    this.endpoint = endpoint;
    this.connected = connected;
  }

  void onState(State next) {
    // A keeper can lose its match, by fetching from a peer before this epoch has an entry there.
    sent = next.matched() < state.matched() ? next.matched() : Math.max(sent, next.matched());
    state = next;
    reinstate &= !isCurrent();
  }

  boolean hasPromised() {
    return state.promise().epoch() > 0;
  }

  boolean isCurrent() {
    return state.status() == Status.CURRENT;
  }

  boolean hasFiles() {
    return state.status() != Status.BLANK;
  }

  boolean answers() {
    return hasPromised() && silentTicks < SILENT_TICKS;
  }

  /** Whether it has promised, and holds nothing beyond this position. */
  boolean isReachedBy(Position end) {
    return hasPromised() && !state.head().isAfter(end);
  }

  boolean reaches(Position position) {
    return hasPromised() && !position.isAfter(state.head());
  }

  /** Whether it answers, votes, and lacks no entry before the oldest that can still be sent. */
  boolean isInStep(long oldest) {
    return answers() && isCurrent() && sent + 1 >= oldest;
  }
}
