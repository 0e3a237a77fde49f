package org.keelrow.net;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@code main} that the three kinds of process share. */
public final class Service {
  static {
    // Some locales have digits of their own. This comes before the logger makes its date format.
    Locale.setDefault(Locale.ROOT);
  }

  private static final Logger LOG = LoggerFactory.getLogger(Service.class);

  private Service() {}

  /** Starts a process's work, and returns what stops it. */
  @FunctionalInterface
  public interface Starter {
    AutoCloseable start(ProcessConfig config) throws Exception;
  }

  /**
   * Reads the config named in {@code args}, starts the service and runs until the process is told
   * to stop. Wrong input exits with 2 and one line. An exception that no thread catches is a broken
   * invariant, so it ends the process at once with 1.
   */
  public static void run(String[] args, ProcessConfig.Role role, Starter starter) throws Exception {
    String kind = role.name().toLowerCase(Locale.ROOT);
    if (args.length != 1) {
      refuse("Give one argument: the config file of a " + kind + ".");
    }
    Thread.setDefaultUncaughtExceptionHandler(Service::crash);
    try {
      Path file = Path.of(args[0]);
      ProcessConfig config = ProcessConfig.read(file);
      if (config.role() != role) {
        throw new ConfigException(file, "role must be \"" + kind + "\"");
      }
      Descriptors.requireEnough();
      // Before anything is touched, since a second start must not harm the first.
      DataFolder data = DataFolder.claim(config.data());
      EditionInForce.keepIn(config.data());
      Resolver.SYSTEM.book.keepIn(config.data().resolve("addresses"));
      LOG.info(
          "Starting {} {} on {}, version {}",
          kind,
          config.name(),
          config.listen(),
          Version.CURRENT);
      AutoCloseable service = starter.start(config);
      Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(service, data), "stop"));
    } catch (ConfigException | UncheckedIOException e) {
      refuse(String.valueOf(e.getMessage()));
    }
    new CountDownLatch(1).await();
  }

  private static void refuse(String problem) {
    System.err.println(problem);
    System.exit(2);
  }

  private static void crash(Thread thread, Throwable cause) {
    try {
      LOG.error("Stopping after an error in thread {}", thread.getName(), cause);
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }

  private static void stop(AutoCloseable service, DataFolder data) {
    try (data) {
      Resolver.SYSTEM.book.save();
      service.close();
      LOG.info("Stopped");
    } catch (Exception e) {
      LOG.warn("Did not stop cleanly", e);
    }
  }
}
