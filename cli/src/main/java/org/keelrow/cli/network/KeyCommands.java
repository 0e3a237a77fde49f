package org.keelrow.cli.network;

import java.nio.file.Path;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Screen;
import org.keelrow.deploy.Home;
import org.keelrow.net.EncryptedText;
import org.keelrow.net.PrivateFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Keeping a node's signing keys under a passphrase. */
@Command(name = "keys", description = "Encrypt and decrypt a node's signing keys")
public final class KeyCommands {
  /** A node's keys file, and its passphrase. */
  static final class Keys {
    @Parameters(index = "0", paramLabel = "NODE", description = "As 'keelrow status' names it")
    private String node;

    @Option(
        names = "--passphrase-file",
        paramLabel = "FILE",
        required = true,
        defaultValue = "${env:" + EncryptedText.PASSPHRASE_VARIABLE + "}",
        description = "Default: $" + EncryptedText.PASSPHRASE_VARIABLE)
    private Path passphrase;

    @Mixin private SiteOption folder;

    Path file() {
      Home home = folder.home(node);
      if (home.config().node() == null) {
        throw Failure.refused(node + " is not a node, so it has no signing keys.");
      }
      return home.config().nodeSettings().keys();
    }

    String text() {
      return EncryptedText.read(file(), passphrase);
    }
  }

  @Command(description = "Put a node's keys under a passphrase")
  void encrypt(@Mixin Keys keys, @Mixin Screen screen) {
    EncryptedText.write(keys.file(), keys.text(), keys.passphrase);
    screen.say(
        "Encrypted " + keys.file() + ". Without the passphrase, its parties' money is lost.");
    screen.say(
        "Before the node next starts, start 'keelrow run' or 'keelrow up' again with "
            + EncryptedText.PASSPHRASE_VARIABLE
            + " set.");
  }

  @Command(
      description = "Write a node's keys in clear again, to edit them or change the passphrase")
  void decrypt(@Mixin Keys keys, @Mixin Screen screen) {
    PrivateFiles.write(keys.file(), keys.text());
    screen.say("Decrypted " + keys.file() + ".");
  }
}
