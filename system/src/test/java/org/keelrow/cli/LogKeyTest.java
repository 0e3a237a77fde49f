package org.keelrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.keelrow.deploy.Folders;

/** The key of a converted node's log is its old identity, and its old backups of keys lack it. */
class LogKeyTest extends OnOneNodeTestBase {
  @Test
  void aNodeLeavesAThiefsSavesBehindWithItsOldKeepers() throws Exception {
    String own = save();
    aCopyOfTheNodeSavesAndIsShutOut();

    keelrow("keys new-identity alice").done();
    addKeepers(4, 5, 6, 7);
    keelrow("keeper use alice --keepers " + cards(4, 5, 6, 7)).done();
    awaitKeepers("blank");
    var consent =
        Pattern.compile("--lose-after=[\\w-]+").matcher(keelrow("recover alice").failed(1));
    assertThat(consent.find()).isTrue();
    keelrow("recover alice " + consent.group()).done();

    awaitWholeWith(own);
    anOldBackupOfItsKeysDoesNotMakeTheNewIdentityTheKeyOfItsLog();
  }

  /** The node is left with the disk that it had before. */
  private void aCopyOfTheNodeSavesAndIsShutOut() throws Exception {
    Path disk = folder.resolve("own-disk");
    takeAway(node());
    Folders.copy(node().data(), disk);
    bringBack(node());
    awaitStatus(0, "ready");
    save();
    keelrow("keeper forget " + node().endpoint().fingerprint()).done();
    awaitKeepers("absent");
    takeAway(node());
    Folders.delete(node().data());
    Files.move(disk, node().data());
    bringBack(node());
  }

  private void awaitKeepers(String state) throws Exception {
    var row = Pattern.compile(":\\d+ +" + state);
    await(
        "four keepers that are " + state,
        () -> row.matcher(keelrow("recover alice --show").done()).results().count() == 4);
  }

  private void anOldBackupOfItsKeysDoesNotMakeTheNewIdentityTheKeyOfItsLog() throws Exception {
    keelrow("down").done();
    String backup = Files.readString(node().keysFile()).replaceAll("(?m)^log .*$", "");
    Files.writeString(node().keysFile(), backup);
    Files.delete(node().logIdFile());
    Folders.delete(node().data());

    assertThat(keelrow("upgrade").failed(1)).contains("has lost the key");
    assertThat(node().keysFile()).hasContent(backup);
  }
}
