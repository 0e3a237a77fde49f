package org.keelrow.world;

import static java.util.Objects.requireNonNull;
import static org.keelrow.world.Binder.PROCEED;

import java.io.Closeable;
import java.io.File;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The JDK's writes, syncs and listings. It finds a descriptor's file in Linux's {@code /proc}. */
public final class FileCalls {
  private static final String CHANNEL = "sun/nio/ch/FileChannelImpl.";
  private static final Field CHANNELS_FD =
      Reflection.field(Reflection.type("sun.nio.ch.FileChannelImpl"), "fd");
  private static final Field NUMBER = Reflection.field(FileDescriptor.class, "fd");
  private static final int O_DSYNC = 0x1000;
  private static final long FREE_BYTES = 100_000_000_000L;
  private static final Map<Integer, Open> OPEN = new HashMap<>();
  private static final Map<Object, Long> WRITTEN_AT = new HashMap<>();

  /** Whether the simulator itself is using a file. */
  private static boolean unseen;

  private FileCalls() {}

  interface Io {
    void run() throws IOException;
  }

  /** A descriptor that has been written, synced or locked. */
  private static final class Open {
    final FileDescriptor descriptor;
    final Path link;
    final Object key;
    final boolean simulated;
    final boolean syncsEachWrite;
    boolean held;

    Open(FileDescriptor descriptor, int number) throws IOException {
      this.descriptor = descriptor;
      link = Path.of("/proc/self/fd/" + number);
      key = keyOf(Files.readAttributes(link, BasicFileAttributes.class));
      simulated = number > 2 && Files.readSymbolicLink(link).startsWith(World.FOLDER);
      String flags = Files.readAllLines(Path.of("/proc/self/fdinfo/" + number)).get(1);
      syncsEachWrite = (Integer.parseInt(flags.replaceAll("\\D", ""), 8) & O_DSYNC) != 0;
    }
  }

