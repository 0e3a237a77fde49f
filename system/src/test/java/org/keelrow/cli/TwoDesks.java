package org.keelrow.cli;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.keelrow.deploy.Blueprint;
import org.keelrow.deploy.Blueprint.Node;
import org.keelrow.deploy.Blueprint.Party;
import org.keelrow.deploy.Blueprint.Server;
import org.keelrow.deploy.Ports;
import org.keelrow.deploy.Resources;
import org.keelrow.net.Address;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.doc.Amounts;

/** A small network in which alice and bob each have a node, and share a channel. */
final class TwoDesks {
  private static final List<String> KEEPERS =
      List.of("keeper-0", "keeper-1", "keeper-2", "keeper-3");

  private TwoDesks() {}

  static Blueprint blueprint(Ports ports, long bobsCents) {
    return blueprint(ports, bobsCents, "127.0.0.1", Resources.LIGHT);
  }

  static Blueprint blueprint(Ports ports, long bobsCents, String host, Resources resources) {
    Function<String, Server> server =
        name -> new Server(name, new Address(host, ports.next().port()), null, resources);
    return new Blueprint(
        new Params(200, 300, 90, 9000, Params.AS_MANY_AS_FIT, 1, 500),
        null,
        Stream.of("ledger-0", "ledger-1", "ledger-2").map(server).toList(),
        KEEPERS.stream().map(server).toList(),
        Stream.of("alice", "bob")
            .map(name -> new Node(server.apply(name), ports.next(), KEEPERS, Map.of()))
            .toList(),
        List.of(
            new Party("alice", "alice", 1_000_000, null), new Party("bob", "bob", bobsCents, null)),
        List.of(new Genesis.Channel(0, 1, new Amounts(100_000, 100_000))));
  }
}
