package org.keelrow.cli;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.cli.OnAMachineTestBase.PATIENCE;

import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.keelrow.deploy.Blueprint;
import org.keelrow.deploy.Blueprint.Server;
import org.keelrow.deploy.Condition;
import org.keelrow.deploy.Folders;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Layout;
import org.keelrow.deploy.Ports;
import org.keelrow.deploy.Resources;
import org.keelrow.deploy.RunLock;
import org.keelrow.deploy.Site;
import org.keelrow.net.Endpoint;
import org.keelrow.net.ProcessConfig.Role;
import org.keelrow.protocol.chain.Params;

/**
 * The manual's procedures, on a network in which each keeper and each member has a machine of its
 * own. It remembers what they should leave behind.
 */
final class Operators implements AutoCloseable {
  /** A node, as its owner believes it to be. */
  static final class Member {
    final String name;
    private final Site machine;
    private final boolean isGuest;
    List<Home> keepers;
    private int saves;
    private int backups;

    private Member(String name, Site machine, boolean isGuest, List<Home> keepers) {
      this.name = name;
      this.machine = machine;
      this.isGuest = isGuest;
      this.keepers = List.copyOf(keepers);
    }

    Home home() {
      return machine.home(name);
    }
  }

  final List<Home> keepers = new ArrayList<>();
  final List<Member> members = new ArrayList<>();
  final Member founder;
  private final Ports ports = Ports.reserve();
  private final Path folder;
  private final Site ledger;
  private int replicas = 3;

  Operators(Path folder) throws IOException {
    this.folder = folder;
    this.ledger = machine("ledger");
    List<String> first = List.of("keeper-0", "keeper-1", "keeper-2", "keeper-3");
    Function<String, Server> server = name -> new Server(name, ports.next(), null, Resources.LIGHT);
    Layout.write(
        new Blueprint(
            new Params(200, 300, 90, 9000, Params.AS_MANY_AS_FIT, 1, 500),
            null,
            Stream.of("ledger-0", "ledger-1", "ledger-2").map(server).toList(),
            first.stream().map(server).toList(),
            List.of(new Blueprint.Node(server.apply("bob"), ports.next(), first, Map.of())),
            List.of(new Blueprint.Party("bob", "bob", 1_000_000, null)),
            List.of()),
        each -> each.name().startsWith("ledger") ? machine("ledger") : machine(each.name()));
    first.forEach(name -> keepers.add(machine(name).home(name)));
    founder = new Member("bob", machine("bob"), false, keepers);
    members.add(founder);
    Files.writeString(folder.resolve("words"), "correct horse battery\n");
  }

  void start() throws Exception {
    up(machines());
    awaitRest();
    on(ledger, "invite " + folder.resolve("invitation")).done();
  }

  /** By the first invitation, however old that is. */
  Member join(String name, List<Home> chosen) throws Exception {
    Member member = new Member(name, machine(name), true, chosen);
    String line = "join %s --api-port %d --keepers %s";
    String joined =
        on(member.machine, line.formatted(newProcess(name), ports.next().port(), cards(chosen)))
            .done();
    members.add(member);
    insist(
        founder.machine,
        printed(joined, "sponsor").replace("DOLLARS", "100 --as bob --request-id " + name));
    awaitRest();
    return member;
  }

  List<Home> addKeepers(int count) throws Exception {
    List<Home> added = new ArrayList<>();
    while (added.size() < count) {
      String name = "keeper-" + keepers.size();
      on(machine(name), "keeper add " + newProcess(name)).done();
      added.add(machine(name).home(name));
      keepers.add(added.getLast());
    }
    up(added.stream().map(this::machineOf).toList());
    return added;
  }

  /** It keeps its key and its disk. */
  void move(Home keeper) throws IOException {
    Endpoint old = keeper.endpoint();
    on(machineOf(keeper), "down").done();
    String config = Files.readString(keeper.configFile());
    Files.writeString(keeper.configFile(), config.replace("" + old.address(), "" + ports.next()));
    up(List.of(machineOf(keeper)));
    for (Site machine : machines()) {
      on(machine, "keeper replace " + card(old) + " " + card(keeper.endpoint())).done();
    }
  }

