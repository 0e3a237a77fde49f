package org.keelrow.node.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.api.v1.AuditEntry;
import org.keelrow.keeper.damage.Damage;
import org.keelrow.keeper.history.Segment;
import org.keelrow.keeper.history.SegmentCall;
import org.keelrow.keeper.history.SegmentFiles;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.keeper.seal.Pass;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.FrameHandler;
import org.keelrow.net.Identity;
import org.keelrow.net.Transport;
import org.keelrow.node.store.WithArchive;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.party.core.Journal;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;

/** A node's history over a log in memory, with six keepers that hold only segments. */
@Timeout(60)
class SegmentsTest {
  private static final int SLOW_BYTES_A_MS = 45;
  private static final LogKey KEY = new LogKey(Identity.generate());
  private static final AuditEntry FIRST =
      AuditEntry.newBuilder().setToken("operator").setParty("miller").build();
  private static final AuditEntry LAST = FIRST.toBuilder().setParty("charterer").build();
  private static final byte[] REQUESTS = Records.prefix(0, Records.Kind.REQUEST);

  @TempDir Path folder;
  private final NavigableMap<byte[], byte[]> records =
      new ConcurrentSkipListMap<>(Arrays::compareUnsigned);
  private final Store live =
      new Store() {
        @Override
        public byte @Nullable [] get(byte[] key) {
          return records.get(key);
        }

        @Override
        public void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {
          var _ =
              records.tailMap(from).entrySet().stream()
                  .takeWhile(
                      one -> Arrays.equals(prefix, Arrays.copyOf(one.getKey(), prefix.length)))
                  .allMatch(one -> visitor.test(one.getKey(), one.getValue()));
        }
      };
  private final List<Transport> transports = new ArrayList<>();
  private final List<Endpoint> keepers = new ArrayList<>();
  private final Set<Integer> away = ConcurrentHashMap.newKeySet();
  private final Set<Integer> slow = ConcurrentHashMap.newKeySet();
  private volatile List<Endpoint> configured = List.of();
  private volatile long height;
  private volatile boolean saves = true;
  private long epoch;
  private History history;

  @BeforeEach
  void start() {
    IntStream.range(0, 6).forEach(this::startKeeper);
    transports.add(new Transport(Identity.generate(), null, 1));
    configured = keepers.subList(0, 4);
    startNode("node");
  }

  @AfterEach
  void stop() throws InterruptedException {
    history.close();
    transports.forEach(Transport::close);
  }

  @Test
  void eventsComeBackAsTheyWereFromAnyPlaceAlsoOnAnEmptyDisk() throws Exception {
    List<Event> events = events(1, 7000);
    for (List<Event> some :
        List.of(events.subList(0, 5000), events.subList(10, 20), events.subList(4000, 7000))) {
      var draft = new SegmentDraft(Segment.Kind.EVENTS);
      draft.addEvents(0, some);
      draft.addEvents(1, events(1, 3));
      history.add(draft);
    }
    restartOn("empty");
    history.archive().awaitEvents();
    for (int after : List.of(0, 15, 2047, 2048, 4999, 6999, 7000)) {
      assertThat(eventsAfter(after).equals(events.subList(after, 7000)))
          .as("after %d", after)
          .isTrue();
    }
  }

  @Test
  void theHeapDoesNotGrowWithThePartiesInEachSegment() throws Exception {
    int parties = 20_000;
    long before = 0;
    for (int number = 1; number <= 11; number++) {
      var draft = new SegmentDraft(Segment.Kind.EVENTS);
      for (int party = 0; party < parties; party++) {
        draft.addEvents(party, events(number, number));
      }
      history.add(draft);
      before = number == 1 ? liveHeap() : before;
    }

    assertThat((liveHeap() - before) / (10 * parties)).as("bytes a run").isLessThan(50);
    assertThat(eventsAfter(0)).isEqualTo(events(1, 11));
  }

