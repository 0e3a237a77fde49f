package org.keelrow.keeper;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.keeper.disk.Vault;
import org.keelrow.keeper.quorum.Draft;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.keeper.quorum.Message.Entries;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Promise;
import org.keelrow.keeper.quorum.Replica;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.keeper.seal.StateDigest;
import org.keelrow.keeper.wire.Packet;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Problem;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

/**
 * Real keepers that lose or change what they hold. One lies by having its own log tampered with.
 */
@Timeout(120)
@Execution(CONCURRENT)
class UntrustedKeepersTest {
  private static final int LIAR = 0;

  @TempDir Path folder;
  private Keepers keepers;
  private final MapCache disk = new MapCache();

  @BeforeEach
  void start() throws Exception {
    keepers = new Keepers(folder);
    keepers.begin(disk);
  }

  @AfterEach
  void stop() throws IOException {
    keepers.close();
  }

  @Test
  void aKeepersDiskShowsNeitherARecordNorItsName() throws Exception {
    try (TestNode node = keepers.startNode(disk)) {
      byte[] key = Records.key(1, Records.Kind.NOTE, "secret reference".getBytes(ISO_8859_1));
      node.append(List.of(new Write(key, "secret price".getBytes(ISO_8859_1))));
      node.awaitSaved();
    }
    keepers.assertRestores(disk);
    keepers.stopAll();
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        assertThat(Files.readString(file, ISO_8859_1).contains("secret")).as("%s", file).isFalse();
      }
    }
  }

  @Test
  void aForgedRecordReachesNeitherTheNodeNorAnotherKeeper() throws Exception {
    try (TestNode node = keepers.startNode(disk)) {
      node.save(10);
      keepers.awaitCommitted(disk.end());
    }
    Position head = keepers.head(LIAR);
    byte[] forged =
        Writes.encode(List.of(new Write(Records.prefix(1, Records.Kind.PARTY), new byte[9])));
    tamper(LIAR, liar -> liar.replay(new Entry(head, head.epoch(), forged), head.seq() + 1));

    keepers.assertRestores(disk);
    keepers.stop(LIAR);
    keepers.assertRestores(disk);
  }

  @Test
  void aKeeperWhoseSavesTheNodeWentOnWithoutKeepsThemAndSaysSo() throws Exception {
    try (TestNode node = keepers.startNode(disk)) {
      node.save(1);
    }
    Position saved;
    List<Path> without = keepers.stopAndBackUp();
    keepers.startAll();
    try (TestNode node = keepers.startNode(new MapCache())) {
      node.save(1);
      saved = node.cache.end();
      Keepers.await("it knows that to be saved", () -> keepers.committed(1).equals(saved));
    }
    keepers.stopAll();
    Path holding = keepers.backUp(1);
    keepers.restartOn(without);
    try (TestNode node = keepers.startNode(new MapCache())) {
      node.save(1);
      keepers.stop(1);
      keepers.rollBack(1, holding);
      keepers.start(1);

      Keepers.await("it reports it", () -> keepers.get(1).problems().fork() != null);
      assertThat(keepers.committed(1)).isEqualTo(saved);
      assertThat(keepers.get(0).problems().fork()).isNull();
    }
  }

  /** It cannot tell an entry that was never saved from one whose other holder has hidden it. */
  @ParameterizedTest
  @ValueSource(ints = {1, 400})
  void aKeeperKeepsTheEntriesThatALaterLogPassesBy(int savesMeanwhile) throws Exception {
    try (TestNode node = keepers.startNode(disk)) {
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
    try (TestNode node = keepers.startNode(disk)) {
      for (int saves = 0; saves < savesMeanwhile; saves += 20) {
        node.save(20);
      }
    }
    keepers.start(1);
    Keepers.await("it has the later log", () -> keepers.head(1).equals(disk.end()));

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
  void aMadeUpEpochStopsNeitherTheNodeNorItsOtherKeepers() throws Exception {
    try (TestNode node = keepers.startNode(disk)) {
      node.save(1);
      tamper(LIAR, liar -> liar.promise(Promise.unproven(disk.end().epoch() + (1L << 50))));
      Endpoint liar = keepers.endpoints().get(LIAR);
      Keepers.await(
          "it has seen through it",
          () -> node.fenced || node.log.keepersOutOfStep().contains(liar));
      assertThat(node.fenced).isFalse();
      node.save(10);
    }
  }

  @Test
  void fourEmptyKeepersAreRefilledFromTheNodesDisk() throws Exception {
    TestNode node = keepers.startNode(disk);
    node.save(1500); // More than one part of a copy.
    node.stopInGoodOrder();
    MapCache before = disk.copy();
    keepers.wipeAll();

    keepers.startNode(disk).close();
    assertThat(disk.records.size()).isEqualTo(before.records.size());
    assertThat(disk.records).isEqualTo(before.records);
    keepers.assertRestores(before);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void fourOldDisksDoNotTakeTheNodeBack(boolean closedInGoodOrder) throws Exception {
    keepers.run(disk, 10);
    List<Path> backups = keepers.stopAndBackUp();
    keepers.startAll();
    keepers.run(disk, 10);
    if (closedInGoodOrder) {
      keepers.startNode(disk).stopInGoodOrder();
    }
    MapCache before = disk.copy();
    keepers.restartOn(backups);

    if (!closedInGoodOrder) {
      assertThatThrownBy(() -> keepers.startNode(disk).close())
          .hasMessageContaining("keelrow recover");
      disk.noteLastSave(keepers.survey(disk).decision());
    }
    keepers.startNode(disk).close();
    assertThat(disk.records).isEqualTo(before.records);
    keepers.assertRestores(before);
  }

  /** The more that the other run saves, the less its last position says of where it began. */
  @ParameterizedTest
  @ValueSource(ints = {0, 30})
  void aRunOnOldKeepersAndAnEmptyDiskDoesNotReplaceTheNodesOwn(int saves) throws Exception {
    try (TestNode node = keepers.startNode(disk)) {
      node.save(1);
    }
    List<Path> backups = keepers.stopAndBackUp();
    keepers.startAll();
    try (TestNode node = keepers.startNode(disk)) {
      node.save(1);
    }
    MapCache before = disk.copy();
    keepers.restartOn(backups);
    try (TestNode unmounted = keepers.startNode(new MapCache())) {
      for (int save = 0; save < saves; save++) {
        unmounted.save(1);
      }
    }
    keepers.stopAll();
    keepers.startAll();

    assertThatThrownBy(() -> keepers.startNode(disk).close())
        .hasMessageContaining("lacks this disk's last saves");
    assertThat(disk.records).isEqualTo(before.records);
  }

  @Test
  void aLogBegunOnEmptyDisksDoesNotReplaceTheNodesOwn() throws Exception {
    try (TestNode node = keepers.startNode(disk)) {
      node.save(10);
    }
    MapCache before = disk.copy();
    keepers.wipeAll();
    try (TestNode unmounted =
        keepers.startNode(MapCache.ofNewLog(keepers.node, keepers.endpoints()))) {
      unmounted.save(1);
    }

    assertThatThrownBy(() -> keepers.startNode(disk).close())
        .hasMessageContaining("begun on an empty disk");
    assertThat(disk.records).isEqualTo(before.records);
  }

  @Test
  void aLogBegunOnEmptyDisksDoesNotReplaceAKeepersOwn() throws Exception {
    try (TestNode node = keepers.startNode(disk)) {
      node.save(10);
      Keepers.await("it is committed", () -> keepers.at(0, Replica::committed).seq() > 1);
      Position before = keepers.head(0);
      node.save(1); // Only a later entry puts that on the keeper's disk.
      Keepers.await("it has a later entry", () -> keepers.head(0).isAfter(before));
    }
    keepers.stop(0);
    Path backup = keepers.backUp(0);
    keepers.start(0);
    keepers.wipeAll();
    try (TestNode unmounted =
        keepers.startNode(MapCache.ofNewLog(keepers.node, keepers.endpoints()))) {
      unmounted.save(1);
    }
    keepers.startNode(new MapCache()).close();
    keepers.stop(0);
    keepers.rollBack(0, backup);
    keepers.start(0);

    Keepers.await(
        "it refuses the later log",
        () ->
            String.valueOf(catchThrowable(() -> keepers.catchUp(0, 1)))
                .contains("begun without the records"));
    assertThat(keepers.head(1).epoch()).isGreaterThan(keepers.head(0).epoch());
  }

  @Test
  void aRestartedKeeperAndTheNodeNameTheKeeperThatHoldsThemUp() throws Exception {
    Endpoint liar = keepers.endpoints().get(LIAR);
    try (TestNode node = keepers.startNode(disk)) {
      node.save(1);
      keepers.stop(1, 2);
      tamper(LIAR, lying -> lying.promise(Promise.unproven(lying.promise().epoch() + 1)));
      keepers.start(1, 2);
      Keepers.await("the node names it", () -> node.log.keepersOutOfStep().contains(liar));
      Keepers.await(
          "a keeper names it alone",
          () ->
              Optional.ofNullable(keepers.get(1).problems().holdups())
                  .map(Problem::detail)
                  .orElse("")
                  .endsWith(
                      "nodes ("
                          + keepers.node.fingerprint().brief()
                          + "); the keeper at "
                          + liar.address()
                          + " gives no valid answer"));
    }
  }

  /** The node is down, and its last start reached keeper 2 alone, and passed by an earlier one. */
  @Test
  void aKeeperThatCopiedAStateThatWasNeverSavedFindsItsWayBack() throws Exception {
    long origin = disk.end().epoch();
    keepers.run(disk, 10);
    keepers.stop(LIAR);
    LogKey key = new LogKey(keepers.node);
    Membership members = new Membership(keepers.endpoints());
    Position saved = disk.end();
    Position unsaved = new Position(saved.epoch() + 1, saved.seq() + 1);
    Promise later = key.notary().promise(saved.epoch() + 2);
    StateDigest digest = new StateDigest();
    disk.sealed(key).forEach(digest::add);
    Draft draft = new Draft(saved, later.epoch(), 0, members);
    Entry adopting =
        new Entry(saved, later.epoch(), key.notary().entry(draft, origin, new byte[0], digest));

    keepers.install(
        1, unsaved, List.of(key.notary().copy(unsaved, members, origin, new StateDigest())));
    tamper(
        2,
        honest -> {
          honest.promise(later);
          honest.replay(adopting, saved.seq());
        });

    Keepers.await("it has the later log", () -> keepers.head(1).equals(adopting.position()));
    keepers.stop(1);
    keepers.start(1);
    assertThat(keepers.head(1)).isEqualTo(adopting.position());
    keepers.wipe(LIAR);
    keepers.start(LIAR);
    keepers.assertRestores(disk);
  }

  private void tamper(int keeper, Consumer<Replica> change) {
    keepers.at(
        keeper,
        replica -> {
          change.accept(replica);
          return true;
        });
  }
}
