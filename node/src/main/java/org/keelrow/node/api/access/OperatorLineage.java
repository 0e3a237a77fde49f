package org.keelrow.node.api.access;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.keelrow.net.PrivateFiles;

/**
 * Notes which operator's token this copy's own has taken the place of. A token that the log lacks
 * may be new, or may have lain in a standby's folder or a backup while a later one was made.
 */
final class OperatorLineage {
  private static final String ANY = "any";

  private final Path file;
  private volatile String replaced;

  OperatorLineage(Path tokens) {
    this.file = tokens.resolveSibling("operator.replaces");
    this.replaced = read(file);
  }

  /** A note that is missing or damaged says nothing, and is written afresh. */
  private static String read(Path file) {
    try {
      String noted = Files.readString(file).strip();
      return noted.matches(ANY + "|[0-9a-f]{16}") ? noted : "";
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
    if (hasChanged && !isPaired) {
      note(ANY);
    } else if (replaced.isEmpty()) {
      note(own);
    }
  }

  /** This copy's token is in force, so the next one in its file replaces that. */
  void onInForce(String own) {
    note(own);
  }

  /** Nobody can tell which token a damaged file had. */
  void onUnreadable() {
    note(ANY);
  }

  /** Whether this copy's token, which the log lacks, is later than these, which it has in force. */
  boolean supersedes(Set<String> inForce) {
    return inForce.isEmpty() || replaced.equals(ANY) || inForce.contains(replaced);
  }

  private void note(String id) {
    if (!id.equals(replaced)) {
      PrivateFiles.write(file, id + "\n");
      replaced = id;
    }
  }
}
