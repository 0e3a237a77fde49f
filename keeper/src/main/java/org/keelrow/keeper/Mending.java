package org.keelrow.keeper;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.keelrow.keeper.damage.Aside;
import org.keelrow.keeper.damage.Damage;
import org.keelrow.keeper.quorum.Replica;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.PlainFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a keeper does about files that it has set aside. From its first damage on, each set of files
 * has a random label. The folder {@code mending} has a mark for each node whose last saves are not
 * in the files in use, which holds the label of those that have them. So a mark goes when the
 * keeper has caught up for its node, or when those files are back, whoever has moved them.
 */
record Mending(Path data) {
  private static final Logger LOG = LoggerFactory.getLogger(Mending.class);
  private static final String MARKS = "mending";
  private static final String LOG_FILES = "log";
  private static final String RECORDS = "records";

  /** Begins a label, which is the name of an empty file in the log, so that it needs no read. */
  private static final String LABEL = "set-";

  private static final String UNLABELLED = "";

  /** It lies among the marks, and holds the label of the files that were last in use. */
  private static final String IN_USE = "in-use";

  /** A folder beside the marks, which names every node that the keeper has had. */
  private static final String SERVED = "served";

  /** Comes before the files are opened. */
  void prepare(Collection<Fingerprint> nodes) throws IOException {
    if (damage().isNoted()
        || Files.exists(data.resolve(MARKS))
        || Files.exists(damage().aside().folder())) {
      if (Stream.of(LOG_FILES, RECORDS).map(data::resolve).allMatch(Files::exists)) {
        followFiles(nodes);
      }
      damage().setAside(neededSets(), LOG_FILES, RECORDS);
      followFiles(nodes);
      Optional<Path> set = toTakeBack();
      if (set.isPresent()) {
        takeBack(set.get());
        followFiles(nodes);
      }
    }
    nodes.forEach(this::remember);
  }

  /** Tells a replica, before it is used, if it has yet to catch up. */
  void tell(Fingerprint node, Replica replica) {
    remember(node);
    if (!Files.notExists(mark(node.toString()))) {
      replica.mend(() -> onMended(node));
    }
  }

  /** Throws if a new start would take files back. */
  void stopIfReadableAgain() throws IOException {
    if (toTakeBack().isPresent()) {
      throw new IllegalStateException("stopping, to take back files that can be read again");
    }
  }

  void onMended(Fingerprint node) {
    try {
      unmark(node.toString());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write in " + data.resolve(MARKS), e);
    }
  }

  /**
   * Makes the marks true of the files that are now in the data folder. A crash may cut it short.
   */
  private void followFiles(Collection<Fingerprint> nodes) throws IOException {
    boolean isNew = Files.notExists(data.resolve(RECORDS));
    String was = labelIn(IN_USE);
    String now = isNew || labelOf(data).equals(UNLABELLED) ? relabel() : labelOf(data);
    if (!now.equals(was)) {
      if (isNew) {
        nodes.forEach(this::remember);
        markAll(was);
      } else if (!was.equals(UNLABELLED)) {
        LOG.warn("The files in {} have been put back", data);
        damage().dropNote();
        markAll(was);
      }
      PlainFiles.write(mark(IN_USE), now.getBytes(US_ASCII));
    }
    for (String node : served()) {
      if (labelIn(node).equals(now)) {
        unmark(node);
      }
    }
  }

  /** A node that has no mark has its last saves in the files that were in use until now. */
  private void markAll(String label) throws IOException {
    for (String node : served()) {
      if (!Files.exists(mark(node))) {
        PlainFiles.write(mark(node), label.getBytes(US_ASCII));
      }
    }
  }

  /** The sets that hold the last saves of some node, latest first. */
  private List<Path> neededSets() throws IOException {
    Set<String> labels = new HashSet<>();
    for (String node : served()) {
      if (Files.exists(mark(node))) {
        labels.add(labelIn(node));
      }
    }
    List<Path> needed = new ArrayList<>();
    for (Path set : damage().aside().sets()) {
      if (labels.contains(labelOf(set))) {
        needed.add(set);
      }
    }
    return needed;
  }

  /** Files are taken back only in place of ones that hold no node's last saves. */
  private Optional<Path> toTakeBack() throws IOException {
    if (served().stream().map(this::mark).allMatch(Files::exists)) {
      for (Path set : neededSets()) {
        if (!labelOf(set).equals(UNLABELLED)) {
          return Optional.of(set).filter(Damage::isReadableAgain);
        }
      }
    }
    return Optional.empty();
  }

  /** After a crash it goes on, since the log with its label goes last. */
  private void takeBack(Path set) throws IOException {
    LOG.warn("Taking back the files in {}, which can be read again", set);
    Instant now = Instant.now();
    for (String part : List.of(RECORDS, LOG_FILES)) {
      if (Files.exists(set.resolve(part))) {
        if (Files.exists(data.resolve(part))) {
          new Aside(data, "replaced/unused").take(now, List.of(part));
        }
        Files.move(set.resolve(part), data.resolve(part));
        PlainFiles.syncFolder(data);
      }
    }
    damage().aside().drop(set);
  }

  private String relabel() throws IOException {
    for (String old : labelsOf(data)) {
      Files.delete(data.resolve(LOG_FILES).resolve(old));
    }
    String label = LABEL + UUID.randomUUID();
    PlainFiles.write(data.resolve(LOG_FILES).resolve(label), new byte[0]);
    return label;
  }

  /** Files that were copied over others have two labels, and are then neither set. */
  private static String labelOf(Path set) throws IOException {
    List<String> labels = labelsOf(set);
    return labels.size() == 1 ? labels.getFirst() : UNLABELLED;
  }

  private static List<String> labelsOf(Path set) throws IOException {
    return namesIn(set.resolve(LOG_FILES)).stream().filter(name -> name.startsWith(LABEL)).toList();
  }

  private String labelIn(String mark) throws IOException {
    return Files.notExists(mark(mark))
        ? UNLABELLED
        : new String(Files.readAllBytes(mark(mark)), US_ASCII);
  }

  private void remember(Fingerprint node) {
    Path name = data.resolve(SERVED).resolve(node.toString());
    if (Files.notExists(name)) {
      PlainFiles.write(name, new byte[0]);
    }
  }

  private List<String> served() throws IOException {
    return namesIn(data.resolve(SERVED));
  }

  /** It leaves out the drafts of writes that were cut short. */
  private static List<String> namesIn(Path folder) throws IOException {
    if (Files.notExists(folder)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(folder)) {
      return files.map(file -> file.toFile().getName()).filter(n -> !n.startsWith(".")).toList();
    }
  }

  private void unmark(String name) throws IOException {
    if (Files.deleteIfExists(mark(name))) {
      PlainFiles.syncFolder(data.resolve(MARKS));
    }
  }

  private Path mark(String name) {
    return data.resolve(MARKS).resolve(name);
  }

  private Damage damage() {
    return new Damage(data);
  }
}
