package org.keelrow.keeper;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.keelrow.keeper.damage.Damage;
import org.keelrow.keeper.disk.HeldLogs;
import org.keelrow.keeper.disk.OldFolder;
import org.keelrow.keeper.disk.Vault;
import org.keelrow.net.Fingerprint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sets a keeper's damaged files aside, so that it starts blank. Shared storage can fail reads at
 * every keeper at once, which leaves nobody to copy from. So a keeper that is still blank for a log
 * takes it back from files that can be read again.
 */
record DamagedFiles(Path data) {
  private static final Logger LOG = LoggerFactory.getLogger(DamagedFiles.class);

  /** Comes before the files are opened. After a crash it goes on. */
  void setAside() throws IOException {
    damage().setAside(List.copyOf(lastHolders().keySet()), "log", "records");
  }

  /** The sets that may hold a log. One that an earlier release set aside does not say. */
  List<Path> setsOf(Fingerprint log) {
    try {
      return damage().aside().sets().stream()
          .filter(set -> new HeldLogs(set).contains(log) || OldFolder.isOld(set))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + damage().aside().folder(), e);
    }
  }

  /** It may copy many records, so it needs a thread of its own. */
  void takeBack(Vault vault, SyncLoop loop, Set<Fingerprint> served)
      throws IOException, InterruptedException {
    for (Map.Entry<Path, List<Fingerprint>> holder : lastHolders().entrySet()) {
      Path set = holder.getKey();
      if (holder.getValue().stream().anyMatch(served::contains) && Damage.isReadableAgain(set)) {
        LOG.warn("Taking back the records in {}, which can be read again", set);
        try (Vault aside = vault.openBeside(set)) {
          for (Fingerprint log : holder.getValue()) {
            vault.takeBack(log, aside, loop::runAndSync);
          }
        } catch (IOException | UncheckedIOException e) {
          LOG.warn("Cannot take back the records in {}: {}", set, e.getMessage());
          new Damage(set).note(e);
          continue;
        }
        if (holder.getValue().containsAll(new HeldLogs(set).all())) {
          damage().aside().drop(set);
        }
      }
    }
  }

  /** The logs that the files in use lack, by the last set that held each. */
  Map<Path, List<Fingerprint>> lastHolders() throws IOException {
    Set<Fingerprint> found = new HashSet<>(new HeldLogs(data).all());
    Map<Path, List<Fingerprint>> holders = new HashMap<>();
    for (Path set : damage().aside().sets()) {
      for (Fingerprint log : new HeldLogs(set).all()) {
        if (found.add(log)) {
          holders.computeIfAbsent(set, _ -> new ArrayList<>()).add(log);
        }
      }
    }
    return holders;
  }

  private Damage damage() {
    return new Damage(data);
  }
}
