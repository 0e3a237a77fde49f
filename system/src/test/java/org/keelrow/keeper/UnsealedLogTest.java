package org.keelrow.keeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Message.Append;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.wire.Download;
import org.keelrow.keeper.wire.Packet;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Transport;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

/** Keepers hold a log as a node of release 0.4 wrote it, in clear and unsigned. */
@Timeout(120)
class UnsealedLogTest {
  private static final long EPOCH = 1_790_000_000_000L << 20;
  private static final int ENTRIES = 6;

  @TempDir Path folder;
  private Keepers keepers;
  private final List<Entry> log = log(0);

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
  void aNodeReadsWhatItsDiskLacksAndSealsItAllAndNoKeeperCanGoBack() throws Exception {
    hold(0, log);
    hold(1, log);
    hold(2, log.subList(0, 2));
    MapCache disk = diskAfter(3);
    try (TestNode node = node(disk)) {
      assertThat(disk.records).isEqualTo(diskAfter(ENTRIES).records);
      node.save(5);
      Keepers.await("all are in step", () -> node.log.keepersInStep() == 3);
    }
    byte[] key = Records.key(1, Records.Kind.NOTE, ENTRIES);
    assertThat(keepers.get(0).vault().values(key)).as("the record in clear").isEmpty();

    keepers.stop(0);
    keepers.wipe(0);
    keepers.start(0);
    hold(0, log(9));
    assertThat(restored().records).isEqualTo(disk.records);
  }

  @Test
  void anEmptyDiskTakesNothingWithoutItsOperatorAndThenOnlyWhatTwoKeepersSendAlike()
      throws Exception {
    hold(0, log(9));
    hold(1, log);
    hold(2, log);

    MapCache empty = new MapCache();
    var start = new FutureTask<>(() -> node(empty));
    Thread.ofPlatform().daemon().start(start);
    Keepers.await("it has tried", () -> start.isDone() || empty.askedAboutUnsealed.get() > 6);
    assertThat(start).isNotDone();
    assertThat(empty.records).isEmpty();

    empty.acceptsUnsealed = true;
    start.get().close();
    assertThat(empty.records).isEqualTo(diskAfter(ENTRIES).records);
  }

  @Test
  void aDiskThatIsAheadOfAllKeepersMayBeAnotherNodesAndIsRefused() {
    for (int keeper = 0; keeper < 3; keeper++) {
      hold(keeper, log.subList(0, 2));
    }
    assertThatThrownBy(() -> node(diskAfter(ENTRIES)).close())
        .hasMessageContaining("may be another");
  }

  @Test
  void oneKeeperCannotGiveANewNodeAPast() throws Exception {
    hold(0, log);
    KeeperServer honest = keepers.get(1);
    Fingerprint node = keepers.node.fingerprint();
    Keepers.await(
        "an honest keeper has heard of it",
        () -> honest.loop().call(() -> honest.vault().replica(node).promise().epoch() == EPOCH));
    try (Transport transport = new Transport(keepers.node, null, 1);
        Download liar = new Download(transport, keepers.endpoints().get(0), node)) {
      var _ = catchThrowable(new CatchUp(honest.vault(), honest.loop(), node, liar)::run);
    }
    assertThat(restored().records).isEmpty();
  }

  /** Each entry adds a record and rewrites another. */
  private static List<Entry> log(int salt) {
    List<Entry> log = new ArrayList<>();
    for (int seq = 1; seq <= ENTRIES; seq++) {
      byte[] value = {(byte) seq, (byte) salt};
      List<Write> writes =
          List.of(
              new Write(Records.key(1, Records.Kind.NOTE, seq), value),
              new Write(Records.prefix(1, Records.Kind.PARTY), value));
      Position previous = log.isEmpty() ? Position.START : log.getLast().position();
      log.add(new Entry(previous, EPOCH, Writes.encode(writes)));
    }
    return log;
  }

  private MapCache diskAfter(int entries) {
    MapCache disk = new MapCache();
    for (Entry entry : log.subList(0, entries)) {
      byte[] watermark = Packet.put(new Out().u8(1), entry.position()).toBytes();
      disk.apply(Writes.decode(entry.writes()), watermark);
    }
    return disk;
  }

  /** Goes behind the keeper's checks, and leaves the last entry not known to be saved. */
  private void hold(int keeper, List<Entry> entries) {
    KeeperServer server = keepers.get(keeper);
    server
        .loop()
        .call(
            () -> {
              var replica = server.vault().replica(keepers.node.fingerprint());
              entries.forEach(entry -> replica.replay(entry, entry.seq() - 1));
              return replica.onAppend(new Append(1, EPOCH, Position.START, 1, 0, List.of()));
            });
  }

  private TestNode node(MapCache cache) throws InterruptedException {
    return new TestNode(keepers.node, keepers.endpoints(), cache);
  }

  private MapCache restored() throws InterruptedException {
    try (TestNode wiped = node(new MapCache())) {
      return wiped.cache;
    }
  }
}
