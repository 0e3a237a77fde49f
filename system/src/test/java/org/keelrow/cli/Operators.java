package org.keelrow.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.cli.Hosts.awaitNo;
import static org.keelrow.cli.Hosts.card;
import static org.keelrow.cli.Hosts.cards;
import static org.keelrow.cli.Hosts.insist;
import static org.keelrow.cli.Hosts.machineOf;
import static org.keelrow.cli.Hosts.metrics;
import static org.keelrow.cli.Hosts.on;
import static org.keelrow.cli.Hosts.onEach;
import static org.keelrow.cli.Hosts.printed;
import static org.keelrow.cli.Hosts.troubles;
import static org.keelrow.cli.Hosts.up;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.keelrow.deploy.Blueprint;
import org.keelrow.deploy.Blueprint.Server;
import org.keelrow.deploy.Condition;
import org.keelrow.deploy.Folders;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Inventory;
import org.keelrow.deploy.Layout;
import org.keelrow.deploy.Machine;
import org.keelrow.deploy.Ports;
import org.keelrow.deploy.Resources;
import org.keelrow.deploy.RunLock;
import org.keelrow.deploy.Site;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Standing;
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
  final Hosts hosts;
  private final Ports ports = Ports.reserve();
  private final Path folder;
  private final Site ledger;
  private int replicas = 3;

  Operators(Path folder) throws IOException {
    this.folder = folder;
    this.hosts = new Hosts(folder);
    this.ledger = hosts.machine("ledger");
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
        each ->
            each.name().startsWith("ledger")
                ? hosts.machine("ledger")
                : hosts.machine(each.name()));
    first.forEach(name -> keepers.add(hosts.machine(name).home(name)));
    founder = new Member("bob", hosts.machine("bob"), false, keepers);
    members.add(founder);
    Files.writeString(folder.resolve("words"), "correct horse battery\n");
  }

  void start() throws Exception {
    Hosts.onEach(hosts.machines(), "up --begin");
    awaitRest();
    on(ledger, "invite " + folder.resolve("invitation")).done();
  }

  /** By the first invitation, however old that is. */
  Member join(String name, List<Home> chosen) throws Exception {
    Member member = new Member(name, hosts.machine(name), true, chosen);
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
      on(hosts.machine(name), "keeper add " + newProcess(name)).done();
      added.add(hosts.machine(name).home(name));
      keepers.add(added.getLast());
    }
    up(added.stream().map(Hosts::machineOf).toList());
    return added;
  }

  /** It keeps its key and its disk. */
  void move(Home keeper) throws IOException {
    Endpoint old = keeper.endpoint();
    on(machineOf(keeper), "down").done();
    String config = Files.readString(keeper.configFile());
    Files.writeString(keeper.configFile(), config.replace("" + old.address(), "" + ports.next()));
    up(List.of(machineOf(keeper)));
    for (Site machine : hosts.machines()) {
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

  void replace(Home old, Runnable meanwhile) throws Exception {
    Home next = addKeepers(1).getFirst();
    String line = "keeper replace " + card(old.endpoint()) + " " + card(next.endpoint());
    for (Member member : members) {
      String told = on(member.machine, line).done();
      if (!member.isGuest && member.keepers.contains(old)) {
        on(machineOf(next), printed(told, "keeper serve")).done();
      }
      member.keepers = member.keepers.stream().map(one -> one.equals(old) ? next : one).toList();
    }
    meanwhile.run();
    awaitRest();
    keepers.forEach(keeper -> on(machineOf(keeper), line).done());
    keepers.remove(old);
    on(machineOf(old), "down").done();
    Folders.delete(machineOf(old).folder());
  }

  /** The founder's operator, who has all the keepers' machines, does without one of them. */
  void replanWithout(Home left) throws Exception {
    Path hosts = Files.createDirectory(folder.resolve("hosts"));
    Map<Machine, Address> agents = new LinkedHashMap<>();
    for (Home home :
        Stream.concat(Stream.of(left, founder.home()), keepers.stream()).distinct().toList()) {
      Machine host = Machine.parse("127.0.0.1:" + (100 + 20 * agents.size()), 1, 4);
      Files.createSymbolicLink(hosts.resolve(host.name()), machineOf(home).folder());
      agents.put(host, ports.next());
    }
    new Inventory(hosts.resolve("operator")).create(agents, 4, hosts);
    String without = agents.keySet().iterator().next().name();

    insist("replan " + hosts.resolve("operator") + " --without " + without);

    List<Endpoint> cards = founder.home().config().keepers();
    founder.keepers = keepers.stream().filter(one -> cards.contains(one.endpoint())).toList();
    assertThat(founder.keepers).hasSize(4).doesNotContain(left);
    on(machineOf(left), "keeper forget " + founder.home().endpoint().fingerprint()).done();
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
    onEach(keepers.stream().map(Hosts::machineOf).toList(), "down").forEach(Outcome::done);
  }

  void startKeepers() {
    up(keepers.stream().map(Hosts::machineOf).toList());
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

  /** Once 'status' passes, the copy that serves is killed and kept down, and the other must pay. */
  void checkThatEachStandbyTakesOver() throws Exception {
    for (Member member : members) {
      List<Home> copies = member.machine.homes();
      if (copies.size() > 1) {
        insist(member.machine, "status");
        List<Home> serving = copies.stream().filter(copy -> serves(member.machine, copy)).toList();
        assertThat(serving).hasSize(1);
        Home victim = serving.getFirst();
        ProcessHandle process = RunLock.process(member.machine, victim).orElseThrow();
        process.destroyForcibly();
        Path held = Files.move(victim.configFile(), victim.folder().resolve("held.toml"));
        process.onExit().join();
        Member payee = members.get((members.indexOf(member) + 1) % members.size());
        insist(
            member.machine,
            "transfer %s 1 --request-id k%d --as %s"
                .formatted(payee.name, member.saves, member.name));
        Files.move(held, victim.configFile());
        awaitRest();
      }
    }
  }

  private static boolean serves(Site machine, Home copy) {
    return Condition.of(machine, copy).standing() instanceof Standing its
        && its.duty() == Standing.Duty.SERVING;
  }

  /** Until all that runs is ready, and each member's keepers all hold its log, on or off. */
  void awaitRest() throws Exception {
    awaitNo(() -> hosts.machines().stream().map(Hosts::troubles).collect(joining()) + undefended());
  }

  void stopEverything() {
    onEach(hosts.machines(), "down").forEach(Outcome::done);
  }

  void startAllButTheMembers() {
    up(Stream.concat(Stream.of(ledger), keepers.stream().map(Hosts::machineOf)).toList());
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

  private String newProcess(String name) {
    return "%s --heap-mb 256 --listen %s --invitation %s/invitation"
        .formatted(name, ports.next(), folder);
  }

  private String backupOf(Member member) {
    return "%s/%s.%d --passphrase-file %s/words"
        .formatted(folder, member.name, member.backups, folder);
  }
}
