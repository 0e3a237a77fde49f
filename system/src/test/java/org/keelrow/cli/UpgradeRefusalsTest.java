package org.keelrow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.deploy.Folders;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Site;
import org.keelrow.formats.Kept;
import org.keelrow.keeper.disk.OldFolder;

/** Folders of 0.6.0 that {@code keelrow upgrade} must not simply convert. No process is started. */
class UpgradeRefusalsTest {
  @TempDir Path folder;
  private Site site;
  private Home last;

  @BeforeEach
  void unpack() throws Exception {
    Kept.unpack("/machine-0.6.0.zip", folder);
    site = new Site(folder);
    last = site.home("west-desks");
    keelrow("keys decrypt west-desks --passphrase-file " + folder.resolve("passphrase")).done();
  }

  @Test
  void aHalfDoneChangeOfIdentityCanStillBeFinishedOnTheOldRelease() throws Exception {
    Path next = Files.copy(last.identityFile(), last.folder().resolve("next-identity.pem"));
    assertRefusedUnchanged("Finish that on the old release");

    Files.writeString(
        last.identityFile(),
        """
        -----BEGIN KEELROW PREVIOUS IDENTITY-----
        Cg==
        -----END KEELROW PREVIOUS IDENTITY-----
        """
            + Files.readString(next));
    Files.delete(next);
    assertRefusedUnchanged("Finish that on the old release");
  }

  @Test
  void anAdministratorMakesNoKeeperThatTheServiceCannotRun() throws Exception {
    assumeTrue(Files.getOwner(folder).getName().equals("root"), "only root can give files away");
    for (int keeper = 0; keeper < 3; keeper++) {
      Folders.delete(site.home("keeper-" + keeper).folder());
    }
    Files.setAttribute(last.data(), "unix:uid", 65_534);

    assertThat(keelrow("upgrade").failed(1)).contains("Run this as");
    assertThat(site.home("keeper-3").folder()).doesNotExist();
  }

  @Test
  void aNodeThatGetsASecondKeeperOnItsMachineIsToldToMoveOne() throws Exception {
    Folders.delete(site.home("keeper-1").folder());
    Folders.delete(site.home("keeper-2").folder());

    assertThat(keelrow("upgrade").done()).contains("hubs has 2 of its 4 keepers on this machine");
    assertThat(keelrow("upgrade").done()).contains("hubs has 2 of its 4 keepers on this machine");
  }

  @Test
  void encryptingKeysDeletesTheCopyThatAKilledUpgradeLeft() throws Exception {
    Path left = Files.copy(last.keysFile(), last.folder().resolve(".draft-party.keys-17.tmp"));

    keelrow("keys encrypt west-desks --passphrase-file " + folder.resolve("passphrase")).done();

    assertThat(left).doesNotExist();
  }

  @Test
  void aNodeWhoseKeysAreOnAnotherVolumeIsConvertedToo() throws Exception {
    Path keys = Files.move(last.keysFile(), folder.resolve("volume.keys"));
    Files.writeString(
        last.configFile(), Files.readString(last.configFile()).replace("party.keys", "" + keys));

    keelrow("upgrade").done();

    assertThat(keys).content().contains("log ");
    assertThat(last.config().keepers()).hasSize(4);
  }

  private void assertRefusedUnchanged(String why) {
    assertThat(keelrow("upgrade").failed(1)).contains(why);
    assertThat(OldFolder.isOld(site.home("keeper-0").data())).isTrue();
    assertThat(site.home("hubs").keysFile()).content().doesNotContain("log ");
  }

  private Outcome keelrow(String line) {
    return Outcome.of(line + " --dir " + folder);
  }
}
