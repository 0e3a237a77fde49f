package org.keelrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.deploy.Layout;
import org.keelrow.deploy.Ports;

/** Backups of a node that never runs. {@link JoinTest} restores one that has traded. */
class BackupTest {
  @TempDir Path folder;

  @BeforeEach
  void backUp() throws IOException {
    try (Ports ports = Ports.reserve()) {
      Layout.write(TwoDesks.blueprint(ports, 1), folder.resolve("old"));
    }
    Files.writeString(folder.resolve("words"), "correct horse battery\n");
    run("backup @backup --node alice --passphrase-file @words --dir @old").done();
  }

  @Test
  void itHidesTheKeysAndIsNeverWrittenOver() throws IOException {
    String backup = Files.readString(folder.resolve("backup"));
    assertThat(backup)
        .doesNotContain(Files.readAllLines(folder.resolve("old/alice/party.keys")).getFirst());
    assertThat(run("backup @backup --node bob --passphrase-file @words --dir @old").failed(1))
        .contains("exists");
    assertThat(folder.resolve("backup")).hasContent(backup);
    assertThat(run("backup @other --passphrase-file @words --dir @old").failed(2))
        .contains("alice, bob");
  }

  @Test
  void aRefusedRestoreSaysWhyAndLeavesNothing() throws IOException {
    Files.writeString(folder.resolve("wrong"), "another passphrase");
    Files.writeString(
        folder.resolve("cut"), Files.readString(folder.resolve("backup")).substring(0, 500));
    assertThat(run("restore @backup --passphrase-file @wrong --dir @new").failed(1))
        .contains("another passphrase");
    assertThat(run("restore @cut --passphrase-file @words --dir @new").failed(1))
        .contains("damaged");
    assertThat(run("restore @old/genesis.bin --passphrase-file @words --dir @new").failed(1))
        .contains("not a backup");
    assertThat(folder.resolve("new")).doesNotExist();
    assertThat(run("restore @backup --passphrase-file @words --dir @old").failed(1))
        .contains("already has alice");
  }

  @Test
  void aNodeThatIsRestoredOnAnotherHostKeepsNoAddressOfTheOld() throws IOException {
    Path config = folder.resolve("old/alice/config.toml");
    Files.writeString(
        config,
        Files.readString(config)
            .replaceFirst(
                "(?m)^listen = .*", "listen = '192.0.2.1:7400'\nmonitor = '192.0.2.1:7402'")
            .replaceFirst(
                "(?m)^((?:node\\.)?)api = .*",
                "$1api = '192.0.2.1:7401'\n$1address = 'old.invalid:443'"));
    run("backup @moved --node alice --passphrase-file @words --dir @old").done();

    run("restore @moved --listen 192.0.2.2:7500 --no-start --passphrase-file @words --dir @new")
        .done();

    assertThat(folder.resolve("new/alice/config.toml"))
        .content()
        .contains("192.0.2.2:7500", "192.0.2.2:7401", "192.0.2.2:7402")
        .doesNotContain("192.0.2.1", "old.invalid");
  }

  private Outcome run(String line) {
    return Outcome.of(line.replace("@", folder + "/"));
  }
}
