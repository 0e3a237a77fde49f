package org.keelrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.deploy.Layout;
import org.keelrow.deploy.Ports;

/** Backups for custodians, of a node that never runs. */
class CustodyBackupTest {
  private static Custodians firm;

  @TempDir Path folder;

  @BeforeAll
  static void makeKeys(@TempDir Path keys) throws IOException {
    firm = Custodians.make(keys, "ann", "ben", "cy", "dee");
  }

  @BeforeEach
  void backUp() throws IOException {
    try (Ports ports = Ports.reserve()) {
      Layout.write(TwoDesks.blueprint(ports, 1), folder.resolve("old"));
    }
    run("backup @backup --node alice --dir @old" + firm.cards("ann", "ben", "cy")).done();
  }

  @Test
  void anyTwoRestoreIt() {
    for (String pair : List.of("ann-ben", "cy-ann", "ben-cy")) {
      run("restore @backup --no-start --dir @" + pair + firm.present(pair.split("-"))).done();
      assertThat(folder.resolve(pair + "/alice/party.keys"))
          .hasSameTextualContentAs(folder.resolve("old/alice/party.keys"));
    }
  }

  @Test
  void oneAloneOrWithAStrangerRestoresNothing() {
    String restore = "restore @backup --no-start --dir @new";
    for (String present :
        List.of("", firm.present("ann"), firm.present("ann", "ann"), firm.present("ann", "dee"))) {
      assertThat(run(restore + present).failed(1)).contains("needs two of ann, ben and cy");
    }
    String guessed = firm.present("ann", "ben").replace("ben.words", "ann.words");
    assertThat(run(restore + guessed).failed(1)).contains("ben.key", "another passphrase");
    assertThat(folder.resolve("new")).doesNotExist();
  }

  @Test
  void aRehearsalWritesNothingAndWorksWithAPassphraseToo() throws IOException {
    assertThat(run("restore @backup --check --dir @new" + firm.present("cy", "ben")).done())
        .contains("alice", "Custodian ann:");
    Files.writeString(folder.resolve("words"), "correct horse battery\n");
    run("backup @own --node bob --passphrase-file @words --dir @old").done();
    assertThat(run("restore @own --check --passphrase-file @words --dir @new").done())
        .contains("bob");
    assertThat(folder.resolve("new")).doesNotExist();
  }

  @Test
  void wrongCardsLockNothing() {
    String backup = "backup @bad --node alice --dir @old";
    assertThat(run(backup + firm.cards("ann", "ben")).failed(1)).contains("three custodians");
    assertThat(run(backup + firm.cards("ann", "ben", "ann")).failed(1)).contains("different");
    assertThat(run(backup + firm.cards("ann", "ben", "cy").replace("ben:", "bem:")).failed(1))
        .contains("not a whole custodian's card");
    assertThat(folder.resolve("bad")).doesNotExist();
    assertThat(run("custodian new eve @backup --passphrase-file @backup").failed(1))
        .contains("exists");
  }

  private Outcome run(String line) {
    return Outcome.of(line.replace("@", folder + "/"));
  }
}
