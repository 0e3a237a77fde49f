package org.keelrow.cli.network;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Screen;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.IdentityChange;
import org.keelrow.net.EncryptedText;
import org.keelrow.net.PrivateFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Keeping a node's signing keys under a passphrase, and replacing its identity. */
@Command(name = "keys", description = "Encrypt a node's signing keys, or replace its identity")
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
      return folder.node(node).config().nodeSettings().keys();
    }

    /**
     * A machine's nodes get one passphrase, and a second hard link would keep the keys in clear.
     */
    void requireOnePassphraseAndOneName() throws IOException {
      for (Home other : folder.existing().homes()) {
        if (other.isNode()) {
          EncryptedText.read(other.config().nodeSettings().keys(), passphrase);
        }
      }
      if (!Files.getAttribute(file(), "unix:nlink").equals(1)) {
        throw Failure.refused(
            file() + " has other hard links, which would stay in clear. Remove them first.");
      }
    }

    String text() {
      return EncryptedText.read(file(), passphrase);
    }
  }

  @Command(description = "Put a node's keys under a passphrase")
  void encrypt(@Mixin Keys keys, @Mixin Screen screen) throws IOException {
    keys.requireOnePassphraseAndOneName();
    EncryptedText.write(keys.file(), keys.text(), keys.passphrase);
    screen.say(
        "Encrypted " + keys.file() + ". Without the passphrase, its parties' money is lost.");
    screen.say(
        "If this machine runs without "
            + EncryptedText.PASSPHRASE_VARIABLE
            + " set to that file, the node cannot start again."
            + " Run 'keelrow down' now, and then 'keelrow up' or 'keelrow run' with it set.");
  }

  @Command(
      description = "Write a node's keys in clear again, to edit them or change the passphrase")
  void decrypt(@Mixin Keys keys, @Mixin Screen screen) {
    PrivateFiles.write(keys.file(), keys.text());
    screen.say("Decrypted " + keys.file() + ".");
  }

  @Command(name = "new-identity", description = "Replace a node's lost or leaked identity.pem")
  void newIdentity(
      @Parameters(paramLabel = "NODE", description = "Its folder's name") String node,
      @Mixin SiteOption folder,
      @Mixin Screen screen)
      throws InterruptedException {
    Home home = folder.node(node);
    IdentityChange.make(
        folder.existing(),
        home,
        () -> screen.effects().sending("The change has begun. Run this again to finish it."));
    screen.say("Its parties are listed under a new " + home.config().identity() + ". Back it up.");
    screen.say("1. On the machine of each of its keepers, which shuts the old identity out:");
    screen.say("     " + ServeLine.of(home, screen));
    screen.say("2. Here, if it still runs with the old one:");
    screen.say("     keelrow restart " + node);
    if (home.config().standby() != null) {
      screen.say(
          "3. Copy its identity.pem, party.keys and log.id to its standby, and restart that.");
    }
  }
}
