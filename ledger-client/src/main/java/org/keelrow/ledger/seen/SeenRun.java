package org.keelrow.ledger.seen;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.wire.RecordFrames;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;

/**
 * Reads the file of one unbroken run of blocks. Its first record says which accounts the node
 * followed, and each of the others is a {@link Note}. A block that has none showed it no status.
 */
public final class SeenRun implements AutoCloseable {
  private static final int FORMAT = 1;
  private static final int DIGITS = 15;

  /** Every note has the same length, so that the last can be overwritten. */
  public record Note(long height, Hash hash, Hash statuses) implements Writable {
    static Note read(In in) {
      return new Note(in.i64(), Hash.read(in), Hash.read(in));
    }

    @Override
    public void write(Out out) {
      out.i64(height).put(hash).put(statuses);
    }
  }

  private final Path file;
  private final long bytes;
  private final InputStream in;
  private final @Nullable IntSet accounts;
  private long offset;
  private @Nullable Note latest;

  public SeenRun(Path file) throws IOException {
    this.file = file;
    this.bytes = Files.size(file);
    this.in = new BufferedInputStream(Files.newInputStream(file));
    try {
      this.accounts =
          new In(next())
              .format(FORMAT)
              .maybe(ids -> new IntOpenHashSet(ids.list(Integer.MAX_VALUE, In::id)));
    } catch (IOException | Malformed e) {
      close();
      throw new IOException(file + " is damaged", e);
    }
  }

  static String nameFor(long firstHeight, long epochMs) {
    return String.format(Locale.ROOT, "%0" + DIGITS + "d-%d.seen", firstHeight, epochMs);
  }

  static byte[] firstRecord(@Nullable List<Integer> accounts) {
    Out out = new Out().u8(FORMAT).flag(accounts != null);
    return (accounts == null ? out : out.counts(accounts)).toBytes();
  }

  /** In the order of their first blocks. */
  public static List<Path> filesIn(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .filter(file -> file.toFile().getName().matches("[0-9]{" + DIGITS + "}-[0-9]+\\.seen"))
          .sorted()
          .toList();
    }
  }

  public static long firstHeightOf(Path file) {
    return Long.parseLong(file.toFile().getName(), 0, DIGITS, 10);
  }

  public Path file() {
    return file;
  }

  /** Absent for all. */
  public @Nullable IntSet accounts() {
    return accounts;
  }

  /** The first note of this block or a later one, or null if the run ended before it. */
  public @Nullable Note noteFrom(long height) throws IOException {
    while (latest == null || latest.height < height) {
      if (offset >= bytes) {
        return null;
      }
      latest = In.decode(next(), Note::read);
    }
    return latest;
  }

  private byte[] next() throws IOException {
    byte[] record = RecordFrames.read(in, offset);
    offset += RecordFrames.size(record);
    return record;
  }

  @Override
  public void close() {
    try {
      in.close();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot close " + file, e);
    }
  }
}
