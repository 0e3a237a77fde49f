package org.keelrow.api;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;

/**
 * Where a node without TLS says that its API is, for the command line on its machine. Reading that
 * from the config would take a third of a command's time. The file is only ever a shortcut.
 */
public record AddressFile(Path folder) {
  /** With no address, it removes the file. */
  public void write(Optional<URI> address) throws IOException {
    if (address.isPresent()) {
      Path draft = Files.writeString(folder.resolve("api.url.new"), address.get() + "\n");
      Files.move(draft, file(), StandardCopyOption.ATOMIC_MOVE);
    } else {
      Files.deleteIfExists(file());
    }
  }

  /** Empty unless the file is whole, and no older than the config. */
  public Optional<URI> read(Path config) {
    try {
      String line = Files.readString(file());
      boolean current =
          Files.getLastModifiedTime(file()).compareTo(Files.getLastModifiedTime(config)) >= 0;
      return current && line.matches("http://[\\w.:\\[\\]-]+\n")
          ? Optional.of(URI.create(line.strip()))
          : Optional.empty();
    } catch (IOException absent) {
      return Optional.empty();
    }
  }

  private Path file() {
    return folder.resolve("api.url");
  }
}
