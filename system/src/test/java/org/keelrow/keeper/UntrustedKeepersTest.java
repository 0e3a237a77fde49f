package org.keelrow.keeper;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.keelrow.keeper.client.Restore;
import org.keelrow.keeper.disk.IncomingCopy;
import org.keelrow.keeper.disk.Vault;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Message.Append;
import org.keelrow.keeper.quorum.Message.Entries;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Promise;
import org.keelrow.keeper.quorum.Replica;
import org.keelrow.keeper.quorum.Writer;
import org.keelrow.keeper.seal.Notary;
import org.keelrow.keeper.seal.Proofs;
import org.keelrow.keeper.seal.StateDigest;
import org.keelrow.keeper.wire.Download;
import org.keelrow.keeper.wire.Packet;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Problem;
import org.keelrow.net.Transport;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

/**
 * Real keepers that lose or change what they hold. One lies by having its own log tampered with.
 */
@Timeout(120)
class UntrustedKeepersTest {
  private static final int LIAR = 0;

  @TempDir Path folder;
  private Keepers keepers;
  private final MapCache disk = new MapCache();

  @BeforeEach
  void start() throws Exception {
    keepers = new Keepers(folder);
    keepers.awaitCounting(0, 1, 2);
  }

  @AfterEach
  void stop() throws IOException {
    keepers.close();
  }