  private static long liveHeap() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  @Test
  void eventsThatARecoveryGaveUpHideNoneThatAreKept() throws Exception {
    for (int last : List.of(4, 8)) {
      var draft = new SegmentDraft(Segment.Kind.EVENTS);
      draft.addEvents(0, events(1, last));
      history.add(draft);
    }
    records.remove(Segment.key(2));
    restartOn("node");
    assertThat(history.segments.holds(0, 5, 8)).isFalse();
    history.archive().awaitEvents();
    assertThat(eventsAfter(0)).isEqualTo(events(1, 4));
  }

  @Test
  void aDamagedIndexOfEventsIsMadeAgainWithNoRestart() throws Exception {
    var draft = new SegmentDraft(Segment.Kind.EVENTS);
    draft.addEvents(0, events(1, 4));
    history.add(draft);
    var damage = new Damage(folder.resolve("node/history/runs"));
    damage.note(new Damage.Found("a block has a wrong checksum"));
    history.segments.openAll();

    assertThat(damage.isNoted()).isFalse();
    assertThat(eventsAfter(0)).isEqualTo(events(1, 4));
  }

  @Test
  void aStandbyCouldLeadOnlyOnceItHasTheFinishedRequests() throws Exception {
    pack(1, "done", 10);
    history.close();
    away.addAll(List.of(0, 1, 2, 3));
    standBy("empty");
    assertThat(history.couldLead()).isFalse();

    away.clear();
    await(history::couldLead);
    history.lead(++epoch);
    assertThat(history.archive().get(request(1))).isEqualTo(bytes("done"));
  }

  @Test
  void theLatestValueOfARecordIsFoundUntilItExpires() throws Exception {
    pack(1, "early", 10);
    pack(2, "hidden", 20);
    pack(1, "later", 10);
    records.put(request(2), bytes("live"));
    IntStream.range(0, 6).forEach(away::add);
    restartOn("empty");
    assertThatThrownBy(this::requests).hasMessageContaining("has yet to get");

    away.remove(3);
    await(history.archive()::hasAllRecords);
    assertThat(requests()).containsExactly("later", "live");
    height = 11;
    assertThat(requests()).containsExactly("live");
    assertThat(history.archive().get(request(1))).isNull();
  }

  @Test
  void aListOfLiveAndPackedRecordsHasEachOnceAndInOrder() throws Exception {
    var random = new SplittableRandom(1);
    List<PackedRecords.Packed> packed = new ArrayList<>();
    for (int id = 0; id < 1000; id++) {
      int where = id / 100 % 2 == 0 ? random.nextInt(3) : id / 200 % 2;
      if (where != 0) {
        records.put(request(id), bytes("" + id));
      }
      if (where != 1) {
        packed.add(new PackedRecords.Packed(new Write(request(id), bytes("" + id)), 9));
      }
    }
    pack(packed);
    assertThat(requests()).isEqualTo(IntStream.range(0, 1000).mapToObj(id -> "" + id).toList());
  }

  @Test
  void whatARecoveryGaveUpIsNotFoundInTheIndex() throws Exception {
    pack(1, "kept", 10);
    pack(2, "given up", 10);
    records.remove(Segment.key(2));
    restartOn("node");
    await(history.archive()::hasAllRecords);
    assertThat(requests()).containsExactly("kept");
  }

  @Test
  void aRetiredSegmentIsDeletedAndNotWaitedFor() throws Exception {
    pack(1, "old", 10);
    pack(2, "young", 20);
    height = 11;
    history.list(history.segments.listed().getFirst().retired());
    height = 0;
    assertThat(requests()).containsExactly("young");
    restartOn("node");
    assertThat(history.archive().hasAllRecords()).isTrue();
    await(() -> history.segments.files.names().size() == 1);
  }

  @Test
  void aSegmentThatIsGivenUpWhileOpenHoldsUpNoRead() throws Exception {
    var trail = trailOn("node");
    trail.append(List.of(FIRST));
    trail.append(List.of(LAST));
    trail.pack(0);

    history.list(history.segments.listed().getFirst().retired());

    assertThat(entriesSince(0)).containsExactly(LAST);
  }

