package org.keelrow.cli.network;

import static java.util.stream.Collectors.joining;

import java.io.Console;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Screen;
import org.keelrow.deploy.Backup;
import org.keelrow.deploy.Condition;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Site;
import org.keelrow.net.Address;
import org.keelrow.net.EncryptedText;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Bringing a member back on another machine. */
public final class BackupCommands {
  /** A backup's passphrase, from a file or the terminal. */
  static final class Passphrase {
    @Option(
        names = "--passphrase-file",
        paramLabel = "FILE",
        description = "Default: $" + EncryptedText.PASSPHRASE_VARIABLE + ", or else it asks")
    private @Nullable Path file = EncryptedText.passphraseFile();

    String existing() {
      return file != null ? EncryptedText.passphrase(file) : ask("The backup's passphrase: ");
    }

    String fresh() {
      String passphrase = existing();
      if (passphrase.length() < EncryptedText.SHORTEST_PASSPHRASE) {
        throw Failure.refused(
            "A passphrase needs " + EncryptedText.SHORTEST_PASSPHRASE + " characters or more.");
      }
      if (file == null && !passphrase.equals(ask("The same again: "))) {
        throw Failure.refused("The two differ, so nothing was written.");
      }
      return passphrase;
    }

    @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null again when there is no terminal.
    private static String ask(String prompt) {
      return Optional.ofNullable(System.console())
          .filter(Console::isTerminal)
          .map(terminal -> terminal.readPassword("%s", prompt))
          .map(typed -> new String(typed).strip())
          .orElseThrow(() -> Failure.usage("Give --passphrase-file, or run this at a terminal."));
    }
  }

  private BackupCommands() {}

  @Command(description = "Write one encrypted file that brings a node back on any machine")
  static void backup(
      @Parameters(paramLabel = "FILE", description = "A new file") Path file,
      @Option(
              names = "--node",
              paramLabel = "NODE",
              description = "Which one, if this machine has several")
          @Nullable String name,
      @Mixin Passphrase passphrase,
      @Mixin SiteOption folder,
      @Mixin Screen screen)
      throws IOException {
    Home node = name == null ? onlyNodeOf(folder.existing()) : folder.node(name);
    if (Files.exists(file)) {
      throw Failure.refused(
          file + " exists, and may be the only copy of some keys. Name a new file.");
    }
    Path ofKeys = EncryptedText.passphraseFile();
    Backup.of(node, ofKeys == null ? passphrase.file : ofKeys).write(file, passphrase.fresh());
    screen.say("Wrote " + file + ". Keep it off this machine, and its passphrase apart from it.");
    screen.say(
        "It stays good however much "
            + node.name()
            + " trades. Make another if its keepers, keys or identity change.");
  }

  @Command(
      description = "Bring a node back from its backup, and start it. Any older copy stops",
      footer = {
        "%nIf the node had an address, give its new one with '--listen'.",
        "%nThe restored keys are encrypted if 'KEELROW_PASSPHRASE_FILE' is set, and are"
            + " otherwise in clear.",
        "%nA node that was lost before it had ever been ready has no log yet, and needs"
            + " 'keelrow recover'.",
        "%nThe notes in 'blocks-seen' are not in the backup."
      })
  static void restore(
      @Parameters(paramLabel = "FILE", description = "From 'keelrow backup'") Path file,
      @Option(
              names = "--listen",
              paramLabel = "HOST:PORT",
              description = "Its address on this machine. Default: the one that it had, if any")
          @Nullable Address listen,
      @Option(
              names = "--no-start",
              description = "Only make its files, as for a service that runs them")
          boolean noStart,
      @Mixin Passphrase passphrase,
      @Mixin SiteOption folder,
      @Mixin Screen screen)
      throws IOException {
    Site site = folder.any();
    Home node =
        Backup.read(file, passphrase::existing)
            .restore(site, listen, EncryptedText.passphraseFile());
    screen.effects().partlyDone("The node's files are restored. See 'keelrow status'.");
    screen.say(
        "Restored %s in %s, with its keys %s."
            .formatted(
                node.name(),
                site.folder(),
                EncryptedText.passphraseFile() == null ? "in clear" : "encrypted"));
    if (!noStart) {
      Background.startUntilItAnswers(site, node);
      Condition condition = Background.awaitSettled(site, node, () -> {});
      if (!condition.isReady()) {
        throw new Failure(Failure.Exit.UNAVAILABLE, node.name() + " " + condition.why() + ".");
      }
      screen.say("It has its records back from its keepers, and is ready.");
    }
  }

  private static Home onlyNodeOf(Site site) {
    List<Home> nodes = site.homes().stream().filter(Home::isNode).toList();
    if (nodes.size() != 1) {
      throw Failure.usage(
          nodes.isEmpty()
              ? "This machine has no node."
              : "Choose with --node: "
                  + nodes.stream().map(Home::name).collect(joining(", "))
                  + ".");
    }
    return nodes.getFirst();
  }
}
