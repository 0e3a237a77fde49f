package org.keelrow.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.keelrow.cli.Outcome;
import org.keelrow.deploy.Condition;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Ports;
import org.keelrow.deploy.RunLock;
import org.keelrow.deploy.Site;
import org.keelrow.deploy.Standbys;
import org.keelrow.drill.run.Threads;
import org.keelrow.ledger.client.Census;

/** Machines' folders, planned by the old release, and an operator's steps on them. */
final class Machines implements AutoCloseable {
  /** Maven runs a test in its module, and a check is run from the checkout itself. */
  static final Path CHECKOUT =
      Path.of(System.getProperty("basedir", "system"), "..").toAbsolutePath().normalize();

  static final Duration PATIENCE = Duration.ofMinutes(6);

  private static final int PORTS_PER_MACHINE = 6;

  final Path old;
  final Path next;
  final List<Site> sites = new ArrayList<>();
  private final Ports ports = Ports.reserve();

  /** Each release is an unpacked archive. */
  Machines(Path old, Path next, Path work, int count, String plan) throws IOException {
    this.old = old;
    this.next = next;
    List<String> hosts = new ArrayList<>();
    for (int machine = 0; machine < count; machine++) {
      hosts.add(ports.next().toString());
      sites.add(new Site(work.resolve(hosts.getLast().replace(':', '-'))));
      for (int port = 1; port < PORTS_PER_MACHINE; port++) {
        ports.next();
      }
    }
    Path list = Files.write(Files.createTempFile("hosts", ".txt"), hosts);
    done(old, "plan " + list + " --out " + work + " " + plan);
    Files.delete(list);
    // The agents' ports come after the last machine's, and are not reserved.
    for (Site site : sites) {
      Files.deleteIfExists(site.folder().resolve("agent.toml"));
    }
  }

  List<Home> homes(String prefix) {
    return sites.stream()
        .flatMap(site -> site.homes().stream())
        .filter(home -> home.name().startsWith(prefix))
        .toList();
  }

  Home nodeOf(String party) {
    return homes("").stream()
        .filter(home -> home.parties().contains(party))
        .findAny()
        .orElseThrow();
  }

  /** Moves a process that has never run to a machine of its own. */
  Site separate(Home home, String name) throws IOException {
    Site site = new Site(siteOf(home).folder().resolveSibling(name));
    Files.createDirectory(site.folder());
    Files.copy(siteOf(home).genesisFile(), site.genesisFile());
    Files.move(home.folder(), site.folder().resolve(home.name()));
    sites.add(site);
    return site;
  }

  /** Gives a node a standby on another machine. */
  Home addStandby(Home node, Site machine) throws IOException {
    Path spare = machine.folder().resolveSibling("spare");
    done(
        old,
        "standby %s --listen %s --api %s --out %s --dir %s"
            .formatted(node.name(), ports.next(), ports.next(), spare, siteOf(node).folder()));
    Home standby = machine.home(Standbys.nameFor(node.name()));
    Files.move(spare.resolve(standby.name()), standby.folder());
    return standby;
  }

  /** Has the copy that stands by take over from the one that serves. */
  String switchOver(List<Home> copies) {
    Home serving =
        copies.stream()
            .filter(copy -> !Condition.of(siteOf(copy), copy).standsBy())
            .findFirst()
            .orElseThrow();
    return done(next, "switchover %s --dir %s".formatted(serving.name(), siteOf(serving).folder()));
  }

  static Site siteOf(Home home) {
    return new Site(home.folder().resolve(".."));
  }

  void start(Path release) {
    sites.forEach(site -> keelrow(release, "up --dir " + site.folder(), false));
    sites.forEach(site -> awaitStatus(release, site));
  }

  /**
   * What {@code down} does, but at one moment on these machines. A machine may stop its other
   * processes first, so the replicas are told directly.
   */
  void stop(List<Site> these) {
    List<ProcessHandle> supervisors =
        these.stream().map(site -> RunLock.holder(site).orElseThrow()).toList();
    List<ProcessHandle> replicas =
        homes("ledger").stream()
            .map(home -> RunLock.process(siteOf(home), home).orElseThrow())
            .toList();
    supervisors.forEach(ProcessHandle::destroy);
    replicas.forEach(ProcessHandle::destroy);
    supervisors.forEach(supervisor -> supervisor.onExit().join());
  }

  List<Site> withAReplica() {
    return homes("ledger").stream().map(Machines::siteOf).toList();
  }

  /** The nodes there may lack a quorum of keepers until the other machines follow. */
  void startTheLedger() {
    withAReplica().forEach(site -> keelrow(next, "up --dir " + site.folder(), false));
    for (Home replica : homes("ledger")) {
      await(replica.name(), () -> Condition.of(siteOf(replica), replica).isReady());
    }
  }

  void rollThoseWithNoReplica() {
    for (Site site : sites) {
      if (!withAReplica().contains(site)) {
        done(old, "down --dir " + site.folder());
        keelrow(next, "up --dir " + site.folder(), false);
        await("its start", () -> RunLock.holder(site).isPresent());
      }
    }
  }

  /** Its machine then runs as if the process were elsewhere, and down. */
  static void hide(Home home) throws IOException {
    Files.move(home.configFile(), home.folder().resolve("hidden.toml"));
  }

  static void bringBack(Home home) throws IOException {
    Files.move(home.folder().resolve("hidden.toml"), home.configFile());
  }

  /**
   * Starts the new release while some members are away, for whom only a ledger of 0.7.0 or earlier
   * waits.
   */
  void startWithoutSome() {
    sites.forEach(site -> keelrow(next, "up --dir " + site.folder(), false));
    if (sites.getFirst().genesis().edition().number() < Census.OLDEST_SERVED) {
      String finalise = "replica upgrade --leave-behind --dir " + sites.getFirst().folder();
      await("the replicas", () -> keelrow(next, finalise, true).exit == 0);
    }
    sites.forEach(site -> awaitStatus(next, site));
  }

  void convert() {
    sites.forEach(site -> done(next, "upgrade --dir " + site.folder()));
  }

  String upgradeRules() {
    return done(next, "replica upgrade --dir " + sites.getFirst().folder());
  }

  void awaitStatus(Path release, Site site) {
    await(
        "status to pass in " + site.folder(),
        () -> keelrow(release, "status --dir " + site.folder(), true).exit == 0);
  }

  static String read(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static void await(String what, BooleanSupplier done) {
    assertThat(Threads.await(PATIENCE, done)).as("waiting for " + what).isTrue();
  }

  record Ran(int exit, String output) {}

  static String done(Path release, String words) {
    Ran ran = keelrow(release, words, true);
    assertThat(ran.exit).as("%s: %s", words, ran.output).isZero();
    return ran.output.strip();
  }

  static Ran keelrow(Path release, String words, boolean wait) {
    List<String> command = new ArrayList<>(List.of(release.resolve("keelrow").toString()));
    command.addAll(List.of(words.split(" ")));
    return run(command, wait);
  }

  private static Ran run(List<String> command, boolean wait) {
    try {
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      if (!wait) {
        return new Ran(0, "");
      }
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      return new Ran(process.onExit().join().exitValue(), output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    sites.parallelStream().forEach(site -> Outcome.of("down --dir " + site.folder()).done());
    ports.close();
  }
}
