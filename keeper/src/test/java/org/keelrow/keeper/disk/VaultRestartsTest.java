package org.keelrow.keeper.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Promise;
import org.keelrow.keeper.quorum.Replica;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

/**
 * A start skips the log below the latest checkpoint of any node, which may not be a quiet one's.
 */
class VaultRestartsTest {
  private static final Limits TINY = new Limits(1 << 10, 3, 1 << 20);
  private static final int STARTS = Integer.getInteger("vault.starts", 12);
  private static final List<Fingerprint> NODES =
      Stream.of("1", "2", "3").map(digit -> Fingerprint.parse(digit.repeat(64))).toList();

  private record Held(long promised, Position committed, Position head) {
    Held(Replica replica) {
      this(replica.promise().epoch(), replica.committed(), replica.head());
    }
  }

  private final Random random = new Random(1);

  @Test
  void quietAndBusyNodesKeepWhatWasSyncedThroughManyStarts(@TempDir Path folder)
      throws IOException {
    Map<Fingerprint, Held> synced = new HashMap<>();
    for (int start = 0; start < STARTS; start++) {
      try (Vault vault = new Vault(folder, TINY)) {
        synced.forEach((node, held) -> assertThat(new Held(vault.replica(node))).isEqualTo(held));
        for (Fingerprint node : NODES) {
          for (int left = List.of(0, 1, 12).get(random.nextInt(3)); left > 0; left--) {
            change(vault.replica(node));
            vault.sync();
            synced.put(node, new Held(vault.replica(node)));
          }
        }
      }
    }
  }

  private void change(Replica replica) {
    long epoch = replica.promise().epoch();
    if (epoch == 0 || random.nextInt(5) == 0) {
      replica.promise(Promise.unproven(epoch + 1));
      return;
    }
    var write = new Write(Records.key(8, Records.Kind.NOTE, 1), new byte[1 + random.nextInt(600)]);
    Position saved = random.nextBoolean() ? replica.head() : replica.committed();
    replica.replay(new Entry(replica.head(), epoch, Writes.encode(List.of(write))), saved.seq());
  }
}
