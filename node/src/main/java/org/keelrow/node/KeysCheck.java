package org.keelrow.node;

import static java.nio.file.Files.readAttributes;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.net.ConfigException;
import org.keelrow.net.EncryptedText;
import org.keelrow.net.Problem;

/**
 * Finds out whether the node could read its keys at its next start, which will have this process's
 * environment. Decrypting them is slow, so it is done only when a file has changed.
 */
final class KeysCheck {
  private record Verdict(List<Object> stamps, @Nullable Problem problem) {}

  private final Host host;
  private final Path keys;
  private volatile Verdict last = new Verdict(List.of(), null);

  KeysCheck(Host host) {
    this.host = host;
    this.keys = host.config().nodeSettings().keys();
  }

  /** One thread at a time calls it, about once a second. */
  void turn() {
    List<Object> stamps = stamps();
    if (!stamps.equals(last.stamps)) {
      try {
        PartyKeys stored = PartyKeys.read(keys);
        var _ = stored.logKey();
        boolean hasAll =
            host.accounts().stream()
                .map(account -> requireNonNull(host.directory().listing(account)).key())
                .allMatch(stored.signers()::containsKey);
        last = new Verdict(stamps, hasAll ? null : Problem.KEY_GONE);
      } catch (ConfigException e) {
        last = new Verdict(stamps, Problem.cannotStart(e));
      }
    }
  }

  @Nullable Problem problem() {
    Verdict known = last;
    return known.stamps.equals(stamps())
        ? known.problem
        : Problem.waitingFor(Problem.CANNOT_START, "a check of its changed keys file");
  }

  private List<Object> stamps() {
    return Stream.of(keys, EncryptedText.passphraseFile())
        .filter(Objects::nonNull)
        .map(KeysCheck::stamp)
        .toList();
  }

  private static Object stamp(Path file) {
    try {
      return readAttributes(file, "unix:ino,ctime,size,mode");
    } catch (IOException e) {
      return e.toString();
    }
  }
}
