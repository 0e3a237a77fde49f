package org.keelrow.node.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.net.PlainFiles;

/**
 * Tells whether a folder still has the files of a RocksDB that was just opened in it. Each opening
 * writes a new manifest and names it in {@code CURRENT}, so a restore from any other changes that.
 */
final class OpenFiles {
  private final Path current;
  private final Path manifest;
  private final List<@Nullable Object> opened;
  private volatile boolean replaced;

  OpenFiles(Path folder) {
    this.current = folder.resolve("CURRENT");
    this.manifest = folder.resolve(PlainFiles.read(current).strip());
    this.opened = marks();
  }

  /** Once true, it stays so. */
  boolean areReplaced() {
    if (!opened.equals(marks())) {
      replaced = true;
    }
    return replaced;
  }

  private List<@Nullable Object> marks() {
    try {
      var pointer = Files.readAttributes(current, BasicFileAttributes.class);
      var target = Files.readAttributes(manifest, BasicFileAttributes.class);
      return Arrays.asList(pointer.fileKey(), pointer.lastModifiedTime(), target.fileKey());
    } catch (IOException gone) {
      return List.of();
    }
  }
}
