package org.keelrow.cli.network;

import java.io.Console;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.keelrow.cli.text.Failure;
import org.keelrow.net.EncryptedText;

/** Passphrases from a file or, if none is named, from the terminal. */
final class Passphrases {
  private Passphrases() {}

  static String existing(@Nullable Path file, String whose) {
    return file != null ? EncryptedText.passphrase(file) : ask(whose + " passphrase: ");
  }

  static String fresh(@Nullable Path file, String whose) {
    if (file != null) {
      return EncryptedText.newPassphrase(file);
    }
    String typed = ask(whose + " passphrase: ");
    if (EncryptedText.flawOf(typed) instanceof String flaw) {
      throw Failure.refused("The passphrase from this terminal " + flaw + ". Nothing was written.");
    }
    if (!typed.equals(ask("The same again: "))) {
      throw Failure.refused("The two differ, so nothing was written.");
    }
    return typed;
  }

  private static String ask(String prompt) {
    return terminal()
        .map(terminal -> terminal.readPassword("%s", prompt))
        .map(typed -> new String(typed).strip())
        .orElseThrow(() -> Failure.usage("Give --passphrase-file, or run this at a terminal."));
  }

  @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null again when there is no terminal.
  static Optional<Console> terminal() {
    return Optional.ofNullable(System.console()).filter(Console::isTerminal);
  }
}
