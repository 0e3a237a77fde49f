package org.keelrow.keeper;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.keelrow.keeper.damage.Aside;
import org.keelrow.keeper.damage.Damage;
import org.keelrow.keeper.quorum.Replica;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.PlainFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a keeper does about files that it has set aside. The folder {@code mending} has a mark for
 * each node that it has not caught up for since. Until it has caught up for any, it takes back
 * files that can be read again. An operator may also put them back later.
 */
record Mending(Path data) {
  private static final Logger LOG = LoggerFactory.getLogger(Mending.class);
  private static final String MARKS = "mending";
  private static final String LOG_FILES = "log";
  private static final String RECORDS = "records";

  /** The mark that says that the files in use have confirmed nothing. */
  private static final String UNUSED = "unused";

  /** It lies among the marks and in the log of the files that they speak of. */
  private static final String TIE = "incomplete";

  /** A folder beside the marks, which names every node that the keeper has had. */
  private static final String SERVED = "served";

  /** Ends the mark of a node that is not listed. It becomes a plain mark when the node is. */
  private static final String UNLISTED = ".unlisted";

  /** Comes before the files are opened. */
  void prepare(Collection<Fingerprint> nodes) throws IOException {
    if (Files.exists(mark(TIE))
        && Stream.of(LOG_FILES, RECORDS).map(data::resolve).allMatch(Files::exists)
        && Files.notExists(data.resolve(LOG_FILES).resolve(TIE))) {
      onPutBack(nodes);
    }
    damage().setAside(neededSets(), MARKS, LOG_FILES, RECORDS);
    if (Files.notExists(data.resolve(RECORDS))) {
      unmark(TIE);
      if (Files.exists(damage().aside().folder())) {
        nodes.forEach(node -> PlainFiles.write(mark(node.toString()), new byte[0]));
        for (String node : namesIn(data.resolve(SERVED))) {
          if (Files.notExists(mark(node))) {
            PlainFiles.write(mark(node + UNLISTED), new byte[0]);
          }
        }
        PlainFiles.write(mark(UNUSED), new byte[0]);
        tieMarksToFiles();
      }
    }
    for (Optional<Path> set; (set = toTakeBack()).isPresent(); ) {
      takeBack(set.get());
    }
    tieMarksToFiles();
    beforeServing(nodes);
  }

  /** A node that has no mark needs no catching up, so the files may confirm its saves at once. */
  void beforeServing(Collection<Fingerprint> nodes) {
    try {
      for (Fingerprint node : nodes) {
        if (Files.exists(mark(node + UNLISTED))) {
          PlainFiles.write(mark(node.toString()), new byte[0]);
          tieMarksToFiles();
          unmark(node + UNLISTED);
        }
        remember(node);
      }
      if (nodes.stream().anyMatch(node -> !Files.exists(mark(node.toString())))) {
        unmark(UNUSED);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write in " + data.resolve(MARKS), e);
    }
  }

  /** So that a later start can tell if the files were exchanged, even if they never opened. */
  private void tieMarksToFiles() throws IOException {
    Path inLog = data.resolve(LOG_FILES).resolve(TIE);
    if (markedNodes(data).isEmpty()) {
      unmark(TIE);
      Files.deleteIfExists(inLog);
    } else if (Files.notExists(mark(TIE))) {
      PlainFiles.write(inLog, new byte[0]);
      PlainFiles.write(mark(TIE), new byte[0]);
    }
  }

  private void remember(Fingerprint node) {
    Path name = data.resolve(SERVED).resolve(node.toString());
    if (Files.notExists(name)) {
      PlainFiles.write(name, new byte[0]);
    }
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

  /** The latest set that had caught up for every node, and the latest that confirmed anything. */
  private List<Path> neededSets() throws IOException {
    List<Path> sets = damage().aside().sets().stream().filter(set -> !isEmptied(set)).toList();
    return Stream.concat(
            sets.stream().filter(Mending::isWhole).limit(1),
            sets.stream()
                .filter(set -> Files.notExists(set.resolve(MARKS).resolve(UNUSED)))
                .limit(1))
        .toList();
  }

  private Optional<Path> toTakeBack() throws IOException {
    return Files.exists(mark(UNUSED))
        ? damage().readableAgain().filter(set -> !isEmptied(set))
        : Optional.empty();
  }

  /** Whether a set had caught up for every node, and its files have been moved out. */
  private static boolean isEmptied(Path set) {
    return isWhole(set)
        && Stream.of(LOG_FILES, RECORDS).map(set::resolve).allMatch(Files::notExists);
  }

  private static boolean isWhole(Path set) {
    return Files.notExists(set.resolve(MARKS).resolve(TIE));
  }

  /** After a crash it goes on, since the log with its tie goes late, and the marks last. */
  private void takeBack(Path set) throws IOException {
    LOG.warn("Taking back the files in {}, which can be read again", set);
    Instant now = Instant.now();
    for (String part : List.of(RECORDS, LOG_FILES)) {
      if (Files.exists(set.resolve(part))) {
        if (Files.exists(data.resolve(part))) {
          new Aside(data, "replaced").take(now, List.of(part));
        }
        Files.move(set.resolve(part), data.resolve(part));
        PlainFiles.syncFolder(data);
      }
    }
    PlainFiles.deleteTree(data.resolve(MARKS));
    if (Files.exists(set.resolve(MARKS))) {
      Files.move(set.resolve(MARKS), data.resolve(MARKS));
    }
    PlainFiles.syncFolder(data);
    damage().aside().drop(set);
  }

  /** The old files hold all saves of a node only if no later files have caught up for it. */
  private void onPutBack(Collection<Fingerprint> nodes) throws IOException {
    LOG.warn("The files in {} have been put back", data);
    List<String> whole = new ArrayList<>(markedNodes(data));
    List<Path> sets = damage().aside().sets();
    // Files that were copied back leave no set empty, and are taken to be the latest whole ones.
    Predicate<Path> isSource =
        sets.stream().anyMatch(Mending::isEmptied) ? Mending::isEmptied : Mending::isWhole;
    for (Path later : sets.stream().takeWhile(isSource.negate()).toList()) {
      whole.retainAll(markedNodes(later));
    }
    damage().dropNote();
    unmark(UNUSED);
    unmark(TIE);
    nodes.forEach(node -> PlainFiles.write(mark(node.toString()), new byte[0]));
    for (String node : whole) {
      unmark(node);
    }
  }

  private static List<String> markedNodes(Path folder) throws IOException {
    return namesIn(folder.resolve(MARKS)).stream()
        .filter(name -> !name.equals(UNUSED) && !name.equals(TIE) && !name.endsWith(UNLISTED))
        .toList();
  }

  private static List<String> namesIn(Path folder) throws IOException {
    if (Files.notExists(folder)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(folder)) {
      return files.map(file -> file.toFile().getName()).toList();
    }
  }

  private void unmark(String name) throws IOException {
    if (Files.deleteIfExists(mark(name))) {
      PlainFiles.syncFolder(data.resolve(MARKS));
    }
  }

  void onMended(Fingerprint node) {
    try {
      Files.deleteIfExists(mark(UNUSED));
      unmark(node.toString());
      tieMarksToFiles();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write in " + data.resolve(MARKS), e);
    }
  }

  private Path mark(String name) {
    return data.resolve(MARKS).resolve(name);
  }

  private Damage damage() {
    return new Damage(data);
  }
}
