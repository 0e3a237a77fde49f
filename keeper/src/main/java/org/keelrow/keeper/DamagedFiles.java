package org.keelrow.keeper;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.keelrow.keeper.damage.Aside;
import org.keelrow.keeper.damage.Damage;
import org.keelrow.keeper.disk.HeldLogs;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.PlainFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sets a keeper's damaged files aside, so that it starts blank. Shared storage can fail reads at
 * every keeper at once, which leaves nobody to copy from. So a keeper that is still blank for all
 * its nodes returns to files that can be read again.
 */
record DamagedFiles(Path data) {
  private static final Logger LOG = LoggerFactory.getLogger(DamagedFiles.class);

  /** The records move last, since they say which logs a set holds. */
  private static final List<String> PARTS = List.of("log", "records");

  /** Comes before the files are opened. After a crash it goes on. */
  void sortOut() throws IOException {
    damage().setAside(neededSets(), PARTS.toArray(String[]::new));
    Optional<Path> set = readableAgain();
    if (set.isPresent()) {
      takeBack(set.get());
    }
  }

  /** Throws if a new start would take files back. */
  void stopIfReadableAgain() throws IOException {
    if (readableAgain().isPresent()) {
      throw new IllegalStateException("stopping, to take back files that can be read again");
    }
  }

  boolean areAside() {
    return Files.exists(damage().aside().folder());
  }

  /** For each log that the files in use lack, the last set that held it. The latest comes first. */
  private List<Path> neededSets() throws IOException {
    Set<Fingerprint> held = new HashSet<>(new HeldLogs(data).all());
    List<Path> needed = new ArrayList<>();
    for (Path set : damage().aside().sets()) {
      if (held.addAll(new HeldLogs(set).all())) {
        needed.add(set);
      }
    }
    return needed;
  }

  private Optional<Path> readableAgain() throws IOException {
    return new HeldLogs(data).all().isEmpty()
        ? neededSets().stream().findFirst().filter(Damage::isReadableAgain)
        : Optional.empty();
  }

  private void takeBack(Path set) throws IOException {
    LOG.warn("Taking back the files in {}, which can be read again", set);
    List<String> left = PARTS.stream().filter(part -> Files.exists(set.resolve(part))).toList();
    new Aside(data, "replaced/unused").take(Instant.now(), left);
    for (String part : left) {
      Files.move(set.resolve(part), data.resolve(part));
      PlainFiles.syncFolder(data);
    }
    damage().aside().drop(set);
  }

  private Damage damage() {
    return new Damage(data);
  }
}
