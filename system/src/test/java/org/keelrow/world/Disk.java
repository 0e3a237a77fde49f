package org.keelrow.world;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a host has written and not synced. The files are real, and each write first saves what it
 * replaces. Making, renaming and deleting a file are durable at once.
 */
final class Disk {
  private record Replaced(long length, long at, ByteBuffer bytes) {}

  /** It keeps the file open, since it may be renamed. */
  private record Unsynced(FileChannel file, List<Replaced> writes) {}

  private final Map<Object, Unsynced> files = new LinkedHashMap<>();

  /** Its databases, by their folders. */
  final Map<Path, Rocks.Synced> databases = new TreeMap<>();

  void beforeWrite(Object key, Path file, long at, long count) throws IOException {
    Unsynced unsynced = files.get(key);
    if (unsynced == null) {
      unsynced =
          new Unsynced(
              FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE),
              new ArrayList<>());
      files.put(key, unsynced);
    }
    long length = unsynced.file.size();
    ByteBuffer old =
        ByteBuffer.allocate(Math.clamp(Math.min(count, length - at), 0, Integer.MAX_VALUE));
    while (old.hasRemaining()) {
      unsynced.file.read(old, at + old.position());
    }
    unsynced.writes.add(new Replaced(length, at, old.flip()));
  }

  /** How many of a file's writes a sync that begins now makes durable. */
  int unsynced(Object key) {
    return files.get(key) instanceof Unsynced unsynced ? unsynced.writes.size() : 0;
  }

  void onSynced(Object key, int writes) throws IOException {
    if (files.get(key) instanceof Unsynced unsynced) {
      unsynced.writes.subList(0, Math.min(writes, unsynced.writes.size())).clear();
      if (unsynced.writes.isEmpty()) {
        files.remove(key);
        unsynced.file.close();
      }
    }
  }

  /** Each file keeps only the first few of its unsynced writes, and mostly none. */
  void losePower() throws IOException {
    for (Unsynced unsynced : files.values()) {
      try (FileChannel file = unsynced.file) {
        int kept =
            World.RANDOM.nextBoolean() ? 0 : World.RANDOM.nextInt(unsynced.writes.size() + 1);
        for (Replaced write : unsynced.writes.subList(kept, unsynced.writes.size()).reversed()) {
          while (write.bytes.hasRemaining()) {
            file.write(write.bytes, write.at + write.bytes.position());
          }
          file.truncate(write.length);
        }
      }
    }
    files.clear();
    for (Rocks.Synced database : databases.values()) {
      database.losePower();
    }
    databases.clear();
  }
}
