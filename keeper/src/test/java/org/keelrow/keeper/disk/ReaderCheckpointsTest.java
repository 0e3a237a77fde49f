package org.keelrow.keeper.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.keeper.quorum.Message;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.net.Fingerprint;

@Timeout(120)
class ReaderCheckpointsTest {
  private static final Fingerprint NODE = Fingerprint.of(new byte[Fingerprint.BYTES]);

  /** So roomy that only readers cause checkpoints. */
  private static final Limits ROOMY = new Limits(1 << 20, 8, 64 << 20);

  @Test
  void readersCauseOneCheckpointInTwoSecondsAndStillGetTheNext(@TempDir Path folder)
      throws Exception {
    try (Vault vault = new Vault(folder, ROOMY)) {
      long began = System.nanoTime();
      Set<Position> copied = new HashSet<>();
      for (int seq = 1; seq <= 50; seq++) {
        VaultTest.append(vault, 1, seq, "new");
        copied.add(copy(vault));
      }
      long allowed = 1 + Duration.ofNanos(System.nanoTime() - began).toSeconds() / 2;
      copied.remove(Position.START);
      assertThat(copied).isNotEmpty().hasSizeLessThanOrEqualTo((int) allowed);

      while (!copy(vault).equals(new Position(1, 50))) {
        Thread.sleep(50);
        vault.sync();
      }
    }
  }

  /** A new reader asks for everything, and is told where the last checkpoint stands. */
  private static Position copy(Vault vault) throws IOException {
    vault.awaitStored();
    try (Upload upload = vault.upload(new Object(), NODE, List.of())) {
      return ((Message.Copy) upload.read()).position();
    }
  }
}
