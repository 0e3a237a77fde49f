package org.keelrow.node;

import java.nio.file.Path;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.keelrow.net.ConfigWatch;
import org.keelrow.net.Monitor;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.Service;
import org.keelrow.node.api.ApiServer;
import org.keelrow.protocol.crypto.SignatureLibrary;
import org.slf4j.LoggerFactory;

/** Runs a node from the config file that is its one argument. */
public final class NodeMain {
  /** The exit code of a fenced node. Restarting it would fence the copy that is now running. */
  public static final int EXIT_FENCED = 3;

  /** The exit code of a node that has stopped so that its next start can refill its keepers. */
  public static final int EXIT_TO_REFILL = 4;

  private NodeMain() {}

  public static void main(String[] args) throws Exception {
    Service.run(args, ProcessConfig.Role.NODE, config -> start(Path.of(args[0]), config));
  }

  private static AutoCloseable start(Path configFile, ProcessConfig config) throws Exception {
    SignatureLibrary.assertHealthy();
    Node node = new Node(config);
    node.fenced().thenRun(() -> Runtime.getRuntime().halt(EXIT_FENCED));
    var reloader = new ConfigWatch(configFile, edited -> node.useKeepers(edited.keepers()));
    // Both take seconds, and neither needs the other.
    FutureTask<Node> started =
        new FutureTask<>(
            () -> {
              node.start();
              return node;
            });
    Thread.ofPlatform().name("start").daemon().start(started);
    ApiServer api = ApiServer.start(node);
    Monitor monitor = Monitor.start(config, node.problems(), _ -> {});
    try {
      started.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof Exception cause ? cause : e;
    }

    node.keepersLost()
        .thenRun(() -> Thread.ofPlatform().name("stop").start(() -> stopToRefill(node)));
    return () -> {
      reloader.close();
      monitor.close();
      try (api) {
        node.close();
      }
    };
  }

  private static void stopToRefill(Node node) {
    LoggerFactory.getLogger(NodeMain.class)
        .error(
            "Its keepers have lost its records, so this node stops. Its next start refills them");
    try {
      node.close();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    Runtime.getRuntime().halt(EXIT_TO_REFILL);
  }
}
