package org.keelrow.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.api.v1.AccessToken.Role;
import org.keelrow.net.ConfigException;

class TokensTest {
  @Test
  void aDamagedFileIsReadOrRefusedByName(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("tokens");
    new Tokens(file).create("desk", Role.TRADING, "a label");
    String whole = Files.readString(file);
    SplittableRandom random = new SplittableRandom(1);
    String scraps = "\t\n\r 0A\u2028";
    int refused = 0;
    for (int i = 0; i < 500; i++) {
      int at = random.nextInt(whole.length());
      char scrap = scraps.charAt(random.nextInt(scraps.length()));
      Files.writeString(file, new StringBuilder(whole).replace(at, at + i % 3, "" + scrap));
      try {
        var _ = new Tokens(file);
      } catch (ConfigException expected) {
        assertThat(expected).hasMessageContaining(file.toString());
        refused++;
      }
    }
    assertThat(refused).isBetween(1, 499);
  }
}
