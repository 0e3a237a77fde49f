package org.keelrow.node.history;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.history.Segment;
import org.keelrow.net.Problem;
import org.keelrow.net.Warnings;
import org.keelrow.node.Host;
import org.keelrow.node.store.WithArchive;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.party.Packable;
import org.keelrow.protocol.party.core.Journal;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;
import org.keelrow.rules.StandardRules;
import org.slf4j.LoggerFactory;

/**
 * Moves history out of a serving node's live records. A record is dropped only once a listed
 * segment holds it, and by its own party, which first checks that it has not changed. After a crash
 * between the two, the next pass finds it in both places and only drops it.
 */
public final class Packer {
  private static final Warnings WARNINGS = new Warnings(LoggerFactory.getLogger(Packer.class));
  private static final String CAUSE = "history_failing";
  static final String INCOMPLETE = "archive_incomplete";
  private static final Duration LEAST_REST = Duration.ofSeconds(1);

  /** After a pass it rests this many times as long as it spent reading what stays. */
  private static final int REST_PER_READING = 50;

  private static final int RECORDS_A_PAGE = 512;
  private static final int RECORDS_A_RUN = 64;
  private static final int DROPS_UNDER_WAY = 1024;

  /** What a record takes at a keeper beside its value. */
  private static final int RECORD_OVERHEAD = 50;

  /** A segment that is not full is made once its oldest record has waited so many lease lengths. */
  private static final int LEASES_TO_WAIT = 2;

  private final Host host;
  private final History history;
  private final Segments segments;
  private final SavedTrail trail;
  private final OldFiles oldFiles;
  private final Params params;
  private final Packable.Finder finder;
  private final Thread thread = Thread.ofPlatform().daemon().name("packer").unstarted(this::run);

  /** The last record of events that each party has dropped. A scan of dropped ones is not free. */
  private final Map<Integer, byte[]> eventsFrom = new HashMap<>();

  private volatile @Nullable Problem gap;
  private boolean soughtGaps;
  private boolean unpacked;
  private long endedDueAt;
  private long readingNanos;

  public Packer(Host host, History history, SavedTrail trail) {
    this.host = host;
    this.history = history;
    this.segments = history.segments;
    this.trail = trail;
    this.oldFiles = new OldFiles(host.config(), history);
    this.params = host.network().params();
    this.finder =
        new Packable.Finder(
            new WithArchive(history.live, segments, false), params, StandardRules.BOOK);
  }

  public void start() {
    host.problems()
        .watch(() -> oldFiles.problem() instanceof Problem unreadable ? unreadable : gap);
    thread.start();
  }

  public void stop() throws InterruptedException {
    thread.interrupt();
    thread.join();
  }

  private void run() {
    Duration window = Duration.ofMillis((long) params.window() * params.blockMs());
    try {
      for (boolean first = true; ; first = false) {
        try {
          unpacked = unpacked || unpack(host.health().height());
          oldFiles.convert();
          if (!first) {
            pass(host.health().height());
          }
          host.problems().clear(CAUSE);
        } catch (IOException | UncheckedIOException e) {
          WARNINGS.warn(
              "Cannot pack the history, so it stays in the live records: {}", e.toString());
          host.problems().raise(Problem.warning(CAUSE, "cannot write its history; see its log"));
        } catch (Refused busy) {
          // The next pass goes on from the records.
        }
        Thread.sleep(
            unpacked
                ? Comparators.max(LEAST_REST, window.plusNanos(REST_PER_READING * readingNanos))
                : LEAST_REST.plusNanos(REST_PER_READING * readingNanos));
      }
    } catch (InterruptedException stopping) {
      Thread.currentThread().interrupt();
    }
  }

  /** Has parties put back what was packed too soon. Says whether there is none. */
  private boolean unpack(long height) throws InterruptedException {
    if (!segments.hasAllRecords()) {
      return false;
    }
    boolean none = true;
    for (int account : host.accounts()) {
      for (Records.Kind kind : List.of(Records.Kind.LEASE, Records.Kind.CONTRACT)) {
        for (byte[] from = Records.prefix(account, kind); ; ) {
          List<Packable> found =
              PackedTooSoon.find(history.live, finder, from, height, DROPS_UNDER_WAY);
          if (found.isEmpty()) {
            break;
          }
          tell(Map.of(account, found), Command.Unpack::new);
          from = Records.justAfter(found.getLast().key());
          none = false;
        }
      }
    }
    return none;
  }

  private void pass(long height) throws IOException, InterruptedException {
    readingNanos = 0;
    List<Long> lost = host.config().nodeSettings().lostSegments();
    for (Segment segment : segments.listed()) {
      boolean expired = segment.kind() == Segment.Kind.RECORDS && height > segment.last();
      if (expired
          || (lost != null && lost.contains(segment.name().number()) && history.isGone(segment))) {
        history.list(segment.retired());
      }
    }
    if (segments.hasAll(Segment.Kind.AUDIT, 0)) {
      trail.pack((long) LEASES_TO_WAIT * params.lease() * params.blockMs());
    }
    if (segments.hasAll(Segment.Kind.EVENTS, 0)) {
      seekGapsOnce();
      new Gathering(height).pack(Records.Kind.EVENTS);
    }
    if (segments.hasAllRecords() && segments.hasAll(Segment.Kind.RECORDS, 0)) {
      new Gathering(height).pack(Records.Kind.REQUEST);
      // To find the ended ones it reads them all, so it looks seldom.
      if (height >= endedDueAt && height > params.lease()) {
        new Gathering(height).pack(Records.Kind.LEASE, Records.Kind.CONTRACT);
        endedDueAt = height + params.lease() / 4;
      }
    }
  }

