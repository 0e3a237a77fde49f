package org.keelrow.check.faults;

import static java.util.Objects.requireNonNull;

import io.grpc.StatusRuntimeException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.v1.NodeQuery;
import org.keelrow.api.v1.NodeStatus;
import org.keelrow.deploy.Blueprint;
import org.keelrow.deploy.Child;
import org.keelrow.deploy.Fleet;
import org.keelrow.deploy.Folders;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Invitation;
import org.keelrow.deploy.Layout;
import org.keelrow.deploy.Newcomers;
import org.keelrow.deploy.Ports;
import org.keelrow.deploy.Resources;
import org.keelrow.deploy.Rewiring;
import org.keelrow.deploy.Site;
import org.keelrow.drill.local.Wires;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.ProcessConfig.NodeSettings;
import org.keelrow.net.ProcessConfig.Served;
import org.keelrow.net.TomlFiles;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.doc.Amounts;

/** Three replicas, three keepers, two nodes of traders and two of hubs, on a fast clock. */
public final class Testbed implements AutoCloseable {
  public static final List<String> TRADERS = List.of("ann", "bob", "cat", "dan");
  public static final List<String> HUBS = List.of("north", "east", "south", "west");

  static final List<String> REPLICAS = List.of("ledger-0", "ledger-1", "ledger-2");
  static final List<String> KEEPERS = List.of("keeper-0", "keeper-1", "keeper-2");
  static final List<String> NODES = List.of("traders-0", "traders-1", "hubs-0", "hubs-1");
  static final Duration PATIENCE = Duration.ofMinutes(2);

  private static final Params CLOCK = new Params(150, 300, 40, 160, Params.AS_MANY_AS_FIT, 1, 500);
  private static final long FUNDS = 100_000_000_000L;

  private final Ports ports = Ports.reserve();
  private final Map<String, KeelrowClient> apis = new HashMap<>();
  final Wires wires = new Wires(Duration.ofMillis(4), true);
  private final Site site;
  private final Fleet fleet;

  /** By the name of the first process in each place. A keeper's successor takes its place. */
  private final Map<String, Child> places = new ConcurrentSkipListMap<>();

  private int newcomers;

  /** Lays the network out in a folder and starts it, without waiting for it. */
  public Testbed(Path folder) {
    site = Layout.write(blueprint(), folder);
    fleet = Fleet.start(site);
    fleet.children().forEach(child -> places.put(child.name(), child));
    NODES.forEach(
        node ->
            apis.put(
                node,
                new KeelrowClient(site.home(node).api().uri(), site.home(node).operatorToken())));
  }

  public void awaitReady() {
    fleet.awaitReady(PATIENCE);
  }

  public KeelrowClient apiOf(String party) {
    return requireNonNull(apis.get(nodeOf(party)));
  }

  List<String> names() {
    return List.copyOf(places.keySet());
  }

  List<Child> children() {
    return List.copyOf(places.values());
  }

  Child child(String place) {
    return requireNonNull(places.get(place));
  }

  /** Takes an operator's steps to put a new keeper, not yet started, in an old one's place. */
  synchronized void replaceKeeper(String place) {
    Child old = child(place);
    discard(old);
    String name = place + "-new" + ++newcomers;
    Endpoint next = new Newcomers(site, Invitation.of(site)).addKeeper(server(name, place));
    Rewiring rewiring = new Rewiring(site);
    Endpoint gone = old.home().endpoint();
    rewiring.retire(gone);
    for (Home home : rewiring.replace(gone, next)) {
      if (home.isNode()) {
        rewiring.serve(new Served(home.endpoint().fingerprint(), home.config().keepers()));
      }
    }
    places.put(place, new Child(site.home(name)));
  }

  /** A second copy of a node, not yet started, with its keys, other ports and an empty disk. */
  synchronized Child twinOf(Child node) {
    Home home = new Home(site.folder().resolve("twins").resolve(node.name()));
    ProcessConfig config = node.home().config();
    NodeSettings api = config.nodeSettings();
    TomlFiles.write(home.resourcesFile(), Resources.LIGHT);
    new ProcessConfig(
            config.role(),
            config.name(),
            ports.next(),
            config.identity(),
            config.genesis(),
            home.data(),
            config.proxy(),
            config.threads(),
            config.ledger(),
            config.keepers(),
            config.serves(),
            new NodeSettings(ports.next(), api.tokens(), api.keys(), api.policy(), null),
            null)
        .write(home.configFile());
    return new Child(home);
  }

  /** Whether every process serves and every keeper has caught up. */
  boolean isWhole() {
    return children().stream().allMatch(fleet::isReady)
        && apis.values().stream().allMatch(Testbed::hasAllKeepers);
  }

  /** Whether a node that answers says that it cannot do its job. */
  boolean admitsItIsNotReady(String node) {
    return status(requireNonNull(apis.get(node))).filter(now -> !now.getReady()).isPresent();
  }

  private static boolean hasAllKeepers(KeelrowClient node) {
    return status(node).filter(now -> now.getKeepersInStep() == KEEPERS.size()).isPresent();
  }

  private static Optional<NodeStatus> status(KeelrowClient node) {
    try {
      return Optional.of(node.calls().getNode(NodeQuery.getDefaultInstance()));
    } catch (StatusRuntimeException away) {
      return Optional.empty();
    }
  }

  private static String nodeOf(String party) {
    return HUBS.contains(party)
        ? "hubs-" + HUBS.indexOf(party) % 2
        : "traders-" + TRADERS.indexOf(party) % 2;
  }

  private Blueprint blueprint() {
    List<Blueprint.Party> parties = new ArrayList<>();
    HUBS.forEach(
        hub ->
            parties.add(
                new Blueprint.Party(
                    hub, nodeOf(hub), FUNDS, new Profile.Offer(150_000, 1, FUNDS))));
    TRADERS.forEach(
        trader -> parties.add(new Blueprint.Party(trader, nodeOf(trader), FUNDS, null)));
    List<Genesis.Channel> channels = new ArrayList<>();
    for (int hub = 0; hub < HUBS.size(); hub++) {
      for (int other = hub + 1; other < parties.size(); other++) {
        channels.add(new Genesis.Channel(hub, other, new Amounts(FUNDS, FUNDS)));
      }
    }
    return new Blueprint(
        CLOCK,
        null,
        REPLICAS.stream().map(this::server).toList(),
        KEEPERS.stream().map(this::server).toList(),
        NODES.stream()
            .map(node -> new Blueprint.Node(server(node), ports.next(), KEEPERS, Map.of()))
            .toList(),
        parties,
        channels);
  }

  private Blueprint.Server server(String name) {
    return server(name, name);
  }

  private Blueprint.Server server(String name, String place) {
    Address address = ports.next();
    return new Blueprint.Server(name, address, wires.proxyFor(place, address), Resources.LIGHT);
  }

  private static void discard(Child child) {
    child.wipe();
    Folders.delete(Nemesis.oldDisk(child));
  }

  @Override
  public void close() {
    fleet.close();
    children().forEach(Testbed::discard);
    wires.close();
    ports.close();
  }
}
