package org.keelrow.cli.network;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Suppliers;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Screen;
import org.keelrow.deploy.Backup;
import org.keelrow.deploy.Condition;
import org.keelrow.deploy.Custodian;
import org.keelrow.deploy.CustodyFile;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Restoration;
import org.keelrow.deploy.Site;
import org.keelrow.net.Address;
import org.keelrow.net.ConfigException;
import org.keelrow.net.EncryptedText;
import org.keelrow.net.ProcessConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Bringing a member back on another machine. */
public final class BackupCommands {
  /**
   * A backup's passphrase, from a file or the terminal. The secret that encrypts a machine's keys
   * locks no backup unless it is named for that, since it may be lost with the machine.
   */
  static final class Passphrase {
    @Option(
        names = "--passphrase-file",
        paramLabel = "FILE",
        description = "The backup's passphrase. Default: it asks")
    private @Nullable Path file;

    String existing() {
      boolean unattended = file == null && Passphrases.terminal().isEmpty();
      return Passphrases.existing(
          unattended ? EncryptedText.passphraseFile() : file, "The backup's");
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
      @Option(
              names = "--custodians",
              paramLabel = "CARD",
              split = ",",
              description = "Three custodians' cards. Any two of them open it, and no passphrase")
          @Nullable List<String> cards,
      @Mixin Passphrase passphrase,
      @Mixin SiteOption folder,
      @Mixin Screen screen)
      throws IOException {
    Home node = name == null ? onlyNodeOf(folder.existing()) : folder.node(name);
    CustodianCommands.requireNew(file);
    Path ofKeys = EncryptedText.passphraseFile();
    if (cards == null) {
      Backup.of(node, ofKeys == null ? passphrase.file : ofKeys)
          .write(file, Passphrases.fresh(passphrase.file, "The backup's"));
      screen.say("Wrote " + file + ". Keep it off this machine, and its passphrase apart from it.");
    } else if (passphrase.file != null) {
      throw Failure.usage("Give --custodians or --passphrase-file, but not both.");
    } else {
      Backup.of(node, ofKeys).write(file, cards.stream().map(Custodian.Card::parse).toList());
      screen.say("Wrote " + file + ". Keep it off this machine.");
      screen.say("Have each custodian open it with another, by 'keelrow restore --check'.");
    }
    screen.say(
        "It stays good however much "
            + node.name()
            + " trades. Make another if its keepers, standby, keys or identity change.");
  }

  @Command(
      description = "Bring a node back from its backup, and start it. Any older copy stops serving",
      footer = {
        "%nIf the node had an address, give its new one with '--listen'.",
        "%nThe restored keys are encrypted under 'KEELROW_PASSPHRASE_FILE', if that is set. Keys that"
            + " were encrypted need it, though with '--no-start' they can go under the backup's"
            + " passphrase, if it has one. With no terminal, that variable is also the default of '--passphrase-file'.",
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
      @Option(
              names = "--check",
              description = "Only show that it opens. No secret is written, and nothing starts")
          boolean check,
      @Mixin TwoCustodians custodians,
      @Mixin Passphrase passphrase,
      @Mixin SiteOption folder,
      @Mixin Screen screen)
      throws IOException, InterruptedException {
    Site site = folder.any();
    Supplier<String> ofBackup = Suppliers.memoize(passphrase::existing);
    boolean inCustody = CustodyFile.isOne(file);
    if (!inCustody && custodians.areGiven()) {
      throw Failure.refused(file + " is not a backup for custodians.");
    }
    List<Custodian.Card> cards =
        inCustody ? CustodyFile.at(file, CustodyFile.Kind.BACKUP).cards() : List.of();
    Backup backup =
        inCustody ? Backup.read(file, custodians.unlock(cards)) : Backup.read(file, ofBackup);
    if (check) {
      new Restoration(backup).check();
      screen.say("It opens, and has the keys and settings of " + backup.node() + ".");
      cards.forEach(card -> screen.say("Custodian " + card));
      return;
    }
    String ofKeys = null;
    String keys = "in clear";
    if (EncryptedText.passphraseFile() instanceof Path secret) {
      ofKeys = EncryptedText.newPassphrase(secret);
      keys = "encrypted";
    } else if (backup.keysWereEncrypted() && noStart && !inCustody) {
      ofKeys = ofBackup.get();
      keys =
          "under the backup's passphrase. To start it, set "
              + EncryptedText.PASSPHRASE_VARIABLE
              + " to a file with that";
    } else if (backup.keysWereEncrypted()) {
      throw Failure.refused(
          "The keys of %s were encrypted. Set %s to a file with a passphrase for them on this machine, and run this again."
              .formatted(backup.node(), EncryptedText.PASSPHRASE_VARIABLE));
    }
    Home node = new Restoration(backup).into(site, listen, ofKeys);
    screen.effects().partlyDone("The node's files are restored. See 'keelrow status'.");
    screen.say("Restored %s in %s, with its keys %s.".formatted(node.name(), site.folder(), keys));
    if (!inCustody && EncryptedText.lostLetters(ofBackup.get())) {
      screen.say(
          "This backup's passphrase was not typed in UTF-8, so many others open it too. Make a new backup, and destroy this one.");
    }
    try {
      backup.check(node);
    } catch (ConfigException e) {
      throw Failure.refused(
          "It cannot start, since a file was damaged before the backup was made. "
              + e.getMessage()
              + ". Put in a sound copy, or replace an identity with 'keelrow keys new-identity'.");
    }
    if (node.config().standby() instanceof ProcessConfig.OtherCopy other) {
      screen.say(
          "It takes over once it has caught up, and its standby is the copy at %s. Remove the copy that it replaces, which could still take over."
              .formatted(other.address()));
    }
    if (!noStart) {
      Background.startUntilItAnswers(site, node);
      Condition condition = Background.awaitSettled(site, node, () -> {});
      if (!condition.isReady() || condition.standsBy()) {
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
