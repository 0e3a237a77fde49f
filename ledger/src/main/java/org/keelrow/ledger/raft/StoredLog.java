package org.keelrow.ledger.raft;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.apache.ratis.statemachine.impl.SimpleStateMachineStorage.SNAPSHOT_REGEX;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.MD5FileUtil;
import org.keelrow.net.PlainFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ratis's files for one log. Ratis opens them with gaps and with unreadable snapshots, and then
 * runs without being able to apply anything, so they are checked here first.
 */
record StoredLog(Path storage) {
  static final String SNAPSHOTS = "sm";

  private static final Logger LOG = LoggerFactory.getLogger(StoredLog.class);
  private static final Pattern SEGMENT = Pattern.compile("log_(?:inprogress_)?(\\d+)(?:-(\\d+))?");
  private static final long OPEN = Long.MAX_VALUE;

  /** Far more elections than are held in a row with no entry. */
  private static final long TERMS_TO_SKIP = 1000;

  /** Something is missing or changed that the replica may have acknowledged. */
  static class Damage extends Exception {
    Damage(String what) {
      super(what);
    }
  }

  /** The damage is in a file that Ratis still writes, so that no snapshot replaces it. */
  static final class DamageInUse extends Damage {
    DamageInUse(String what) {
      super(what);
    }
  }

  private record Segment(Path file, long start, long end) {
    /** The open file is read up to a torn entry. */
    SegmentFile read(Reads reads) throws Damage {
      SegmentFile whole;
      try {
        whole = SegmentFile.read(file, reads);
      } catch (IOException e) {
        String what = file + " cannot be read (" + e.getMessage() + ")";
        throw end == OPEN ? new DamageInUse(what) : new Damage(what);
      }
      if (end != OPEN && whole.entries().size() != end - start + 1) {
        throw new Damage(file + " is whole only for " + whole.entries().size() + " entries");
      }
      if (!whole.entries().isEmpty() && whole.entries().getFirst().getIndex() != start) {
        throw new Damage(file + " holds other entries than its name says");
      }
      return whole;
    }
  }

  /**
   * Checks that a snapshot and the log after it hold all that the replica had, and deletes what
   * they make needless. If it throws, it has changed nothing.
   */
  void prepare() throws IOException, Damage {
    List<Segment> segments = segments();
    List<Path> snapshots = snapshots();
    List<String> notes = new ArrayList<>();
    List<Path> needless = new ArrayList<>(list(storage.resolve(SNAPSHOTS)));
    Map<Path, Integer> wholeBytes = new HashMap<>();
    TermIndex base = TermIndex.valueOf(0, -1);
    for (Path snapshot : snapshots) {
      try {
        SnapshotFile.verify(snapshot, Reads.CACHED);
        base = position(snapshot);
        needless.removeAll(List.of(snapshot, checksumOf(snapshot)));
        break;
      } catch (IOException e) {
        notes.add(String.valueOf(e.getMessage()));
      }
    }
    TermIndex last = follow(Reads.CACHED, base, segments, wholeBytes, needless, notes);
    long reach = last.getIndex();
    long had = LastAgreed.read(storage).index();
    had = snapshots.isEmpty() ? had : Math.max(had, position(snapshots.getFirst()).getIndex());
    if (reach < had) {
      notes.add(endsEarly(reach, had));
      throw new Damage(String.join("; ", notes));
    }
    if (reach >= 0) {
      mendTermAndVote(last);
    } else if (!segments.isEmpty() || Files.exists(current("raft-meta"))) {
      checkTermAndVote();
    }
    notes.forEach(note -> LOG.warn("{}, but the other files hold the same", note));
    // The list of replicas has no checksum there, and Membership keeps its own.
    needless.add(current("raft-meta.conf"));
    for (Path file : needless) {
      Files.deleteIfExists(file);
    }
    // Ratis is told to cut nothing, lest it take a read that fails for a torn entry.
    for (Map.Entry<Path, Integer> open : wholeBytes.entrySet()) {
      try (var file = FileChannel.open(open.getKey(), StandardOpenOption.WRITE)) {
        file.truncate(open.getValue());
      }
    }
  }

  /** Whether it has no entry and no snapshot. */
  boolean isEmpty() throws IOException {
    return segments().isEmpty() && snapshots().isEmpty();
  }

  /**
   * Returns the last entry that the segments reach from a snapshot.
   *
   * @param wholeBytes gets the length of the open file without any torn end
   */
  private static TermIndex follow(
      Reads reads,
      TermIndex base,
      List<Segment> segments,
      Map<Path, Integer> wholeBytes,
      List<Path> needless,
      List<String> notes)
      throws Damage {
    TermIndex last = base;
    boolean superseded = false;
    for (Segment segment : segments) {
      long reach = last.getIndex();
      if (superseded || segment.end <= base.getIndex()) {
        needless.add(segment.file);
        continue;
      }
      if (segment.start > reach + 1 || (segment.start <= reach && reach > base.getIndex())) {
        notes.add(segment.file + " does not follow from entry " + reach);
        throw new Damage(String.join("; ", notes));
      }
      SegmentFile whole = segment.read(reads);
      List<TermIndex> entries = whole.entries();
      // A snapshot from the leader may go beyond this log, or overrule its end.
      superseded = segment.start <= base.getIndex() && !entries.contains(base);
      if (superseded || entries.isEmpty()) {
        needless.add(segment.file);
      } else {
        last = TermIndex.valueOf(entries.getLast().getTerm(), segment.start + entries.size() - 1);
        if (segment.end == OPEN) {
          wholeBytes.put(segment.file, whole.bytes());
        }
      }
    }
    return last;
  }

