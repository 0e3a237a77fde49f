package org.keelrow.keeper.quorum;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.keelrow.keeper.quorum.Message.Report;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;

/**
 * Decides when a copy of a node signs an epoch, and so fences any other. Every copy begins here.
 * The rule only decides when to act: a wrong guess costs a takeover, and never a save.
 *
 * <p>Unless an operator has ordered it, a copy signs only once it knows who the keepers are now,
 * since those that the log has left are silent too. It learns of a change from the log, and of a
 * recovery from the ledger.
 *
 * <p>While a node saves, any quorum has an honest keeper that sees it do so. So neither a liar nor
 * the smaller side of a partition can cause a takeover. Times are milliseconds of a steady clock.
 */
public final class Standby {
  private static final long TICK_MILLIS = 100;

  /** A takeover goes only by answers to questions that are this young, beyond the round trip. */
  private static final long JUST_NOW_MILLIS = 1000;

  /**
   * An outage that the standby shared may have silenced the node too. After one of this length, the
   * node gets as long to save again.
   */
  private static final long OUTAGE_MILLIS = 2000;

  /** A copy that has just booted may have keepers that are far away, or very busy. */
  private static final long LATELY_MILLIS = 10_000;

  /** How seldom a keeper may have a forged proof checked. */
  private static final long REST_MILLIS = 1000;

  public enum Verdict {
    FOLLOW,
    /** It has just booted, and no other copy is at work. */
    RESUME,
    /** The other copy has stopped in good order. */
    SUCCEED,
    /** The other copy is silent. */
    TAKE_OVER,
    /** The other copy saves, but this one is called to serve in its place. */
    RELIEVE,
    /** An operator has begun a log or changed its key, or this disk is to refill the keepers. */
    START_UNASKED,
    /** It has no standby, and has been replaced by a copy that is at work. */
    GIVE_UP
  }

  /**
   * What a copy knows of itself.
   *
   * @param lastEpoch the last that was signed on its disk, or 0
   * @param firstEpoch the least that its present key signs
   * @param isPaired whether its config names another copy
   * @param hasJustBooted false if it has served since its process started
   */
  public record Self(long lastEpoch, long firstEpoch, boolean isPaired, boolean hasJustBooted) {
    boolean hasSigned() {
      return lastEpoch >= firstEpoch;
    }
  }

  private final Self self;
  private final Witness witness;
  private final Backoff backoff;
  private final Map<Fingerprint, Report> reports = new HashMap<>();

  private final Map<Fingerprint, RoundTrip> roundTrips = new HashMap<>();
  private final Map<Fingerprint, Long> ignoredUntil = new HashMap<>();
  private Restored disk;
  private List<Endpoint> wanted = List.of();
  private long now;
  private long latestEpoch;
  private boolean hasRival;
  private boolean seesLedger;
  private boolean isCalled;
  private boolean awaitsCall;
  private boolean isHeldBack;
  private long heardSince;
  private long wellSince;

  public Standby(Self self, Witness witness, Backoff backoff, Restored disk, long now) {
    this.self = self;
    this.witness = witness;
    this.backoff = backoff;
    this.disk = disk;
    this.now = now;
    this.heardSince = now;
    this.wellSince = now;
    this.hasRival = !self.hasJustBooted;
  }

  /**
   * Comes before each report and each question, and at least ten times a second.
   *
   * @param read ends at the last entry that it has read, whether or not that is saved
   */
  public void update(long now, Restored read, List<Endpoint> wanted, boolean seesLedger) {
    this.now = now;
    this.disk = read;
    this.wanted = wanted;
    this.seesLedger = seesLedger;
    latestEpoch = Math.max(latestEpoch, read.end().epoch());
    if (!isEitherQuorum(OUTAGE_MILLIS, _ -> true)) {
      heardSince = now;
    }
    if (!seesLedger || !isQuorum(OUTAGE_MILLIS, Standby::isCurrent)) {
      wellSince = now;
    }
    hasRival |= now - heardSince > Backoff.LEAST_MILLIS + OUTAGE_MILLIS;
  }

  /** Says whether this copy is to serve even if another is at work. */
  public void call(boolean toServe) {
    isCalled = toServe;
  }

  /**
   * Says whether it is to be called once it is fit, so that it follows with no standby. If it then
   * hears of a copy at work, only that call will do, since a restart of that one looks like its
   * end.
   */
  public void prepare(boolean forACall) {
    awaitsCall = forACall;
    isHeldBack |= forACall && !self.isPaired && !wasLast() && hearsAnother();
  }

  public void onReport(Endpoint keeper, Report report) {
    long epoch = report.promise().epoch();
    if (report.askedAt() <= now
        && (epoch <= latestEpoch || proves(keeper.fingerprint(), report.promise()))) {
      latestEpoch = Math.max(latestEpoch, epoch);
      reports.put(keeper.fingerprint(), report);
      roundTripTo(keeper.fingerprint()).add(now - report.askedAt());
    }
  }

  /**
   * @param hasLastRecovery whether the ledger is known to name no recovery that its log lacks
   */
  public Verdict verdict(BooleanSupplier hasLastRecovery) {
    // A new log and a new key are an operator's doing. An empty disk may be an accident.
    boolean isOrdered = !self.hasSigned() && (disk.isFinal() || self.lastEpoch > 0);
    if ((disk.isFinal() && disk.sawLoss()) || (!self.isPaired && isOrdered)) {
      return Verdict.START_UNASKED;
    }
    Verdict byKeepers = byKeepers();
    if (byKeepers == Verdict.FOLLOW || byKeepers == Verdict.GIVE_UP) {
      return byKeepers;
    }
    // Those that a recovery gave up may be a quorum, and any other may serve the recovered copy.
    boolean isUnanimous =
        byKeepers == Verdict.RESUME
            && new Membership(keepers()).isAll(that(LATELY_MILLIS, this::leavesItTheLog));
    return isUnanimous || hasLastRecovery.getAsBoolean() ? byKeepers : Verdict.FOLLOW;
  }

