package org.keelrow.keeper.history;

import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.net.DirectReads;
import org.keelrow.net.PrivateFiles;
import org.keelrow.protocol.crypto.Hash;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One log's segments, each in a file under its name. Any thread may use it. */
public final class SegmentFiles implements Holder.Local {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentFiles.class);
  private static final Pattern FILE =
      Pattern.compile("(\\d{1,18})-(\\d{1,8})-([0-9a-f]{64})\\.segment");

  private final Path folder;
  private final Set<SegmentName> damaged = ConcurrentHashMap.newKeySet();
  private boolean draftsDeleted;

  public SegmentFiles(Path folder) {
    this.folder = folder;
  }

  @Override
  public Set<SegmentName> names() throws IOException {
    Set<SegmentName> names = new HashSet<>();
    for (String file : files()) {
      Matcher parts = FILE.matcher(file);
      if (parts.matches()) {
        long number = Long.parseLong(parts.group(1));
        names.add(
            new SegmentName(number, Integer.parseInt(parts.group(2)), Hash.parse(parts.group(3))));
      }
    }
    names.removeAll(damaged);
    return names;
  }

  /** Whether it is among the {@link #names}. */
  public boolean holds(SegmentName name) {
    return !damaged.contains(name) && Files.exists(pathOf(name));
  }

  @Override
  public byte @Nullable [] read(SegmentName name, int offset, int length) {
    Path path = pathOf(name);
    try (var file = new RandomAccessFile(path.toFile(), "r")) {
      byte[] bytes = new byte[length];
      file.seek(offset);
      file.readFully(bytes);
      return bytes;
    } catch (IOException missingOrUnreadable) {
      return null;
    }
  }

  @Override
  public synchronized void put(long number, byte[] segment) throws IOException {
    if (!draftsDeleted) {
      deleteDrafts();
      draftsDeleted = true;
    }
    SegmentName name = SegmentName.of(number, segment);
    try {
      PrivateFiles.write(pathOf(name), segment);
    } catch (UncheckedIOException e) {
      throw new IOException(e.getMessage(), e);
    }
    damaged.remove(name);
  }

  @Override
  public void delete(SegmentName name) throws IOException {
    Files.deleteIfExists(pathOf(name));
  }

  @Override
  public void noteDamaged(SegmentName name) {
    if (Files.exists(pathOf(name)) && damaged.add(name)) {
      LOG.warn("{} is damaged, so it will be replaced", pathOf(name));
    }
  }

  /**
   * Says whether the disk itself had the right bytes. If only the page cache has, they are written
   * again at once, since they may be the last.
   */
  boolean scrub(SegmentName name) throws IOException {
    if (!isBadOnDisk(name)) {
      return true;
    }
    noteDamaged(name);
    if (readChecked(name) instanceof byte[] cached) {
      put(name.number(), cached);
    }
    return false;
  }

  private boolean isBadOnDisk(SegmentName name) {
    try (InputStream in = DirectReads.open(pathOf(name))) {
      return !name.names(in.readNBytes(name.size()));
    } catch (ClosedByInterruptException closing) {
      return false;
    } catch (IOException missingOrUnreadable) {
      return true;
    }
  }

  /** A write that was killed leaves one. */
  private void deleteDrafts() throws IOException {
    for (String file : files()) {
      if (file.endsWith(".tmp")) {
        Files.deleteIfExists(folder.resolve(file));
      }
    }
  }

  private List<String> files() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.map(file -> file.getFileName().toString()).toList();
    } catch (NoSuchFileException none) {
      return List.of();
    }
  }

  private Path pathOf(SegmentName name) {
    return folder.resolve(name + ".segment");
  }
}
