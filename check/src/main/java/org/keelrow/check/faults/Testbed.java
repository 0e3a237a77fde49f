package org.keelrow.check.faults;

import io.grpc.StatusRuntimeException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.v1.NodeQuery;
import org.keelrow.api.v1.NodeStatus;
import org.keelrow.deploy.Blueprint;
import org.keelrow.deploy.Fleet;
import org.keelrow.deploy.Resources;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.rig.Addresses;
import org.keelrow.rig.Member;
import org.keelrow.rig.Rig;
import org.keelrow.rig.Wires;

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
  private static final Duration ROUND_TRIP = Duration.ofMillis(4);

  final Rig rig;

  /** Lays the network out in a folder and starts it, without waiting for it. */
  public Testbed(Path folder) {
    rig = new Rig(folder, new Wires(ROUND_TRIP, true), Testbed::blueprint, Fleet::start);
  }

  public void awaitReady() {
    rig.awaitReady(PATIENCE);
  }

  public KeelrowClient apiOf(String party) {
    return rig.api(nodeOf(party));
  }

  List<String> names() {
    return rig.members().stream().map(Member::name).toList();
  }

  /** Whether every process serves and every keeper has caught up. */
  boolean isWhole() {
    return rig.members().stream().allMatch(rig::serves)
        && NODES.stream().map(rig::api).allMatch(Testbed::hasAllKeepers);
  }

  /** Whether a node that answers says that it cannot do its job. */
  boolean admitsItIsNotReady(String node) {
    return status(rig.api(node)).filter(now -> !now.getReady()).isPresent();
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

  private static Blueprint blueprint(Addresses addresses) {
    Function<String, Blueprint.Server> server = name -> addresses.server(name, Resources.LIGHT);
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
        REPLICAS.stream().map(server).toList(),
        KEEPERS.stream().map(server).toList(),
        NODES.stream()
            .map(
                node -> new Blueprint.Node(server.apply(node), addresses.next(), KEEPERS, Map.of()))
            .toList(),
        parties,
        channels);
  }

  @Override
  public void close() {
    rig.close();
  }
}
