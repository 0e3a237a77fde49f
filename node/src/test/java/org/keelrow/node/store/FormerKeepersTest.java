package org.keelrow.node.store;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.net.ConfigException;

class FormerKeepersTest {
  /** A node that went on without the list might not ask the keepers that have its last save. */
  @Test
  void aDamagedFileIsRefusedByName(@TempDir Path data) throws IOException {
    FormerKeepers former = new FormerKeepers(data);
    Files.write(former.file(), new byte[] {1, 4});

    assertThatThrownBy(former::read)
        .isInstanceOf(ConfigException.class)
        .hasMessageContainingAll("former-keepers", "keeper use");
  }
}
