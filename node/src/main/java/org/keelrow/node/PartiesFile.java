package org.keelrow.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.keelrow.net.ConfigException;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Identity;
import org.keelrow.net.PlainFiles;
import org.keelrow.net.Warnings;
import org.keelrow.protocol.chain.Status;
import org.slf4j.LoggerFactory;

/**
 * Keeps the list by which the command line on this machine finds the node of a party, and against
 * which a backup checks its keys. So a party that has lost its key stays on it.
 */
final class PartiesFile {
  private static final Warnings WARNINGS = new Warnings(LoggerFactory.getLogger(PartiesFile.class));

  private final Host host;
  private final Fingerprint self;
  private final int keys;
  private final Path file;
  private int listed;

  /**
   * @param keys how many the node was given
   */
  PartiesFile(Host host, int keys) {
    this.self = Identity.read(host.config().identity()).fingerprint();
    this.host = host;
    this.keys = keys;
    this.file = host.config().nodeSettings().tokens().resolveSibling("parties.txt");
  }

  /** One thread at a time calls it. A node gains parties while it runs, and never loses one. */
  void update() {
    if (host.accounts().size() == listed && Files.exists(file)) {
      return;
    }
    List<String> hosted = host.accounts().stream().sorted().map(this::name).toList();
    try {
      List<String> before = Files.exists(file) ? PlainFiles.read(file).lines().toList() : List.of();
      // While a key waits for the ledger, another name may be its own.
      Set<String> names = new LinkedHashSet<>(before);
      names.removeIf(name -> hosted.size() >= keys && !isListedHere(name));
      names.addAll(hosted);
      if (!names.equals(Set.copyOf(before))) {
        PlainFiles.write(file, (String.join("\n", names) + "\n").getBytes(UTF_8));
      }
      listed = hosted.size();
    } catch (ConfigException | UncheckedIOException e) {
      WARNINGS.warn("Commands may not find this node's parties by name: {}", e.getMessage());
    }
  }

  private boolean isListedHere(String name) {
    return host.directory().accountNamed(name) instanceof Integer account
        && host.directory().listing(account) instanceof Status.Listing listing
        && LedgerFeed.isFor(self, listing.profile());
  }

  private String name(int account) {
    return requireNonNull(host.directory().listing(account)).profile().name();
  }
}
