package org.keelrow.net;

import java.nio.file.Path;

/** A file that an operator supplied is wrong. The message alone says which and why. */
public final class ConfigException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ConfigException(Path file, String problem) {
    super(file + ": " + problem);
  }
}
