package org.keelrow.keeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Promise;
import org.keelrow.keeper.quorum.Replica;
import org.keelrow.keeper.wire.Packet;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

/** Three keepers hold a log of release 0.4, in clear and unsigned. The fourth is new. */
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
      Keepers.await("all are in step", () -> node.log.keepersInStep() == 4);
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
    assertThatThrownBy(() -> node(empty).close()).hasMessageContaining("keelrow recover");
    assertThat(empty.records).isEmpty();

    empty.noteLastSave(keepers.survey(empty).decision());
    node(empty).close();
    assertThat(empty.records).isEqualTo(diskAfter(ENTRIES).records);
  }

  @Test
  void aDiskThatIsAheadOfAllKeepersMayBeAnotherNodesAndIsRefused() {
    for (int keeper = 0; keeper < 3; keeper++) {
      hold(keeper, log.subList(0, 2));
    }
    assertThatThrownBy(() -> node(diskAfter(ENTRIES)).close())
        .hasMessageContaining("do not bear each other out");
  }

  @Test
  void oneKeeperCannotGiveANewNodeAPast() throws Exception {
    hold(0, log);
    Keepers.await(
        "an honest keeper has heard of it", () -> keepers.at(1, Replica::promise).epoch() == EPOCH);
    var _ = catchThrowable(() -> keepers.catchUp(1, 0));
    assertThat(keepers.head(1)).isEqualTo(Position.START);
    try (TestNode joined = node(MapCache.ofNewLog(keepers.node, keepers.endpoints()))) {
      assertThat(joined.cache.records).isEmpty();
    }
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
    keepers.at(
        keeper,
        replica -> {
          entries.forEach(entry -> replica.replay(entry, entry.seq() - 1));
          replica.promise(Promise.unproven(EPOCH));
          replica.setBlank(false);
          return true;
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