  @Test
  void aKeepersDiskShowsNeitherARecordNorItsName() throws Exception {
    try (TestNode node = node(disk)) {
      byte[] key = Records.key(1, Records.Kind.NOTE, "secret reference".getBytes(ISO_8859_1));
      node.append(List.of(new Write(key, "secret price".getBytes(ISO_8859_1))));
      node.awaitSaved();
    }
    assertRestores(disk);
    keepers.stop(0, 1, 2);
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        assertThat(Files.readString(file, ISO_8859_1).contains("secret")).as("%s", file).isFalse();
      }
    }
  }

  @Test
  void aForgedRecordReachesNeitherTheNodeNorAnotherKeeper() throws Exception {
    try (TestNode node = node(disk)) {
      node.save(10);
      Keepers.await(
          "the liar has it all", () -> head(LIAR).equals(head(1)) && head(1).equals(head(2)));
    }
    Position head = head(LIAR);
    byte[] forged =
        Writes.encode(List.of(new Write(Records.prefix(1, Records.Kind.PARTY), new byte[9])));
    List<Entry> entries = List.of(new Entry(head, head.epoch(), forged));
    at(
        LIAR,
        liar ->
            liar.onAppend(new Append(1, head.epoch(), Position.START, 1, head.seq() + 1, entries)));

    assertRestores(disk);
    keepers.stop(LIAR);
    keepers.awaitPledged(1, 2);
    assertRestores(disk);
  }

  /** Keeper 1 and the liar had the save. The liar then shows the same old log as keeper 2. */
  @Test
  @ExpectedToFail(
      value = "the node cannot tell this from a dead keeper",
      withExceptions = AssertionError.class)
  void aLiarCannotHideASaveWhileItsHonestHolderIsAway() throws Exception {
    try (TestNode node = node(disk)) {
      node.save(1);
    }
    keepers.stop(0, 1, 2);
    List<Path> without = List.of(keepers.backUp(LIAR), keepers.backUp(1), keepers.backUp(2));
    keepers.start(0, 1, 2);
    try (TestNode node = node(disk)) {
      node.save(1);
      Keepers.await("all have it", () -> head(LIAR).equals(head(1)) && head(1).equals(head(2)));
    }
    keepers.stop(0, 1, 2);
    Path holding = Files.move(keepers.data(1), folder.resolve("holding"));
    Files.createDirectory(keepers.data(1));
    for (int keeper = 0; keeper < 3; keeper++) {
      keepers.rollBack(keeper, without.get(keeper));
    }
    keepers.start(0, 1, 2);
    keepers.awaitCounting(0, 1, 2);
    keepers.stop(1);
    keepers.rollBack(1, holding);

    var start =
        CompletableFuture.supplyAsync(
            () -> catchThrowable(() -> assertRestores(disk)), Thread::startVirtualThread);
    var _ = catchThrowable(() -> start.get(1, TimeUnit.MINUTES));
    keepers.start(1);
    assertThat(start.get()).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLiarCannotHideASaveWhoseHolderIsOnlySlow(boolean onAnEmptyDisk) throws Exception {
    node(disk).close();
    MapCache used = onAnEmptyDisk ? new MapCache() : disk.copy();
    Path holding = leaveTheLastSaveOnlyAtKeeperOne();
    keepers.stop(1);
    keepers.rollBack(1, holding);

    var start =
        CompletableFuture.supplyAsync(
            () -> catchThrowable(() -> node(used).close()), Thread::startVirtualThread);
    var _ = catchThrowable(() -> start.get(4, TimeUnit.SECONDS));
    keepers.start(1);
    assertThat(start.get()).isNull();
    assertThat(used.records).isEqualTo(disk.records);
  }

  @Test
  void aKeeperWhoseSavesTheNodeWentOnWithoutKeepsThemAndSaysSo() throws Exception {
    try (TestNode node = node(disk)) {
      node.save(1);
    }
    Position saved;
    keepers.stop(0, 1, 2);
    List<Path> without = List.of(keepers.backUp(0), keepers.backUp(2));
    keepers.start(0, 1, 2);
    try (TestNode node = node(new MapCache())) {
      node.save(1);
      saved = node.cache.end();
      Keepers.await("it knows that to be saved", () -> keepers.committed(1).equals(saved));
    }
    keepers.stop(0, 1, 2);
    Path holding = keepers.backUp(1);
    keepers.wipe(1);
    keepers.rollBack(0, without.get(0));
    keepers.rollBack(2, without.get(1));
    keepers.start(0, 1, 2);
    try (TestNode node = node(new MapCache())) {
      node.save(1);
      keepers.stop(1);
      keepers.rollBack(1, holding);
      keepers.start(1);

      Keepers.await("it reports it", () -> keepers.get(1).forkProblem() != null);
      assertThat(keepers.committed(1)).isEqualTo(saved);
      assertThat(keepers.get(0).forkProblem()).isNull();
    }
  }

  /** It cannot tell an entry that was never saved from one whose other holder has hidden it. */
  @ParameterizedTest
  @ValueSource(ints = {1, 400})
  void aKeeperKeepsTheEntriesThatALaterLogPassesBy(int savesMeanwhile) throws Exception {
    try (TestNode node = node(disk)) {
      node.save(1);
      Keepers.await("it is committed", () -> keepers.committed(1).equals(disk.end()));
    }
    keepers.stop(1);
    Position end = disk.end();
    Entry last = new Entry(end, end.epoch(), Writes.encode(List.of()));
    try (Vault away = new Vault(keepers.data(1), Keepers.SMALL)) {
      away.replica(keepers.node.fingerprint()).replay(last, end.seq());
      away.sync();
    }
    try (TestNode node = node(disk)) {
      for (int saves = 0; saves < savesMeanwhile; saves += 20) {
        node.save(20);
      }
    }
    keepers.start(1);
    Keepers.await("it has the later log", () -> head(1).equals(disk.end()));

    try (Stream<Path> files = Files.walk(keepers.data(1))) {
      assertThat(files.filter(file -> file.endsWith("entries")))
          .singleElement()
          .satisfies(
              file ->
                  assertThat(
                          ((Entries) Packet.decode(Files.readAllBytes(file)).message()).entries())
                      .extracting(Entry::position)
                      .containsExactly(last.position()));
    }
  }

  @Test
  void aLiarCannotHideASaveFromANodeThatLostItInACrash() throws Exception {
    Path holding = leaveTheLastSaveOnlyAtKeeperOne();
    keepers.stop(1);
    keepers.rollBack(1, holding);
    Map<Blob, Blob> confirmed = Map.copyOf(disk.records);
    disk.losePower();

    var start =
        CompletableFuture.supplyAsync(
            () -> catchThrowable(() -> node(disk).close()), Thread::startVirtualThread);
    var _ = catchThrowable(() -> start.get(6, TimeUnit.SECONDS));
    keepers.start(1);
    assertThat(start.get()).isNull();
    assertThat(Map.copyOf(disk.records)).isEqualTo(confirmed);
  }

  @Test
  void aNodeDoesNotStartWithoutASaveThatItRemembersConfirming() throws Exception {
    var _ = leaveTheLastSaveOnlyAtKeeperOne();
    disk.losePower();
    assertThat(catchThrowable(() -> node(disk).close())).hasMessageContaining("data/last-save");
  }

  @Test
  @ExpectedToFail("vault-3: a save that all three keepers have is confirmed before it is noted")
  void aNodeWithASlowDiskDoesNotStartWithoutASaveThatAllThreeKeepersLost() throws Exception {
    MapCache crashed;
    try (TestNode node = node(disk)) {
      crashed = disk.copy();
      disk.noteSynced =
          new CompletableFuture<Boolean>().completeOnTimeout(true, 45, TimeUnit.SECONDS);
      node.save(1);
      Optional.ofNullable(disk.lastSave()).ifPresent(crashed::noteLastSave);
      disk.noteSynced.complete(true);
    }
    keepers.stop(0, 1, 2);
    for (int keeper = 0; keeper < 3; keeper++) {
      keepers.wipe(keeper);
    }
    keepers.start(0, 1, 2);
    assertThat(catchThrowable(() -> node(crashed).close())).hasMessageContaining("data/last-save");
  }

  /** The keepers then run on disks from before that save. Returns keeper 1's disk that has it. */
  private Path leaveTheLastSaveOnlyAtKeeperOne() throws Exception {
    List<Path> without;
    try (TestNode node = node(disk)) {
      node.save(1);
      keepers.stop(0, 1, 2);
      without = List.of(keepers.backUp(0), keepers.backUp(1), keepers.backUp(2));
      keepers.start(0, 1, 2);
      keepers.awaitCounting(0, 1, 2);
      keepers.stop(2);
      node.save(1);
    }
    keepers.stop(0, 1);
    Path holding = keepers.backUp(1);
    for (int keeper = 0; keeper < 3; keeper++) {
      keepers.rollBack(keeper, without.get(keeper));
    }
    keepers.start(0, 1, 2);
    keepers.awaitCounting(0, 1, 2);
    return holding;
  }

  @Test
  void aMadeUpEpochStopsNeitherTheNodeNorItsOtherKeepers() throws Exception {
    try (TestNode node = node(disk)) {
      node.save(1);
      long epoch = head(1).isAfter(head(2)) ? head(1).epoch() : head(2).epoch();
      at(
          LIAR,
          liar ->
              liar.onAppend(new Append(1, epoch + (1L << 50), Position.START, 1, 0, List.of())));
      Keepers.await(
          "the others have seen through it", () -> node.fenced || at(1, Replica::isVouchedFor));
      assertThat(node.fenced).isFalse();
      node.save(10);
    }
  }

  @Test
  void threeEmptyKeepersAreRefilledFromTheNodesDisk() throws Exception {
    try (TestNode node = node(disk)) {
      node.save(1500); // More than one part of a copy.
    }
    MapCache before = disk.copy();
    wipeAll();

    node(disk).close();
    assertThat(disk.records.size()).isEqualTo(before.records.size());
    assertThat(disk.records).isEqualTo(before.records);
    assertRestores(before);
  }

  @Test
  void threeOldDisksDoNotTakeTheNodeBack() throws Exception {
    try (TestNode node = node(disk)) {
      node.save(10);
    }
    keepers.stop(0, 1, 2);
    List<Path> backups = List.of(keepers.backUp(0), keepers.backUp(1), keepers.backUp(2));
    keepers.start(0, 1, 2);
    try (TestNode node = node(disk)) {
      node.save(10);
    }
    MapCache before = disk.copy();
    keepers.stop(0, 1, 2);
    for (int keeper = 0; keeper < 3; keeper++) {
      keepers.rollBack(keeper, backups.get(keeper));
    }
    keepers.start(0, 1, 2);

    node(disk).close();
    assertThat(disk.records).isEqualTo(before.records);
    assertRestores(before);
  }

  /** The more that the other run saves, the less its last position says of where it began. */
  @ParameterizedTest
  @ValueSource(ints = {0, 30})
  void aRunOnOldKeepersAndAnEmptyDiskDoesNotReplaceTheNodesOwn(int saves) throws Exception {
    try (TestNode node = node(disk)) {
      node.save(1);
    }
    keepers.stop(0, 1, 2);
    List<Path> backups = List.of(keepers.backUp(0), keepers.backUp(1), keepers.backUp(2));
    keepers.start(0, 1, 2);
    try (TestNode node = node(disk)) {
      node.save(1);
    }
    MapCache before = disk.copy();
    keepers.stop(0, 1, 2);
    for (int keeper = 0; keeper < 3; keeper++) {
      keepers.rollBack(keeper, backups.get(keeper));
    }
    keepers.start(0, 1, 2);
    try (TestNode unmounted = node(new MapCache())) {
      for (int save = 0; save < saves; save++) {
        unmounted.save(1);
      }
    }
    keepers.stop(0, 1, 2);
    keepers.start(0, 1, 2);

    assertThatThrownBy(() -> node(disk).close())
        .hasMessageContaining("lacks this disk's last saves");
    assertThat(disk.records).isEqualTo(before.records);
  }

  @Test
  void aLogBegunOnEmptyDisksDoesNotReplaceTheNodesOwn() throws Exception {
    try (TestNode node = node(disk)) {
      node.save(10);
    }
    MapCache before = disk.copy();
    wipeAll();
    try (TestNode unmounted = node(new MapCache())) {
      unmounted.save(1);
    }

    assertThatThrownBy(() -> node(disk).close()).hasMessageContaining("begun on an empty disk");
    assertThat(disk.records).isEqualTo(before.records);
  }

  @Test
  void aLogBegunOnEmptyDisksDoesNotReplaceAKeepersOwn() throws Exception {
    try (TestNode node = node(disk)) {
      node.save(10);
      Keepers.await("it is committed", () -> at(0, Replica::committed).seq() > 1);
      Position before = head(0);
      node.save(1); // Only a later entry puts that on the keeper's disk.
      Keepers.await("it has a later entry", () -> head(0).isAfter(before));
    }
    keepers.stop(0);
    Path backup = keepers.backUp(0);
    keepers.start(0);
    wipeAll();
    try (TestNode unmounted = node(new MapCache())) {
      unmounted.save(1);
    }
    node(new MapCache()).close();
    keepers.stop(0);
    keepers.rollBack(0, backup);
    keepers.start(0);

    KeeperServer kept = keepers.get(0);
    try (Transport transport = new Transport(keepers.node, null, 1);
        Download peer =
            new Download(transport, keepers.endpoints().get(1), keepers.node.fingerprint())) {
      CatchUp catchUp = new CatchUp(kept.vault(), kept.loop(), keepers.node.fingerprint(), peer);
      Keepers.await("it refuses the later log", () -> refuses(catchUp));
    }
    assertThat(head(1).epoch()).isGreaterThan(head(0).epoch());
  }

  @Test
  void aNodeWithANewIdentitySealsItsDiskAnew() throws Exception {
    try (TestNode node = node(disk)) {
      node.save(10);
    }
    new TestNode(keepers.otherNode, keepers.endpoints(), disk).close();

    try (TestNode wiped = new TestNode(keepers.otherNode, keepers.endpoints(), new MapCache())) {
      assertThat(wiped.cache.records).isNotEmpty().isEqualTo(disk.records);
    }
  }

  @Test
  void aRestartedKeeperAndTheNodeNameTheKeeperThatHoldsThemUp() throws Exception {
    Endpoint liar = keepers.endpoints().get(LIAR);
    try (TestNode node = node(disk)) {
      node.save(1);
      keepers.stop(1, 2);
      long epoch = at(LIAR, Replica::promise).epoch();
      at(LIAR, lying -> lying.onAppend(new Append(1, epoch + 1, Position.START, 1, 0, List.of())));
      keepers.start(1, 2);
      Keepers.await("the node names it", () -> node.log.keepersOutOfStep().contains(liar));
      Keepers.await(
          "a keeper names it alone",
          () ->
              Optional.ofNullable(keepers.get(1).peersProblem())
                  .map(Problem::detail)
                  .orElse("")
                  .endsWith("nodes; the keeper at " + liar.address() + " gives no valid answer"));
    }
  }

  /** The node is down, and its last start reached keeper 2 alone, and passed by an earlier one. */
  @Test
  void aKeeperThatCopiedAStateThatWasNeverSavedFindsItsWayBack() throws Exception {
    try (TestNode node = node(disk)) {
      node.save(10);
      Keepers.await(
          "all have committed it",
          () ->
              IntStream.range(0, 3)
                  .allMatch(
                      each ->
                          at(each, Replica::committed).seq() > 1
                              && at(each, Replica::committed).equals(head(each))
                              && head(each).equals(head(0))));
    }
    keepers.stop(LIAR);
    Restore onDisk = new Restore(keepers.node, disk);
    Notary notary = new Notary(keepers.node);
    Position saved = onDisk.reached();
    Position unsaved = new Position(saved.epoch() + 1, saved.seq() + 1);
    KeeperServer misled = keepers.get(1);
    IncomingCopy copy = misled.vault().beginCopy();
    copy.add(Writes.encode(List.of(notary.copy(unsaved, onDisk.originOr(0), new StateDigest()))));
    copy.finish();
    Promise later = notary.promise(saved.epoch() + 2);
    Writer writer =
        new Writer((_, _) -> {}, _ -> later, new Proofs(keepers.node.fingerprint()), 1, saved);
    Entry adopting =
        new Entry(
            saved,
            later.epoch(),
            notary.entry(writer, onDisk.originOr(0), new byte[0], onDisk.digest()));
    misled.loop().call(() -> misled.vault().install(keepers.node.fingerprint(), copy, unsaved));
    at(
        2,
        honest -> {
          honest.promise(later);
          honest.replay(adopting, saved.seq());
          return honest.head();
        });

    Keepers.await("it has the later log", () -> head(1).equals(adopting.position()));
    keepers.stop(1);
    keepers.start(1);
    assertThat(head(1)).isEqualTo(adopting.position());
    keepers.wipe(LIAR);
    keepers.start(LIAR);
    assertRestores(disk);
  }

  private static boolean refuses(CatchUp catchUp) {
    return catchThrowable(catchUp::run) instanceof IOException e
        && String.valueOf(e.getMessage()).contains("begun without the records");
  }

  private void wipeAll() throws IOException {
    keepers.stop(0, 1, 2);
    for (int keeper = 0; keeper < 3; keeper++) {
      keepers.wipe(keeper);
    }
    keepers.start(0, 1, 2);
  }

  private Position head(int keeper) {
    return at(keeper, Replica::head);
  }

  private <T> T at(int keeper, Function<Replica, T> task) {
    KeeperServer server = keepers.get(keeper);
    return server.loop().call(() -> task.apply(server.vault().replica(keepers.node.fingerprint())));
  }

  private TestNode node(MapCache cache) throws InterruptedException {
    return new TestNode(keepers.node, keepers.endpoints(), cache);
  }

  private void assertRestores(MapCache expected) throws InterruptedException {
    try (TestNode wiped = node(new MapCache())) {
      assertThat(wiped.cache.records).isNotEmpty().isEqualTo(expected.records);
    }
  }
}
