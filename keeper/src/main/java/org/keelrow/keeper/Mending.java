package org.keelrow.keeper;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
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
 * files that can be read again.
 */
record Mending(Path data) {
  private static final Logger LOG = LoggerFactory.getLogger(Mending.class);
  private static final String MARKS = "mending";
  private static final String LOG_FILES = "log";
  private static final String RECORDS = "records";

  /** The mark that says that the files in use have confirmed nothing. */
  private static final String UNUSED = "unused";

  /** Comes before the files are opened. */
  void prepare(Collection<Fingerprint> nodes) throws IOException {
    damage().setAside(MARKS, LOG_FILES, RECORDS);
    if (Files.notExists(data.resolve(RECORDS)) && Files.exists(damage().aside().folder())) {
      nodes.forEach(node -> PlainFiles.write(mark(node.toString()), new byte[0]));
      PlainFiles.write(mark(UNUSED), new byte[0]);
    }
    for (Optional<Path> set; (set = toTakeBack()).isPresent(); ) {
      takeBack(set.get());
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

  private void onMended(Fingerprint node) {
    try {
      Files.deleteIfExists(mark(UNUSED));
      if (Files.deleteIfExists(mark(node.toString()))) {
        PlainFiles.syncFolder(data.resolve(MARKS));
      }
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
