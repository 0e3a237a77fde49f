package org.keelrow.node;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.keelrow.net.ConfigWatch;
import org.keelrow.net.Monitor;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.Service;
import org.keelrow.node.api.ApiServer;
import org.keelrow.protocol.crypto.SignatureLibrary;
import org.slf4j.LoggerFactory;

/** Runs a node from the config file that is its one argument. */
public final class NodeMain implements AutoCloseable {
  /** The exit code of a node with no standby that another copy has replaced. */
  public static final int EXIT_FENCED = 3;

  /** The exit code of a node that has stopped so that its next start can refill its keepers. */
  public static final int EXIT_TO_REFILL = 4;

  /** For the answer to a switchover to leave, and the other copy to start undisturbed. */
  private static final Duration LAST_WORDS = Duration.ofMillis(500);

  /** What runs during one {@link Tenure}. */
  private record Parts(Node node, ConfigWatch reloader, ApiServer api, Monitor monitor) {
    void close() throws InterruptedException {
      reloader.close();
      monitor.close();
      try (api) {
        node.close();
      }
    }
  }

  private final Path configFile;
  private final ProcessConfig booted;
  private final KeeperApplications applications;

  /** Only its keepers and its standby are used. */
  private volatile ProcessConfig edited;

  /** Empty while it stands by, so that the last node's memory is free. */
  private final AtomicReference<@Nullable Parts> serving = new AtomicReference<>();

  private NodeMain(Path configFile, ProcessConfig config) {
    SignatureLibrary.assertHealthy();
    this.configFile = configFile;
    this.booted = config;
    this.edited = config;
    this.applications = new KeeperApplications(config, () -> edited.keepers());
  }

  public static void main(String[] args) throws Exception {
    Service.run(
        args,
        ProcessConfig.Role.NODE,
        config ->
            new NodeMain(Path.of(args[0]), config)
                .serve(Tenure.first(), CompletableFuture.completedFuture(null)));
  }

  @Override
  public void close() throws InterruptedException {
    applications.close();
    if (serving.getAndSet(null) instanceof Parts parts) {
      parts.close();
    }
  }

  /** Returns once the node serves, or has been replaced. A standby has nothing to close. */
  private NodeMain serve(Tenure tenure, Future<?> portIsFree) throws Exception {
    Node node = new Node(booted.withStandby(edited.standby()), tenure);
    node.useKeepers(edited.keepers());
    node.ledger().configure(edited.ledger());
    node.problems().watch(applications::problem);
    node.fenced().thenRun(() -> exitUnlessPaired(node));
    var reloader = new ConfigWatch(configFile, config -> onEdited(node, config));
    node.readConfigWith(reloader::catchUp);
    // Both take seconds, and neither needs the other.
    FutureTask<Node> started =
        new FutureTask<>(
            () -> {
              new RestoredKeepers(configFile).await(booted, node.problems(), node.permissions());
              node.start();
              return node;
            });
    Thread starter = Thread.ofPlatform().name("start").daemon().unstarted(started);
    // A restored copy must not stop one that works, and then find a port taken.
    boolean bindsFirst = new NodeData(booted.data()).wasRestored();
    if (!bindsFirst) {
      starter.start();
    }
    portIsFree.get();
    ApiServer api = ApiServer.start(node);
    Monitor monitor =
        Monitor.start(
            node.config(), node.problems(), _ -> {}, node.permissions()::hear, node::standing);
    if (bindsFirst) {
      starter.start();
    }
    try {
      started.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof Exception cause ? cause : e;
    }
    node.keepersLost()
        .thenRun(() -> Thread.ofPlatform().name("stop").start(() -> stopToRefill(node)));
    serving.set(new Parts(node, reloader, api, monitor));
    node.fenced()
        .thenRun(
            () -> {
              Tenure next = tenure.next(node.hasResigned());
              Thread.ofPlatform().name("standby").start(() -> standBy(next));
            });
    return this;
  }

  /** Any failure ends the process, whose next boot is as the standby too. */
  private void standBy(Tenure next) {
    try {
      Thread.sleep(LAST_WORDS);
      if (endTenure() instanceof Future<?> portIsFree) {
        serve(next, portIsFree);
      }
    } catch (Exception e) {
      throw new IllegalStateException("this node cannot become the standby", e);
    }
  }

  /** Null if the process is stopping. */
  private @Nullable Future<?> endTenure() throws InterruptedException {
    if (serving.getAndSet(null) instanceof Parts parts) {
      parts.close();
      return parts.api.whenClosed();
    }
    return null;
  }

  private void onEdited(Node node, ProcessConfig config) {
    node.ledger().configure(config.ledger());
    node.useKeepers(config.keepers());
    node.useStandby(config.standby());
    edited = config;
  }

  private static void exitUnlessPaired(Node node) {
    if (node.otherCopy() == null) {
      Runtime.getRuntime().halt(EXIT_FENCED);
    }
  }

  private static void stopToRefill(Node node) {
    LoggerFactory.getLogger(NodeMain.class)
        .error(
            "Its keepers have lost its records, so this node stops. Its next start refills them,"
                + " unless it has a standby");
    try {
      node.close();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    Runtime.getRuntime().halt(EXIT_TO_REFILL);
  }
}
