package org.keelrow.protocol.engine;

import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides who works next: whoever has the earliest deadline, until the turn's budget is spent.
 *
 * <p>Input, which somebody waits for, is due when it arrives. The backlog, which blocks and bulk
 * requests bring, is due no sooner than twice as long after its last run as that took. So it has a
 * third of the time against endless input, and all of the time that is to spare. Within the backlog
 * a mass exit's hand-offs go first, and then the other work on the ledger's statuses and leases.
 * Once any party has not cleared its repayments in some seconds, the backlog gets four fifths until
 * all have. See journal/lanes-in-an-exit.md.
 */
final class RunQueue<M extends RunQueue.Member> {
  /** A turn is kept short, because what is saved meanwhile waits for its end. */
  static final long TURN_NANOS = Duration.ofMillis(2).toNanos();

  /** How long each kind of backlog gives way to the kind before it. */
  static final long SLACK_NANOS = Duration.ofMillis(200).toNanos();

  /** A run that was held up for longer, as by a pause, does not keep the backlog out for longer. */
  private static final long LONGEST_RUN_NANOS = Duration.ofMillis(50).toNanos();

  /** A party that keeps up with an exit ends each block's repayments well within this. */
  static final long LATE_NANOS = Duration.ofSeconds(4).toNanos();

  /** A party, as far as the order of work goes. */
  abstract static class Member {
    private boolean inputQueued;
    private boolean backlogQueued;
    private boolean queuedToRepay;
    private long repayingSince;

    /** Whether it is queued with only chores, behind others' repayments. */
    private boolean putOff;

    /** When it began to gather the hand-offs that it holds, if it holds any. */
    private long gatheringSince = Long.MAX_VALUE;

    abstract boolean hasInput();

    abstract boolean hasBacklog();

    /** Whether its backlog may hold a hand-off, or an answer to the ledger. */
    abstract boolean hasLedgerWork();

    /** Whether it has many hand-offs to send, without which the next blocks would go empty. */
    abstract boolean isHandingOff();

    /** Whether its backlog holds work for which a hub waits to be repaid. */
    abstract boolean isRepaying();
  }

  /** Has a party do some of one kind of work, and offers it again if it is to go on. */
  interface Work<P> {
    void run(P member, boolean backlog);
  }

  private record Entry<P>(long deadline, long order, P member) {}

  private final Work<M> work;
  private final LongSupplier clock;
  private final BooleanSupplier mustBacklogWait;
  private final long origin;
  private final Queue<Entry<M>> input = byDeadline();
  private final Queue<Entry<M>> backlog = byDeadline();
  private long entries;
  private long backlogDue;

  // Whether this spell of repaying has had a late party. A rest of over SLACK_NANOS ends one.
  private boolean fellBehind;
  private long repaidAt;
  private int repayersQueued;

  RunQueue(Work<M> work, LongSupplier clock, BooleanSupplier mustBacklogWait) {
    this.mustBacklogWait = mustBacklogWait;
    this.work = work;
    this.clock = clock;
    this.origin = clock.getAsLong();
  }

  /** Gives a party a place for each kind of work that it has. */
  void offer(M party) {
    Member member = party;
    offerInput(party);
    if (member.putOff && member.hasLedgerWork()) {
      backlog.removeIf(entry -> entry.member.equals(party));
      member.backlogQueued = false;
    }
    if (!member.backlogQueued && member.hasBacklog()) {
      member.backlogQueued = true;
      member.putOff = repayersQueued > 0 && !member.hasLedgerWork() && !member.isHandingOff();
      long now = now();
      backlogDue = backlog.isEmpty() ? Math.max(backlogDue, now) : backlogDue;
      backlog.add(new Entry<>(backlogDeadline(member, now), entries++, party));
    }
    if (member.backlogQueued && !member.queuedToRepay && member.isRepaying()) {
      member.queuedToRepay = true;
      member.repayingSince = now();
      if (repayersQueued++ == 0 && now() - repaidAt > SLACK_NANOS) {
        fellBehind = false;
      }
    }
  }

  /**
   * A party sends its hand-offs together, so it keeps its place until they have left. If senders
   * took turns, all of them would finish last, and the blocks before that would go empty.
   */
  private static long backlogDeadline(Member member, long now) {
    if (member.isHandingOff()) {
      member.gatheringSince = Math.min(member.gatheringSince, now);
      return member.gatheringSince - SLACK_NANOS;
    }
    member.gatheringSince = Long.MAX_VALUE;
    return member.hasLedgerWork() ? now : now + (member.putOff ? LATE_NANOS : SLACK_NANOS);
  }

  /** The same after mail or a command, which brings no backlog. */
  void offerInput(M party) {
    Member member = party;
    if (!member.inputQueued && member.hasInput()) {
      add(party);
    }
  }

  /** Has a party that is not waiting run, even with no work. */
  void add(M party) {
    ((Member) party).inputQueued = true;
    input.add(new Entry<>(now(), entries++, party));
  }

  /**
   * @param atLeisure whether the caller has nothing more urgent to do than the backlog
   */
  void turn(boolean atLeisure) {
    long now = now();
    // What a party has left waits for the next turn, since its effects leave only when this ends.
    long newer = entries;
    for (long end = now + TURN_NANOS; now < end; ) {
      Entry<M> first = input.peek();
      if (hasBacklog() && isBacklogNext(first, now, atLeisure)) {
        now = runBacklog(now);
      } else if (first != null && first.order < newer) {
        ((Member) first.member).inputQueued = false;
        work.run(input.remove().member, false);
        now = now();
      } else {
        return;
      }
    }
  }

  boolean hasInput() {
    return !input.isEmpty();
  }

  /** Whether it has any that may run now. */
  boolean hasBacklog() {
    return !backlog.isEmpty() && !mustBacklogWait.getAsBoolean();
  }

  private boolean isBacklogNext(@Nullable Entry<M> first, long now, boolean atLeisure) {
    return first == null ? atLeisure || backlogDue <= now : backlogDue < first.deadline;
  }

  private long runBacklog(long began) {
    M party = backlog.remove().member;
    Member member = party;
    member.backlogQueued = false;
    member.putOff = false;
    boolean repays = member.queuedToRepay;
    fellBehind |= repays && began - member.repayingSince > LATE_NANOS;
    boolean late = fellBehind && repayersQueued > 0;
    long due = Math.min(backlogDue, began);
    work.run(party, true);
    long now = now();
    if (repays) {
      repaidAt = now;
      member.queuedToRepay = member.backlogQueued && member.isRepaying();
      repayersQueued -= member.queuedToRepay ? 0 : 1;
    }
    long took = Math.min(now - began, LONGEST_RUN_NANOS);
    // It competes with the oldest input, so that is what it may not fall far behind.
    long oldest = input.isEmpty() ? began : Math.min(began, input.element().deadline);
    backlogDue = Math.max(due, oldest - LONGEST_RUN_NANOS) + (late ? took * 5 / 4 : took * 3);
    return now;
  }

  private long now() {
    return clock.getAsLong() - origin;
  }

  private static <P> Queue<Entry<P>> byDeadline() {
    return new PriorityQueue<>(
        Comparator.<Entry<P>>comparingLong(Entry::deadline).thenComparingLong(Entry::order));
  }
}