  /** From a backup that was made before it had admitted anyone. */
  void restore(Home keeper) throws IOException {
    on(machineOf(keeper), "down").done();
    Folders.delete(keeper.folder().resolve("admitted"));
    loseDisk(keeper);
  }

  void loseDisk(Home keeper) throws IOException {
    on(machineOf(keeper), "down").done();
    Folders.delete(keeper.data());
    up(List.of(machineOf(keeper)));
  }

  void changeKeepers(Member member, List<Home> next, Runnable meanwhile) throws Exception {
    for (Home copy : member.machine.homes()) {
      String told =
          on(member.machine, "keeper use " + copy.name() + " --keepers " + cards(next)).done();
      if (!member.isGuest) {
        next.forEach(keeper -> on(machineOf(keeper), printed(told, "keeper serve")).done());
      }
    }
    meanwhile.run();
    List<Home> dropped = member.keepers.stream().filter(one -> !next.contains(one)).toList();
    member.keepers = List.copyOf(next);
    awaitNo(() -> troubles(member.machine));
    for (Home keeper : dropped) {
      on(machineOf(keeper), "keeper forget " + member.home().endpoint().fingerprint()).done();
    }
  }

  void changeIdentity(Member guest) {
    on(guest.machine, "keys new-identity " + guest.name).done();
    switchOff(guest);
    up(List.of(guest.machine));
    backUp(guest);
  }

  void backUp(Member member) {
    member.backups++;
    on(member.machine, "backup " + backupOf(member)).done();
  }

  /** Its machine is lost. */
  void restore(Member member) throws IOException {
    switchOff(member);
    Folders.delete(member.machine.folder());
    on(member.machine, "restore --no-start " + backupOf(member)).done();
  }

  void addStandby(Member member) throws Exception {
    String line = "standby %s --listen %s --api %s";
    on(member.machine, line.formatted(member.name, ports.next(), ports.next())).done();
  }

  /** The ledger gains a replica, and loses its oldest but one. */
  void changeAReplica(Runnable meanwhile) throws Exception {
    Home old = ledger.home("ledger-" + (replicas - 2));
    Home added = ledger.home("ledger-" + replicas++);
    on(ledger, "replica add " + newProcess(added.name())).done();
    awaitNo(() -> Condition.of(ledger, added).version().isEmpty() ? "it does not answer" : "");
    insist(ledger, "replica admit " + card(added.endpoint()));
    meanwhile.run();
    awaitRest();
    insist(ledger, "replica remove " + card(old.endpoint()));
    Files.deleteIfExists(old.configFile());
  }

  void switchOff(Member member) {
    on(member.machine, "down").done();
  }

  void switchOn(Member member) {
    up(List.of(member.machine));
  }

  void stopKeepers() {
    onEach(keepers.stream().map(this::machineOf).toList(), "down").forEach(Outcome::done);
  }

  void startKeepers() {
    up(keepers.stream().map(this::machineOf).toList());
  }

  /** Kills one process, which its supervisor starts again. */
  void crash(int number) {
    List<Home> all = machines().stream().flatMap(machine -> machine.homes().stream()).toList();
    Home victim = all.get(number % all.size());
    RunLock.process(machineOf(victim), victim)
        .filter(ProcessHandle::destroyForcibly)
        .ifPresent(process -> process.onExit().join());
  }

  /** Each has all that it has saved, saves more, and pays the next. */
  void checkThatAllPay() throws Exception {
    for (Member member : members) {
      String as = " --as " + member.name;
      if (member.saves > 0) {
        assertThat(insist(member.machine, "policy" + as)).contains("$" + member.saves + ".00");
      }
      insist(member.machine, "policy --trust-limit " + ++member.saves + as);
      Member payee = members.get((members.indexOf(member) + 1) % members.size());
      insist(member.machine, "transfer " + payee.name + " 1 --request-id t" + member.saves + as);
      assertThat(member.home().config().keepers())
          .containsExactlyInAnyOrderElementsOf(
              member.keepers.stream().map(Home::endpoint).toList());
    }
  }

  /** Until all that runs is ready, and each member's keepers all hold its log, on or off. */
  void awaitRest() throws Exception {
    awaitNo(() -> machines().stream().map(this::troubles).collect(joining()) + undefended());
  }

