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
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Ports;
import org.keelrow.deploy.RunLock;
import org.keelrow.deploy.Site;
import org.keelrow.drill.run.Threads;
import org.keelrow.ledger.client.Census;

/** Five machines' folders, planned by the old release, and an operator's steps on them. */
final class Machines implements AutoCloseable {
  static final Duration PATIENCE = Duration.ofMinutes(6);

  /** With two transactions a block, hand-offs queue. A window outlasts a process's restart. */
  private static final String PLAN =
      "--hubs 2 --traders 12 --gib 2 --block-ms 500 --block-cap 2 --window-blocks 60"
          + " --lease-blocks 300 --rate 24%";

  private static final int PORTS_PER_MACHINE = 6;

  final Path old;
  final Path next;
  final List<Site> sites = new ArrayList<>();
  private final Ports ports = Ports.reserve();

  /** Each release is an unpacked archive. */
  Machines(Path old, Path next, Path work) throws IOException {
    this.old = old;
    this.next = next;
    List<String> hosts = new ArrayList<>();
    for (int machine = 0; machine < 5; machine++) {
      hosts.add(ports.next().toString());
      sites.add(new Site(work.resolve(hosts.getLast().replace(':', '-'))));
      for (int port = 1; port < PORTS_PER_MACHINE; port++) {
        ports.next();
      }
    }
    Path list = Files.write(Files.createTempFile("hosts", ".txt"), hosts);
    done(old, "plan " + list + " --out " + work + " " + PLAN);
    Files.delete(list);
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

  static Site siteOf(Home home) {
    return new Site(home.folder().resolve(".."));
  }

  void start(Path release) {
    sites.forEach(site -> keelrow(release, "up --dir " + site.folder(), false));
    sites.forEach(site -> awaitStatus(release, site));
  }

  /**
   * What {@code down} does, but at one moment on all machines. A machine may stop its other
   * processes first, so the replicas are told directly.
   */
  void stop() {
    List<ProcessHandle> supervisors =
        sites.stream().map(site -> RunLock.holder(site).orElseThrow()).toList();
    List<ProcessHandle> replicas =
        homes("ledger").stream()
            .map(home -> RunLock.process(siteOf(home), home).orElseThrow())
            .toList();
    supervisors.forEach(ProcessHandle::destroy);
    replicas.forEach(ProcessHandle::destroy);
    supervisors.forEach(supervisor -> supervisor.onExit().join());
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

  static void await(String what, BooleanSupplier done) {
    assertThat(Threads.await(PATIENCE, done)).as("waiting for " + what).isTrue();
  }

  private record Ran(int exit, String output) {}

  private static String done(Path release, String words) {
    Ran ran = keelrow(release, words, true);
    assertThat(ran.exit).as("%s: %s", words, ran.output).isZero();
    return ran.output.strip();
  }

  private static Ran keelrow(Path release, String words, boolean wait) {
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
    sites.parallelStream().forEach(site -> done(next, "down --dir " + site.folder()));
    ports.close();
  }
}
