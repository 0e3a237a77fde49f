package org.keelrow.node.api.access;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.keelrow.net.PrivateFiles;

/**
 * Notes what this copy's operator's token has taken the place of. A token that the log lacks may be
 * new, or may have lain in a standby's folder while a later one was made.
 */
final class OperatorLineage {
  /** Every operator's token. */
  static final String ANY = "any";

  /** Every token, issued ones too. */
  static final String ALL = "all";

  private final Path file;

  /** A token's id, {@link #ANY} or {@link #ALL}. It is empty if nothing is noted. */
  private volatile String replaced;

  OperatorLineage(Path tokens) {
    this.file = tokens.resolveSibling(Tokens.REPLACED_FILE);
    this.replaced = read(file);
  }

  /** A note that is missing or damaged says nothing, and is written afresh. */
  private static String read(Path file) {
    try {
      String noted = Files.readString(file).strip().lines().findFirst().orElse("");
      return noted.matches(ANY + "|" + ALL + "|[0-9a-f]{16}") ? noted : "";
    } catch (IOException unreadable) {
      return "";
    }
  }

  /**
   * Comes before a new token is written. No other copy can outdate that of a node with no standby.
   *
   * @param isNew whether the folder had no token
   */
  void onBoot(String own, boolean isNew, boolean isPaired) {
    boolean hasChanged = isNew || !(replaced.isEmpty() || replaced.equals(own));
    if (hasChanged && !isPaired && !replacesAll()) {
      note(ANY);
    } else if (replaced.isEmpty()) {
      note(own);
    }
  }

  /** This copy's token is in force, so the next one in its file replaces that. */
  void onInForce(String own) {
    note(own);
  }

  boolean replacesAll() {
    return replaced.equals(ALL);
  }

  /** Whether this copy's token, which the log lacks, is later than these, which it has in force. */
  boolean supersedes(Set<String> inForce) {
    return inForce.isEmpty() || replacesAll() || replaced.equals(ANY) || inForce.contains(replaced);
  }

  void note(String what) {
    if (!replaced.equals(what)) {
      PrivateFiles.write(file, what + "\n");
      replaced = what;
    }
  }
}
