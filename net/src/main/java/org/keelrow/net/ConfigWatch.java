package org.keelrow.net;

import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a process's config again whenever it is edited, for what can change with no restart. */
public final class ConfigWatch implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ConfigWatch.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  private final Path file;
  private final Consumer<ProcessConfig> user;
  private final Thread thread;
  private long seen;

  /**
   * @param user throws {@link IllegalArgumentException} for a config that it cannot take
   */
  public ConfigWatch(Path file, Consumer<ProcessConfig> user) {
    this.file = file;
    this.user = user;
    thread = Thread.ofPlatform().daemon().name("config").start(this::watch);
  }

  /** Returns once the user has any edit that was made before this call. */
  public synchronized void catchUp() {
    long modified = file.toFile().lastModified();
    if (modified == seen) {
      return;
    }
    seen = modified;
    try {
      user.accept(ProcessConfig.read(file));
    } catch (ConfigException | IllegalArgumentException e) {
      LOG.warn("Ignoring the edited config: {}", e.getMessage());
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void watch() {
    while (true) {
      try {
        Thread.sleep(INTERVAL);
        catchUp();
      } catch (InterruptedException closed) {
        return;
      }
    }
  }
}
