package org.keelrow.node;

import org.keelrow.net.ProcessConfig;
import org.keelrow.net.Service;
import org.keelrow.node.api.ApiServer;

/** Runs a node from the config file that is its one argument. */
public final class NodeMain {
  /** The exit code of a fenced node. Restarting it would fence the copy that is now running. */
  public static final int EXIT_FENCED = 3;

  private NodeMain() {}

  public static void main(String[] args) throws Exception {
    Service.run(args, ProcessConfig.Role.NODE, NodeMain::start);
  }

  private static AutoCloseable start(ProcessConfig config) throws Exception {
    Node node = new Node(config);
    node.fenced().thenRun(() -> Runtime.getRuntime().halt(EXIT_FENCED));
    ApiServer api = ApiServer.start(node);
    node.start();
    return () -> {
      try (api) {
        node.close();
      }
    };
  }
}
