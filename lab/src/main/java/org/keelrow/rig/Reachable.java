package org.keelrow.rig;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.keelrow.deploy.Blueprint;
import org.keelrow.deploy.Layout;
import org.keelrow.deploy.Placement;
import org.keelrow.deploy.Site;
import org.keelrow.net.Address;

/**
 * A placement whose APIs and monitors listen on their hosts' addresses, for a {@link RemoteRig}.
 */
public record Reachable(Placement placement) {
  public List<Blueprint.Server> replicas() {
    return placement.replicas().stream().map(this::reachable).toList();
  }

  public List<Blueprint.Server> keepers() {
    return placement.keepers().stream().map(this::reachable).toList();
  }

  public List<Blueprint.Node> nodes(Map<String, Object> policy) {
    return placement.nodes(policy).stream().map(this::reachable).toList();
  }

  /** Writes a folder for each machine, and returns a line for each process. */
  public List<String> write(Blueprint blueprint, Path folder) {
    Layout.write(
        blueprint, server -> new Site(folder.resolve(placement.machineOf(server.name()).name())));
    return blueprint.servers().stream()
        .map(server -> server.name() + " " + server.address())
        .toList();
  }

  private Blueprint.Node reachable(Blueprint.Node node) {
    return new Blueprint.Node(
        reachable(node.server()),
        onHostOf(node.server(), node.api().port()),
        node.keepers(),
        node.policy(),
        node.standby() instanceof Blueprint.Standby(var server, var api)
            ? new Blueprint.Standby(reachable(server), onHostOf(server, api.port()))
            : null);
  }

  private static Address onHostOf(Blueprint.Server server, int port) {
    return new Address(server.address().host(), port);
  }

  private Blueprint.Server reachable(Blueprint.Server server) {
    Address own = server.monitor();
    int port = own != null ? own.port() : placement.sparePort(server.name());
    return new Blueprint.Server(
        server.name(),
        server.address(),
        server.proxy(),
        server.resources(),
        onHostOf(server, port));
  }
}