  @Test
  void noKeeperLeavesUntilAQuorumOfTheNewListHasEverything() throws Exception {
    pack(1, "one", 10);
    away.addAll(Set.of(4, 5));
    configured = keepers.subList(2, 6);
    for (int look = 0; look < 10; look++, Thread.sleep(50)) {
      assertThat(history.isHistoryAt(new Membership(configured))).isFalse();
    }
    away.remove(4);
    await(() -> history.isHistoryAt(new Membership(configured)));
    assertThat(new SegmentFiles(folder.resolve("keeper-4")).names()).hasSize(1);
  }

  @Test
  void norWhileOnlyTheOldOnesHaveIt() throws Exception {
    away.add(3);
    pack(1, "one", 10);
    away.addAll(Set.of(0, 1, 2));
    away.remove(3);
    configured = keepers.subList(2, 6);
    restartOn("empty");
    await(() -> String.valueOf(history.problem()).contains("1 segments"));
    for (int look = 0; look < 40; look++, Thread.sleep(50)) {
      assertThat(history.isHistoryAt(new Membership(configured))).isFalse();
    }
  }

  @Test
  void norWhileTheNewOnesLackASegmentThatCameAfterTheyWereAsked() throws Exception {
    pack(1, "one", 10);
    configured = keepers.subList(2, 6);
    await(() -> history.isHistoryAt(new Membership(configured)));
    away.addAll(Set.of(4, 5));
    pack(2, "two", 10);
    assertThat(history.isHistoryAt(new Membership(configured))).isFalse();
  }

  @Test
  void aSegmentIsGoneOnlyOnceAQuorumSaysThatItLacksIt() throws Exception {
    pack(1, "one", 10);
    Segment only = history.segments.listed().getFirst();
    history.close();
    away.addAll(Set.of(0, 1));
    for (int keeper = 0; keeper < 4; keeper++) {
      new SegmentFiles(folder.resolve("keeper-" + keeper)).delete(only.name());
    }
    startNode("empty");
    await(() -> String.valueOf(history.problem()).contains("1 segments"));
    for (int look = 0; look < 20; look++, Thread.sleep(50)) {
      assertThat(history.isGone(only)).isFalse();
    }
    away.remove(0);
    await(() -> history.isGone(only));
  }

  @Test
  @Timeout(180)
  void aNewSegmentReachesAQuorumOverASlowLine() throws Exception {
    away.add(3);
    slow.add(2);

    pack(1, noise(), 10);

    assertThat(new SegmentFiles(folder.resolve("keeper-2")).names()).hasSize(1);
  }

  @Test
  @Timeout(180)
  void keepersThatLackTheHistoryGetItOverASlowLine() throws Exception {
    pack(1, noise(), 10);
    away.add(5);
    slow.add(4);
    configured = keepers.subList(2, 6);

    await(() -> history.isHistoryAt(new Membership(configured)));
    assertThat(new SegmentFiles(folder.resolve("keeper-4")).names()).hasSize(1);
  }

  private static String noise() {
    byte[] bytes = new byte[400_000];
    new Random(1).nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }

  @Test
  void theTrailReadsTheSameOnceItIsPacked() throws Exception {
    var trail = trailOn("node");
    List<AuditEntry> all =
        IntStream.range(0, 200).mapToObj(ms -> FIRST.toBuilder().setTimeMs(ms).build()).toList();
    all.subList(0, 100).forEach(entry -> trail.append(List.of(entry)));
    trail.pack(0);
    assertThat(records).as("the segment's record, the last batch and its receipt").hasSize(3);
    restartOn("empty");
    var next = trailOn("node");
    all.subList(100, 200).forEach(entry -> next.append(List.of(entry)));
    assertThat(entriesSince(0)).isEqualTo(all);
    assertThat(entriesSince(90)).containsSequence(all.subList(90, 200));
  }