  void stopEverything() {
    onEach(machines(), "down").forEach(Outcome::done);
  }

  void startAllButTheMembers() {
    up(Stream.concat(Stream.of(ledger), keepers.stream().map(this::machineOf)).toList());
  }

  void startTheMembers() {
    up(members.stream().map(member -> member.machine).toList());
  }

  String status(Member member) {
    return on(member.machine, "status").out();
  }

  @Override
  public void close() {
    stopEverything();
    ports.close();
  }

  private String troubles(Site machine) {
    StringBuilder found = new StringBuilder();
    for (Home home : RunLock.isHeld(machine) ? machine.homes() : List.<Home>of()) {
      Condition now = Condition.of(machine, home);
      if (!now.isReady()
          || (home.config().role() == Role.NODE
              && now.problems().stream()
                  .anyMatch(one -> one.cause().matches("(keeper|standby)_.*")))) {
        found.append(home.name()).append(' ').append(now.why()).append('\n');
      }
    }
    return found.toString();
  }

  private String undefended() {
    for (Member member : members) {
      String node = member.home().endpoint().fingerprint().brief();
      for (Home keeper : member.keepers) {
        if (!metrics(keeper).contains("keeper_node_caught_up{node=\"" + node + "\"} 1")) {
          return keeper.name() + " has not caught up for " + member.name;
        }
      }
    }
    return "";
  }

  private static String metrics(Home keeper) {
    try {
      URI monitor = URI.create(Files.readString(keeper.data().resolve("monitor.url")));
      try (var page = monitor.resolve("/metrics").toURL().openStream()) {
        return new String(page.readAllBytes(), StandardCharsets.UTF_8);
      }
    } catch (IOException down) {
      return "";
    }
  }

  private static void awaitNo(Callable<String> trouble) throws Exception {
    long end = System.nanoTime() + 2 * PATIENCE.toNanos();
    for (String found; !(found = trouble.call()).isEmpty(); Thread.sleep(200)) {
      assertThat(System.nanoTime() - end).as(found).isNegative();
    }
  }

  /** A machine may have to wait for others, so only {@link #awaitRest} judges. */
  private void up(List<Site> machines) {
    assertThat(onEach(machines, "up")).allMatch(started -> List.of(0, 4).contains(started.exit()));
  }

  private List<Outcome> onEach(List<Site> machines, String line) {
    return machines.stream()
        .gather(Gatherers.mapConcurrent(machines.size(), machine -> on(machine, line)))
        .toList();
  }

  /** Repeats a command while it is pending or finds nobody ready, as it may just after a crash. */
  private static String insist(Site machine, String line) throws InterruptedException {
    long end = System.nanoTime() + PATIENCE.toNanos();
    Outcome outcome = on(machine, line);
    while (List.of(3, 4).contains(outcome.exit()) && System.nanoTime() - end < 0) {
      Thread.sleep(200);
      outcome = on(machine, line);
    }
    return outcome.done();
  }

  private static Outcome on(Site machine, String line) {
    return Outcome.of(line + " --dir " + machine.folder());
  }

  private List<Site> machines() {
    return Stream.of(requireNonNull(folder.toFile().list()))
        .sorted()
        .filter(name -> !name.equals("invitation"))
        .map(this::machine)
        .filter(Site::exists)
        .toList();
  }

  private Site machine(String name) {
    return new Site(folder.resolve(name));
  }

  private Site machineOf(Home process) {
    return new Site(process.folder().resolve(".."));
  }

  private String newProcess(String name) {
    return "%s --heap-mb 256 --listen %s --invitation %s/invitation"
        .formatted(name, ports.next(), folder);
  }

  private String backupOf(Member member) {
    return "%s/%s.%d --passphrase-file %s/words"
        .formatted(folder, member.name, member.backups, folder);
  }

  private static String printed(String output, String command) {
    return output
        .lines()
        .map(String::strip)
        .filter(line -> line.startsWith("keelrow " + command))
        .findFirst()
        .orElseThrow()
        .substring("keelrow ".length());
  }

  private static String cards(List<Home> homes) {
    return homes.stream().map(home -> card(home.endpoint())).collect(joining(","));
  }

  private static String card(Endpoint endpoint) {
    return endpoint.fingerprint() + "@" + endpoint.address();
  }
}
