package org.keelrow.keeper;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.keelrow.keeper.disk.Limits;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Identity;
import org.keelrow.net.ProcessConfig.Served;
import org.keelrow.net.Transport;

/** Measures four keeper processes under {@link BenchLoad}. */
public final class KeeperBench {
  private static final int NODES = Integer.getInteger("nodes", 4);
  private static final int RECORDS = Integer.getInteger("records", 2_000_000);
  private static final int SECONDS = Integer.getInteger("seconds", 10);
  private static final String SERVER = System.getProperty("server", Server.class.getName());
  private static final String FLAGS = System.getProperty("flags", "-XX:+UseSerialGC");
  private static final boolean FAULTS = !Boolean.getBoolean("noFaults");

  private final Path folder;
  private final List<Endpoint> endpoints = new ArrayList<>();
  private final List<Process> keepers = new ArrayList<>();

  private KeeperBench(Path folder) {
    this.folder = folder;
  }

  /** Takes an empty folder. */
  public static void main(String[] args) throws Exception {
    KeeperBench bench = new KeeperBench(Files.createDirectories(Path.of(args[0])));
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> bench.keepers.forEach(Process::destroyForcibly)));
    bench.run();
    System.exit(0); // The hook stops the keepers.
  }

  private void run() throws Exception {
    List<Identity> nodes = new ArrayList<>();
    for (int node = 0; node < NODES; node++) {
      nodes.add(newIdentity("node" + node));
    }
    for (int keeper = 0; keeper < 4; keeper++) {
      Identity identity = newIdentity("keeper" + keeper);
      endpoints.add(new Endpoint(Keepers.freeAddress(), identity.fingerprint()));
    }
    for (int keeper = 0; keeper < 4; keeper++) {
      keepers.add(launch(keeper));
    }
    try (BenchLoad load = new BenchLoad(nodes, endpoints, RECORDS / NODES)) {
      measure("fill at 500,000 writes/s", () -> load.fill(500_000));
      measure("settle", () -> load.update(20_000, SECONDS));
      measure("20,000 updates/s", () -> load.update(20_000, SECONDS));
      if (FAULTS) {
        faults(load);
      }
      measure("100,000 updates/s", () -> load.update(100_000, SECONDS / 2));
    }
  }

  private void faults(BenchLoad load) throws Exception {
    keepers.get(1).destroyForcibly().waitFor();
    measure("a keeper down", () -> load.update(20_000, 10));
    keepers.set(1, launch(1));
    measure("it catches up", () -> load.updateUntilInStep(20_000));
    keepers.get(1).destroyForcibly().waitFor();
    try (Stream<Path> lost = Files.walk(folder.resolve("data1"))) {
      lost.sorted(Comparator.reverseOrder()).forEach(path -> path.toFile().delete());
    }
    load.update(20_000, 1);
    keepers.set(1, launch(1));
    measure("it is wiped", () -> load.updateUntilInStep(20_000));
    measure("a wiped node restores", load::restoreOne);
  }

  private interface Phase {
    String run() throws Exception;
  }

  private void measure(String name, Phase phase) throws Exception {
    List<Duration> before = keepers.stream().map(keeper -> cpu(keeper.toHandle())).toList();
    Duration ownBefore = cpu(ProcessHandle.current());
    long began = System.nanoTime();
    String result = phase.run();
    double nanos = (double) (System.nanoTime() - began);
    List<String> cores = new ArrayList<>();
    for (int keeper = 0; keeper < 4; keeper++) {
      Duration used = cpu(keepers.get(keeper).toHandle()).minus(before.get(keeper));
      cores.add(String.format(Locale.ROOT, "%.2f", used.toNanos() / nanos));
    }
    System.out.printf(
        Locale.ROOT,
        "%-26s %5.1f s  keepers %s cores %5d MB disk  nodes %.2f cores  %s%n",
        name,
        nanos / 1e9,
        cores,
        megabytes(folder.resolve("data0")),
        cpu(ProcessHandle.current()).minus(ownBefore).toNanos() / nanos,
        result);
  }

  private static Duration cpu(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO);
  }

  private static long megabytes(Path data) throws IOException {
    try (Stream<Path> parts = Files.list(data)) {
      return parts
              .flatMap(part -> Arrays.stream(part.toFile().listFiles()))
              .mapToLong(file -> file.length())
              .sum()
          / 1_000_000;
    }
  }

  private Identity newIdentity(String name) {
    Identity identity = Identity.generate();
    identity.write(folder.resolve(name + ".key"));
    return identity;
  }

  private Process launch(int keeper) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        List.of(
            "-Xmx768m", "-Xms192m", "-XX:ActiveProcessorCount=4", "-XX:+ExitOnOutOfMemoryError"));
    command.addAll(List.of(FLAGS.split(" ", -1)));
    command.addAll(List.of("--enable-native-access=ALL-UNNAMED", "-cp"));
    command.addAll(List.of(System.getProperty("java.class.path"), SERVER, folder.toString()));
    command.addAll(List.of("" + keeper, "" + NODES));
    endpoints.forEach(endpoint -> command.add(endpoint.address().toString()));
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    Path own = Files.createDirectories(folder.resolve("lib" + keeper));
    builder.environment().put("ROCKSDB_SHAREDLIB_DIR", own.toString());
    return builder
        .redirectOutput(Redirect.appendTo(folder.resolve("log" + keeper).toFile()))
        .start();
  }

  /** One keeper, with no ledger. Takes the folder, its number, the node count and the addresses. */
  public static final class Server {
    private static final Limits LIMITS =
        new Limits(
            Limits.DEFAULT.segmentBytes(),
            Integer.getInteger("logFiles", Limits.DEFAULT.segments()),
            Limits.DEFAULT.stageBytes());

    private Server() {}

    public static void main(String[] args) throws IOException {
      Path folder = Path.of(args[0]);
      int self = Integer.parseInt(args[1]);
      List<Endpoint> keepers = new ArrayList<>();
      for (int keeper = 0; keeper < 4; keeper++) {
        Identity identity = identity(folder, "keeper" + keeper);
        keepers.add(new Endpoint(Address.parse(args[3 + keeper]), identity.fingerprint()));
      }
      List<Served> nodes = new ArrayList<>();
      for (int node = 0; node < Integer.parseInt(args[2]); node++) {
        nodes.add(new Served(identity(folder, "node" + node).fingerprint(), keepers));
      }
      Transport transport = new Transport(identity(folder, "keeper" + self), null, 2);
      Path data = folder.resolve("data" + self);
      var _ = new KeeperServer(transport, keepers.get(self).address(), data, nodes, LIMITS);
    }

    private static Identity identity(Path folder, String name) {
      return Identity.read(folder.resolve(name + ".key"));
    }
  }
}