  @Test
  void entriesMadeWithoutAQuorumOutlastCrashes() {
    trailOn("node").append(List.of(FIRST));
    saves = false;
    trailOn("node").append(List.of(LAST));
    trailOn("node").append(List.of(LAST, FIRST));
    saves = true;

    var trail = trailOn("node");
    assertThat(trail.lastOfEarlierRuns()).extracting("entries").isEqualTo(List.of(LAST, FIRST));
    assertThat(folder.resolve("node-unsaved")).isEmptyDirectory();
    assertThat(entriesSince(0)).containsExactly(FIRST, LAST, LAST, FIRST);
  }

  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void entriesReachTheKeepersThoughTheNodesDiskHangs() {
    var mended = new CompletableFuture<Boolean>();
    var trail =
        new SavedTrail(history, new AuditSpool(folder.resolve("hung"), (_, _) -> mended.join()));
    trail.append(List.of(FIRST));
    trail.append(List.of(LAST));

    assertThat(trail.awaitSaved()).isTrue();
    assertThat(entriesSince(0)).containsExactly(FIRST, LAST);
    mended.complete(true);
  }

  @Test
  void entriesMadeWhileTheLogIsNotOpenOutlastCrashes() {
    var trail = trailOn("node");
    trail.stop();
    trail.append(List.of(FIRST));

    assertThat(entriesSince(0)).containsExactly(FIRST);
  }

  @Test
  void anEntrySavedJustBeforeACrashIsNotRepeatedThoughAStandbyHasPackedIt() throws Exception {
    var trail = trailOn("node");
    trail.append(List.of(FIRST));
    saves = false;
    trail.append(List.of(FIRST));
    saves = true;
    var standby = trailOn("standby");
    standby.append(List.of(LAST));
    standby.pack(0);

    assertThat(entriesSince(0)).containsExactly(FIRST, LAST, FIRST);
    assertThat(entriesSince(0)).containsExactly(FIRST, LAST, FIRST);
  }

  @Test
  void noPartOfATornEntryOfAnOldFileIsShownAsAnEntry() throws Exception {
    byte[] whole = auditFile(FIRST, LAST);
    for (int lost = 1; lost <= LAST.getSerializedSize(); lost++) {
      write("audit/%d.log".formatted(lost), Arrays.copyOf(whole, whole.length - lost));
    }
    convert();
    assertThat(entriesSince(0)).isEqualTo(Collections.nCopies(LAST.getSerializedSize(), FIRST));
  }

  @Test
  void zerosAndAnEmptiedFileAreNoEntriesAndHideNone() throws Exception {
    write("audit/1.log", new byte[0]);
    write("audit/2.log", Arrays.copyOf(auditFile(FIRST), 200));
    write("audit/3.log", auditFile(LAST));
    assertThat(convert().problem()).isNull();
    assertThat(entriesSince(0)).containsExactly(FIRST, LAST);
  }

  @Test
  void anOldFileThatOutlastedItsDayIsReadForTheNext() throws Exception {
    AuditEntry late = LAST.toBuilder().setTimeMs(Duration.ofDays(2).toMillis()).build();
    write("audit/1.log", auditFile(FIRST, late));
    convert();
    assertThat(entriesSince(late.getTimeMs())).contains(late);
  }

  @Test
  void aConversionThatIsRepeatedShowsNothingTwice() throws Exception {
    trailOn("node").append(List.of(LAST));
    for (int run = 0; run < 2; run++) {
      write("audit/1799396173184.log", auditFile(FIRST));
      write("archive/0/000000000000004.events.gz", archiveFile(1, 4));
      convert();
    }
    convert();
    assertThat(history.segments.listed()).hasSize(4);
    assertThat(entriesSince(0)).containsExactly(FIRST, LAST);
    assertThat(eventsAfter(0)).isEqualTo(events(1, 4));
  }

  @Test
  void aStrangeFolderThatCannotBeWalkedDoesNotHoldUpAnOldArchive() throws Exception {
    write("archive/0/000000000000004.events.gz", archiveFile(1, 4));
    Files.createSymbolicLink(folder.resolve("archive/lost+found"), Path.of("."));
    assertThat(convert().problem()).isNull();
    assertThat(eventsAfter(0)).isEqualTo(events(1, 4));
  }

