package org.keelrow.keeper.client;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.Objects.requireNonNull;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.damage.Damage;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.net.PlainFiles;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.store.Write;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A full copy in a file beside the cache, which keeps its own records until the copy is proven and
 * on disk. The file is runs of writes, each after its length, then -2, the watermark after its
 * length, and a CRC-32C of it all. Release 0.5 ended it with -1 and the bare watermark.
 */
final class Spool implements Cache.Staged {
  private static final Logger LOG = LoggerFactory.getLogger(Spool.class);
  private static final int UNCHECKED_END = -1;
  private static final int END = -2;

  private final Cache cache;
  private final Path partial;
  private final FileOutputStream file;
  private final CRC32C checksum = new CRC32C();
  private final DataOutputStream out;

  Spool(Cache cache) throws IOException {
    this.cache = cache;
    this.partial = Path.of(cache.spareFile() + ".new");
    this.file = new FileOutputStream(partial.toFile());
    this.out = new DataOutputStream(new CheckedOutputStream(file, checksum));
  }

  /** Ends a replacement of the cache's records, if a crash cut one short. */
  static void resume(Cache cache) throws IOException {
    Path whole = cache.spareFile();
    if (Files.exists(whole)) {
      if (cache.watermark() == null) {
        try {
          Damage.read(whole, () -> install(cache, whole));
        } catch (IOException | Malformed e) {
          LOG.error("{} is damaged, so the keepers are asked again: {}", whole, e.toString());
          cache.clear();
          Files.move(whole, givenUp(cache), ATOMIC_MOVE);
          return;
        }
      }
      discard(cache, whole);
    }
  }

  /** Where a copy is kept that could not be installed. */
  private static Path givenUp(Cache cache) {
    return Path.of(cache.spareFile() + ".damaged");
  }

  @Override
  public void add(List<Write> writes) throws IOException {
    byte[] run = Writes.encode(writes);
    out.writeInt(run.length);
    out.write(run);
  }

  /** Reads back what was added. */
  void forEach(Consumer<List<Write>> visitor) throws IOException {
    read(partial, visitor);
  }

  @Override
  public void replaceCache(byte[] encoded, Runnable beforeClearing) throws IOException {
    out.writeInt(END);
    out.writeInt(encoded.length);
    out.write(encoded);
    out.writeInt((int) checksum.getValue());
    file.getFD().sync();
    read(partial, _ -> {});
    Path whole = Files.move(partial, cache.spareFile(), ATOMIC_MOVE);
    PlainFiles.syncFolder(
        requireNonNull(whole.toAbsolutePath().getParent())); // The cache is cleared next.
    beforeClearing.run();
    install(cache, whole);
    discard(cache, whole);
  }

  @Override
  public void close() throws IOException {
    out.close();
    Files.deleteIfExists(partial);
  }

  /** Returns the watermark. */
  private static byte[] install(Cache cache, Path whole) throws IOException {
    cache.clear();
    byte[] watermark = read(whole, writes -> cache.apply(writes, null));
    if (watermark == null) {
      throw new Damage.Found(whole + " is cut short");
    }
    cache.apply(List.of(), watermark);
    return watermark;
  }

  /** Until the cache has synced, the file is the only whole copy on this disk. */
  private static void discard(Cache cache, Path whole) throws IOException {
    cache.sync();
    Files.delete(whole);
  }

  /** Returns the watermark, if the file has one yet. */
  private static byte @Nullable [] read(Path path, Consumer<List<Write>> visitor)
      throws IOException {
    CRC32C found = new CRC32C();
    try (var in =
        new DataInputStream(
            new CheckedInputStream(new BufferedInputStream(Files.newInputStream(path)), found))) {
      for (long left = Files.size(path); left > 0; ) {
        int length = in.readInt();
        if (length == UNCHECKED_END) {
          return in.readAllBytes();
        }
        if (length == END) {
          byte[] watermark = in.readNBytes(checked(in.readInt(), left));
          if ((int) found.getValue() != in.readInt()) {
            throw new Damage.Found(path + " does not match its checksum");
          }
          return watermark;
        }
        visitor.accept(Writes.decode(in.readNBytes(checked(length, left))));
        left -= Integer.BYTES + (long) length;
      }
      return null;
    } catch (EOFException e) {
      throw new Damage.Found(path + " is cut short");
    }
  }

  private static int checked(int length, long left) throws IOException {
    if (length < 0 || length > left) {
      throw new Damage.Found("a length in a copy is out of range");
    }
    return length;
  }
}
