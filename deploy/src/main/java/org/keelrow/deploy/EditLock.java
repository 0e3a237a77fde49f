package org.keelrow.deploy;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.keelrow.net.PlainFiles;

/** Lets one command at a time read a site's configs and write them back. */
final class EditLock {
  private EditLock() {}

  /** Waits for its turn. The system's lock keeps out other processes, but not other threads. */
  static synchronized <T> T during(Site site, Supplier<T> edit) {
    Path file = site.folder().resolve("edit.lock");
    try (FileChannel channel = FileChannel.open(file, CREATE, WRITE);
        var _ = channel.lock()) {
      PlainFiles.giveToOwnerOf(site.folder(), file);
      return edit.get();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot lock " + file, e);
    }
  }
}
