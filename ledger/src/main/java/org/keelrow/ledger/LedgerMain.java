package org.keelrow.ledger;

import java.nio.file.Path;
import java.time.Duration;
import org.keelrow.net.ConfigException;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.Service;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one replica of the ledger from a config file. */
public final class LedgerMain {
  private static final Logger LOG = LoggerFactory.getLogger(LedgerMain.class);
  private static final Duration REREAD = Duration.ofSeconds(1);

  private LedgerMain() {}

  public static void main(String[] args) throws Exception {
    // Ratis logs a stack trace a second for each replica that is down; we log one line.
    System.setProperty("org.slf4j.simpleLogger.log.org.apache.ratis.server.leader", "error");
    Service.run(args, ProcessConfig.Role.LEDGER, config -> start(Path.of(args[0]), config));
  }

  private static LedgerServer start(Path file, ProcessConfig config) {
    try {
      var server = new LedgerServer(config);
      server.repeat("config", new ConfigWatch(file, server)::check);
      return server;
    } catch (IllegalArgumentException e) {
      throw new ConfigException(file, String.valueOf(e.getMessage()));
    }
  }

  /** Takes up edits to the list of replicas, so that one can be replaced with no restart. */
  private static final class ConfigWatch {
    private final Path file;
    private final LedgerServer server;
    private long modified;

    ConfigWatch(Path file, LedgerServer server) {
      this.file = file;
      this.server = server;
    }

    void check() throws InterruptedException {
      Thread.sleep(REREAD);
      long now = file.toFile().lastModified();
      if (now != modified) {
        modified = now;
        try {
          server.reseat(ProcessConfig.read(file).ledgerEndpoints());
        } catch (ConfigException | IllegalArgumentException e) {
          LOG.warn("Ignoring the edited config: {}", e.getMessage());
        }
      }
    }
  }
}
