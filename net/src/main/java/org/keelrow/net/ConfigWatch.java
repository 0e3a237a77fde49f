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

  private final Thread thread;

  /**
   * @param user throws {@link IllegalArgumentException} for a config that it cannot take
   */
  public ConfigWatch(Path file, Consumer<ProcessConfig> user) {
    thread = Thread.ofPlatform().daemon().name("config").start(() -> watch(file, user));
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private static void watch(Path file, Consumer<ProcessConfig> user) {
    long seen = 0;
    while (true) {
      try {
        Thread.sleep(INTERVAL);
        long modified = file.toFile().lastModified();
        if (modified != seen) {
          seen = modified;
          user.accept(ProcessConfig.read(file));
        }
      } catch (ConfigException | IllegalArgumentException e) {
        LOG.warn("Ignoring the edited config: {}", e.getMessage());
      } catch (InterruptedException closed) {
        return;
      }
    }
  }
}
