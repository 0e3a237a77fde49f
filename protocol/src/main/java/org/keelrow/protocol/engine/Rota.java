package org.keelrow.protocol.engine;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongSupplier;

/**
 * Decides which of a shard's parties flush in a turn. Those with input go first. The backlog, which
 * nobody waits for this millisecond, gets time in step with them and no faster than its pace.
 */
final class Rota<M extends Rota.Member> {
  // A turn is kept short, because what is saved meanwhile waits for its end.
  private static final long INPUT_NANOS_PER_TURN = Duration.ofMillis(2).toNanos();
  private static final long LEISURE_NANOS_PER_TURN = INPUT_NANOS_PER_TURN / 2;

  /** A party, as far as the order of work goes. */
  abstract static class Member {
    private boolean queued;
    private boolean backlogged;

    abstract boolean hasInput();

    abstract boolean hasBacklog();

    abstract int statusesWaiting();
  }

  /** Flushes a party, and offers it again if it is to go on. */
  interface Work<P> {
    void flush(P member, boolean withBacklog);
  }

  private final Work<M> work;
  private final StatusPace pace;
  private final LongSupplier clock;
  private final Queue<M> withInput = new ArrayDeque<>();
  private final Queue<M> backlog = new ArrayDeque<>();

  /** How long the backlog may run; below zero after a flush that ran over. */
  private long creditNanos;

  /**
   * @param spread the longest that a block's statuses are held back
   */
  Rota(Work<M> work, Duration spread, LongSupplier clock) {
    this.work = work;
    this.pace = new StatusPace(spread);
    this.clock = clock;
  }

  /** Gives a party a place for each kind of work that it has. */
  void offer(M party) {
    Member member = party;
    if (!member.queued && member.hasInput()) {
      add(party);
    }
    if (!member.backlogged && member.hasBacklog()) {
      member.backlogged = true;
      backlog.add(party);
    }
  }

  /** Has a party that is not waiting flushed, even with no work. */
  void add(M party) {
    ((Member) party).queued = true;
    withInput.add(party);
  }

  /**
   * @param statuses all that wait, with those of earlier blocks
   */
  void onBlock(int statuses) {
    pace.onBlock(statuses, clock.getAsLong());
  }

  /**
   * Returns whether input is left for the next turn.
   *
   * @param atLeisure whether this thread has nothing more urgent to do
   */
  boolean turn(boolean atLeisure) {
    long began = clock.getAsLong();
    long end = began + INPUT_NANOS_PER_TURN;
    for (int left = withInput.size(); left > 0 && clock.getAsLong() - end < 0; left--) {
      ((Member) withInput.element()).queued = false;
      flush(withInput.remove(), false);
    }
    // The backlog has deadlines, so it earns time in step with the input.
    long now = clock.getAsLong();
    end = now + (atLeisure ? LEISURE_NANOS_PER_TURN : creditNanos + (now - began) / 2);
    while (!backlog.isEmpty() && clock.getAsLong() - end < 0 && !pace.isAhead(now)) {
      ((Member) backlog.element()).backlogged = false;
      flush(backlog.remove(), true);
    }
    creditNanos = backlog.isEmpty() || pace.isAhead(now) ? 0 : end - clock.getAsLong();
    return !withInput.isEmpty();
  }

  boolean hasBacklog() {
    return !backlog.isEmpty();
  }

  /** Whether the backlog waits only for time to pass. */
  boolean isAheadOfPace() {
    return pace.isAhead(clock.getAsLong());
  }

  private void flush(M party, boolean withBacklog) {
    int statuses = party.statusesWaiting();
    work.flush(party, withBacklog);
    pace.onTaken(statuses - party.statusesWaiting());
  }
}
