package org.keelrow.deploy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.TomlFiles;

/**
 * The ledger's replicas before each replacement on one machine, by which it checks old exports. No
 * process can note them, since a replacement edits the configs of those that are down too.
 */
public record EarlierReplicas(List<List<Fingerprint>> lists) {
  public static EarlierReplicas of(Site site) {
    return Files.exists(fileOf(site))
        ? TomlFiles.read(fileOf(site), EarlierReplicas.class)
        : new EarlierReplicas(List.of());
  }

  /** Adds those that the machine knows now. */
  public static void note(Site site) {
    var _ =
        EditLock.during(
            site,
            () -> {
              List<Fingerprint> now = new LedgerSeats(site).known().seats().fingerprints();
              var all =
                  new EarlierReplicas(
                      Stream.concat(of(site).lists.stream(), Stream.of(now)).distinct().toList());
              TomlFiles.write(fileOf(site), all);
              return all;
            });
  }

  private static Path fileOf(Site site) {
    return site.folder().resolve("earlier-replicas.toml");
  }
}
