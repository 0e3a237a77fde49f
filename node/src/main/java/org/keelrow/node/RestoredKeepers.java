package org.keelrow.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.keelrow.keeper.admission.LatestList;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.keeper.seal.Signatures;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Identity;
import org.keelrow.net.KeeperCount;
import org.keelrow.net.PlainFiles;
import org.keelrow.net.Problem;
import org.keelrow.net.Problems;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.TomlFiles;
import org.keelrow.net.Transport;

/**
 * Brings the keepers in a restored config up to date. A node takes that list for its owner's wish,
 * and would move its log back to keepers that it has left, so it does not start on a backup's.
 */
public record RestoredKeepers(Path configFile) {
  private static final Duration PAUSE = Duration.ofSeconds(1);

  /**
   * Writes the latest list that can be found, and leaves a note if there may be a later one.
   * Returns the latest epoch that it saw.
   */
  public long follow(ProcessConfig config, List<Identity> logKeys)
      throws IOException, InterruptedException {
    LatestList found;
    try (var transport = new Transport(Identity.read(config.identity()), config.proxy(), 1)) {
      found = LatestList.find(transport, new LogKey(logKeys, Signatures.ECDSA), config.keepers());
    }
    if (!ProcessConfig.read(configFile).keepers().equals(config.keepers())) {
      return found.epoch();
    }
    List<Endpoint> now =
        KeeperCount.isAllowed(found.keepers()) ? found.keepers() : config.keepers();
    if (!now.equals(config.keepers()) || Files.notExists(noteOf(config))) {
      // Both, so that a crash between the two writes does not look like the owner's choice.
      PlainFiles.write(
          noteOf(config), (lineOf(config.keepers()) + "\n" + lineOf(now)).getBytes(UTF_8));
      TomlFiles.change(configFile, Map.of("keepers", config.keepers()), Map.of("keepers", now));
    }
    if (found.isConfirmed()) {
      Files.delete(noteOf(config));
    }
    return found.epoch();
  }

  /** Returns once the list is confirmed, or its owner has chosen other keepers or has recovered. */
  void await(ProcessConfig booted, Problems problems, Permissions operators)
      throws IOException, InterruptedException {
    ProcessConfig config = booted;
    if (!isUnconfirmed(config)) {
      return;
    }
    List<Identity> logKeys =
        PartyKeys.read(config.nodeSettings().keys()).logKeysUnder(Identity.read(config.identity()));
    Problem waiting =
        Problem.waitingFor(
            "keeper_list",
            "the keepers of its backup to say where its log is. If it has left them all, name today's"
                + " with keelrow keeper use. If half of today's are gone for good, run keelrow recover");
    problems.raise(waiting);
    for (;
        isUnconfirmed(config) && !operators.consent().isHeld();
        config = ProcessConfig.read(configFile)) {
      follow(config, logKeys);
      Thread.sleep(PAUSE);
    }
    problems.clear(waiting.cause());
  }

  private static boolean isUnconfirmed(ProcessConfig config) {
    return Files.exists(noteOf(config))
        && PlainFiles.read(noteOf(config)).lines().anyMatch(lineOf(config.keepers())::equals)
        && new NodeData(config.data()).lastSave() == null;
  }

  private static String lineOf(List<Endpoint> keepers) {
    return keepers.stream()
        .map(card -> card.fingerprint().toString())
        .sorted()
        .collect(joining(","));
  }

  private static Path noteOf(ProcessConfig config) {
    return config.data().resolve("unconfirmed-keepers");
  }
}
