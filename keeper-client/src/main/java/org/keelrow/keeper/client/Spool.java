package org.keelrow.keeper.client;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.Objects.requireNonNull;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.net.PlainFiles;
import org.keelrow.protocol.store.Write;

/**
 * A full copy in a file beside the cache, which keeps its own records until the copy is proven and
 * on disk. The file is runs of writes, each after its length, then -1 and the watermark.
 */
final class Spool implements AutoCloseable {
  private static final int END = -1;

  private final Cache cache;
  private final Path partial;
  private final FileOutputStream file;
  private final DataOutputStream out;

  Spool(Cache cache) throws IOException {
    this.cache = cache;
    this.partial = Path.of(cache.spareFile() + ".new");
    this.file = new FileOutputStream(partial.toFile());
    this.out = new DataOutputStream(file);
  }

  /** Ends a replacement of the cache's records, if a crash cut one short. */
  static void resume(Cache cache) throws IOException {
    Path whole = cache.spareFile();
    if (Files.exists(whole)) {
      if (cache.watermark() == null) {
        install(cache, whole);
      }
      discard(cache, whole);
    }
  }

  void add(List<Write> writes) throws IOException {
    byte[] run = Writes.encode(writes);
    out.writeInt(run.length);
    out.write(run);
  }

  /** Reads back what was added. */
  void forEach(Consumer<List<Write>> visitor) throws IOException {
    read(partial, visitor);
  }

  void replaceCache(Watermark watermark) throws IOException {
    out.writeInt(END);
    out.write(watermark.encode());
    file.getFD().sync();
    Path whole = Files.move(partial, cache.spareFile(), ATOMIC_MOVE);
    PlainFiles.syncFolder(
        requireNonNull(whole.toAbsolutePath().getParent())); // The cache is cleared next.
    install(cache, whole);
    discard(cache, whole);
  }

  @Override
  public void close() throws IOException {
    out.close();
    Files.deleteIfExists(partial);
  }

  private static void install(Cache cache, Path whole) throws IOException {
    cache.clear();
    cache.apply(List.of(), read(whole, writes -> cache.apply(writes, null)));
  }

  /** Until the cache has synced, the file is the only whole copy on this disk. */
  private static void discard(Cache cache, Path whole) throws IOException {
    cache.sync();
    Files.delete(whole);
  }

  /** Returns the watermark, if the file has one yet. */
  private static byte @Nullable [] read(Path path, Consumer<List<Write>> visitor)
      throws IOException {
    try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(path)))) {
      for (long left = Files.size(path); left > 0; ) {
        int length = in.readInt();
        if (length == END) {
          return in.readAllBytes();
        }
        visitor.accept(Writes.decode(in.readNBytes(length)));
        left -= Integer.BYTES + (long) length;
      }
      return null;
    }
  }
}
