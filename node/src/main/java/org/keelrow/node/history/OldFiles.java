package org.keelrow.node.history;

import com.google.common.io.MoreFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.AuditEntry;
import org.keelrow.keeper.history.Segment;
import org.keelrow.net.Problem;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.Warnings;
import org.keelrow.node.AuditTrail;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.command.Event;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns the archive and the audit files of release 0.6 and earlier into segments. A file is renamed
 * once a listed segment holds it. If that is cut short it is packed again, and readers skip
 * repeats.
 */
final class OldFiles {
  private static final Logger LOG = LoggerFactory.getLogger(OldFiles.class);
  private static final Warnings WARNINGS = new Warnings(LOG);
  private static final Pattern PARTY = Pattern.compile("\\d{1,9}");
  private static final Pattern EVENTS = Pattern.compile(PARTY + "/\\d{1,18}\\.events\\.gz");
  private static final Pattern AUDIT = Pattern.compile("\\d{1,13}\\.log");

  /** An audit file is named for its first millisecond, and has room for this many batches. */
  private static final long BATCHES_A_FILE = 90_000;

  private enum Read {
    ADDED,
    DAMAGED,
    FAILED
  }

  private final History history;
  private final Path archive;
  private final Path audit;
  private volatile @Nullable Path unreadable;

  /** A file of events that may be sound. Until it is read, no gap counts as a loss. */
  private volatile @Nullable Path awaited;

  OldFiles(ProcessConfig config, History history) {
    this(
        Objects.requireNonNullElse(
            config.nodeSettings().archive(), config.data().resolveSibling("archive")),
        config.nodeSettings().tokens().resolveSibling("audit"),
        history);
  }

  /** Reads that may need the files wait from now on. */
  OldFiles(Path archive, Path audit, History history) {
    this.history = history;
    this.archive = archive;
    this.audit = audit;
    if (Files.exists(archive)) {
      history.segments.unconverted.add(Segment.Kind.EVENTS);
    }
    if (Files.exists(audit)) {
      history.segments.unconverted.add(Segment.Kind.AUDIT);
    }
  }

  void convert() throws IOException, InterruptedException {
    convert(Segment.Kind.AUDIT, audit, AUDIT);
    convert(Segment.Kind.EVENTS, archive, EVENTS);
  }

  private void convert(Segment.Kind kind, Path folder, Pattern names)
      throws IOException, InterruptedException {
    if (!history.segments.unconverted.contains(kind)) {
      return;
    }
    List<Path> files =
        list(folder).stream()
            .filter(file -> names.matcher(folder.relativize(file).toString()).matches())
            .sorted()
            .toList();
    var draft = new SegmentDraft(kind);
    List<Path> drafted = new ArrayList<>();
    Path toRetry = null;
    for (Path file : files) {
      Read read = kind == Segment.Kind.AUDIT ? addEntries(draft, file) : addEvents(draft, file);
      switch (read) {
        case ADDED -> drafted.add(file);
        case DAMAGED -> unreadable = file;
        case FAILED -> toRetry = file;
      }
      if (draft.isFull() || file.equals(files.getLast())) {
        history.add(draft);
        for (Path done : drafted) {
          Files.move(
              done,
              done.resolveSibling(done.getFileName() + ".converted"),
              StandardCopyOption.REPLACE_EXISTING);
        }
        drafted.clear();
      }
    }
    awaited = toRetry;
    if (toRetry != null) {
      return;
    }
    history.segments.unconverted.remove(kind);
    if (!files.isEmpty()) {
      LOG.info("The keepers now hold what was in the files of {} that end in .converted", folder);
    }
  }

  /** It enters only the parties' folders, since a volume may have others that it cannot read. */
  private static List<Path> list(Path folder) throws IOException {
    List<Path> files = new ArrayList<>();
    for (Path each : MoreFiles.listFiles(folder)) {
      boolean isOfParty = PARTY.matcher(String.valueOf(each.getFileName())).matches();
      files.addAll(
          isOfParty && Files.isDirectory(each) ? MoreFiles.listFiles(each) : List.of(each));
    }
    return files;
  }

  @Nullable Problem problem() {
    if (awaited instanceof Path unread) {
      return Problem.warning(
          Packer.INCOMPLETE,
          "has yet to read "
              + unread
              + ": make it readable, or move it away to give up its events");
    }
    Path file = unreadable;
    return file == null
        ? null
        : Problem.warning(
            Packer.INCOMPLETE, "cannot read " + file + ": put it back from a backup, and restart");
  }

  /** A damaged file loses only its own events. */
  private static Read addEvents(SegmentDraft draft, Path file) {
    byte[] stored;
    try {
      stored = Files.readAllBytes(file);
    } catch (IOException e) {
      WARNINGS.warn("Cannot read {}, and will try again: {}", file, e.toString());
      return Read.FAILED;
    }
    try (InputStream zipped = new GZIPInputStream(new ByteArrayInputStream(stored))) {
      draft.addEvents(
          Integer.parseInt(file.getName(file.getNameCount() - 2).toString()),
          In.decode(
              zipped.readAllBytes(), in -> in.format(1).list(Integer.MAX_VALUE, Event::read)));
      return Read.ADDED;
    } catch (IOException | Malformed e) {
      LOG.warn("Cannot read {}: {}", file, e.toString());
      return Read.DAMAGED;
    }
  }

  /**
   * Adds nothing of a damaged file. A day's file can be larger than the heap, so it reads twice.
   */
  private Read addEntries(SegmentDraft draft, Path file) throws IOException, InterruptedException {
    try {
      OldAuditFile.check(file);
    } catch (IOException e) {
      LOG.warn("Cannot read {}: {}", file, e.toString());
      return Read.DAMAGED;
    }
    long number =
        BATCHES_A_FILE * Long.parseLong(file.getFileName().toString().replace(".log", ""));
    try (var in = new OldAuditFile(file)) {
      for (AuditEntry next = in.next(); next != null; number++) {
        List<AuditEntry> entries = new ArrayList<>();
        for (long bytes = 0; next != null && bytes < SavedTrail.BATCH_BYTES; next = in.next()) {
          entries.add(next);
          bytes += next.getSerializedSize();
        }
        if (draft.isFull()) {
          history.add(draft);
        }
        SavedTrail.addRun(draft, List.of(new AuditTrail.Batch(number, entries)));
      }
      return Read.ADDED;
    }
  }
}
