package org.keelrow.keeper;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.keelrow.keeper.disk.Limits;
import org.keelrow.ledger.client.GenesisFile;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.net.ConfigException;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.Service;
import org.keelrow.net.Transport;
import org.keelrow.protocol.chain.Network;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A keeper process: the backup service, the watchtower, and a watch on its own config file. */
public final class KeeperMain implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(KeeperMain.class);

  private final Path configFile;
  private final KeeperServer server;
  private final LedgerClient ledger;
  private final Watch watch;
  private final ScheduledExecutorService reloader = Executors.newSingleThreadScheduledExecutor();
  private FileTime configTime = FileTime.fromMillis(0);

  /** Starts a keeper with the config that was read from this file. */
  public KeeperMain(Path configFile, ProcessConfig config) throws IOException {
    this.configFile = configFile;
    Network network = GenesisFile.read(config.genesis()).network();
    Transport transport = Transport.of(config);
    try {
      server =
          new KeeperServer(
              transport, config.listen(), config.data(), config.serves(), Limits.DEFAULT);
    } catch (IllegalArgumentException e) {
      throw new ConfigException(configFile, String.valueOf(e.getMessage()));
    }
    ledger = new LedgerClient(transport, config.ledgerEndpoints(), network);
    // The watchtower repeats an answer until a block shows it, so receipts tell it nothing.
    watch = new Watch(server, network.params(), ledger::submit);
    watch.start(ledger.follow(List.of(), watch::onBlock)::add);
    var _ = reloader.scheduleWithFixedDelay(this::reload, 1, 1, SECONDS);
  }

  public static void main(String[] args) throws Exception {
    Service.run(
        args, ProcessConfig.Role.KEEPER, config -> new KeeperMain(Path.of(args[0]), config));
  }

  @Override
  public void close() throws IOException {
    reloader.close();
    watch.close();
    ledger.close();
    server.close();
  }

  /** Nodes and their keepers come and go without a restart, which would cost a catch-up. */
  private void reload() {
    try {
      FileTime modified = Files.getLastModifiedTime(configFile);
      if (!modified.equals(configTime)) {
        configTime = modified;
        server.serve(ProcessConfig.read(configFile).serves());
      }
    } catch (IOException | ConfigException | IllegalArgumentException e) {
      LOG.warn("Still serving the same nodes, since the config is wrong: {}", e.getMessage());
    }
  }
}
