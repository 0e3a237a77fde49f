package org.keelrow.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Identity;
import org.keelrow.net.Problem;
import org.keelrow.net.ProcessConfig.Served;
import org.keelrow.protocol.chain.Params;

/** The agents are real, but run no processes. */
class ReplanTest {
  @TempDir Path folder;

  private final Ports ports = Ports.reserve();
  private final Map<Machine, Site> sites = new LinkedHashMap<>();
  private final List<RunLock> locks = new ArrayList<>();
  private final List<Agent> running = new ArrayList<>();

  @AfterEach
  void close() {
    running.forEach(Agent::close);
    locks.forEach(RunLock::close);
    ports.close();
  }

  @Test
  void aLostSitesKeepersMoveToTheOthersAndBackWhenItReturns() {
    plan("aaabbbccc", 6);

    assertThat(replan(machine -> !machine.site().equals("a"))).isPositive();
    assertKeepersAreIn("bbbccc", machine -> !machine.site().equals("a"));
    assertThat(replan(machine -> !machine.site().equals("a"))).isZero();

    assertThat(replan(_ -> true)).isPositive();
    assertKeepersAreIn("aabbcc", _ -> true);
  }

  @Test
  void withFourHostsLeftTheListsAreShortened() {
    plan("aabbcc", 6);

    replan(machine -> !machine.site().equals("c"));

    assertKeepersAreIn("aabb", machine -> !machine.site().equals("c"));
  }

  @Test
  void aHostWithNoKeeperGetsOneIfThereAreTooFew() {
    plan("aaaaaaa", 4);
    Machine lost = List.copyOf(sites.keySet()).getLast();

    replan(machine -> !machine.equals(lost));

    assertKeepersAreIn("aaaa", machine -> !machine.equals(lost));
  }

  @Test
  void aRunThatReachedOneCopyOfANodeIsFinishedByTheNext() {
    plan("aaabbbccc", 6);
    Predicate<Machine> left = machine -> !machine.site().equals("c");
    List<Home> nodes = homes(left).filter(Home::isNode).toList();
    var before = nodes.stream().map(Home::config).toList();
    replan(left);

    for (int i = 0; i < nodes.size(); i += 2) {
      before.get(i).write(nodes.get(i).configFile());
    }
    replan(left);

    assertKeepersAreIn("aaabbb", left);
  }

  @Test
  void noKeeperForgetsANodeThatHasNotSaidThatItHasMoved() {
    plan("aaabbbccc", 6);
    replan(machine -> !machine.site().equals("a"));
    int served = homes(_ -> true).mapToInt(home -> home.config().serves().size()).sum();

    replan(_ -> true);

    assertThat(homes(_ -> true).mapToInt(home -> home.config().serves().size()).sum())
        .isGreaterThanOrEqualTo(served);
  }

  @Test
  void agentsAnswerOnlyTheOperatorsKey() {
    plan("aaaa", 4);
    assertThat(replan(_ -> true)).isZero();

    Identity.generate().write(inventory().folder().resolve("operator.pem"));

    assertThatThrownBy(() -> replan(_ -> true)).isInstanceOf(Replan.Unanswered.class);
  }

  @Test
  void aCallToAnAgentCannotCarryJvmFlags() {
    String call =
        "{\"newKeeper\":{\"threads\":1,\"heapMb\":256%s},\"serve\":[],\"use\":[],\"forget\":[]}";
    byte[] flagged = call.formatted(",\"flags\":[\"-Xlog:gc\"]").getBytes(UTF_8);

    assertThat(AgentCall.decode(call.formatted("").getBytes(UTF_8), AgentCall.class).newKeeper())
        .isNotNull();
    assertThatThrownBy(() -> AgentCall.decode(flagged, AgentCall.class))
        .hasMessageContaining("flags");
  }

  @Test
  void aCopyWithAnotherIdentityGivesItToNoKeeperAndTakesItFromNone() {
    plan("aaabbbccc", 6);
    Home standby =
        homes(_ -> true).filter(one -> one.name().endsWith("standby")).findFirst().orElseThrow();
    Fingerprint log = standby.logId();
    Identity stale = Identity.generate();
    stale.write(standby.identityFile());
    Site site = new Site(standby.folder().resolve(".."));
    List<Endpoint> keepers =
        Stream.concat(
                new Rewiring(site).keepers().stream().map(Home::card),
                standby.config().keepers().stream())
            .distinct()
            .limit(4)
            .toList();
    List<Served> before = servedWith(log);

    replan(machine -> !machine.site().equals("c") || site.equals(sites.get(machine)));
    assertThat(servedWith(log)).isEqualTo(before);

    try (Agents agents = new Agents(inventory())) {
      var use = List.of(standby.asServed().withKeepers(keepers));
      agents.call(sites.keySet(), _ -> new AgentCall(null, List.of(), use, List.of()));
    }
    assertThat(new Rewiring(site).keepers()).isNotEmpty();
    assertThat(standby.config().keepers()).isEqualTo(keepers);
    assertThat(servedWith(log)).isEqualTo(before);
  }

