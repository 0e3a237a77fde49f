package org.keelrow.node.api.access;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.keelrow.net.PrivateFiles;

/**
 * Notes which operator's tokens this copy's own has taken the place of. A token that the log lacks
 * may be new, or may have lain in a standby's folder or a backup while a later one was made. Or a
 * recovery may have taken the log back to before it.
 */
final class OperatorLineage {
  private static final String ANY = "any";
  private static final int MOST_NOTED = 100;

  private final Path file;

  /** The latest comes first, and only that may be {@link #ANY}. */
  private volatile List<String> replaced;

  OperatorLineage(Path tokens) {
    this.file = tokens.resolveSibling(Tokens.REPLACED_FILE);
    this.replaced = read(file);
  }

  /** A note that is missing or damaged says nothing, and is written afresh. */
  private static List<String> read(Path file) {
    try {
      List<String> noted = Files.readString(file).strip().lines().toList();
      return noted.stream().allMatch(id -> id.matches(ANY + "|[0-9a-f]{16}")) ? noted : List.of();
    } catch (IOException unreadable) {
      return List.of();
    }
  }

  /**
   * Comes before a new token is written. No other copy can outdate that of a node with no standby.
   *
   * @param isNew whether the folder had no token
   */
  void onBoot(String own, boolean isNew, boolean isPaired) {
    boolean hasChanged = isNew || !(replaced.isEmpty() || replaced.getFirst().equals(own));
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

  /** This copy's token is to replace whichever the log has in force. */
  void replaceAny() {
    note(ANY);
  }

  boolean hadAToken() {
    return !replaced.isEmpty();
  }

  boolean replacesAny() {
    return replaced.contains(ANY);
  }

  /** Whether this copy's token, which the log lacks, is later than these, which it has in force. */
  boolean supersedes(Set<String> inForce) {
    return inForce.isEmpty() || replacesAny() || replaced.stream().anyMatch(inForce::contains);
  }

  private void note(String id) {
    if (replaced.indexOf(id) != 0) {
      Stream<String> earlier = replaced.stream().filter(one -> !one.equals(ANY));
      List<String> all = Stream.concat(Stream.of(id), earlier).limit(MOST_NOTED).toList();
      PrivateFiles.write(file, String.join("\n", all) + "\n");
      replaced = all;
    }
  }
}
