package org.keelrow.ledger.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.util.MD5FileUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.protocol.crypto.Hash;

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

  /** A mapping could not hold it, and would turn a failed read into an error of the JVM. */
  @Test
  void oneOfOver2GiBIsCheckedAsAStream(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("snapshot");
    try (var sparse = new RandomAccessFile(file.toFile(), "rw")) {
      sparse.writeByte(1);
      sparse.writeInt(-1);
      sparse.setLength(2049L << 20);
    }
    byte[] byMd5sum = HexFormat.of().parseHex("b37bf9664eb86d56130035666cfef1ae");
    MD5FileUtil.saveMD5File(file.toFile(), MD5Hash.newInstance(byMd5sum));

    assertThat(SnapshotFile.restore(file, new Chunks())).isNull();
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
    Hash running = new Hash(1, 2, 3, 4);
    SnapshotFile.Written saved = SnapshotFile.write(file, 7, running, written.freeze());
    MD5FileUtil.saveMD5File(file.toFile(), saved.file().getFileDigest());
    byte[] whole = Files.readAllBytes(file);
    Chunks read = new Chunks();
    for (int at = 0; at < whole.length; at++) {
      byte[] changed = whole.clone();
      changed[at] ^= (byte) random.nextInt(1, 256);
      for (byte[] damaged : List.of(changed, Arrays.copyOf(whole, at))) {
        Files.write(file, damaged);
        assertThatIOException().isThrownBy(() -> SnapshotFile.restore(file, read));
      }
    }
    assertThat(read.all).isEmpty();
    Files.write(file, whole);
    assertThat(SnapshotFile.restore(file, read))
        .isEqualTo(new SnapshotFile.Seal(running, saved.state()));
    assertThat(read.all).containsExactlyElementsOf(written.all);
  }
}
