package org.keelrow.node;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.client.Cache;
import org.keelrow.keeper.client.FollowedLog;
import org.keelrow.keeper.client.LogFollower;
import org.keelrow.keeper.client.Start;
import org.keelrow.keeper.client.Takeover;
import org.keelrow.keeper.quorum.Standby;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Problem;
import org.keelrow.net.Transport;
import org.keelrow.protocol.party.Preload;
import org.keelrow.protocol.store.Write;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node from its boot until it may fence the other copy. It keeps its parties' head start. */
final class StandingBy implements FollowedLog.Copy {
  private static final Logger LOG = LoggerFactory.getLogger(StandingBy.class);

  /** After this long a boot says again and again whom it waits for. */
  private static final long LATE_NANOS = Duration.ofSeconds(5).toNanos();

  private static final Problem READY =
      new Problem(Problem.Kind.STANDBY, "standby", "is the standby, and ready to take over");

  private static final String ALL_THE_SAME =
      ". The copy that it was to replace has stopped. Restart this one to have it serve as it is";

  /** Whether this copy could work if it served. */
  interface Fitness {
    /** Once it has the records and the directory. */
    @Nullable Problem obstacle();

    default void onWrites(List<Write> applied) {}

    default void onReplaced() {}
  }

  private final Tenure tenure;
  private final boolean isPaired;
  private final Supplier<List<Endpoint>> keepers;
  private final BooleanSupplier seesLedger;
  private final BooleanSupplier hasHistory;
  private final Fitness fitness;
  private final Supplier<@Nullable Problem> ledgersObjection;
  private final LongPredicate isToRelieve;
  private final Supplier<Preload> loader;
  private final LongSupplier clock;

  private @Nullable Preload preload;

  /** It stays so, since each later segment is missing only for a moment. */
  private boolean isWarm;

  /** What the ledger has had against a start since the last tick. */
  private @Nullable Problem objection;

  private volatile @Nullable Problem problem;
  private volatile OptionalLong othersEpoch = OptionalLong.empty();
  private long endedNanos;
  private boolean isChecked;
  private long checkedNanos;
  private long writesRead;
  private long bytesRead;
  private long complainAt;

  StandingBy(
      Tenure tenure,
      boolean isPaired,
      Supplier<List<Endpoint>> keepers,
      BooleanSupplier seesLedger,
      BooleanSupplier hasHistory,
      Fitness fitness,
      Supplier<@Nullable Problem> ledgersObjection,
      LongPredicate isToRelieve,
      Supplier<Preload> loader,
      LongSupplier nanos) {
    this.tenure = tenure;
    this.isPaired = isPaired;
    this.keepers = keepers;
    this.seesLedger = seesLedger;
    this.hasHistory = hasHistory;
    this.fitness = fitness;
    this.ledgersObjection = ledgersObjection;
    this.isToRelieve = isToRelieve;
    this.loader = loader;
    this.clock = nanos;
    this.endedNanos = nanos.getAsLong();
  }

  Takeover untilDue(Transport transport, LogKey key, Cache cache) throws InterruptedException {
    onReplaced();
    try {
      Takeover due = FollowedLog.untilDue(transport, key, cache, tenure.backoff(), this);
      String why =
          switch (due.why()) {
            case SUCCEED -> "the other copy has resigned";
            case TAKE_OVER -> "the other copy is silent";
            case RELIEVE -> "this copy was restored, or the other reaches no other node";
            default -> null;
          };
      if (why != null) {
        endedNanos = clock.getAsLong();
        LOG.info("Taking over, since {}", why);
      }
      return due;
    } finally {
      problem = null;
      objection = null;
      othersEpoch = OptionalLong.empty();
    }
  }

  /** What it is doing, or null if that is no more than a usual start. */
  @Nullable Problem problem() {
    return problem;
  }

  /** The latest epoch that it has heard of, while it is another copy's turn. */
  OptionalLong othersEpoch() {
    return othersEpoch;
  }

  /** When its takeover began, or else its boot. */
  long endedNanos() {
    return endedNanos;
  }