  @Test
  void aDamagedFileOfAnOldArchiveLosesOnlyItsOwnEventsUntilItIsPutBack() throws Exception {
    byte[] damaged = archiveFile(1, 4);
    damaged[damaged.length / 2] ^= 1;
    write("archive/0/000000000000004.events.gz", damaged);
    write("archive/0/000000000000008.events.gz", archiveFile(5, 8));
    assertThat(String.valueOf(convert().problem())).contains("000000000000004.events.gz");
    assertThat(eventsAfter(4)).isEqualTo(events(5, 8));
    assertThatThrownBy(() -> eventsAfter(0)).hasMessageStartingWith("events 1 to 4 ");

    write("archive/0/000000000000004.events.gz", archiveFile(1, 4));
    convert();
    assertThat(eventsAfter(0)).isEqualTo(events(1, 8));
  }

  @Test
  void theEventsOfAnOldFileThatFailsToBeReadAreAwaitedAndNotLost() throws Exception {
    write("archive/0/000000000000008.events.gz", archiveFile(5, 8));
    Path failing = Files.createDirectory(folder.resolve("archive/0/000000000000004.events.gz"));
    OldFiles old = convert();
    assertThat(String.valueOf(old.problem())).contains("000000000000004.events.gz");
    assertThat(eventsAfter(4)).isEqualTo(events(5, 8));
    assertThatThrownBy(() -> eventsAfter(0)).hasMessageContaining("has yet to get");

    Files.delete(failing);
    write("archive/0/000000000000004.events.gz", archiveFile(1, 4));
    old.convert();
    assertThat(old.problem()).isNull();
    assertThat(eventsAfter(0)).isEqualTo(events(1, 8));
  }

  @Test
  void anAuditFileThatIsDamagedAnywhereBeforeItsEndWaitsUntilItIsPutBack() throws Exception {
    AuditEntry[] all = timedEntries();
    byte[] whole = auditFile(all);
    for (int fill : List.of(0, 0x7f, 0x85, 0xff)) {
      for (int at = 0; at < whole.length - 100; at++) {
        byte[] damaged = whole.clone();
        Arrays.fill(damaged, at, at + 64, (byte) fill);
        write("audit/1.log", damaged);
        assertThat(String.valueOf(convert().problem())).as("%d at %d", fill, at).contains("1.log");
      }
    }
    assertThat(entriesSince(0)).isEmpty();
    assertThat(folder.resolve("audit/1.log")).exists();

    write("audit/1.log", whole);
    assertThat(convert().problem()).isNull();
    assertThat(entriesSince(0)).containsExactly(all);
  }

  @Test
  void aDamagedLengthThatSwallowsLaterEntriesIsNoTornEnd() throws Exception {
    byte[] damaged = auditFile(timedEntries());
    damaged[auditFile().length] |= (byte) 0x80;
    write("audit/1.log", damaged);
    assertThat(String.valueOf(convert().problem())).contains("1.log");
  }

  @Test
  void anAuditFileThatCannotBeReadHoldsUpNoOther() throws Exception {
    Files.createDirectories(folder.resolve("audit/1.log"));
    write("audit/2.log", auditFile(LAST));
    assertThat(String.valueOf(convert().problem())).contains("1.log");
    assertThat(entriesSince(0)).containsExactly(LAST);
  }

  @Test
  void aWholeAuditFileMendsOneThatWasConvertedInPart() throws Exception {
    AuditEntry[] all = timedEntries();
    write("audit/1.log", auditFile(Arrays.copyOf(all, 3)));
    convert();
    write("audit/1.log", auditFile(all));
    convert();
    assertThat(entriesSince(0)).containsExactly(all);
    restartOn("empty");
    assertThat(entriesSince(0)).containsExactly(all);
  }

  private static AuditEntry[] timedEntries() {
    return IntStream.rangeClosed(1, 10)
        .mapToObj(ms -> FIRST.toBuilder().setTimeMs(ms).build())
        .toArray(AuditEntry[]::new);
  }