  static void unseen(Io io) throws IOException {
    boolean before = unseen;
    boolean interrupted = Thread.interrupted(); // It would close a channel.
    unseen = true;
    try {
      io.run();
    } finally {
      unseen = before;
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  @Hook(CHANNEL + "write(Ljava/nio/ByteBuffer;)")
  public static void write(FileChannel file, ByteBuffer bytes) throws IOException {
    if (open(file) instanceof Open open) {
      beforeWrite(open, file.position(), bytes.remaining());
    }
  }

  @Hook(CHANNEL + "write(Ljava/nio/ByteBuffer;J)")
  public static void write(FileChannel file, ByteBuffer bytes, long at) throws IOException {
    if (open(file) instanceof Open open) {
      beforeWrite(open, at, bytes.remaining());
    }
  }

  @Hook(CHANNEL + "write([")
  public static void write(FileChannel file, ByteBuffer[] all, int from, int count)
      throws IOException {
    if (open(file) instanceof Open open) {
      beforeWrite(
          open,
          file.position(),
          Arrays.stream(all, from, from + count).mapToLong(ByteBuffer::remaining).sum());
    }
  }

  @Hook("java/io/RandomAccessFile.writeBytes([")
  public static void write(RandomAccessFile file, byte[] bytes, int from, int count)
      throws IOException {
    if (open(file.getFD(), file) instanceof Open open) {
      beforeWrite(open, file.getFilePointer(), count);
    }
  }

  /** A stream only appends. */
  @Hook("java/io/FileOutputStream.write(")
  public static void write(FileOutputStream file) throws IOException {
    if (open(file.getFD(), file) instanceof Open open) {
      beforeWrite(open, 0, 0);
    }
  }

  @Hook(CHANNEL + "truncate(")
  public static void truncate(FileChannel file, long length) throws IOException {
    if (open(file) instanceof Open open) {
      beforeWrite(open, length, Long.MAX_VALUE);
    }
  }

  @Hook("java/io/RandomAccessFile.setLength(")
  public static void truncate(RandomAccessFile file, long length) throws IOException {
    if (open(file.getFD(), file) instanceof Open open) {
      beforeWrite(open, length, Long.MAX_VALUE);
    }
  }

  @Hook({CHANNEL + "tryLock(", CHANNEL + "lock("})
  public static void lock(FileChannel file) throws IOException {
    var _ = open(file);
  }

  @Hook(CHANNEL + "force(")
  public static Object sync(FileChannel file) throws IOException {
    return sync(open(file));
  }

  @Hook("java/io/FileDescriptor.sync(")
  public static Object sync(FileDescriptor file) throws IOException {
    return sync(open(file, null));
  }

  @Hook("java/io/File.getUsableSpace(")
  public static Object freeBytes() {
    return FREE_BYTES;
  }

  /** A folder counts as just changed, since what is done to names is not followed. */
  @Hook("sun/nio/fs/UnixFileAttributes.lastModifiedTime(")
  public static Object modified(BasicFileAttributes file) {
    if (unseen || Program.current() == null) {
      return PROCEED;
    }
    long at = file.isDirectory() ? World.now() : WRITTEN_AT.getOrDefault(keyOf(file), 0L);
    return FileTime.from(Time.BEGINNING.plusNanos(at));
  }

  @Hook("java/io/File.lastModified(")
  public static Object modified(File file) throws IOException {
    return file.exists() ? Files.getLastModifiedTime(file.toPath()).toMillis() : PROCEED;
  }

  @Hook("java/io/File.normalizedList(")
  public static Object list(File folder) throws IOException {
    if (!folder.isDirectory()) {
      return PROCEED;
    }
    try (Stream<Path> files = Files.list(folder.toPath())) {
      return files.map(file -> String.valueOf(file.getFileName())).toArray(String[]::new);
    }
  }

  /** In the order of their names, since the system's own differs from run to run. */
  @Hook("sun/nio/fs/UnixFileSystemProvider.newDirectoryStream(")
  public static Object list(Object system, Path folder, DirectoryStream.Filter<? super Path> filter)
      throws IOException {
    if (unseen || Program.current() == null) {
      return PROCEED;
    }
    Set<Path> sorted = new TreeSet<>();
    unseen(
        () -> {
          try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, filter)) {
            files.forEach(sorted::add);
          }
        });
    return new DirectoryStream<Path>() {
      @Override
      public Iterator<Path> iterator() {
        return sorted.iterator();
      }

      @Override
      public void close() {}
    };
  }

  /** The system gives a deleted file's number to the next. */
  private static Object keyOf(BasicFileAttributes file) {
    boolean before = unseen;
    unseen = true;
    Object key = List.of(file.fileKey(), file.creationTime());
    unseen = before;
    return key;
  }

  private static void beforeWrite(Open open, long at, long count) throws IOException {
    Host host = Program.required().host;
    WRITTEN_AT.put(open.key, World.now());
    if (open.syncsEachWrite) {
      host.awaitSync();
    } else if (host != Programs.first().host) {
      unseen(() -> host.disk.beforeWrite(open.key, open.link, at, count));
    }
  }

  private static Object sync(@Nullable Open open) throws IOException {
    if (open == null) {
      return PROCEED;
    }
    Host host = Program.required().host;
    int writes = host.disk.unsynced(open.key);
    host.awaitSync();
    host.disk.onSynced(open.key, writes);
    return open;
  }

  private static @Nullable Open open(FileChannel file) throws IOException {
    return open((FileDescriptor) Reflection.unchecked(() -> CHANNELS_FD.get(file)), file);
  }

  /** Null unless a program is using a file on its disk. */
  private static @Nullable Open open(FileDescriptor descriptor, @Nullable Closeable file)
      throws IOException {
    if (unseen || !descriptor.valid() || !(Program.current() instanceof Program program)) {
      return null;
    }
    int number = Reflection.unchecked(() -> NUMBER.getInt(descriptor));
    if (!(OPEN.get(number) instanceof Open known && known.descriptor == descriptor)) {
      unseen(() -> OPEN.put(number, new Open(descriptor, number)));
    }
    Open open = requireNonNull(OPEN.get(number));
    if (open.simulated && !open.held && file != null) {
      open.held = true;
      program.hold(_ -> file.close());
    }
    return open.simulated ? open : null;
  }
}
