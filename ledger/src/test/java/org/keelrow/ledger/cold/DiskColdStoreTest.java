package org.keelrow.ledger.cold;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.ledger.ColdStore;

class DiskColdStoreTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFileWithAnotherSegmentsBytesIsReplacedAndNotBelieved(
      boolean byAddress, @TempDir Path folder) throws IOException {
    var row = new ColdStore.Row(new Hash(1, 0, 0, 0), new int[] {1}, new byte[] {1});
    var other = new ColdStore.Row(new Hash(2, 0, 0, 0), new int[] {2}, new byte[] {2});
    SegmentSource peer = _ -> CompletableFuture.completedFuture(Segment.encode(List.of(row)));
    try (var store = new DiskColdStore(folder, () -> List.of(peer))) {
      List<Hash> segments = List.of(store.add(List.of(), List.of(row)));
      assertThat(store.latestIn(segments, 0, null)).hasSize(1);
      store.sync();
      Files.write(
          new SegmentFiles(folder).path(segments.getFirst()), Segment.encode(List.of(other)));
      if (byAddress) {
        assertThat(store.find(segments, row.address())).isEqualTo(row.value());
      } else {
        assertThat(store.latestIn(segments, 0, IntSet.of(1))).hasSize(1);
      }
    }
  }

  @Test
  void aLoneReplicaWritesABadFileAgainFromItsPageCache(@TempDir Path folder) throws IOException {
    byte[] bytes = {1, 2, 3};
    Hash segment = Hash.of(bytes);
    var files = new SegmentFiles(folder);
    files.write(segment, bytes);
    Path badSectors = Files.createLink(folder.resolve("bad"), files.path(segment));
    try (var writer = new SegmentWriter(files, List::of)) {
      writer.rewrite(segment).join();
    }
    assertThat(files.path(segment)).hasBinaryContent(bytes);
    assertThat(Files.isSameFile(badSectors, files.path(segment))).isFalse();
  }
}
