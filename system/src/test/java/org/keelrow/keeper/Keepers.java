package org.keelrow.keeper;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.keelrow.keeper.disk.Limits;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Identity;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.ProcessConfig.Served;
import org.keelrow.net.Transport;
import org.keelrow.protocol.chain.Genesis;

/** Three keepers on real sockets and disks, which a test can stop, wipe and roll back. */
public final class Keepers implements AutoCloseable {
  /** A short log, so that tests also reach reused files and full copies. */
  static final Limits SMALL = new Limits(64 << 10, 4, 1 << 20);

  private static final int PORTS_A_BLOCK = 100;

  /** Listening on a block's first port keeps tests in other JVMs out of it. */
  private static final List<ServerSocket> GUARDS = new ArrayList<>();

  private static int nextPort = 5000;

  final Identity node = Identity.generate();
  final Identity otherNode = Identity.generate();

  private final Path folder;
  private final Limits limits;
  private final List<Identity> identities = new ArrayList<>();
  private final List<Endpoint> endpoints = new CopyOnWriteArrayList<>();
  private final Map<Integer, KeeperServer> running = new HashMap<>();
  private int quotaMb = 100_000;

  Keepers(Path folder) throws IOException {
    this(folder, SMALL);
  }

  Keepers(Path folder, Limits limits) throws IOException {
    this.folder = folder;
    this.limits = limits;
    for (int keeper = 0; keeper < 3; keeper++) {
      identities.add(Identity.generate());
      endpoints.add(launch(keeper, freeAddress(), List.of()));
    }
    running.values().forEach(server -> server.serve(served()));
  }

  public static void await(String what, BooleanSupplier condition) throws InterruptedException {
    long deadline = System.nanoTime() + Duration.ofSeconds(60).toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadline > 0) {
        throw new AssertionError("timed out waiting until " + what);
      }
      Thread.sleep(5);
    }
  }

  /** Below the ports that outgoing connections take, since a keeper leaves its own for a while. */
  static synchronized Address freeAddress() {
    while (true) {
      int port = nextPort++;
      boolean first = port % PORTS_A_BLOCK == 0;
      try {
        var free = new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
        if (!first) {
          free.close();
          return Address.loopback(port);
        }
        GUARDS.add(free);
      } catch (IOException taken) {
        nextPort = first ? port + PORTS_A_BLOCK : nextPort;
      }
    }
  }

  List<Endpoint> endpoints() {
    return List.copyOf(endpoints);
  }

  KeeperServer get(int keeper) {
    return Objects.requireNonNull(running.get(keeper));
  }

  Path data(int keeper) {
    return folder.resolve("keeper" + keeper);
  }

  void start(int... keepers) throws IOException {
    for (int keeper : keepers) {
      launch(keeper, endpoints.get(keeper).address(), served());
    }
  }

  void stop(int... keepers) throws IOException {
    for (int keeper : keepers) {
      get(keeper).close();
      running.remove(keeper);
    }
  }

  /** Stops a keeper with no word to its peers. */
  void kill(int keeper) throws IOException {
    get(keeper).halt();
    running.remove(keeper);
  }

  boolean counts(int keeper) {
    return get(keeper).counts(node.fingerprint());
  }

  Position committed(int keeper) {
    KeeperServer server = get(keeper);
    return server.loop().call(() -> server.vault().replica(node.fingerprint()).committed());
  }

  void awaitCounting(int... keepers) throws InterruptedException {
    for (int keeper : keepers) {
      await("keeper " + keeper + " counts", () -> counts(keeper));
    }
  }

  /** Waits until these keepers could restart with only one other running. */
  void awaitPledged(int... keepers) throws InterruptedException {
    for (int keeper : keepers) {
      KeeperServer server = get(keeper);
      await(
          "keeper " + keeper + " has pledged",
          () ->
              server.loop().call(() -> server.vault().replica(node.fingerprint()).isVouchedFor()));
    }
  }

  /** Waits until this keeper could restart with only one other running, and no node. */
  void awaitCovered(int keeper) throws InterruptedException {
    KeeperServer server = get(keeper);
    await(
        "keeper " + keeper + " is covered",
        () -> server.loop().call(() -> server.vault().replica(node.fingerprint()).isCovered()));
  }

  void setQuotaMb(int quotaMb) {
    this.quotaMb = quotaMb;
    running.values().forEach(server -> server.serve(served()));
  }

  void wipe(int keeper) throws IOException {
    Files.move(data(keeper), Files.createTempDirectory(folder, "lost").resolve("data"));
  }

  /** Copies a stopped keeper's disk. */
  Path backUp(int keeper) throws IOException {
    Path backup = Files.createTempDirectory(folder, "backup").resolve("data");
    try (Stream<Path> files = Files.walk(data(keeper))) {
      for (Path file : files.toList()) {
        Files.copy(file, backup.resolve(data(keeper).relativize(file)));
      }
    }
    return backup;
  }

  void rollBack(int keeper, Path backup) throws IOException {
    wipe(keeper);
    Files.move(backup, data(keeper));
  }

  /** Puts a keeper with a new identity, address and disk in a running one's place. */
  void replace(int keeper) throws IOException {
    stop(keeper);
    wipe(keeper);
    identities.set(keeper, Identity.generate());
    endpoints.set(keeper, launch(keeper, freeAddress(), List.of()));
    running.values().forEach(server -> server.serve(served()));
  }

  /** Writes the config with which a stopped keeper can run as a process of its own. */
  Path writeConfig(int keeper, Genesis genesis, Endpoint ledger, Address monitor)
      throws IOException {
    identities.get(keeper).write(folder.resolve("identity"));
    Path file = folder.resolve("keeper.toml");
    new ProcessConfig(
            ProcessConfig.Role.KEEPER,
            "keeper" + keeper,
            endpoints.get(keeper).address(),
            folder.resolve("identity"),
            Files.write(folder.resolve("genesis"), genesis.encode()),
            data(keeper),
            null,
            1,
            List.of(ledger),
            List.of(),
            served(),
            null,
            monitor)
        .write(file);
    return file;
  }

  @Override
  public void close() throws IOException {
    stop(running.keySet().stream().mapToInt(Integer::intValue).toArray());
  }

  private Endpoint launch(int keeper, Address address, List<Served> nodes) throws IOException {
    Transport transport = new Transport(identities.get(keeper), null, 1);
    running.put(keeper, new KeeperServer(transport, address, data(keeper), nodes, limits));
    return get(keeper).endpoint();
  }

  List<Served> served() {
    return Stream.of(node, otherNode)
        .map(each -> new Served(each.fingerprint(), endpoints(), quotaMb))
        .toList();
  }
}