  /** Once the log is open. */
  Preload.@Nullable Indexes takePreload(int account) {
    return preload == null ? null : preload.take(account);
  }

  @Override
  public List<Endpoint> wantedKeepers() {
    return keepers.get();
  }

  @Override
  public boolean isPaired() {
    return isPaired;
  }

  @Override
  public boolean hasJustBooted() {
    return tenure.isFirst();
  }

  @Override
  public boolean seesLedger() {
    return seesLedger.getAsBoolean();
  }

  @Override
  public boolean hasLastRecovery() {
    objection = ledgersObjection.get();
    return objection == null;
  }

  @Override
  public boolean tend(LogFollower follower) {
    if (!isChecked) {
      // No keeper is asked until the disk has been checked, which may take long.
      isChecked = true;
      checkedNanos = clock.getAsLong();
      complainAt = checkedNanos + LATE_NANOS;
    }
    if (preload == null && follower.keepsUp()) {
      problem = Problem.waitingFor("standby", "its records to load, as the standby");
      long began = clock.getAsLong();
      preload = loader.get();
      LOG.info(
          "Standing by, after {} ms to check the disk, {} ms to catch up on {} writes of {} MB and {} ms to load",
          Duration.ofNanos(checkedNanos - endedNanos).toMillis(),
          Duration.ofNanos(began - checkedNanos).toMillis(),
          writesRead,
          bytesRead >> 20,
          Duration.ofNanos(clock.getAsLong() - began).toMillis());
    }
    isWarm = preload != null && (isWarm || hasHistory.getAsBoolean());
    Standby standby = follower.standby();
    Problem unfit = isWarm && seesLedger() ? fitness.obstacle() : null;
    boolean isFit = isWarm && unfit == null;
    boolean isWanted = isToRelieve.test(standby.latestEpoch());
    standby.prepare(isWanted);
    standby.call(isWanted && isFit && follower.keepsUp());
    othersEpoch =
        standby.standsBy() ? OptionalLong.of(standby.latestEpoch()) : OptionalLong.empty();
    if (objection != null) {
      problem = objection;
      objection = null;
    } else if (standby.standsBy()
        || (isWanted && (standby.isInTouch() || standby.unheard().isEmpty()))) {
      Problem why = unfit != null ? unfit : describe(follower, isWanted);
      problem =
          standby.hasOutlivedTheOther()
              ? new Problem(why.kind(), why.cause(), why.detail() + ALL_THE_SAME)
              : why;
    } else if (clock.getAsLong() - complainAt >= 0) {
      complainAt = clock.getAsLong() + LATE_NANOS;
      String needed =
          standby.unheard().isEmpty()
              ? "its keepers to send what it lacks, and to say that no other copy of it runs"
              : Start.QUORUM + Start.noAnswerFrom(standby.unheard());
      LOG.warn("This node is waiting for {}", needed);
      problem = Problem.waitingFor("keepers", needed);
    }
    return isFit;
  }

  @Override
  public void onWrites(List<Write> writes, Runnable apply) {
    if (preload == null) {
      writesRead += writes.size();
      bytesRead += Writes.size(writes);
      apply.run();
    } else {
      preload.onWrites(writes, apply);
      fitness.onWrites(writes);
    }
  }

  @Override
  public void onReplaced() {
    preload = null;
    fitness.onReplaced();
  }

  private Problem describe(LogFollower follower, boolean isWanted) {
    if (!seesLedger()) {
      return Problem.waitingFor("ledger", "news from the ledger, as the standby");
    }
    if (!follower.standby().isInTouch()) {
      return Problem.waitingFor(
          "keepers", Start.QUORUM + Start.noAnswerFrom(follower.standby().unheard()));
    }
    if (preload != null && !isWarm) {
      return Problem.waitingFor("history", "its history, as the standby");
    }
    return follower.keepsUp() && !isWanted
        ? READY
        : Problem.waitingFor("standby", "the log's latest entries, as the standby");
  }
}
