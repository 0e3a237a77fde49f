package org.keelrow.keeper;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.disk.Limits;
import org.keelrow.ledger.client.GenesisFile;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.net.ConfigException;
import org.keelrow.net.ConfigWatch;
import org.keelrow.net.Monitor;
import org.keelrow.net.Problem;
import org.keelrow.net.Problems;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.Service;
import org.keelrow.net.Transport;
import org.keelrow.protocol.chain.Network;

/** A keeper process: the backup service, the watchtower, and a watch on its own config file. */
public final class KeeperMain implements AutoCloseable {
  private final KeeperServer server;
  private final LedgerClient ledger;
  private final Watch watch;
  private final ConfigWatch reloader;
  private final Monitor monitor;

  /** Starts a keeper with the config that was read from this file. */
  public KeeperMain(Path configFile, ProcessConfig config) throws IOException {
    Network network = GenesisFile.read(config.genesis()).network();
    Transport transport = Transport.of(config);
    try {
      server =
          new KeeperServer(
              transport, config.listen(), config.data(), config.serves(), Limits.DEFAULT);
    } catch (IllegalArgumentException e) {
      throw new ConfigException(configFile, String.valueOf(e.getMessage()));
    }
    ledger = new LedgerClient(transport, config.ledger(), network);
    // The watchtower repeats an answer until a block shows it, so receipts tell it nothing.
    watch = new Watch(server, network.params(), ledger::submit);
    watch.start(ledger.follow(List.of(), watch)::add);
    // Nodes and their keepers come and go without a restart, which would cost a catch-up.
    reloader = new ConfigWatch(configFile, edited -> server.serve(edited.serves()));
    monitor =
        Monitor.start(
            config,
            new Problems().watch(this::waitingFor),
            scrape -> {
              server.report(scrape);
              watch.report(scrape);
            });
  }

  public static void main(String[] args) throws Exception {
    Service.run(
        args, ProcessConfig.Role.KEEPER, config -> new KeeperMain(Path.of(args[0]), config));
  }

  @Override
  public void close() throws IOException {
    monitor.close();
    reloader.close();
    watch.close();
    ledger.close();
    server.close();
  }

  private @Nullable Problem waitingFor() {
    long behind = server.nodesBehind();
    if (behind > 0) {
      return Problem.waitingFor("keepers", "the other keepers of " + behind + " of its nodes");
    }
    return watch.hasSeenABlock() ? null : Problem.waitingFor("ledger", "the ledger");
  }
}
