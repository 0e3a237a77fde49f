package org.keelrow.ledger;

import java.nio.file.Path;
import org.keelrow.net.ConfigException;
import org.keelrow.net.ConfigWatch;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.Service;
import org.keelrow.protocol.crypto.SignatureLibrary;
import org.rocksdb.RocksDB;

/** Runs one replica of the ledger from a config file. */
public final class LedgerMain {
  private LedgerMain() {}

  public static void main(String[] args) throws Exception {
    // Ratis logs a stack trace a second for each replica that is down; we log one line.
    System.setProperty("org.slf4j.simpleLogger.log.org.apache.ratis.server.leader", "error");
    Service.run(args, ProcessConfig.Role.LEDGER, config -> start(Path.of(args[0]), config));
  }

  private static AutoCloseable start(Path file, ProcessConfig config) {
    SignatureLibrary.assertHealthy();
    // Or a host that cannot load it would fail only when the first records leave the heap.
    RocksDB.loadLibrary();
    try {
      var server = LedgerServer.heedingItsOperator(config);
      // So that a replica can be replaced with no restart.
      var reloader = new ConfigWatch(file, edited -> server.reseat(edited.ledger()));
      return () -> {
        reloader.close();
        server.close();
      };
    } catch (IllegalArgumentException e) {
      throw new ConfigException(file, String.valueOf(e.getMessage()));
    }
  }
}
