package org.keelrow.node.api.access;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.io.CountingInputStream;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.AuditEntry;
import org.keelrow.net.ConfigException;
import org.keelrow.net.PlainFiles;
import org.keelrow.net.PrivateFiles;
import org.keelrow.node.api.common.Inputs;

/**
 * The audit trail's files. Each start and each day begins a new one, named for its time, so a crash
 * can tear only a file's last entry. Adding never waits for the disk.
 */
public final class AuditLog {
  private static final byte[] HEADER = "keelrow-audit 1\n".getBytes(US_ASCII);
  private static final long DAY_MS = Duration.ofDays(1).toMillis();
  private static final int MOST_UNWRITTEN_BYTES = 8 << 20;

  /** An entry, and the place from which a scan would give it again. */
  record Found(AuditEntry entry, String place) {}

  private final Path folder;
  private final long startedMs = System.currentTimeMillis();
  private final Object disk = new Object();
  private ByteArrayOutputStream unwritten = new ByteArrayOutputStream();
  private long dropped;
  private @Nullable Path file;
  private long begunMs;
  private long synced;
  private boolean failed;

  public AuditLog(Path folder) {
    this.folder = folder;
  }

  /** If the disk is far behind, the entry is lost and counted, since the operator must go on. */
  synchronized void add(AuditEntry entry) {
    if (unwritten.size() > MOST_UNWRITTEN_BYTES) {
      dropped++;
      return;
    }
    try {
      entry.writeDelimitedTo(unwritten);
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  synchronized boolean isBehind() {
    return unwritten.size() > MOST_UNWRITTEN_BYTES / 4;
  }

  /** Returns how many entries were lost since it was last asked. */
  synchronized long takeDropped() {
    long lost = dropped;
    dropped = 0;
    return lost;
  }

  /**
   * Blocks until what was added is on the disk. After a failure it is written again in the same
   * place, since some of it may have got there.
   */
  void sync() throws IOException {
    synchronized (disk) {
      byte[] bytes = peek();
      if (bytes.length == 0) {
        return;
      }
      Path current = currentFile();
      failed = true;
      try (RandomAccessFile out = new RandomAccessFile(current.toFile(), "rw")) {
        out.seek(synced);
        out.write(bytes);
        out.getFD().sync();
      }
      failed = false;
      synced += bytes.length;
      discard(bytes.length);
    }
  }

  /** Visits in order, from a place or else from the file that has the given time. */
  void scan(String place, long sinceMs, Predicate<Found> visitor) {
    Inputs.require(place.matches("(\\d{1,18}:\\d{1,18})?"), "page_token is not this list's");
    String[] start = (place.isEmpty() ? "0:0" : place).split(":", 2);
    long first = Long.parseLong(start[0]);
    try {
      List<Long> names = names();
      for (int at = 0; at < names.size(); at++) {
        long name = names.get(at);
        // A file outlasts its day while its writes fail.
        boolean tooOld =
            name + DAY_MS <= sinceMs && at + 1 < names.size() && names.get(at + 1) <= sinceMs;
        long offset = name == first ? Long.parseLong(start[1]) : 0;
        if (name >= first && !tooOld && !scanFile(name, offset, visitor)) {
          return;
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** When the last file of an earlier start was begun; 0 if there is none. */
  long lastBegunMs() {
    try {
      return names().stream().filter(name -> name < startedMs).reduce(0L, Math::max);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean scanFile(long name, long offset, Predicate<Found> visitor) throws IOException {
    Path path = folder.resolve(name + ".log");
    try (var in = new CountingInputStream(new BufferedInputStream(Files.newInputStream(path)))) {
      byte[] header = in.readNBytes(HEADER.length);
      if (header.length == 0) {
        return true;
      } else if (!Arrays.equals(header, HEADER)) {
        throw new ConfigException(path, "is not an audit file of this version");
      }
      in.skipNBytes(Math.clamp(offset, HEADER.length, Files.size(path)) - HEADER.length);
      while (true) {
        String place = name + ":" + in.getCount();
        AuditEntry entry = readWhole(in);
        if (entry == null) {
          return true;
        } else if (!visitor.test(new Found(entry, place))) {
          return false;
        }
      }
    } catch (InvalidProtocolBufferException torn) {
      return true;
    }
  }

  /**
   * Null at the end, also if a crash left zeros or part of an entry there. Protobuf's own reader
   * takes zeros for empty entries, and one that is cut between two fields for whole.
   */
  private static @Nullable AuditEntry readWhole(InputStream in) throws IOException {
    int first = in.read();
    int length = first < 0 ? 0 : CodedInputStream.readRawVarint32(first, in);
    byte[] bytes = in.readNBytes(Math.max(0, length));
    return length > 0 && bytes.length == length ? AuditEntry.parseFrom(bytes) : null;
  }

  private List<Long> names() throws IOException {
    if (Files.notExists(folder)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .map(path -> path.getFileName().toString())
          .filter(name -> name.matches("\\d{1,18}\\.log"))
          .map(name -> Long.valueOf(name.replace(".log", "")))
          .sorted()
          .toList();
    }
  }

  private Path currentFile() throws IOException {
    long now = System.currentTimeMillis();
    if (file != null && (failed || now / DAY_MS == begunMs / DAY_MS) && holdsWhatWasSynced(file)) {
      return file;
    }
    PlainFiles.createFolder(
        folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    // A clock that was put back must not put a file before, or in place of, an older one.
    long name = names().stream().mapToLong(last -> last + 1).reduce(now, Math::max);
    Path next = folder.resolve(name + ".log");
    PrivateFiles.write(next, HEADER);
    begunMs = now;
    synced = HEADER.length;
    file = next;
    return next;
  }

  /** An operator who makes room may have removed or emptied it. */
  private boolean holdsWhatWasSynced(Path path) {
    return path.toFile().length() >= synced;
  }

  private synchronized byte[] peek() {
    return unwritten.toByteArray();
  }

  private synchronized void discard(int written) {
    byte[] all = unwritten.toByteArray();
    unwritten = new ByteArrayOutputStream();
    unwritten.write(all, written, all.length - written);
  }
}
