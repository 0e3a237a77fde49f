package org.keelrow.deploy.whole;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.keelrow.deploy.Blueprint;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Layout;
import org.keelrow.deploy.Ports;
import org.keelrow.deploy.Resources;
import org.keelrow.deploy.Site;
import org.keelrow.keeper.KeeperMain;
import org.keelrow.ledger.LedgerServer;
import org.keelrow.ledger.Replicas;
import org.keelrow.net.OperatorsWord;
import org.keelrow.net.ProcessConfig;
import org.keelrow.node.Node;
import org.keelrow.node.NodeFiles;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.rules.Refusal;

/**
 * Three replicas, four keepers and three nodes in this JVM, on real sockets and disks. The path is
 * Alice, two hubs that share a node, Bob.
 */
final class OneJvmNetwork implements AutoCloseable {
  static final int ALICE = 0;
  static final int NEAR_HUB = 1;
  static final int FAR_HUB = 2;
  static final int BOB = 3;

  private static final long FUNDS = 1_000_000_000;
  private static final Duration PATIENCE = Duration.ofSeconds(90);
  private static final Params PARAMS =
      new Params(100, 300, 90, 9000, Params.AS_MANY_AS_FIT, 1, 500);

  private final Ports ports = Ports.reserve();
  private final Site site;
  private final Deque<AutoCloseable> servers = new ArrayDeque<>();
  private final Map<String, Node> nodes = new HashMap<>();

  /** How far the replicas' clocks are behind this machine's. */
  volatile Duration ledgerLag = Duration.ZERO;

  OneJvmNetwork(Path folder) {
    this(folder, PARAMS);
  }

  OneJvmNetwork(Path folder, Params params) {
    site = Layout.write(blueprint(params), folder);
  }

  void start() throws Exception {
    startWith("hubs", "alice", "bob");
  }

  void startWith(String... someNodes) throws Exception {
    for (Home home : site.homes()) {
      switch (home.config().role()) {
        case LEDGER -> servers.push(Replicas.withClock(home.config(), this::ledgerTime));
        case KEEPER -> servers.push(new KeeperMain(home.configFile(), home.config()));
        case NODE -> {}
      }
    }
    for (String name : someNodes) {
      start(name);
    }
  }

  private Instant ledgerTime() {
    return Instant.now().minus(ledgerLag);
  }

  Home home(String process) {
    return site.home(process);
  }

  Node node(String name) {
    return Objects.requireNonNull(nodes.get(name));
  }

  void start(String name) throws Exception {
    start(home(name).config());
  }

  void start(ProcessConfig config) throws Exception {
    Node node = new Node(config);
    nodes.put(config.name(), node);
    var _ = node.permissions().hear(OperatorsWord.BEGIN);
    node.start();
  }

  void stop(String name) throws InterruptedException {
    Objects.requireNonNull(nodes.remove(name)).close();
  }

  void stopKeepers() throws Exception {
    stopAll(KeeperMain.class);
  }

  void stopAKeeper() throws Exception {
    AutoCloseable keeper =
        servers.stream().filter(KeeperMain.class::isInstance).findFirst().orElseThrow();
    servers.remove(keeper);
    keeper.close();
  }

  /** Stops the keepers, and starts them on empty disks. */
  void emptyKeepers() throws Exception {
    stopKeepers();
    for (Home home : site.homes()) {
      if (home.config().role() == ProcessConfig.Role.KEEPER) {
        Files.move(home.data(), home.data().resolveSibling("lost"));
      }
    }
    startKeepers();
  }

  void startKeepers() throws Exception {
    for (Home home : site.homes()) {
      if (home.config().role() == ProcessConfig.Role.KEEPER) {
        servers.push(new KeeperMain(home.configFile(), home.config()));
      }
    }
  }

  void stopReplicas() throws Exception {
    stopAll(LedgerServer.class);
  }

  void startReplicas() {
    replicas().forEach(config -> servers.push(Replicas.withClock(config, this::ledgerTime)));
  }

  List<ProcessConfig> replicas() {
    return site.homes().stream()
        .map(Home::config)
        .filter(config -> config.role() == ProcessConfig.Role.LEDGER)
        .toList();
  }

  private void stopAll(Class<?> kind) throws Exception {
    for (AutoCloseable server : List.copyOf(servers)) {
      if (kind.isInstance(server)) {
        servers.remove(server);
        server.close();
      }
    }
  }

  /** Repeats a command while its outcome is open, and requires that it is done in the end. */
  Reply.Done run(String node, int account, String requestId, Command command) throws Exception {
    long end = System.nanoTime() + PATIENCE.toNanos();
    while (true) {
      Reply reply = submit(node, account, requestId, command).get(PATIENCE.toSeconds(), SECONDS);
      boolean open =
          reply instanceof Reply.Pending
              || (reply instanceof Reply.Failed failed && failed.code() == Refusal.OVERLOADED);
      if (!open || System.nanoTime() - end > 0) {
        assertThat(reply).isInstanceOf(Reply.Done.class);
        return (Reply.Done) reply;
      }
      Thread.sleep(20);
    }
  }

  CompletableFuture<Reply> submit(String node, int account, String requestId, Command command) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    node(node).submit(account, requestId, command, reply::complete);
    return reply;
  }

  static void await(String what, Callable<Boolean> condition) throws Exception {
    long end = System.nanoTime() + PATIENCE.toNanos();
    while (!condition.call()) {
      assertThat(System.nanoTime() - end).as("time past the limit for " + what).isNegative();
      Thread.sleep(10);
    }
  }

  @Override
  public void close() throws Exception {
    for (String name : new ArrayList<>(nodes.keySet())) {
      stop(name);
    }
    for (AutoCloseable server : servers) {
      server.close();
    }
    ports.close();
  }

  private Blueprint blueprint(Params params) {
    List<String> keepers = List.of("keeper-0", "keeper-1", "keeper-2", "keeper-3");
    Policy trusting =
        new Policy(
            new Policy.Trading(true, List.of(), 100_000, 250_000, true),
            Policy.DEFAULT.lending(),
            Policy.DEFAULT.rebalancing(),
            Policy.TrustLimits.none(List.of(ALICE, NEAR_HUB, FAR_HUB, BOB)));
    Profile.Offer offer = new Profile.Offer(80_000, 1, FUNDS);
    Amounts deposits = new Amounts(FUNDS, FUNDS);
    return new Blueprint(
        params,
        null,
        Stream.of("ledger-0", "ledger-1", "ledger-2").map(this::server).toList(),
        keepers.stream().map(this::server).toList(),
        Stream.of("alice", "hubs", "bob")
            .map(this::server)
            .map(s -> new Blueprint.Node(s, ports.next(), keepers, NodeFiles.policyTable(trusting)))
            .toList(),
        List.of(
            new Blueprint.Party("alice", "alice", FUNDS, null),
            new Blueprint.Party("near", "hubs", FUNDS, offer),
            new Blueprint.Party("far", "hubs", FUNDS, offer),
            new Blueprint.Party("bob", "bob", FUNDS, null)),
        List.of(
            new Genesis.Channel(ALICE, NEAR_HUB, deposits),
            new Genesis.Channel(NEAR_HUB, FAR_HUB, deposits),
            new Genesis.Channel(FAR_HUB, BOB, deposits)));
  }

  private Blueprint.Server server(String name) {
    return new Blueprint.Server(name, ports.next(), null, Resources.of(2, 256));
  }
}
