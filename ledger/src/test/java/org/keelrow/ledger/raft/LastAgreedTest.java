package org.keelrow.ledger.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LastAgreedTest {
  @Test
  void aFileThatCannotBeReadIsAsABrokenOne(@TempDir Path storage) throws IOException {
    Files.createDirectory(storage.resolve("agreed")); // It opens, and each read fails.
    assertThat(LastAgreed.read(storage).index()).isEqualTo(-1);
  }
}