  /** Whether it is another copy's turn to serve. Otherwise it only waits to hear its keepers. */
  public boolean standsBy() {
    return self.isPaired
        && (hasRival
            || (!disk.isFinal() && self.lastEpoch < Math.max(self.firstEpoch, latestEpoch)));
  }

  /** Whether it reads the log, as any copy does unless it is about to give up. */
  public boolean follows() {
    return standsBy() || awaitsCall || !hearsAnother();
  }

  /** Whether it awaits a call, and has read all that the copy which held it back has left. */
  public boolean hasOutlivedTheOther() {
    return isHeldBack && isLogFree();
  }

  /** Whether it could take over now, but for the entries that it has yet to read. */
  public boolean isInTouch() {
    return seesLedger && isQuorum(OUTAGE_MILLIS, Standby::isCurrent);
  }

  /** The highest that any copy is known to have signed. */
  public long latestEpoch() {
    return latestEpoch;
  }

  /** The keepers to ask: those of the log, and those that are wanted. */
  public List<Endpoint> keepers() {
    return Membership.union(wanted, disk.members().all());
  }

  /** Those that claim signed entries which it has not read. */
  public List<Endpoint> ahead() {
    Predicate<Fingerprint> hasMore = that(LATELY_MILLIS, this::hasMore);
    return keepers().stream().filter(each -> hasMore.test(each.fingerprint())).toList();
  }

  public List<Endpoint> unheard() {
    Predicate<Fingerprint> answers = that(OUTAGE_MILLIS, _ -> true);
    return keepers().stream().filter(each -> !answers.test(each.fingerprint())).toList();
  }

  private boolean proves(Fingerprint keeper, Promise promise) {
    if (now >= ignoredUntil.getOrDefault(keeper, now) && !witness.isGenuine(promise)) {
      ignoredUntil.put(keeper, now + REST_MILLIS);
    }
    return now >= ignoredUntil.getOrDefault(keeper, now);
  }

  private Verdict byKeepers() {
    if (!standsBy() && !isHeldBack && isLogFree()) {
      return Verdict.RESUME;
    }
    if (self.isPaired && seesLedger && hasJustHeard(this::hasOtherResigned)) {
      return Verdict.SUCCEED;
    }
    if (isCalled) {
      return Verdict.RELIEVE;
    }
    if (!self.isPaired) {
      return hasRival && hearsAnother() && !awaitsCall ? Verdict.GIVE_UP : Verdict.FOLLOW;
    }
    return now - wellSince >= OUTAGE_MILLIS && hasJustHeard(this::isSilent)
        ? Verdict.TAKE_OVER
        : Verdict.FOLLOW;
  }

  /** After another copy has run, only the log's own keepers count, and not those of a config. */
  private boolean isLogFree() {
    return wasLast() || disk.members().isNone()
        ? isEitherQuorum(LATELY_MILLIS, this::leavesItTheLog)
        : isQuorum(LATELY_MILLIS, this::leavesItTheLog);
  }

  /** What it has not read may name other keepers, so silence counts only at the end of the log. */
  private boolean leavesItTheLog(Report report) {
    return wasLast() || ((report.resigned() || isSilent(report)) && !hasMore(report));
  }

  private boolean wasLast() {
    return latestEpoch <= self.lastEpoch || latestEpoch < self.firstEpoch;
  }

  private boolean hasMore(Report report) {
    return report.head().isSealed() && report.head().isAfter(disk.end());
  }

  /** It takes two keepers, since one may lie. */
  private boolean hearsAnother() {
    return reports.keySet().stream().filter(that(OUTAGE_MILLIS, Report::heard)).count() > 1;
  }

  private boolean hasJustHeard(Predicate<Report> says) {
    return isQuorum(
        JUST_NOW_MILLIS,
        each -> isCurrent(each) && !each.head().isAfter(disk.end()) && says.test(each));
  }

  private boolean hasOtherResigned(Report report) {
    return report.resigned() && report.promise().epoch() != self.lastEpoch;
  }

  private boolean isSilent(Report report) {
    return report.silentTicks() >= backoff.waitMillis(now) / TICK_MILLIS;
  }

  private boolean isQuorum(long withinMillis, Predicate<Report> says) {
    return disk.members().isQuorum(that(withinMillis, says));
  }

  /** A disk that has just booted may have an old list of keepers, or none. */
  private boolean isEitherQuorum(long withinMillis, Predicate<Report> says) {
    return isQuorum(withinMillis, says)
        || new Membership(wanted).isQuorum(that(withinMillis, says));
  }

  private Predicate<Fingerprint> that(long withinMillis, Predicate<Report> says) {
    return keeper ->
        reports.get(keeper) instanceof Report report
            && now - report.askedAt() <= withinMillis + roundTripTo(keeper).millis()
            && says.test(report);
  }

  private RoundTrip roundTripTo(Fingerprint keeper) {
    return roundTrips.computeIfAbsent(keeper, _ -> new RoundTrip());
  }

  private static boolean isCurrent(Report report) {
    return report.status() == Status.CURRENT;
  }
}
