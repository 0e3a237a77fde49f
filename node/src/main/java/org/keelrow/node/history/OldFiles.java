package org.keelrow.node.history;

import com.google.common.io.MoreFiles;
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
  private static final Pattern PARTY = Pattern.compile("\\d{1,9}");
  private static final Pattern EVENTS = Pattern.compile(PARTY + "/\\d{1,18}\\.events\\.gz");
  private static final Pattern AUDIT = Pattern.compile("\\d{1,13}\\.log");

  /** An audit file is named for its first millisecond, and has room for this many batches. */
  private static final long BATCHES_A_FILE = 90_000;

  private final History history;
  private final Path archive;
  private final Path audit;
  private volatile @Nullable Path unreadable;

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
    for (Path file : files) {
      if (kind == Segment.Kind.AUDIT ? addEntries(draft, file) : addEvents(draft, file)) {
        drafted.add(file);
      } else {
        unreadable = file;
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
    Path file = unreadable;
    return file == null
        ? null
        : Problem.warning(
            Packer.INCOMPLETE, "cannot read " + file + ": put it back from a backup, and restart");
  }

  /** A file that cannot be read loses only its own events. */
  private static boolean addEvents(SegmentDraft draft, Path file) {
    try (InputStream stored = Files.newInputStream(file);
        InputStream zipped = new GZIPInputStream(stored)) {
      draft.addEvents(
          Integer.parseInt(file.getName(file.getNameCount() - 2).toString()),
          In.decode(
              zipped.readAllBytes(), in -> in.format(1).list(Integer.MAX_VALUE, Event::read)));
      return true;
    } catch (IOException | Malformed e) {
      LOG.warn("Cannot read {}: {}", file, e.toString());
      return false;
    }
  }

  /**
   * Adds nothing of a damaged file. A day's file can be larger than the heap, so it reads twice.
   */
  private boolean addEntries(SegmentDraft draft, Path file)
      throws IOException, InterruptedException {
    try {
      OldAuditFile.check(file);
    } catch (IOException e) {
      LOG.warn("Cannot read {}: {}", file, e.toString());
      return false;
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
      return true;
    }
  }
}