  private void startKeeper(int number) {
    var files = new SegmentFiles(folder.resolve("keeper-" + number));
    var own = new Transport(Identity.generate(), null, 1);
    transports.add(own);
    FrameHandler answer =
        (from, frame) -> {
          if (Pass.isOne(frame)) {
            return;
          }
          int ms = slow.contains(number) ? frame.length / SLOW_BYTES_A_MS : 0;
          var _ =
              own.scheduler()
                  .schedule(
                      () -> from.isOpen() && from.send(SegmentCall.decode(frame).answer(files)),
                      ms,
                      TimeUnit.MILLISECONDS);
        };
    keepers.add(
        transports
            .getLast()
            .listen(Address.loopback(0), _ -> !away.contains(number), answer)
            .endpoint());
  }

  private void startNode(String disk) {
    standBy(disk);
    history.lead(++epoch);
  }

  private void standBy(String disk) {
    var log =
        new History.Log() {
          @Override
          public void append(List<Write> batch) {
            if (saves) {
              batch.forEach(write -> records.compute(write.key(), (_, _) -> write.value()));
            }
          }

          @Override
          public Membership keepers() {
            return new Membership(keepers.subList(0, 4));
          }

          @Override
          public List<Endpoint> configured() {
            return configured;
          }
        };
    history = new History(folder.resolve(disk), KEY, live, log, transports.getLast(), () -> height);
    history.follow();
  }

  private void restartOn(String disk) throws InterruptedException {
    history.close();
    startNode(disk);
  }

  private static void await(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(10);
    }
  }

  private void pack(long id, String value, long expiry) throws Exception {
    pack(List.of(new PackedRecords.Packed(new Write(request(id), bytes(value)), expiry)));
  }

  private void pack(List<PackedRecords.Packed> packed) throws Exception {
    var draft = new SegmentDraft(Segment.Kind.RECORDS);
    draft.add(new Run(0, 0, 0, packed.getFirst().expiry()), out -> out.list(packed));
    history.add(draft);
  }

  private List<String> requests() {
    List<String> found = new ArrayList<>();
    history
        .archive()
        .scanWith(
            live,
            REQUESTS,
            REQUESTS,
            (_, value) -> found.add(new String(value, StandardCharsets.UTF_8)));
    return found;
  }

  private List<Event> eventsAfter(long after) {
    List<Event> found = new ArrayList<>();
    Journal.read(new WithArchive(live, history.archive(), true), 0, after, found::add);
    return found;
  }

  private List<AuditEntry> entriesSince(long ms) {
    List<AuditEntry> found = new ArrayList<>();
    trailOn("node").scan(0, Long.MAX_VALUE, ms, batch -> found.addAll(batch.entries()));
    return found;
  }

  private SavedTrail trailOn(String disk) {
    return new SavedTrail(history, folder.resolve(disk + "-unsaved"));
  }

  private OldFiles convert() throws Exception {
    var old = new OldFiles(folder.resolve("archive"), folder.resolve("audit"), history);
    old.convert();
    return old;
  }

  private void write(String file, byte[] bytes) throws IOException {
    Files.createDirectories(folder.resolve(file).getParent());
    Files.write(folder.resolve(file), bytes);
  }

  private static byte[] auditFile(AuditEntry... entries) throws IOException {
    var out = new ByteArrayOutputStream();
    out.write(bytes("keelrow-audit 1\n"));
    for (AuditEntry entry : entries) {
      entry.writeDelimitedTo(out);
    }
    return out.toByteArray();
  }

  private static byte[] archiveFile(long first, long last) throws IOException {
    var out = new ByteArrayOutputStream();
    try (var zipped = new GZIPOutputStream(out)) {
      zipped.write(new Out().u8(1).list(events(first, last)).toBytes());
    }
    return out.toByteArray();
  }

  private static List<Event> events(long first, long last) {
    return LongStream.rangeClosed(first, last)
        .mapToObj(
            n ->
                new Event(
                    n,
                    n * 7 % 100,
                    Event.Kind.values()[(int) n % 9],
                    new Hash(n * n % 101, 0, 0, 0),
                    (int) n % 5 - 1,
                    -n,
                    n % 3,
                    n << 20,
                    n % 2 == 0 ? "" : "é" + n,
                    null,
                    n % 4 == 0))
        .toList();
  }

  private static byte[] request(long id) {
    return Records.key(0, Records.Kind.REQUEST, id);
  }

  private static byte[] bytes(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
