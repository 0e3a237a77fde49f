package org.keelrow.keeper;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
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

  /** It lies among the marks and among the records that they speak of. */
  private static final String TIE = "incomplete";

  /** Comes before the files are opened. */
  void prepare(Collection<Fingerprint> nodes) throws IOException {
    damage().setAside(MARKS, LOG_FILES, RECORDS);
    if (Files.notExists(data.resolve(RECORDS))) {
      unmark(TIE);
      if (Files.exists(damage().aside().folder())) {
        nodes.forEach(node -> PlainFiles.write(mark(node.toString()), new byte[0]));
        PlainFiles.write(mark(UNUSED), new byte[0]);
      }
    }
    for (Optional<Path> set; (set = toTakeBack()).isPresent(); ) {
      takeBack(set.get());
    }
    if (Files.exists(mark(TIE)) && Files.notExists(data.resolve(RECORDS).resolve(TIE))) {
      onPutBack(nodes);
    }
  }

  /** Comes after the files are opened, so that a later start can tell if they were exchanged. */
  void tieMarksToFiles() throws IOException {
    Path inRecords = data.resolve(RECORDS).resolve(TIE);
    if (markedNodes().isEmpty()) {
      unmark(TIE);
      Files.deleteIfExists(inRecords);
    } else if (Files.notExists(mark(TIE))) {
      PlainFiles.write(inRecords, new byte[0]);
      PlainFiles.write(mark(TIE), new byte[0]);
    }
  }

  /** Tells a replica, before it is used, if it has yet to catch up. */
  void tell(Fingerprint node, Replica replica) {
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

  private Optional<Path> toTakeBack() throws IOException {
    return Files.exists(mark(UNUSED)) ? damage().readableAgain() : Optional.empty();
  }

  /** After a crash it goes on, since the marks go last. */
  private void takeBack(Path set) throws IOException {
    LOG.warn("Taking back the files in {}, which can be read again", set);
    Instant now = Instant.now();
    for (String part : List.of(LOG_FILES, RECORDS)) {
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

  /** The old files hold all saves of the marked nodes, but the others may have saved since. */
  private void onPutBack(Collection<Fingerprint> nodes) throws IOException {
    LOG.warn("The files in {} have been put back", data);
    List<String> whole = markedNodes();
    unmark(UNUSED);
    unmark(TIE);
    nodes.forEach(node -> PlainFiles.write(mark(node.toString()), new byte[0]));
    for (String node : whole) {
      unmark(node);
    }
  }

  private List<String> markedNodes() throws IOException {
    if (Files.notExists(data.resolve(MARKS))) {
      return List.of();
    }
    try (Stream<Path> marks = Files.list(data.resolve(MARKS))) {
      return marks
          .map(mark -> mark.toFile().getName())
          .filter(name -> !name.equals(UNUSED) && !name.equals(TIE))
          .toList();
    }
  }

  private void unmark(String name) throws IOException {
    if (Files.deleteIfExists(mark(name))) {
      PlainFiles.syncFolder(data.resolve(MARKS));
    }
  }

  private void onMended(Fingerprint node) {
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
