package org.keelrow.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProcessConfigTest {
  @TempDir Path folder;

  private static Endpoint endpoint(int n) {
    return new Endpoint(Address.loopback(7000 + n), Fingerprint.parse(("0" + n).repeat(32)));
  }

  private ProcessConfig config() {
    Endpoint replica = endpoint(4);
    return new ProcessConfig(
        ProcessConfig.Role.NODE,
        "hub-0",
        Address.loopback(7000),
        folder.resolve("identity.pem"),
        folder.resolveSibling("genesis"),
        folder.resolve("data"),
        null,
        2,
        List.of(replica),
        List.of(endpoint(1), endpoint(2), endpoint(3)),
        List.of(),
        new ProcessConfig.NodeSettings(
            Address.loopback(8000),
            folder.resolve("tokens"),
            folder.resolve("keys"),
            Map.of(),
            null),
        null);
  }

  @Test
  void whatIsWrittenReadsBackWithPathsRelativeToTheFile() throws IOException {
    Path file = folder.resolve("config.toml");
    config().write(file);
    assertThat(ProcessConfig.read(file)).isEqualTo(config());
    assertThat(Files.readString(file)).contains("'../genesis'").doesNotContain(folder.toString());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "threads = 2 | treads = 2 | treads: unknown key",
        "threads = 2 | threads = 'two' | threads: must be a whole number",
        "threads = 2 | threads = | line 8:",
        "name = 'hub-0' | # | name: is missing",
        "127.0.0.1:7002 | nowhere | keepers.1.address: 'nowhere' is not an address",
        "format = 1 | format = 2 | reads only format 1",
        "threads = 2 | threads = 2.7 | threads: must be a whole number",
        "threads = 2 | threads = '2' | threads: must be a whole number",
        "threads = 2 | threads = true | threads: must be a whole number",
        "threads = 2 | threads = '' | threads: must be a whole number",
        "threads = 2 | threads = 4294967298 | threads: is out of range",
        "threads = 2 | threads = null | line 8:",
        "threads = 2 | name = 'twice' | Duplicate key",
        "name = 'hub-0' | name = 7 | name: must be text in quotes",
        "role = 'node' | role = 2 | role: ",
        "role = 'node' | role = '2' | role: ",
        "data = 'data' | data = 1 | data: must be text in quotes",
        "data = 'data' | data = '' | data: must not be empty",
        "format = 1 | format = 1.9 | reads only format 1",
        "format = 1 | format = 'two' | reads only format 1",
        "0303 | 0202 | four or six different [[keepers]]",
      })
  void aMistakeIsNamed(String good, String bad, String message) throws IOException {
    Path file = folder.resolve("config.toml");
    config().write(file);
    Files.writeString(file, Files.readString(file).replace(good, bad));
    assertThatThrownBy(() -> ProcessConfig.read(file))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(message);
  }

  @Test
  void aFileFromAWindowsEditorReadsTheSameOrNamesItsEncoding() throws IOException {
    Path file = folder.resolve("config.toml");
    config().write(file);
    String text = "\uFEFF# café\r\n" + Files.readString(file).replace("\n", "\r\n");
    Files.writeString(file, text);
    assertThat(ProcessConfig.read(file)).isEqualTo(config());
    Files.writeString(file, text, StandardCharsets.UTF_16LE);
    assertThatThrownBy(() -> ProcessConfig.read(file)).hasMessageContaining("is not UTF-8");
  }

  @Test
  void anIdentityReadsBackOnlyWhileItsFileIsPrivate() throws IOException {
    Path file = folder.resolve("identity.pem");
    Identity identity = Identity.generate();
    identity.write(file);
    assertThat(Identity.read(file).fingerprint()).isEqualTo(identity.fingerprint());
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
    assertThatThrownBy(() -> Identity.read(file)).hasMessageContaining("chmod 600");
  }

  @Test
  void tomlThatIsNestedTooDeeplyIsAMistakeLikeAnyOther() throws IOException {
    Path file = folder.resolve("config.toml");
    for (String deep :
        List.of(
            "a = " + "[".repeat(50_000),
            "a = " + "{a = ".repeat(50_000),
            "a.".repeat(50_000) + "a = 1")) {
      Files.writeString(file, deep);
      assertThatThrownBy(() -> ProcessConfig.read(file)).isInstanceOf(ConfigException.class);
    }
  }
}
