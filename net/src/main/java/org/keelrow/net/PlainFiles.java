package org.keelrow.net;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.charset.CharacterCodingException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.stream.Stream;

/** Small files that are read and written whole. {@link PrivateFiles} is for those with secrets. */
public final class PlainFiles {
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private PlainFiles() {}

  /** The text of a file that a person may have edited, or a {@link ConfigException}. */
  public static String read(Path file) {
    try {
      String text = Files.readString(file);
      return text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text;
    } catch (NoSuchFileException e) {
      throw new ConfigException(file, "no such file");
    } catch (CharacterCodingException e) {
      throw new ConfigException(file, "is not UTF-8 text: save it with the encoding UTF-8");
    } catch (IOException e) {
      throw new ConfigException(file, "cannot be read: " + e);
    }
  }

  /**
   * Replaces the file in one step, and returns once a power cut cannot undo that. A link is
   * followed, and the file keeps its owner and mode.
   */
  public static void write(Path file, byte[] bytes) {
    try {
      boolean exists = Files.exists(file);
      write(
          file,
          bytes,
          exists
              ? PosixFilePermissions.toString(Files.getPosixFilePermissions(file))
              : "rw-r--r--");
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + file, e);
    }
  }

  static void write(Path file, byte[] bytes, String mode) {
    try {
      createFolder(file.toAbsolutePath().resolveSibling(".").normalize());
      Path target = target(file.toAbsolutePath());
      Path folder = target.resolveSibling(".");
      boolean exists = Files.exists(target);
      Path draft =
          Files.createTempFile(
              folder,
              draftPrefix(target),
              null,
              PosixFilePermissions.asFileAttribute(
                  PosixFilePermissions.fromString(exists ? "rw-------" : mode)));
      try {
        giveToOwnerOf(exists ? target : folder, draft);
        try (OutputStream out = Files.newOutputStream(draft, WRITE, SYNC)) {
          if (exists) {
            // The umask narrows a mode that is given at creation, as suits only a new file.
            Files.setPosixFilePermissions(draft, PosixFilePermissions.fromString(mode));
          }
          out.write(bytes);
        }
        Files.move(draft, target, ATOMIC_MOVE);
      } finally {
        Files.deleteIfExists(draft);
      }
      syncFolder(folder);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + file, e);
    }
  }

  /** Deletes what writes of a file have left if they were killed. */
  static void deleteDrafts(Path file) {
    try {
      Path target = file.toRealPath();
      String prefix = draftPrefix(target);
      try (var drafts =
          Files.newDirectoryStream(
              target.resolveSibling("."),
              each -> String.valueOf(each.getFileName()).startsWith(prefix))) {
        for (Path draft : drafts) {
          Files.deleteIfExists(draft);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot delete the drafts of " + file, e);
    }
  }

  private static String draftPrefix(Path file) {
    return ".draft-" + file.getFileName() + "-";
  }

  /** Where a path's links end, even if no file is there yet. */
  private static Path target(Path file) throws IOException {
    try {
      return file.toRealPath();
    } catch (NoSuchFileException absent) {
      return Files.isSymbolicLink(file)
          ? target(file.resolveSibling(Files.readSymbolicLink(file)))
          : file;
    }
  }

  /** So that what an administrator's command writes is still of use to a service's own user. */
  public static void giveToOwnerOf(Path model, Path file) throws IOException {
    PosixFileAttributes wanted = Files.readAttributes(model, PosixFileAttributes.class);
    var view = Files.getFileAttributeView(file, PosixFileAttributeView.class, NOFOLLOW_LINKS);
    try {
      view.setGroup(wanted.group());
      view.setOwner(wanted.owner());
    } catch (FileSystemException notAllowed) {
      // Only an administrator may give a file away. Anyone else is writing for themselves.
    }
  }

  /** Puts the names in a folder on disk. */
  public static void syncFolder(Path folder) throws IOException {
    try (FileChannel names = FileChannel.open(folder)) {
      names.force(true);
    }
  }

  /** Makes a folder, and any above it, so that a power cut cannot take it with its synced files. */
  public static Path createFolder(Path folder, FileAttribute<?>... attributes) throws IOException {
    Path parent = folder.toAbsolutePath().getParent();
    if (parent != null && !Files.isDirectory(folder)) {
      createFolder(parent);
      Files.createDirectories(folder, attributes);
      syncFolder(parent);
    }
    return folder;
  }

  /** Deletes a folder and all in it. */
  public static void deleteTree(Path folder) {
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot delete " + folder, e);
    }
  }
}
