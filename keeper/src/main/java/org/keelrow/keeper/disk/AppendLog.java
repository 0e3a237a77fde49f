package org.keelrow.keeper.disk;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ObjLongConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.damage.Damage;
import org.keelrow.net.DirectReads;
import org.keelrow.net.NumberedFiles;
import org.keelrow.net.PlainFiles;

/**
 * Checksummed records in numbered files. An address is a file's number in the high half and an
 * offset in the low. One thread writes, and any may {@link #read}.
 *
 * <p>The next file is made ready in the background, by renaming an old one or by filling a new one,
 * because a write within a file needs no commit of the file system's journal. The checksum covers
 * the address, so what is left of a file's earlier life reads as its end.
 */
final class AppendLog implements AutoCloseable {
  private static final int HEADER = 2 * Integer.BYTES;
  private static final int VISIT_BUFFER_BYTES = 256 << 10;

  /** For a reader it grows to this many times its usual size, if as much again is free. */
  private static final int TIMES_FOR_READERS = 4;

  private final Path folder;
  private final NumberedFiles files;
  private final Limits limits;
  private final TreeSet<Integer> segments = new TreeSet<>();

  /** For each retained file, the address up to which it is known to hold whole records. */
  private final Map<Integer, Long> wholeBelow = new ConcurrentHashMap<>();

  private final LogFile file = new LogFile();
  private @Nullable CompletableFuture<FileChannel> next;
  private volatile List<Integer> skipped = List.of();
  private long end;
  private long neededFrom;
  private long readFrom = Long.MAX_VALUE;
  private boolean dirty;

  AppendLog(Path folder, Limits limits) throws IOException {
    this.folder = PlainFiles.createFolder(folder);
    this.limits = limits;

    this.files = new NumberedFiles(folder, 10, ".log");
    files.list().forEach(segment -> segments.add(Math.toIntExact(segment)));
  }

  /**
   * Visits every record of the files that a restart needs, then moves on to a new file, so that
   * nothing is ever written next to a torn record.
   *
   * @param needed the address below which all is in the database. New records will be above it.
   */
  void replay(long needed, ObjLongConsumer<byte[]> visitor) throws IOException {
    skipped = List.copyOf(segments.headSet(segment(needed)));
    segments.forEach(segment -> wholeBelow.put(segment, address(segment)));
    for (int segment : segments.tailSet(segment(needed))) {
      end = address(segment);
      visit(
          segment,
          (record, at) -> {
            end = at + HEADER + record.length; // The visitor may take a checkpoint.
            visitor.accept(record, at);
          });
    }
    end = address(segment(Math.max(end, needed)) + 1);
  }

  /** Visits the records that {@link #replay} left out, if they are retained. From any thread. */
  void visitSkipped(ObjLongConsumer<byte[]> visitor) throws IOException {
    for (int segment : skipped) {
      try {
        visit(segment, visitor);
      } catch (NoSuchFileException reused) {
        // If it has not been reused but lost, the scrubber says so.
      }
    }
  }

  private void visit(int segment, ObjLongConsumer<byte[]> visitor) throws IOException {
    long at = address(segment);
    Path path = path(segment);
    try (FileChannel old = FileChannel.open(path, READ, WRITE)) {
      old.force(false); // What a killed process wrote may be readable and yet not on disk.
      var in = new BufferedInputStream(Channels.newInputStream(old), VISIT_BUFFER_BYTES);
      long limit = at + old.size();
      while (readNext(path, in, at, limit) instanceof byte[] record) {
        visitor.accept(record, at);
        at += HEADER + record.length;
      }
    }
    wholeBelow.replace(segment, at);
  }

  /** The address of the oldest record that is retained. */
  long start() {
    return segments.isEmpty() ? end : address(segments.first());
  }

  /** An address above all records so far, and not above any later one. */
  long end() {
    return end;
  }

  /** Returns the record's address. It is on disk after the next {@link #sync}. */
  long append(byte[] record) {
    try {
      if (!file.isOpen()) {
        moveTo(segment(end));
      } else if ((int) end + HEADER + record.length > limits.segmentBytes()) {
        sync();
        moveTo(segment(end) + 1);
      }
      long at = end;
      file.put(
          ByteBuffer.allocate(HEADER).putInt(record.length).putInt(checksum(at, record)).array());
      file.put(record);
      end += HEADER + record.length;
      dirty = true;
      return at;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write the log in " + folder, e);
    }
  }

