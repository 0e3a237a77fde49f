package org.keelrow.keeper.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.keeper.disk.VaultTest.NODE;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Replica;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

@Isolated("It measures the heap.")
class SmallWritesTest {
  private static final Limits LIMITS = new Limits(16 << 20, 8, 64 << 20);
  private static final int IN_THE_LONGEST_RUN = 1_190_000;

  @TempDir Path folder;

  @Test
  void anEntryIsWeighedByItsWritesAsWellAsItsBytes() throws IOException {
    try (Vault vault = new Vault(folder, LIMITS)) {
      assertThat(vault.hasRoomFor(NODE, entryOf(run(0, IN_THE_LONGEST_RUN, 0)))).isFalse();

      List<Entry> densest = entryOf(run(0, 310_000, 37));
      assertThat(vault.hasRoomFor(NODE, densest) && vault.replica(NODE).hasRoomFor(densest))
          .as("the most writes that a node seals at once")
          .isTrue();
    }
  }

  @Test
  void aStoredTailOfSmallWritesTakesLittleMoreHeapThanItsBytesAndIsDefended() throws IOException {
    try (Vault vault = new Vault(folder, LIMITS)) {
      Replica replica = vault.replica(NODE);
      replica.replay(new Entry(replica.head(), 1, run(0, 1, 200)), 0);
      for (int entry = 0; entry < 2; entry++) {
        replica.replay(
            new Entry(
                replica.head(), 1, run(1 + entry * IN_THE_LONGEST_RUN, IN_THE_LONGEST_RUN, 0)),
            0);
      }
      vault.sync();
    }
    try (Vault vault = new Vault(folder, LIMITS)) {
      long before = liveHeap();
      vault.tick();
      vault.tick();
      vault.awaitStored();

      assertThat(liveHeap() - before).isLessThan(16 << 20);
      assertThat(vault.replica(NODE).tail()).hasSize(3);
      assertThat(vault.values(key(0))).containsExactly(new byte[200]);
    }
  }

  @Test
  void aStageCountsItsTable() {
    Stage stage = new Stage();
    stage.add(1, run(0, 1000, 0));

    assertThat(stage.bytes() / 1000)
        .as("a place of 32 bytes, and up to four slots")
        .isGreaterThanOrEqualTo(64);
  }

  @Test
  void aTailShowsTheLatestValuesOfEachKeyAcrossItsEntries() {
    List<Entry> tail =
        IntStream.range(0, 100)
            .mapToObj(seq -> new Entry(new Position(1, seq), 1, run(0, seq, 100 + seq)))
            .toList();
    TailIndex index = new TailIndex(tail);

    for (int id = 0; id < 100; id++) {
      int first = Math.max(id + 1, 100 - TailIndex.MOST_VALUES);
      assertThat(index.values(key(id)).stream().map(value -> value.length - 100))
          .isEqualTo(IntStream.range(first, 100).boxed().toList());
    }
  }

  private static List<Entry> entryOf(byte[] run) {
    return List.of(new Entry(Position.START, 1, run));
  }

  private static byte[] run(int first, int count, int valueBytes) {
    ByteBuffer run = ByteBuffer.allocate(count * (Writes.HEADER + key(0).length + valueBytes));
    for (int id = first; id < first + count; id++) {
      run.put(Writes.encode(List.of(new Write(key(id), new byte[valueBytes]))));
    }
    return run.array();
  }

  private static byte[] key(int id) {
    return Records.key(
        9, Records.Kind.NOTE, new byte[] {(byte) (id >> 16), (byte) (id >> 8), (byte) id});
  }

  private static long liveHeap() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
