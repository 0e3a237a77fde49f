package org.keelrow.check.faults;

import io.grpc.StatusRuntimeException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.v1.NodeQuery;
import org.keelrow.api.v1.NodeStatus;
import org.keelrow.check.record.RecordFile;
import org.keelrow.deploy.Blueprint;
import org.keelrow.deploy.Fleet;
import org.keelrow.deploy.Resources;
import org.keelrow.deploy.Standbys;
import org.keelrow.rig.Addresses;
import org.keelrow.rig.Member;
import org.keelrow.rig.Rig;
import org.keelrow.rig.Wires;

/** Three replicas, four or six keepers, two nodes of traders and two of hubs, on a fast clock. */
public final class Testbed implements Network {
  static final List<String> REPLICAS = List.of("ledger-0", "ledger-1", "ledger-2");

  static final List<String> NODES = Cast.NODES;
  static final Duration PATIENCE = Duration.ofMinutes(2);

  private static final Duration ROUND_TRIP = Duration.ofMillis(4);

  final List<String> keepers;
  final Rig rig;

  /** The nodes that have a standby. */
  final List<String> paired;

  /** Lays the network out in a folder and starts it, without waiting for it. */
  public Testbed(Path folder, int keeperCount, boolean standbys) {
    paired = standbys ? List.of("traders-0", "hubs-0") : List.of();
    keepers = IntStream.range(0, keeperCount).mapToObj(i -> "keeper-" + i).toList();
    rig = new Rig(folder, new Wires(ROUND_TRIP, true), this::blueprint, Fleet::start);
  }

  @Override
  public void awaitReady() {
    rig.awaitReady(PATIENCE);
  }

  @Override
  public KeelrowClient apiOf(String party) {
    return rig.api(Cast.nodeOf(party));
  }

  @Override
  public Faults faults(RecordFile record, Random random, Consumer<String> log) {
    return new Nemesis(this, record, random, log);
  }

  List<String> standbys() {
    return paired.stream().map(Standbys::nameFor).toList();
  }

  /** The nodes and their standbys. */
  List<String> copies() {
    return Stream.concat(NODES.stream(), standbys().stream()).toList();
  }

  List<String> names() {
    return rig.members().stream().map(Member::name).toList();
  }

  /** Whether every process serves and every keeper has caught up. */
  boolean isWhole() {
    return rig.members().stream().allMatch(rig::serves)
        && NODES.stream().map(rig::api).allMatch(node -> hasKeepersInStep(node, keepers.size()));
  }

  /** Whether a node that answers says that it cannot do its job. */
  boolean admitsItIsNotReady(String node) {
    return status(rig.api(node)).filter(now -> !now.getReady()).isPresent();
  }

  static boolean hasKeepersInStep(KeelrowClient node, int count) {
    return status(node).filter(now -> now.getKeepersInStep() == count).isPresent();
  }

  private static Optional<NodeStatus> status(KeelrowClient node) {
    try {
      return Optional.of(node.calls().getNode(NodeQuery.getDefaultInstance()));
    } catch (StatusRuntimeException away) {
      return Optional.empty();
    }
  }

  private Blueprint blueprint(Addresses addresses) {
    Function<String, Blueprint.Server> server = name -> addresses.server(name, Resources.LIGHT);
    return Cast.on(
        REPLICAS.stream().map(server).toList(),
        keepers.stream().map(server).toList(),
        NODES.stream()
            .map(
                node ->
                    new Blueprint.Node(
                        server.apply(node),
                        addresses.next(),
                        keepers,
                        Map.of(),
                        paired.contains(node)
                            ? new Blueprint.Standby(
                                server.apply(Standbys.nameFor(node)), addresses.next())
                            : null))
            .toList());
  }

  @Override
  public void close() {
    rig.close();
  }
}
