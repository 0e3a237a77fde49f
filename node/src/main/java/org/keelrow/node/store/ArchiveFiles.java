package org.keelrow.node.store;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Predicate;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.keelrow.net.NumberedFiles;
import org.keelrow.net.PrivateFiles;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.store.Archive;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An archive in a folder for each account. Each file has a run of events, is named for the last of
 * them, and never changes, so copying the folder at any moment is a backup.
 */
public final class ArchiveFiles implements Archive {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveFiles.class);
  private static final int FORMAT = 1;
  private static final String SUFFIX = ".events.gz";

  private final Path folder;
  private final Map<Integer, NavigableSet<Long>> ends = new ConcurrentHashMap<>();
  private final NavigableSet<Path> unreadable = new ConcurrentSkipListSet<>();

  public ArchiveFiles(Path folder) {
    this.folder = folder;
  }

  /** Adds the account's next events, and returns once they are on the disk. */
  public void add(int account, List<Event> events) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (OutputStream zipped = new GZIPOutputStream(bytes)) {
      zipped.write(new Out().u8(FORMAT).list(events).toBytes());
    }
    long last = events.getLast().number();
    PrivateFiles.write(filesOf(account).path(last), bytes.toByteArray());
    endsOf(account).add(last);
  }

  @Override
  public long through(int account) {
    NavigableSet<Long> files = endsOf(account);
    return files.isEmpty() ? 0 : files.last();
  }

  @Override
  public boolean read(int account, long after, Predicate<Event> visitor) {
    long seen = after; // Runs overlap if a node once archived without seeing its earlier files.
    for (long last : endsOf(account).tailSet(after, false)) {
      for (Event event : events(filesOf(account).path(last))) {
        if (event.number() > seen && !visitor.test(event)) {
          return false;
        }
        seen = Math.max(seen, event.number());
      }
    }
    return true;
  }

  /** The files that could not be read when they were last tried. */
  public List<Path> unreadable() {
    return List.copyOf(unreadable);
  }

  /** A file that cannot be read has none, so that its events count as lost and no others do. */
  private List<Event> events(Path file) {
    try (InputStream stored = Files.newInputStream(file);
        InputStream zipped = new GZIPInputStream(stored)) {
      List<Event> events =
          In.decode(
              zipped.readAllBytes(), in -> in.format(FORMAT).list(Integer.MAX_VALUE, Event::read));
      unreadable.remove(file);
      return events;
    } catch (IOException | Malformed e) {
      if (unreadable.add(file)) {
        LOG.warn("Cannot read the archive's {}: {}", file, e.toString());
      }
      return List.of();
    }
  }

  private NumberedFiles filesOf(int account) {
    return new NumberedFiles(folder.resolve(Integer.toString(account)), 15, SUFFIX);
  }

  private NavigableSet<Long> endsOf(int account) {
    return ends.computeIfAbsent(account, this::list);
  }

  private NavigableSet<Long> list(int account) {
    NavigableSet<Long> found = new ConcurrentSkipListSet<>();
    Path own = filesOf(account).folder();
    if (Files.exists(own)) {
      try {
        found.addAll(filesOf(account).list());
      } catch (IOException e) {
        throw new UncheckedIOException("cannot list the archive's " + own, e);
      }
    }
    return found;
  }
}
