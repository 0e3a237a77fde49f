package org.keelrow.ledger.client;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.keelrow.net.ConfigException;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;

/** The file that tells a process which network it belongs to. */
public final class GenesisFile {
  private GenesisFile() {}

  /** Reads it, or throws {@link ConfigException}. */
  public static Genesis read(Path file) {
    try {
      return In.decode(Files.readAllBytes(file), Genesis::read);
    } catch (IOException | Malformed e) {
      throw new ConfigException(file, "cannot be read as a genesis: " + e);
    }
  }
}
