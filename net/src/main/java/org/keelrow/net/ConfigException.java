package org.keelrow.net;

import java.nio.file.Path;

/** A file that an operator supplied is wrong. The message alone says which and why. */
public final class ConfigException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ConfigException(Path file, String problem) {
    this(file + ": " + problem);
  }

  /** For a problem that names its key in the process's own config. */
  public ConfigException(String problem) {
    super(problem);
  }
}
