package org.keelrow.world;

import static org.keelrow.world.Binder.PROCEED;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * RocksDB, which is the real one. Its syncs take the host's time, a loss of power cuts its log, and
 * its own threads have finished their work whenever a call returns that gave them some.
 */
public final class Rocks {
  private static final String DB = "org/rocksdb/RocksDB.";

  /** Whether a hook is making the call that it stands before. */
  private static boolean inside;

  private Rocks() {}

  /** How much of a database's latest log is durable. */
  static final class Synced {
    private final Path folder;
    private @Nullable Path log;
    private long length;

    Synced(Path folder) {
      this.folder = folder;
    }

    void note() throws IOException {
      log = latestLog();
      length = log == null ? 0 : Files.size(log);
    }

    void losePower() throws IOException {
      if (Files.isDirectory(folder) && latestLog() instanceof Path latest) {
        try (FileChannel file = FileChannel.open(latest, StandardOpenOption.WRITE)) {
          long durable = latest.equals(log) ? length : 0;
          file.truncate(
              durable + (long) (World.RANDOM.nextDouble() * Math.max(0, file.size() - durable)));
        }
      }
    }

    private @Nullable Path latestLog() throws IOException {
      try (Stream<Path> files = Files.list(folder)) {
        return files
            .filter(file -> file.toString().endsWith(".log"))
            .max(Comparator.naturalOrder())
            .orElse(null);
      }
    }
  }

  @Hook(DB + "open(Lorg/rocksdb/Options;")
  public static Object open(Object options, String folder) throws Throwable {
    return inside ? PROCEED : opened(folder, call(null, "open", options, folder));
  }

  @Hook(DB + "open(Lorg/rocksdb/DBOptions;")
  public static Object open(Object options, String folder, List<?> families, List<?> handles)
      throws Throwable {
    return inside
        ? PROCEED
        : opened(folder, call(null, "open", options, folder, families, handles));
  }

  @Hook(DB + "write(Lorg/rocksdb/WriteOptions;Lorg/rocksdb/WriteBatch;)")
  public static Object write(Object db, Object options, Object batch) throws Throwable {
    if (inside) {
      return PROCEED;
    }
    call(db, "write", options, batch);
    settle(db);
    return Reflection.call(options, "sync").equals(true) ? sync(db) : db;
  }

  /** Its own has a native address in it, which would set the order of a map. */
  @Hook("org/rocksdb/ColumnFamilyHandle.hashCode(")
  public static Object hash(Object family) {
    return Reflection.call(family, "getID");
  }

  @Hook(DB + "syncWal(")
  public static Object sync(Object db) throws IOException {
    Host host = Program.required().host;
    Path folder = Path.of((String) Reflection.call(db, "getName"));
    var synced = new Synced(folder);
    synced.note();
    host.awaitSync();
    host.disk.databases.put(folder, synced);
    return db;
  }

  @Hook({DB + "flush(Lorg/rocksdb/FlushOptions;Ljava", DB + "ingestExternalFile("})
  public static void beforeNewTables() {
    Program.required().host.awaitSync();
  }

  /** Which of a table's bytes are zero is chance, so the rig's choice among the others would be. */
  @Hook("org/keelrow/rig/FlippedBits.flipOne(")
  public static Object flipABit(Path data, Random random)
      throws ReflectiveOperationException, IOException {
    Votes.onSpoilt(data); // This hook replaces the method, so no later one would run.
    Method shuffled =
        Reflection.method(
            Reflection.type("org.keelrow.rig.FlippedBits"), "shuffled", Path.class, Random.class);
    for (Object each : (List<?>) shuffled.invoke(null, data, random)) {
      Path file = (Path) each;
      byte[] bytes = Files.readAllBytes(file);
      int length = bytes.length;
      while (length > 0
          && bytes[length - 1] == 0
          && !Files.exists(file.resolveSibling("CURRENT"))) {
        length--;
      }
      if (length > 0) {
        int at = random.nextInt(length);
        bytes[at] = (byte) (bytes[at] ^ (1 << random.nextInt(8)));
        Files.write(file, bytes);
        return "byte %d of %d in %s".formatted(at, bytes.length, data.relativize(file));
      }
    }
    return "nothing, as it has no data yet";
  }

  private static Object opened(String folder, Object db) throws Throwable {
    settle(db);
    Program program = Program.required();
    program.hold(_ -> ((AutoCloseable) db).close());
    var synced = new Synced(Path.of(folder));
    synced.note();
    program.host.disk.databases.put(synced.folder, synced);
    return db;
  }

  private static void settle(Object db) {
    Reflection.call(db, "pauseBackgroundWork");
    Reflection.call(db, "continueBackgroundWork");
  }

  private static Object call(@Nullable Object db, String name, Object... arguments)
      throws Throwable {
    Class<?>[] types =
        Stream.of(arguments)
            .map(each -> each instanceof List ? List.class : each.getClass())
            .toArray(Class<?>[]::new);
    inside = true;
    try {
      return Reflection.type("org.rocksdb.RocksDB").getMethod(name, types).invoke(db, arguments);
    } catch (InvocationTargetException e) {
      throw Objects.requireNonNullElse(e.getCause(), e);
    } finally {
      inside = false;
    }
  }
}
