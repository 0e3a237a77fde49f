package org.keelrow.keeper;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.keelrow.keeper.client.LastSave;
import org.keelrow.keeper.client.Recovery;
import org.keelrow.keeper.disk.IncomingCopy;
import org.keelrow.keeper.disk.Limits;
import org.keelrow.keeper.disk.Vault;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Replica;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.keeper.wire.Download;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Identity;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.ProcessConfig.Served;
import org.keelrow.net.Transport;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.store.Write;

/** Keepers on real sockets and disks, which a test can stop, wipe and roll back. */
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
  private final List<Liar> liars = new ArrayList<>();
  private final List<Thread> starts = new ArrayList<>();
  private final Set<Fingerprint> begun = ConcurrentHashMap.newKeySet();
  private int quotaMb = 100_000;
  private List<Served> servedInstead = List.of();

  Keepers(Path folder) throws IOException {
    this(folder, SMALL);
  }

  Keepers(Path folder, Limits limits) throws IOException {
    this(folder, limits, 4);
  }

  Keepers(Path folder, Limits limits, int count) throws IOException {
    this.folder = folder;
    this.limits = limits;
    for (int keeper = 0; keeper < count; keeper++) {
      identities.add(Identity.generate());
      endpoints.add(launch(keeper, freeAddress(), List.of()));
    }
    serve(served());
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

  Identity identity(int keeper) {
    return identities.get(keeper);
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

  int[] all() {
    return IntStream.range(0, endpoints.size()).toArray();
  }

  void startAll() throws IOException {
    start(all());
  }

  /** A keeper tells nobody that it stops, so to the others this is a kill. */
  void stopAll() throws IOException {
    stop(running.keySet().stream().mapToInt(Integer::intValue).toArray());
  }

  /** Puts a {@link Liar} in a running keeper's place, whose log stays where it ends now. */
  void lie(int keeper) throws IOException {
    Position head = head(keeper);
    stop(keeper);
    liars.add(new Liar(identities.get(keeper), endpoints.get(keeper).address(), head));
  }

  void serve(List<Served> nodes) {
    running.values().forEach(server -> server.serve(nodes));
  }

  /** Also after a restart. */
  void serveFromNowOn(Served only) {
    servedInstead = List.of(only);
    serve(servedInstead);
  }

  boolean isCurrent(int keeper) {
    return get(keeper).isCurrent(node.fingerprint());
  }

  <T> T at(int keeper, Function<Replica, T> task) {
    KeeperServer server = get(keeper);
    return server.loop().call(() -> task.apply(server.vault().replica(node.fingerprint())));
  }

  Position head(int keeper) {
    return at(keeper, Replica::head);
  }

  Position committed(int keeper) {
    return at(keeper, Replica::committed);
  }

  void awaitCurrent(int... keepers) throws InterruptedException {
    for (int keeper : keepers) {
      await("keeper " + keeper + " is current", () -> isCurrent(keeper));
    }
  }

  void awaitAllCurrent() throws InterruptedException {
    awaitAllCurrent(node);
  }

  void awaitAllCurrent(Identity log) throws InterruptedException {
    for (int keeper : all()) {
      await("keeper " + keeper + " is current", () -> get(keeper).isCurrent(log.fingerprint()));
    }
  }

  void awaitCommitted(Position end) throws InterruptedException {
    for (int keeper : all()) {
      await("it is committed", () -> !end.isAfter(committed(keeper)));
    }
  }

  /** Has a keeper fetch from another, whether or not it would. */
  void catchUp(int keeper, int from) throws IOException, InterruptedException {
    KeeperServer server = get(keeper);
    try (Transport transport = new Transport(node, null, 1);
        Download peer = new Download(transport, endpoints.get(from), node.fingerprint())) {
      new StoredLog(server.vault(), server.loop(), server.quotas(), node.fingerprint(), "node")
          .catchUpFrom(peer, new LogKey(node).proofs())
          .run();
    }
  }

  /** Gives a keeper a copy of these sealed records, behind its checks. */
  void install(int keeper, Position at, List<Write> records) {
    Vault vault = get(keeper).vault();
    try (IncomingCopy copy = vault.beginCopy()) {
      copy.add(Writes.encode(records));
      copy.finish();
      at(
          keeper,
          replica -> {
            replica.restartFrom(at, new Membership(endpoints()));
            vault.install(node.fingerprint(), copy, at);
            return true;
          });
    }
  }

  TestNode startNode(MapCache disk) throws InterruptedException {
    return startNode(node, disk);
  }

  /** Only a log's first start finds the note that lets it begin. */
  TestNode startNode(Identity identity, MapCache disk) throws InterruptedException {
    if (begun.add(identity.fingerprint())) {
      disk.noteLastSave(LastSave.ofNewLog(identity.fingerprint(), endpoints()).encode());
    }
    return new TestNode(identity, this::endpoints, disk);
  }

  Future<TestNode> startInBackground(MapCache disk) {
    return inBackground(() -> startNode(disk));
  }

  Future<TestNode> inBackground(Callable<TestNode> start) {
    FutureTask<TestNode> task = new FutureTask<>(start);
    starts.add(Thread.ofPlatform().daemon().start(task));
    return task;
  }

  static void assertWaits(Future<TestNode> start, int seconds) {
    assertThatThrownBy(() -> start.get(seconds, SECONDS)).isInstanceOf(TimeoutException.class);
  }

  /** No keeper is current for a log until its node has begun it. */
  void begin(MapCache disk) throws InterruptedException {
    run(disk, 0);
  }

  /** Runs the node for so many saves, until every keeper knows of them. */
  void run(MapCache disk, int saves) throws InterruptedException {
    try (TestNode started = startNode(disk)) {
      for (int save = 0; save < saves; save++) {
        started.save(1);
      }
      awaitCommitted(disk.end());
      awaitAllCurrent();
    }
  }

  void assertRestores(MapCache expected) throws InterruptedException {
    try (TestNode wiped = startNode(new MapCache())) {
      assertThat(wiped.cache.records).isNotEmpty().isEqualTo(expected.records);
    }
  }

  /** What {@code keelrow recover} finds. */
  Recovery survey(MapCache disk) {
    try (Transport transport = new Transport(node, null, 1)) {
      return Recovery.survey(
          transport, node.fingerprint(), endpoints(), disk.lastSave(), disk.watermark());
    }
  }

  void setQuotaMb(int quotaMb) {
    this.quotaMb = quotaMb;
    serve(served());
  }

  void wipe(int keeper) throws IOException {
    Files.move(data(keeper), Files.createTempDirectory(folder, "lost").resolve("data"));
  }

  void wipeAll() throws IOException {
    stopAll();
    for (int keeper : all()) {
      wipe(keeper);
    }
    startAll();
  }

  List<Path> stopAndBackUp() throws IOException {
    stopAll();
    List<Path> disks = new ArrayList<>();
    for (int keeper : all()) {
      disks.add(backUp(keeper));
    }
    return disks;
  }

  void restartOn(List<Path> disks) throws IOException {
    stopAll();
    for (int keeper : all()) {
      rollBack(keeper, disks.get(keeper));
    }
    startAll();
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
    serve(served());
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
    starts.forEach(Thread::interrupt);
    liars.forEach(Liar::close);
    stopAll();
  }

  private Endpoint launch(int keeper, Address address, List<Served> nodes) throws IOException {
    Transport transport = new Transport(identities.get(keeper), null, 1);
    running.put(keeper, new KeeperServer(transport, address, data(keeper), nodes, limits));
    return get(keeper).endpoint();
  }

  List<Served> served() {
    if (!servedInstead.isEmpty()) {
      return servedInstead;
    }
    return Stream.of(node, otherNode)
        .map(each -> new Served(each.fingerprint(), null, endpoints(), quotaMb))
        .toList();
  }
}
