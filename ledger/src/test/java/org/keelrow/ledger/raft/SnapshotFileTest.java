package org.keelrow.ledger.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.ratis.server.storage.FileInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotFileTest {
  private static final class Chunks implements Machine<Boolean> {
    final List<byte[]> all = new ArrayList<>();

    @Override
    public Boolean apply(byte[] entry) {
      return all.add(entry);
    }

    @Override
    public Frozen freeze() {
      return all::forEach;
    }

    @Override
    public void restore(Iterator<byte[]> chunks) {
      chunks.forEachRemaining(all::add);
    }
  }

  @Test
  void itReadsBackWholeAndNoDamageReachesTheState(@TempDir Path folder) throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    Chunks written = new Chunks();
    for (int length = 0; length < 10; length++) {
      byte[] chunk = new byte[length];
      random.nextBytes(chunk);
      written.apply(chunk);
    }
    Path file = folder.resolve("snapshot");
    FileInfo saved = SnapshotFile.write(file.toFile(), written.freeze());
    byte[] whole = Files.readAllBytes(file);
    Chunks read = new Chunks();
    for (int at = 0; at < whole.length; at++) {
      byte[] changed = whole.clone();
      changed[at] ^= (byte) random.nextInt(1, 256);
      for (byte[] damaged : List.of(changed, Arrays.copyOf(whole, at))) {
        Files.write(file, damaged);
        assertThatIOException().isThrownBy(() -> SnapshotFile.restore(saved, read));
      }
    }
    assertThat(read.all).isEmpty();
    Files.write(file, whole);
    SnapshotFile.restore(saved, read);
    assertThat(read.all).containsExactlyElementsOf(written.all);
  }
}
