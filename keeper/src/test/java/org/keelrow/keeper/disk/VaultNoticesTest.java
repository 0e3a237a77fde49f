package org.keelrow.keeper.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

class VaultNoticesTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void theLastWriteOfEachCountsWhereverItIsKept(int entriesBetween) throws IOException {
    Limits tiny = new Limits(1 << 10, 3, 1 << 20);
    try (Vault vault = new Vault(folder, tiny)) {
      write(
          vault,
          true,
          notice(1, 1, "kept"),
          notice(2, 2, "also kept"),
          notice(2, 3, "withdrawn"),
          notice(2, 4, "withdrawn last"),
          new Write(Records.key(2, Records.Kind.CHANNEL, 1), new byte[1]));
      for (int i = 0; i < entriesBetween; i++) {
        write(vault, true, new Write(Records.key(1, Records.Kind.NOTE, i), new byte[1000]));
      }
      write(vault, true, notice(2, 3, null));
      write(vault, false, notice(2, 4, null), notice(2, 5, "in the tail"));
    }
    try (Vault vault = new Vault(folder, tiny)) {
      vault.tick();
      vault.tick();
      vault.awaitStored();
      List<String> found = new ArrayList<>();
      vault.readNotices(
          100, (_, values) -> values.forEach(value -> found.add(new String(value, UTF_8))));

      assertThat(found).containsExactlyInAnyOrder("kept", "also kept", "in the tail");
    }
  }

  private static Write notice(int account, long id, @Nullable String value) {
    return new Write(
        Records.key(account, Records.Kind.NOTICES, new Hash(0, 0, 0, id)),
        value == null ? null : value.getBytes(UTF_8));
  }

  private static void write(Vault vault, boolean saved, Write... writes) {
    Position head = vault.replica(VaultTest.NODE).head();
    VaultTest.send(
        vault,
        1,
        Position.START,
        head.seq() + (saved ? 1 : 0),
        List.of(new Entry(head, 1, Writes.encode(List.of(writes)))));
    vault.sync();
  }
}