  void sync() {
    try {
      if (dirty) {
        file.sync();
        dirty = false;
        wholeBelow.put(segment(end), end);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot sync the log in " + folder, e);
    }
  }

  /** How many files have been started since an address. */
  int filesSince(long address) {
    return segment(end) - segment(address);
  }

  /** Records below this address will not be needed after a restart. */
  void release(long below) {
    neededFrom = below;
  }

  /** Keeps the records from about this address on as well, as far as the disk allows. */
  void keepForReaders(long from) {
    readFrom = from;
  }

  /** Reads records that are synced, or throws if one has been overwritten since. */
  List<byte[]> read(long[] addresses, int enoughBytes) throws IOException {
    List<byte[]> records = new ArrayList<>();
    int bytes = 0;
    for (int next = 0; next < addresses.length && bytes < enoughBytes; ) {
      int segment = segment(addresses[next]);
      try (FileChannel old = FileChannel.open(path(segment), READ)) {
        while (next < addresses.length
            && segment(addresses[next]) == segment
            && bytes < enoughBytes) {
          byte[] record = read(old, addresses[next++]);
          if (record == null) {
            throw new IOException("a record in " + path(segment) + " is gone");
          }
          records.add(record);
          bytes += record.length;
        }
      }
    }
    return records;
  }

  /**
   * Reads every retained record again, from the disk itself. Any thread may call it.
   *
   * @throws Damage.Found if one is not as it was written
   */
  void check(Runnable afterEach) throws IOException {
    for (int segment : List.copyOf(wholeBelow.keySet())) {
      try {
        Damage.read(path(segment), () -> check(segment, afterEach));
      } catch (Damage.Found e) {
        if (wholeBelow.containsKey(segment)) { // Otherwise the file has just been reused.
          throw e;
        }
      }
    }
  }

  /** Returns the address that it has reached. */
  private long check(int segment, Runnable afterEach) throws IOException {
    long at = address(segment);
    long below = wholeBelow.getOrDefault(segment, at);
    try (DataInputStream in = new DataInputStream(DirectReads.open(path(segment)))) {
      for (; at < below; afterEach.run()) {
        int length = in.readInt();
        if (length <= 0
            || length > below - at - HEADER
            || in.readInt() != checksum(at, in.readNBytes(length))) {
          throw new Damage.Found(path(segment) + " has a bad record at byte " + (int) at);
        }
        at += HEADER + length;
      }
      return at;
    } catch (EOFException | NoSuchFileException e) {
      throw new Damage.Found(path(segment) + " is gone or cut short");
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
    if (next != null) {
      next.join().close();
    }
  }

  private void moveTo(int segment) throws IOException {
    file.moveTo((next == null ? prepare(segment) : next).join());
    end = address(segment);
    next = prepare(segment + 1);
  }

  private CompletableFuture<FileChannel> prepare(int segment) {
    List<Path> surplus = new ArrayList<>();
    while (segments.size() >= limits.segments() && mayGo(segments.first())) {
      wholeBelow.remove(segments.first());
      surplus.add(path(segments.removeFirst()));
    }
    segments.add(segment);
    return CompletableFuture.supplyAsync(
        () -> reuse(surplus, path(segment)), Thread.ofPlatform().name("log-file")::start);
  }

  private boolean mayGo(int oldest) {
    if (oldest >= segment(neededFrom)) {
      return false;
    }
    long mostFiles = (long) TIMES_FOR_READERS * limits.segments();
    // A checkpoint's tail can begin in the file before.
    return oldest < segment(readFrom) - 1
        || segments.size() >= mostFiles
        || folder.toFile().getUsableSpace() < mostFiles * limits.segmentBytes();
  }

  private FileChannel reuse(List<Path> surplus, Path path) {
    try (FileChannel names = FileChannel.open(folder, READ)) {
      for (Path old : surplus) {
        Files.move(old, path, ATOMIC_MOVE); // Each takes the place of the one before.
      }
      FileChannel prepared = LogFile.prepare(path, limits.segmentBytes());
      names.force(true);
      return prepared;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write the log in " + folder, e);
    }
  }

  /**
   * Returns null unless a whole record was written at this address.
   *
   * @throws Damage.Found if the disk cannot read it
   */
  private byte @Nullable [] read(FileChannel from, long address) throws IOException {
    return Damage.read(path(segment(address)), () -> readWhole(from, address));
  }

  /** As {@link #read}, but in order, since three system calls cost more than most records. */
  private static byte @Nullable [] readNext(Path path, InputStream in, long address, long limit)
      throws IOException {
    return Damage.read(
        path,
        () -> {
          ByteBuffer header = ByteBuffer.wrap(in.readNBytes(HEADER));
          int length = header.limit() < HEADER ? 0 : header.getInt();
          if (length <= 0 || length > limit - address - HEADER) {
            return null;
          }
          byte[] record = new byte[length];
          boolean whole = in.readNBytes(record, 0, length) == length;
          return whole && checksum(address, record) == header.getInt() ? record : null;
        });
  }

  private static byte @Nullable [] readWhole(FileChannel from, long address) throws IOException {
    ByteBuffer header = ByteBuffer.allocate(HEADER);
    int offset = (int) address;
    if (!fill(header, from, offset)) {
      return null;
    }
    int length = header.getInt(0);
    if (length <= 0 || length > from.size() - offset - HEADER) {
      return null;
    }
    byte[] record = new byte[length];
    boolean whole = fill(ByteBuffer.wrap(record), from, offset + HEADER);
    return whole && checksum(address, record) == header.getInt(Integer.BYTES) ? record : null;
  }

  private static boolean fill(ByteBuffer into, FileChannel from, long offset) throws IOException {
    while (into.hasRemaining()) {
      if (from.read(into, offset + into.position()) < 0) {
        return false;
      }
    }
    return true;
  }

  private static int checksum(long address, byte[] record) {
    CRC32C crc = new CRC32C();
    crc.update(ByteBuffer.allocate(Long.BYTES).putLong(address).array());
    crc.update(record);
    return (int) crc.getValue();
  }

  private Path path(int segment) {
    return files.path(segment);
  }

  private static long address(int segment) {
    return (long) segment << 32;
  }

  private static int segment(long address) {
    return (int) (address >> 32);
  }
}