  /** So that a lost archive is known while a backup may still have it. */
  private void seekGapsOnce() {
    for (int account : soughtGaps ? Set.<Integer>of() : host.accounts()) {
      byte[] prefix = Records.prefix(account, Records.Kind.EVENTS);
      for (Write oldest : Records.page(history.live, prefix, prefix, 1)) {
        long first = Journal.decode(Objects.requireNonNull(oldest.value())).getFirst().number();
        if (!segments.holds(account, 1, first - 1)) {
          gap = Problem.warning(INCOMPLETE, "has lost old events of account " + account);
        }
      }
    }
    soughtGaps = true;
  }

  /** One walk through records of some kinds, which go into segments together. */
  private final class Gathering {
    private final long height;
    private final List<Packable> gathered = new ArrayList<>();
    private long bytes;

    Gathering(long height) {
      this.height = height;
    }

    void pack(Records.Kind... kinds) throws IOException, InterruptedException {
      for (int account : new TreeSet<>(host.accounts())) {
        for (Records.Kind kind : kinds) {
          walk(account, kind);
        }
      }
      long overdue = height - (long) LEASES_TO_WAIT * params.lease();
      if (gathered.stream().noneMatch(one -> one.since() < overdue)) {
        gathered.removeIf(one -> !isPacked(one));
      }
      move();
    }

    private void walk(int account, Records.Kind kind) throws IOException, InterruptedException {
      boolean inOrderOfAge = kind == Records.Kind.EVENTS;
      byte[] prefix = Records.prefix(account, kind);
      int most = inOrderOfAge ? RECORDS_A_PAGE / 8 : RECORDS_A_PAGE; // Each may have 1,024 events.
      byte[] from = inOrderOfAge ? eventsFrom.getOrDefault(account, prefix) : prefix;
      for (boolean more = true; more; ) {
        if (Thread.interrupted()) {
          throw new InterruptedException();
        }
        long began = System.nanoTime();
        List<Write> page = Records.page(history.live, prefix, from, most);
        int stayed = 0;
        for (Write record : page) {
          Packable one = finder.find(record, host.lastEvent(account));
          if (one != null && one.isDue(height)) {
            gathered.add(one);
            bytes += one.records().stream().mapToLong(Packer::sizeOf).sum();
          } else {
            stayed++;
          }
          if (bytes >= SegmentDraft.FULL_BYTES) {
            move();
            began = System.nanoTime();
          }
        }
        readingNanos += (System.nanoTime() - began) * (stayed + 1) / (page.size() + 1);
        more = page.size() == most && !(inOrderOfAge && stayed > 0);
        from = more ? Records.justAfter(page.getLast().key()) : from;
      }
    }

    private void move() throws IOException, InterruptedException {
      Map<Integer, List<Packable>> byAccount =
          gathered.stream()
              .collect(Collectors.groupingBy(Packable::account, TreeMap::new, Collectors.toList()));
      boolean ofEvents = gathered.stream().anyMatch(one -> !one.events().isEmpty());
      var draft = new SegmentDraft(ofEvents ? Segment.Kind.EVENTS : Segment.Kind.RECORDS);
      for (List<Packable> all : byAccount.values()) {
        List<Packable> fresh = all.stream().filter(one -> !isPacked(one)).toList();
        if (ofEvents) {
          draft.addEvents(
              all.getFirst().account(),
              fresh.stream().flatMap(one -> one.events().stream()).toList());
        } else {
          Lists.partition(fresh, RECORDS_A_RUN).forEach(some -> addRecords(draft, some));
        }
      }
      history.add(draft);
      tell(byAccount, Command.DropPacked::new);
      if (ofEvents) {
        byAccount.forEach((account, all) -> eventsFrom.put(account, all.getLast().key()));
      }
      gathered.clear();
      bytes = 0;
    }
  }

  /** A record's companions outlast it, so that no reader finds it without them. */
  private void addRecords(SegmentDraft draft, List<Packable> some) {
    List<PackedRecords.Packed> all = new ArrayList<>();
    for (Packable one : some) {
      for (int i = 0; i < one.records().size(); i++) {
        all.add(
            new PackedRecords.Packed(
                one.records().get(i), one.expiry() + (i == 0 ? 0 : params.lease())));
      }
    }
    long expiry = all.stream().mapToLong(PackedRecords.Packed::expiry).max().orElseThrow();
    draft.add(new Run(0, 0, 0, expiry), out -> out.list(all));
  }

  private boolean isPacked(Packable one) {
    List<Event> events = one.events();
    return events.isEmpty()
        ? one.records().stream()
            .allMatch(record -> Arrays.equals(record.value(), segments.get(record.key())))
        : segments.holds(one.account(), events.getFirst().number(), events.getLast().number());
  }

  private void tell(
      Map<Integer, List<Packable>> byAccount, Function<List<List<Write>>, Command> command)
      throws InterruptedException {
    Semaphore room = new Semaphore(DROPS_UNDER_WAY);
    AtomicBoolean refused = new AtomicBoolean();
    for (List<Packable> all : byAccount.values()) {
      for (List<Packable> some : Lists.partition(all, DROPS_UNDER_WAY / 4)) {
        int count = some.size();
        room.acquire(count);
        host.submit(
            some.getFirst().account(),
            "",
            command.apply(some.stream().map(Packable::records).toList()),
            reply -> {
              refused.compareAndSet(false, !(reply instanceof Reply.Done));
              room.release(count);
            });
      }
    }
    room.acquire(DROPS_UNDER_WAY);
    Refusal.OVERLOADED.unless(!refused.get(), "a party has not moved its records");
  }

  private static long sizeOf(Write record) {
    return (long) RECORD_OVERHEAD + Objects.requireNonNull(record.value()).length;
  }
}
