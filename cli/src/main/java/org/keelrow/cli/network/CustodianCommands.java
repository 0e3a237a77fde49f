package org.keelrow.cli.network;

import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Screen;
import org.keelrow.deploy.Custodian;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The keys of the three people of whom any two open a backup or a treasury. */
@Command(name = "custodian", description = "Make the key of one of a firm's three custodians")
public final class CustodianCommands {
  @Command(name = "new", description = "Make your key, on your own machine, and print its card")
  void make(
      @Parameters(paramLabel = "NAME", description = "Your own name, in one word") String name,
      @Parameters(paramLabel = "KEY", description = "A new file") Path file,
      @Option(
              names = "--passphrase-file",
              paramLabel = "FILE",
              description = "The key's passphrase. Default: it asks")
          @Nullable Path passphrase,
      @Mixin Screen screen) {
    requireNew(file);
    Custodian custodian = Custodian.generate(name);
    custodian.write(file, Passphrases.fresh(passphrase, name + "'s"));
    screen.effects().partlyDone("The key was made. 'keelrow custodian card' shows its card.");
    screen.say("Wrote " + file + ". Keep it, and its passphrase, from the other two custodians.");
    screen.say("Your card holds no secret:");
    screen.say("     " + custodian.card());
  }

  @Command(description = "Print a key's card again")
  void card(
      @Parameters(paramLabel = "KEY", description = "From 'keelrow custodian new'") Path file,
      @Mixin Screen screen) {
    screen.say(Custodian.cardIn(file).toString());
  }

  static void requireNew(Path file) {
    if (Files.exists(file)) {
      throw Failure.refused(
          file + " exists, and may be the only copy of some keys. Name a new file.");
    }
  }
}
