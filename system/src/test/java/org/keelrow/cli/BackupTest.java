package org.keelrow.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.deploy.Backup;
import org.keelrow.deploy.Folders;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Jvm;
import org.keelrow.deploy.Layout;
import org.keelrow.deploy.Ports;
import org.keelrow.deploy.Resources;
import org.keelrow.deploy.Site;
import org.keelrow.net.Address;
import org.keelrow.net.EncryptedText;
import org.keelrow.net.PrivateFiles;
import org.keelrow.net.ProcessConfig;
import org.keelrow.protocol.codec.Blob;

/** Backups of a node that never runs. {@link JoinTest} restores one that has traded. */
@Execution(ExecutionMode.CONCURRENT)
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
        .contains("already has a process called alice");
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

  @Test
  void aNodeThatIsRestoredBesideAnotherTakesNoneOfItsPorts() throws IOException {
    Site site = new Site(folder.resolve("old"));
    ProcessConfig lost = site.home("alice").config();
    Folders.delete(site.home("alice").folder());
    Home bob = site.home("bob");
    Address api = lost.nodeSettings().api();
    Files.writeString(
        bob.configFile(),
        Files.readString(bob.configFile())
            .replace(bob.config().nodeSettings().api().toString(), api.toString()));
    String restore = "restore @backup --no-start --passphrase-file @words --dir @old";

    assertThat(run(restore).failed(1)).contains(api + ", which bob has");
    assertThat(site.home("alice").folder()).doesNotExist();

    run(restore + " --listen " + Address.loopback(lost.listen().port() + 1000)).done();
    assertThat(site.home("alice").config().nodeSettings().api().port())
        .isEqualTo(api.port() + 1000);
  }

  @Test
  void aRestoreMakesANewOperatorsTokenEvenIfTheBackupHasOne() throws Exception {
    Backup made = Backup.of(new Site(folder.resolve("old")).home("alice"), null);
    var files = new TreeMap<>(made.own());
    files.put("operator.token", new Blob("a".repeat(64).getBytes(UTF_8)));
    var earlier = new Backup(made.node(), made.genesis(), files, made.rules(), false);
    earlier.write(folder.resolve("earlier"), Files.readString(folder.resolve("words")).strip());

    run("restore @earlier --no-start --passphrase-file @words --dir @new").done();

    assertThat(Files.readString(folder.resolve("new/alice/operator.token")).strip())
        .hasSize(64)
        .isNotEqualTo("a".repeat(64));
    assertThat(folder.resolve("new/alice/operator.replaces")).hasContent("any");
  }

  @Test
  void absolutePathsLeadToTheRestoredFiles() throws IOException {
    Home old = new Site(folder.resolve("old")).home("alice");
    String keys = Files.readString(old.config().nodeSettings().keys());
    Files.writeString(
        old.configFile(),
        Files.readString(old.configFile())
            .replaceAll(
                "= ['\"](identity.pem|party.keys|tokens)['\"]", "= '" + old.folder() + "/$1'"));
    assertThat(old.configFile()).content().contains(old.folder() + "/party.keys");
    run("backup @absolute --node alice --passphrase-file @words --dir @old").done();
    Folders.delete(folder.resolve("old"));

    run("restore @absolute --no-start --passphrase-file @words --dir @new").done();

    Home restored = new Site(folder.resolve("new")).home("alice");
    assertThat(restored.configFile()).content().doesNotContain("old/alice");
    assertThat(restored.config().identity()).exists();
    assertThat(restored.config().nodeSettings().keys()).hasContent(keys);
  }

  /** Its config has absolute paths, and its passphrase an accent that is a character of its own. */
  @Test
  void aBackupOfRelease07Opens() throws IOException {
    try (var kept = BackupTest.class.getResourceAsStream("/absolute-0.7.0.backup")) {
      Files.copy(kept, folder.resolve("kept"));
    }
    Files.writeString(folder.resolve("words"), "play money at the cafe\u0301");

    run("restore @kept --no-start --passphrase-file @words --dir @new").done();

    Home restored = new Site(folder.resolve("new")).home("hubs-0");
    assertThat(restored.config().identity()).hasParent(restored.folder()).exists();
    assertThat(restored.config().nodeSettings().keys()).hasParent(restored.folder()).exists();
  }

  @Test
  void keysThatWereEncryptedAreNeverWrittenInClear() throws IOException {
    String clear = Files.readString(folder.resolve("old/alice/party.keys"));
    run("keys encrypt alice --passphrase-file @words --dir @old").done();
    run("backup @secret --node alice --passphrase-file @words --dir @old").done();

    run("restore @secret --no-start --passphrase-file @words --dir @new").done();

    Path keys = folder.resolve("new/alice/party.keys");
    assertThat(keys).content().doesNotContain(clear.substring(0, 16));
    assertThat(EncryptedText.read(keys, folder.resolve("words"))).isEqualTo(clear);
    assertThat(run("restore @secret --passphrase-file @words --dir @started").failed(1))
        .contains(EncryptedText.PASSPHRASE_VARIABLE);
    assertThat(folder.resolve("started")).doesNotExist();
  }

  @Test
  void theMachinesOwnSecretLocksNoBackupUnasked() throws Exception {
    Path file = folder.resolve("silent");
    var backup =
        new ProcessBuilder(
            Jvm.command(
                Resources.LIGHT,
                Keelrow.class.getName(),
                "backup",
                "" + file,
                "--node",
                "alice",
                "--dir",
                folder + "/old"));
    backup.environment().put(EncryptedText.PASSPHRASE_VARIABLE, folder + "/words");
    Process process = backup.redirectErrorStream(true).start();

    assertThat(process.getInputStream()).asString(UTF_8).contains("--passphrase-file");
    assertThat(process.waitFor()).isEqualTo(2);
    assertThat(file).doesNotExist();
  }

  @Test
  void aPassphraseThatHasLostLettersLocksNothing() throws IOException {
    Files.writeString(folder.resolve("lost"), "\uFFFD".repeat(16));
    assertThat(run("backup @weak --node alice --passphrase-file @lost --dir @old").failed(1))
        .contains("not UTF-8");
    assertThat(folder.resolve("weak")).doesNotExist();
  }

  @Test
  void anAccentMayBeTypedEitherWay() throws IOException {
    Files.writeString(folder.resolve("two"), "play money at the cafe\u0301");
    Files.writeString(folder.resolve("one"), "play money at the caf\u00e9");
    run("backup @accent --node alice --passphrase-file @two --dir @old").done();
    assertThat(run("restore @accent --no-start --passphrase-file @one --dir @new").done())
        .contains("Restored alice");
  }

  @ParameterizedTest
  @ValueSource(strings = {"identity.pem", "party.keys", "jvm.toml", "tokens", "../genesis.bin"})
  void aDamagedFileIsNotBackedUp(String name) throws IOException {
    Path file = folder.resolve("old/alice").resolve(name).normalize();
    PrivateFiles.write(file, new byte[200]);
    assertThat(run("backup @bad --node alice --passphrase-file @words --dir @old").failed(1))
        .contains(file.toString());
    assertThat(folder.resolve("bad")).doesNotExist();
  }

  @Test
  void anEmptyKeysFileIsNotBackedUp() throws IOException {
    Files.writeString(folder.resolve("old/alice/party.keys"), "");
    assertThat(run("backup @bad --node alice --passphrase-file @words --dir @old").failed(1))
        .contains("party.keys");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFileThatLacksAPartysKeyPassesNeitherABackupNorARehearsal(boolean isAnother)
      throws IOException {
    Path file = folder.resolve("old/alice/party.keys");
    String spoilt = Files.readString(file).replaceFirst(".{64}", isAnother ? "7".repeat(64) : "");
    writeBackupWith("party.keys", spoilt.getBytes(UTF_8));
    Files.writeString(file, spoilt);

    assertThat(run("backup @new --node alice --passphrase-file @words --dir @old").failed(1))
        .contains("lacks the key of alice");
    assertThat(folder.resolve("new")).doesNotExist();
    assertThat(run("restore @bad --check --passphrase-file @words --dir @new").failed(1))
        .contains("lacks the key of alice");
    run("restore @backup --check --passphrase-file @words --dir @new").done();
  }

  @Test
  void keysThatCannotBeCheckedAreNotBackedUp() throws IOException {
    Files.writeString(folder.resolve("old/alice/parties.txt"), "alice\nlatecomer\n");
    assertThat(run("backup @bad --node alice --passphrase-file @words --dir @old").failed(1))
        .contains("The ledger did not say");
  }

  @Test
  void theLogsIdComesFromTheKeys() throws IOException {
    writeBackupWithZerosFor("log.id");
    run("restore @bad --no-start --passphrase-file @words --dir @new").done();
    assertThat(folder.resolve("new/alice/log.id"))
        .hasSameTextualContentAs(folder.resolve("old/alice/log.id"));
  }

  @ParameterizedTest
  @CsvSource({"identity.pem, party.keys", "party.keys, identity.pem"})
  void anEarlierBackupOfADamagedFileGivesTheRestAndStartsNothing(String damaged, String whole)
      throws IOException {
    writeBackupWithZerosFor(damaged);
    assertThat(run("restore @bad --passphrase-file @words --dir @new").failed(5))
        .contains("damaged before the backup", "new/alice/" + damaged);
    assertThat(folder.resolve("new/alice/" + whole))
        .hasSameTextualContentAs(folder.resolve("old/alice/" + whole));
    assertThat(folder.resolve("new/run.log")).doesNotExist();
  }

  @Test
  void keysInASubfolderStillMakeANode() throws IOException {
    Home old = new Site(folder.resolve("old")).home("alice");
    Path moved = Files.createDirectory(old.folder().resolve("sec")).resolve("party.keys");
    Files.move(old.keysFile(), moved);
    Files.writeString(
        old.configFile(),
        Files.readString(old.configFile()).replace("party.keys", "sec/party.keys"));
    run("backup @linked --node alice --passphrase-file @words --dir @old").done();

    run("restore @linked --no-start --passphrase-file @words --dir @new").done();
    Home restored = new Site(folder.resolve("new")).home("alice");
    assertThat(restored.isNode()).isTrue();
    assertThat(restored.config().nodeSettings().keys()).hasSameTextualContentAs(moved);
  }

  private void writeBackupWithZerosFor(String name) throws IOException {
    writeBackupWith(name, new byte[200]);
  }

  /** As 0.7.0 would write it. */
  private void writeBackupWith(String name, byte[] bytes) throws IOException {
    Backup sound = Backup.of(new Site(folder.resolve("old")).home("alice"), null);
    var own = new TreeMap<>(sound.own());
    own.put(name, new Blob(bytes));
    new Backup(sound.node(), sound.genesis(), own, sound.rules(), false)
        .write(folder.resolve("bad"), "correct horse battery");
  }

  private Outcome run(String line) {
    return Outcome.of(line.replace("@", folder + "/"));
  }
}
