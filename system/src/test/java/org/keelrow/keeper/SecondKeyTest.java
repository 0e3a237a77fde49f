package org.keelrow.keeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.keelrow.keeper.client.Restore;
import org.keelrow.keeper.quorum.Message.Copy;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.keeper.seal.Signatures;
import org.keelrow.keeper.wire.Download;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.net.Identity;
import org.keelrow.net.ProcessConfig.Served;
import org.keelrow.net.Transport;
import org.keelrow.protocol.codec.Malformed;

/** A log whose first key was its node's identity leaves that key behind, since it has leaked. */
@Timeout(120)
@Execution(CONCURRENT)
class SecondKeyTest {
  @TempDir Path folder;
  private final Identity next = Identity.generate();
  private final Identity second = Identity.generate();
  private final MapCache disk = new MapCache();
  private Keepers keepers;
  private LogKey key;

  @BeforeEach
  void start() throws Exception {
    keepers = new Keepers(folder);
    key = new LogKey(List.of(keepers.node, second), Signatures.ECDSA);
    keepers.run(disk, 10);
  }

  @AfterEach
  void stop() throws IOException {
    keepers.close();
  }

  @Test
  void theRecordsMoveFromAnEmptyDiskAndAnOldOneFollows() throws Exception {
    MapCache moved = new MapCache();
    tellKeepers();
    try (TestNode node = startNode(moved)) {
      assertThat(moved.records).isEqualTo(disk.records);
      node.save(5);
    }
    for (MapCache other : List.of(disk, new MapCache())) {
      startNode(other).close();
      assertThat(other.records).isEqualTo(moved.records);
      assertThat(other.setAside).isEmpty();
    }
    assertThatThrownBy(() -> keepers.startNode(disk)).hasMessageContaining("Restore those files");
  }

  @Test
  void theFirstKeyThenReadsNothingAndFencesNobody() throws Exception {
    move();
    LogKey leaked = new LogKey(keepers.node);

    try (Transport transport = new Transport(next, null, 1);
        Download from = new Download(transport, keepers.endpoints().getFirst(), key.id())) {
      assertThat(Writes.decode(((Copy) from.fetch(List.of())).writes()).stream().skip(1))
          .hasSizeGreaterThan(20)
          .allSatisfy(
              each ->
                  assertThatThrownBy(() -> leaked.cipher().open(each))
                      .isInstanceOf(Malformed.class));
    }
    assertThat(key.proofs().isGenuine(leaked.notary().promise(disk.lastEpoch() + 1))).isFalse();
    assertThat(key.proofs().isGenuine(key.notary().promise(disk.lastEpoch() + 1))).isTrue();
  }

  @Test
  void twoKeepersMayLoseTheirDisksJustBeforeTheMove() throws Exception {
    MapCache before = disk.copy();
    keepers.stopAll();
    keepers.wipe(0);
    keepers.wipe(1);
    tellKeepers();
    keepers.startAll();

    move();
    MapCache restored = new MapCache();
    startNode(restored).close();
    assertThat(restored.records).isEqualTo(before.records);
  }

  @Test
  void aBlankKeeperTakesNoLogThatAThiefMadeUp() throws Exception {
    move();
    keepers.stopAll();
    keepers.wipe(0);
    keepers.start(0);
    keepers.at(
        0,
        replica -> {
          replica.promise(key.notary().promise(disk.lastEpoch()));
          return true;
        });

    KeeperServer blank = keepers.get(0);
    try (Keepers thiefs = forgedLog();
        Transport transport = new Transport(keepers.node, null, 1);
        Download liar = new Download(transport, thiefs.endpoints().getFirst(), key.id())) {
      var log = new StoredLog(blank.vault(), blank.loop(), blank.quotas(), key.id(), "node");
      assertThatThrownBy(() -> log.catchUpFrom(liar, key.proofs()).run())
          .hasMessageContaining("not the node's");
    }
    assertThat(keepers.head(0)).isEqualTo(Position.START);
  }

  @Test
  void aNodeThatHasReadAThiefsLogWaitsForItsOwnKeepers() throws Exception {
    move();
    keepers.stopAll();
    MapCache misled = new MapCache();

    try (Keepers thiefs = forgedLog();
        Transport transport = new Transport(keepers.node, null, 1)) {
      try (Download liar = new Download(transport, thiefs.endpoints().getFirst(), key.id())) {
        new Restore(key, misled).from(liar, Position.START.next());
      }
      thiefs.serve(List.of(served().withKeepers(thiefs.endpoints())));
      Future<TestNode> start = keepers.inBackground(() -> startNode(misled));
      Keepers.assertWaits(start, 4);

      keepers.startAll();
      start.get().close();
    }
    assertThat(misled.records).isEqualTo(disk.records);
  }

  /** Keepers of the thief's own, with a log under the first key that names them. */
  private Keepers forgedLog() throws Exception {
    Keepers thiefs = new Keepers(Files.createDirectory(folder.resolve("thief")));
    thiefs.serve(List.of(new Served(key.id(), thiefs.endpoints())));
    try (TestNode thief = thiefs.startNode(keepers.node, new MapCache())) {
      thief.save(30);
    }
    thiefs.awaitAllCurrent(keepers.node);
    return thiefs;
  }

  private void move() throws InterruptedException {
    tellKeepers();
    try (TestNode _ = startNode(disk)) {
      keepers.awaitCommitted(disk.end());
    }
  }

  private void tellKeepers() {
    keepers.serveFromNowOn(served());
  }

  private Served served() {
    return Served.withKeys(
        next.fingerprint(), List.of(key.id(), second.fingerprint()), keepers.endpoints());
  }

  private TestNode startNode(MapCache cache) throws InterruptedException {
    return new TestNode(next, key, keepers::endpoints, cache);
  }
}