  /**
   * Checks that a running replica could start from its files. A file that is moved meanwhile looks
   * like damage too.
   *
   * @param had an entry that is synced and committed
   */
  void scrub(long had) throws IOException, Damage {
    List<Path> snapshots = snapshots();
    TermIndex base = TermIndex.valueOf(0, -1);
    if (!snapshots.isEmpty()) {
      try {
        SnapshotFile.verify(snapshots.getFirst(), Reads.FROM_DISK);
        compareWithCache(checksumOf(snapshots.getFirst()));
      } catch (IOException e) {
        throw new Damage(String.valueOf(e.getMessage()));
      }
      base = position(snapshots.getFirst());
    }
    long enough = Math.max(had, base.getIndex());
    List<Segment> written = segments().stream().filter(file -> file.start <= enough).toList();
    long reach =
        follow(
                Reads.FROM_DISK,
                base,
                written,
                new HashMap<>(),
                new ArrayList<>(),
                new ArrayList<>())
            .getIndex();
    if (reach < had) {
      boolean inOpenFile =
          had > closedUpTo() || segments().stream().anyMatch(file -> file.end == OPEN);
      throw inOpenFile ? new DamageInUse(endsEarly(reach, had)) : new Damage(endsEarly(reach, had));
    }
    checkTermAndVote();
    try {
      compareWithCache(current("raft-meta"));
    } catch (IOException e) {
      throw new DamageInUse(String.valueOf(e.getMessage()));
    }
  }

  /**
   * Ratis stops if a new term finds no open file to close, so one that is gone is made again,
   * empty.
   *
   * @param first the first entry of the log
   */
  void provideOpenFile(long first) throws IOException {
    if (segments().stream().noneMatch(file -> file.end == OPEN)) {
      Files.createFile(current("log_inprogress_" + Math.max(first, closedUpTo() + 1)));
    }
  }

  private long closedUpTo() throws IOException {
    return segments().stream().mapToLong(Segment::end).filter(end -> end != OPEN).max().orElse(-1);
  }

  /** For a small file whose cached bytes have passed their check. */
  private static void compareWithCache(Path file) throws IOException {
    if (!Arrays.equals(Reads.FROM_DISK.all(file), Reads.CACHED.all(file))) {
      throw new IOException(file + " has changed on the disk");
    }
  }

  private String endsEarly(long reach, long had) {
    return "the log in " + storage + " ends at entry " + reach + ", though it had " + had;
  }

  void deleteSnapshotsBefore(long index) throws IOException {
    for (Path snapshot : snapshots()) {
      if (position(snapshot).getIndex() < index) {
        Files.deleteIfExists(snapshot);
        Files.deleteIfExists(checksumOf(snapshot));
      }
    }
  }

  /**
   * Ratis empties that file if the disk is full when a term begins. No entry is lost with it, and
   * every start distrusts it, so the replica goes on in a term in which it has not voted.
   */
  private void mendTermAndVote(TermIndex last) {
    try {
      checkTermAndVote();
    } catch (Damage lost) {
      LOG.warn("{}, so it is written again", lost.getMessage());
      // A second loss may come before any entry does. The clock outruns the elections in between.
      long term = Math.max(last.getTerm() + TERMS_TO_SKIP, System.currentTimeMillis());
      String fresh = "term=" + term + "\nvotedFor=\n";
      PlainFiles.write(current("raft-meta"), fresh.getBytes(US_ASCII));
    }
  }

  /** A wrong number there does no harm, since every start distrusts it. */
  private void checkTermAndVote() throws Damage {
    Path file = current("raft-meta");
    try (var reader = Files.newBufferedReader(file)) {
      var saved = new Properties();
      saved.load(reader);
      Objects.checkIndex(Long.parseLong(saved.getProperty("term")), Long.MAX_VALUE);
      Objects.requireNonNull(saved.getProperty("votedFor"), "no vote");
    } catch (IOException | RuntimeException e) {
      throw new DamageInUse(file + " cannot be read (" + e + ")");
    }
  }

  /** Oldest first. */
  private List<Segment> segments() throws IOException {
    List<Segment> segments = new ArrayList<>();
    for (Path file : list(storage.resolve("current"))) {
      Matcher name = SEGMENT.matcher(file.toFile().getName());
      if (name.matches()) {
        long end = name.group(2) == null ? OPEN : Long.parseLong(name.group(2));
        segments.add(new Segment(file, Long.parseLong(name.group(1)), end));
      }
    }
    segments.sort(Comparator.comparingLong(Segment::start));
    return segments;
  }

  /** Newest first. */
  private List<Path> snapshots() throws IOException {
    return list(storage.resolve(SNAPSHOTS)).stream()
        .filter(file -> SNAPSHOT_REGEX.matcher(file.toFile().getName()).matches())
        .sorted(Comparator.comparingLong(file -> -position(file).getIndex()))
        .toList();
  }

  private Path current(String name) {
    return storage.resolve("current").resolve(name);
  }

  private static TermIndex position(Path snapshot) {
    return SimpleStateMachineStorage.getTermIndexFromSnapshotFile(snapshot.toFile());
  }

  private static Path checksumOf(Path snapshot) {
    return MD5FileUtil.getDigestFileForFile(snapshot.toFile()).toPath();
  }

  static List<Path> list(Path folder) throws IOException {
    if (!Files.exists(folder)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(folder)) {
      return files.toList();
    }
  }
}
