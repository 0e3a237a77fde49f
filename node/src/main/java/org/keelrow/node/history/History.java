package org.keelrow.node.history;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.client.WantedKeepers;
import org.keelrow.keeper.damage.Aside;
import org.keelrow.keeper.history.Copies;
import org.keelrow.keeper.history.RemoteHolders;
import org.keelrow.keeper.history.Segment;
import org.keelrow.keeper.history.SegmentName;
import org.keelrow.keeper.history.SegmentScrubber;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.net.ConfigException;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Problem;
import org.keelrow.net.Transport;
import org.keelrow.net.Warnings;
import org.keelrow.protocol.store.Archive;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's history. It adds segments to the log, and keeps every listed one on this disk and at
 * every keeper. None of that holds up a start, which reads only the list.
 */
public final class History implements WantedKeepers, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(History.class);
  private static final Warnings WARNINGS = new Warnings(LOG);
  private static final Duration LEAST_REST = Duration.ofMillis(200);
  private static final Duration GLANCE = Duration.ofSeconds(2);

  /** While all is well, it asks the keepers what they hold only this often. */
  private static final Duration SURVEY = Duration.ofSeconds(30);

  /** The node's log, as its history needs it. Any thread may call it. */
  public interface Log {
    /** The records show the batch once it is saved. */
    void append(List<Write> batch);

    /** The saved list, or none while the log is not open. */
    Membership keepers();

    /** The keepers that the config names. */
    List<Endpoint> configured();
  }

  final Segments segments;
  final Store live;
  final Log log;
  private final Path data;
  private final LogKey key;
  private final Transport transport;
  private final SegmentScrubber scrubber;
  private final Semaphore needed = new Semaphore(0);
  private final Thread thread = Thread.ofPlatform().daemon().name("history").unstarted(this::run);
  private final RandomGenerator random = new SecureRandom();
  private final Set<SegmentName> gone = ConcurrentHashMap.newKeySet();
  private volatile long epoch;
  private volatile List<SegmentName> missing = List.of();
  private volatile List<Endpoint> lacking = List.of();

  /** The keepers that held all of it at the last survey. */
  private volatile Set<Fingerprint> full = Set.of();

  /** How many segments there were then. */
  private volatile int surveyedSegments;

  private List<Endpoint> surveyed = List.of();
  private long surveyedNanos;

  /**
   * @param live the node's saved records
   * @param height the ledger's, by which records expire
   */
  public History(
      Path data, LogKey key, Store live, Log log, Transport transport, LongSupplier height) {
    this.data = data;
    this.key = key;
    this.live = live;
    this.log = log;
    this.transport = transport;
    this.segments = new Segments(data.resolve("history"), key, live, height, needed::release);
    this.scrubber = new SegmentScrubber(segments.files);
  }

  /** Begins to fetch what the records list. It needs no open log, so a standby calls it too. */
  public void follow() {
    thread.start();
  }

  /** This run has opened the log. */
  public void lead(long ownEpoch) {
    epoch = ownEpoch;
    segments.lead();
    needed.release();
  }

  /** Whether a run that began now could tell a new request from a repeat, and so take commands. */
  public boolean couldLead() {
    segments.refresh();
    return segments.hasAll(Segment.Kind.RECORDS, 0);
  }

  public Archive archive() {
    return segments;
  }

  @Override
  public List<Endpoint> keepers() {
    return log.configured();
  }

  @Override
  public boolean isHistoryAt(Membership list) {
    if ((segments.isLeading() && segments.listed().isEmpty())
        || (surveyedSegments == segments.listed().size() && list.isQuorum(full::contains))) {
      return true;
    }
    needed.release();
    return false;
  }

  /**
   * Makes a segment of the draft, and empties that. On return a quorum has synced it, the log lists
   * it, and reads find what it holds. Only one thread may add or retire.
   */
  public void add(SegmentDraft draft) throws IOException, InterruptedException {
    if (draft.pieces.isEmpty()) {
      return;
    }
    long number = segments.listed().size() + 1L;
    byte[] bytes = new SegmentLayout(key, epoch, number).seal(draft.pieces);
    for (boolean again = false; !spread(number, bytes, again); again = true) {
      WARNINGS.warn("No quorum of the keepers takes segment {} of the history yet", number);
      Thread.sleep(GLANCE.multipliedBy(5));
    }
    var segment = new Segment(SegmentName.of(number, bytes), epoch, draft.kind, draft.latest());
    list(segment);
    if (!segments.isOpen(segment)) {
      throw new IOException("segment " + number + " cannot be read back");
    }
    draft.clear();
  }

  /** Whether this disk lacks it, no keeper gave it, and a quorum of them said that they lack it. */
  boolean isGone(Segment segment) {
    return gone.contains(segment.name());
  }

  public @Nullable Problem problem() {
    List<SegmentName> absent = missing;
    List<Endpoint> behind = lacking;
    String which =
        "%d segments of its history, such as %s"
            .formatted(absent.size(), absent.stream().limit(10).map(SegmentName::number).toList());
    if (segments.isLeading() && !segments.hasAllRecords()) {
      return Problem.waitingFor("history", absent.isEmpty() ? "the index of its history" : which);
    } else if (!absent.isEmpty()) {
      return Problem.warning("history_missing", "has yet to get " + which);
    }
    return behind.isEmpty()
        ? null
        : Problem.warning(
            "history_at_risk",
            "cannot get the keeper at " + behind.getFirst().address() + " to hold all its history");
  }

  @Override
  public void close() throws InterruptedException {
    thread.interrupt();
    thread.join();
    segments.close();
  }

  /** Saves a segment's record, or its retirement. */
  void list(Segment segment) throws IOException, InterruptedException {
    Write record = segment.write();
    log.append(List.of(record));
    while (!Arrays.equals(live.get(record.key()), record.value())) {
      Thread.sleep(5);
    }
    segments.refresh();
    segments.openAll();
  }

  private boolean spread(long number, byte[] bytes, boolean again) throws IOException {
    try (var keepers = new RemoteHolders(transport, key, everyKeeper()).patientIf(again)) {
      Membership members = log.keepers();
      return keepers.and(segments.files).spread(number, bytes, members)
          && members.equals(log.keepers());
    }
  }

  private List<Endpoint> everyKeeper() {
    return Membership.union(log.configured(), log.keepers().all());
  }

  private void run() {
    try {
      while (true) {
        List<Endpoint> all = everyKeeper();
        boolean tooFew =
            !lacking.isEmpty() && !new Membership(log.configured()).isQuorum(full::contains);
        try (var keepers = new RemoteHolders(transport, key, all).patientIf(tooFew)) {
          mend(keepers.and(segments.files), all);
        } catch (IOException | UncheckedIOException | ConfigException e) {
          WARNINGS.warn("Cannot keep the history: {}", e.toString());
        }
        Thread.sleep(LEAST_REST);
        var _ = needed.tryAcquire(GLANCE.toMillis(), TimeUnit.MILLISECONDS);
        needed.drainPermits();
      }
    } catch (InterruptedException closing) {
      Thread.currentThread().interrupt();
    }
  }

  private void mend(Copies copies, List<Endpoint> keepers) throws IOException {
    boolean leading = segments.isLeading();
    if (!leading) {
      segments.refresh();
    }
    List<Segment> listed = segments.listed();
    // Until the log is open the records may not be saved ones, but what has expired is of no use.
    Copies.prune(
        segments.files,
        number -> {
          Segment one = number > listed.size() || number < 1 ? null : listed.get((int) number - 1);
          return one != null && (leading || one.isRetired()) ? one : null;
        },
        () -> Aside.isAnyIn(data));
    segments.openAll();
    // Commands wait for the records, so those come first.
    fetch(
        copies, listed, listed.stream().filter(one -> one.kind() == Segment.Kind.RECORDS).toList());
    var _ = scrubber.step();
    fetch(copies, listed, listed);
    if (leading
        && !listed.isEmpty()
        && (!keepers.equals(surveyed)
            || surveyedSegments != listed.size()
            || full.size() < keepers.size()
            || System.nanoTime() - surveyedNanos > SURVEY.toNanos())) {
      survey(copies, listed, keepers);
    }
  }

  private void fetch(Copies copies, List<Segment> listed, List<Segment> wanted) throws IOException {
    missing = absentOf(listed);
    gone.retainAll(Set.copyOf(missing));
    List<SegmentName> absent = absentOf(wanted);
    for (SegmentName name : absent) {
      if (copies.fetch(name)) {
        gone.remove(name);
        segments.openAll();
        missing = missing.stream().filter(Predicate.not(name::equals)).toList();
        if (missing.isEmpty()) {
          LOG.info("This disk now has all of the node's history");
        }
      } else if (log.keepers().isQuorum(copies::hasNotFailed)) {
        gone.add(name);
      }
    }
  }

  private List<SegmentName> absentOf(List<Segment> some) throws IOException {
    return Segment.filesOf(some).stream()
        .filter(Predicate.not(segments.files.names()::contains))
        .toList();
  }

  /** A keeper that is away is reported as that already. */
  private void survey(Copies copies, List<Segment> listed, List<Endpoint> keepers)
      throws IOException {
    Map<Fingerprint, Boolean> holdsAll = copies.fill(Segment.filesOf(listed), random);
    full = Maps.filterValues(holdsAll, all -> all).keySet();
    lacking =
        keepers.stream().filter(one -> !holdsAll.getOrDefault(one.fingerprint(), true)).toList();
    surveyedSegments = listed.size();
    surveyed = keepers;
    surveyedNanos = System.nanoTime();
  }
}
