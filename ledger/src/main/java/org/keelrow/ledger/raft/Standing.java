package org.keelrow.ledger.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How far this replica may trust its own disk since it started.
 *
 * <p>An old disk has forgotten terms and votes as well as entries. So the replica takes no part
 * until a majority's worth of <em>others</em> have told it their terms: any election that it once
 * helped to win has a voter among them. It then follows no leader below the highest of those terms
 * and votes only above it. It stays in doubt (see {@link Ballot}) until it has applied an entry
 * that it appended after starting, and so holds everything that was committed before.
 *
 * <p>A replica that cannot trust its state halts: it applies nothing, answers no client and does
 * not lead. Its log is as good as any, so it still stores entries and votes.
 */
final class Standing {
  private static final Logger LOG = LoggerFactory.getLogger(Standing.class);

  /** A leader that halts first passes on its log, lest it refuse its vote to shorter ones. */
  private static final Duration HAND_OVER = Duration.ofSeconds(1);

  /** Time for the others to elect one of themselves. */
  private static final Duration ABSTAIN = Duration.ofSeconds(5);

  private final int self;
  private final Supplier<List<List<Integer>>> groups;
  private final Set<Integer> heard = new HashSet<>();
  private final Set<Integer> heardEarly = new HashSet<>();
  private boolean knowsTerms;
  private volatile boolean newcomer;
  private volatile Endorsement endorsement = Endorsement.NONE;
  private long highestTerm;
  private boolean blank;
  private boolean mayBegin = true;
  private volatile long abstainsUntilNanos = System.nanoTime();
  private volatile boolean caughtUp;
  private volatile boolean damaged;
  private volatile boolean diskStalled;
  private volatile boolean diskFailed;
  private volatile long haltedNanos;
  private volatile @Nullable String halted;

  /**
   * @param groups gives the seats, and any others to which the ledger may be moving
   */
  Standing(int self, Supplier<List<List<Integer>>> groups) {
    this.self = self;
    this.groups = groups;
  }

  synchronized void heard(int peer, long term) {
    if (!knowsTerms()) {
      heard.add(peer);
      note(term);
    }
  }

  /**
   * The same, while an election that holds a vote from before this start may be under way. Its
   * candidate may be the only one that knows the term, so every other replica must be heard.
   */
  synchronized void heardEarly(int peer, long term) {
    if (!knowsTerms()) {
      heardEarly.add(peer);
      note(term);
    }
  }

  private void note(long term) {
    highestTerm = Math.max(highestTerm, term);
    if (blank && term > 0) {
      damaged();
    }
  }

  /** Its disk was empty. Unless the whole ledger is new, that is as bad as a damaged one. */
  synchronized void blank() {
    blank = true;
    mayBegin = false;
  }

  /**
   * Its operator says that the ledger is new, which replicas that have all lost theirs seem too.
   */
  synchronized void begin() {
    mayBegin = true;
  }

  /** Whether it has heard enough others, and none of them has ever held an election. */
  synchronized boolean waitsToBegin() {
    return !mayBegin && highestTerm == 0 && groups.get().stream().allMatch(this::hasHeard);
  }

  synchronized boolean knowsTerms() {
    if (!knowsTerms) {
      List<List<Integer>> all = groups.get();
      knowsTerms = all.stream().allMatch(this::hasHeard) && (mayBegin || highestTerm > 0);
      newcomer = knowsTerms && all.stream().noneMatch(group -> group.contains(self));
      damaged = damaged && !newcomer;
    }
    return knowsTerms;
  }

  private boolean hasHeard(List<Integer> group) {
    List<Integer> others = group.stream().filter(seat -> seat != self).toList();
    return heardEarly.containsAll(others)
        || heard.containsAll(others)
        || others.stream().filter(heard::contains).count() > group.size() / 2;
  }

  /** Nothing that counts was ever on the disk of a replica that started with no seat. */
  Ballot.Voter asVoter() {
    if (newcomer) {
      return Ballot.Voter.SOUND;
    }
    return damaged ? Ballot.Voter.DAMAGED : caughtUp ? Ballot.Voter.SOUND : Ballot.Voter.IN_DOUBT;
  }

  /** Notes a vote in memory alone, which is enough since every start distrusts the disk. */
  synchronized void voteIn(long term) throws IOException {
    checkMayVoteIn(term);
    highestTerm = term;
  }

  void endorse(Endorsement granted) {
    endorsement = granted;
  }

  Endorsement endorsement() {
    return endorsement;
  }

  /** Follows no leader of this term any more, which makes that leader step down. */
  synchronized void refuseTerm(long term) {
    highestTerm = Math.max(highestTerm, term + 1);
  }

  /** Gives up the lead, if there is another replica to take it. */
  void resign(String cause) {
    if (groups.get().getFirst().size() > 1) {
      abstainsUntilNanos = System.nanoTime() + ABSTAIN.toNanos();
      LOG.warn("This replica gives up the lead, since {}", cause);
    }
  }

  boolean hasResigned() {
    return System.nanoTime() - abstainsUntilNanos < 0;
  }

  /** The highest term that this replica can have taken part in before it started. */
  synchronized long floor() throws IOException {
    if (!knowsTerms()) {
      throw new IOException("starting: has not heard from enough other replicas yet");
    }
    return highestTerm;
  }

  void checkMayVoteIn(long term) throws IOException {
    if (term <= floor()) {
      throw new IOException("may have voted in term " + term + " before starting");
    }
  }

  void checkMayStand() throws IOException {
    if (damaged || halted != null || diskStalled || hasResigned()) {
      throw new IOException("is not fit to lead");
    }
  }

  void checkMayGoOnLeading() throws IOException {
    if (diskStalled
        || hasResigned()
        || (halted != null && System.nanoTime() - haltedNanos > HAND_OVER.toNanos())) {
      throw new IOException("is no longer fit to lead");
    }
  }

  /** It has lost entries that it may have acknowledged, until it has caught up. */
  void damaged() {
    damaged = true;
  }

  boolean isDamaged() {
    return damaged;
  }

  synchronized void halt(String cause) {
    if (halted == null) {
      haltedNanos = System.nanoTime();
      halted = cause;
      LOG.error("This replica has halted, since {}", cause);
    }
  }

  /** Why it has halted, if it has. */
  @Nullable String halted() {
    return halted;
  }

  void diskStalled(boolean stalled) {
    diskStalled = stalled;
  }

  boolean isDiskStalled() {
    return diskStalled;
  }

  void diskFailed(Throwable cause) {
    if (!diskFailed) {
      diskFailed = true;
      LOG.error("Cannot write to its disk", cause);
    }
  }

  boolean hasDiskFailed() {
    return diskFailed;
  }

  void caughtUp() {
    caughtUp = true;
    damaged = false;
  }

  boolean inDoubt() {
    return !caughtUp;
  }
}