  private List<Served> servedWith(Fingerprint log) {
    return homes(_ -> true)
        .flatMap(home -> home.config().serves().stream())
        .filter(node -> node.logId().equals(log))
        .toList();
  }

  @Test
  void aMachineWhoseNodesVolumeIsNotMountedSaysSoAndNothingMoves() throws IOException {
    plan("aaaa", 4);
    Home node = homes(_ -> true).filter(Home::isNode).findFirst().orElseThrow();
    Site site = new Site(node.folder().resolve(".."));
    Roster roster = new Roster(site);
    roster.update();
    Files.createDirectory(site.folder().resolve("backups"));
    assertThat(roster.expected()).isEqualTo(site.homes());

    Files.move(node.folder(), folder.resolve("volume"));
    Files.createDirectory(node.folder());

    assertThat(roster.expected()).contains(node);
    assertThat(Condition.of(site, node).problems()).map(Problem::cause).contains("folder_empty");
    assertThatThrownBy(() -> replan(_ -> true)).hasMessageContaining(node.name() + " has run here");

    Files.delete(node.folder());
    assertThat(roster.expected()).doesNotContain(node);
    Files.createSymbolicLink(node.folder(), folder.resolve("nowhere"));
    assertThat(roster.expected()).contains(node);
  }

  /** Each letter is a host in that site. */
  private void plan(String hosts, int keepers) {
    Map<Machine, Address> agents = new LinkedHashMap<>();
    for (char site : hosts.toCharArray()) {
      Machine machine =
          Machine.parse("127.0.0.1:%d site=%c".formatted(100 + 20 * sites.size(), site), 1, 4);
      sites.put(machine, new Site(folder.resolve(machine.name())));
      agents.put(machine, ports.next());
    }
    Market market = new Market(2, 4, 2, 4, 1, 1, 1, 1);
    var placement =
        new Placement(
            List.copyOf(sites.keySet()), 3, keepers, market.nodesOfHubs(), market.nodesOfTraders());
    placement.addStandbys(market.nodesOfHubs());
    Layout.write(
        new Blueprint(
            Params.DEFAULT,
            null,
            placement.replicas(),
            placement.keepers(),
            placement.nodes(Map.of()),
            market.parties(),
            market.channels()),
        server -> requireNonNull(sites.get(placement.machineOf(server.name()))));
    inventory().create(agents, keepers, folder);
    sites.values().forEach(site -> locks.add(RunLock.take(site)));
    sites.values().forEach(site -> running.add(new Agent(site)));
  }

  private int replan(Predicate<Machine> left) {
    try (Agents agents = new Agents(inventory())) {
      var replan =
          new Replan(inventory(), agents, inventory().machines().stream().filter(left).toList());
      int changed = replan.begin();
      assertThat(replan.advance()).isNotEmpty();
      return changed;
    }
  }

  private void assertKeepersAreIn(String expected, Predicate<Machine> left) {
    Map<Endpoint, Home> keepers = new LinkedHashMap<>();
    Map<Endpoint, String> siteOf = new LinkedHashMap<>();
    for (Machine machine : sites.keySet().stream().filter(left).toList()) {
      for (Home home : homes(machine::equals).toList()) {
        keepers.put(home.card(), home);
        siteOf.put(home.card(), machine.site());
      }
    }
    assertThat(homes(left).filter(Home::isNode).map(Home::asServed))
        .isNotEmpty()
        .allSatisfy(
            node -> {
              assertThat(node.keepers().stream().map(siteOf::get))
                  .containsExactlyInAnyOrder(expected.split("", 0));
              for (Endpoint keeper : node.keepers()) {
                assertThat(requireNonNull(keepers.get(keeper)).config().serves())
                    .filteredOn(known -> known.logId().equals(node.logId()))
                    .flatMap(Served::keepers)
                    .isNotEmpty()
                    .isSubsetOf(node.keepers());
              }
            });
  }

  private Stream<Home> homes(Predicate<Machine> which) {
    return sites.entrySet().stream()
        .filter(each -> which.test(each.getKey()))
        .flatMap(each -> each.getValue().homes().stream());
  }

  private Inventory inventory() {
    return new Inventory(folder.resolve("operator"));
  }
}
