package org.keelrow.deploy;

import static java.util.stream.Collectors.toSet;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.net.Address;
import org.keelrow.net.KeeperCount;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.NamedIssuer;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.rules.StandardRules;

/**
 * A whole network, before it has any key. A party's account is its position in {@code parties}.
 *
 * @param seed derives the parties' keys, for drills only; null makes them random
 */
public record Blueprint(
    Params params,
    @Nullable Long seed,
    List<Server> replicas,
    List<Server> keepers,
    List<Node> nodes,
    List<Party> parties,
    List<Genesis.Channel> channels,
    Edition edition) {

  /** One with this program's rules, and no issuer. */
  public Blueprint(
      Params params,
      @Nullable Long seed,
      List<Server> replicas,
      List<Server> keepers,
      List<Node> nodes,
      List<Party> parties,
      List<Genesis.Channel> channels) {
    this(params, seed, replicas, keepers, nodes, parties, channels, StandardRules.BOOK.latest());
  }

  /** The same with these of its parties as issuers. */
  public Blueprint naming(List<NamedIssuer> issuers) {
    List<String> names = parties.stream().map(Party::name).toList();
    Edition named =
        NamedIssuer.addTo(
            edition, issuers, name -> names.contains(name) ? names.indexOf(name) : null);
    return new Blueprint(params, seed, replicas, keepers, nodes, parties, channels, named);
  }

  /**
   * One process.
   *
   * @param name also the name of its folder
   * @param proxy a SOCKS5 proxy for all its outgoing connections
   * @param monitor where a keeper or replica serves its health and metrics
   */
  public record Server(
      String name,
      Address address,
      @Nullable Address proxy,
      Resources resources,
      @Nullable Address monitor) {
    public Server(String name, Address address, @Nullable Address proxy, Resources resources) {
      this(name, address, proxy, resources, null);
    }

    /** The same with a monitor on its own machine's loopback, one port above it. */
    public Server monitored() {
      return new Server(name, address, proxy, resources, Address.loopback(address.port() + 1));
    }

    public Server {
      require(
          name.matches("[A-Za-z][A-Za-z0-9-]*"),
          "'"
              + name
              + "' is not a process's name, which is a letter and then letters, digits or hyphens");
    }
  }

  /**
   * A process that hosts parties.
   *
   * @param keepers the names of its keepers
   * @param policy the starting policy of its parties, as in its config file
   */
  public record Node(
      Server server,
      Address api,
      List<String> keepers,
      Map<String, Object> policy,
      @Nullable Standby standby) {
    public Node(Server server, Address api, List<String> keepers, Map<String, Object> policy) {
      this(server, api, keepers, policy, null);
    }

    Stream<Server> copies() {
      return standby == null ? Stream.of(server) : Stream.of(server, standby.server);
    }
  }

  /** A node's second copy. */
  public record Standby(Server server, Address api) {}

  /**
   * An account at genesis.
   *
   * @param node the name of the process that hosts it; null if none does
   * @param balance cents in its ledger account, on top of its channels' deposits
   * @param offer present for a hub
   */
  public record Party(
      String name, @Nullable String node, long balance, Profile.@Nullable Offer offer) {}

  public Blueprint {
    require(replicas.size() == 3 || replicas.size() == 5, "a ledger has three or five replicas");
    Set<String> keeperNames = keepers.stream().map(Server::name).collect(toSet());
    for (Node node : nodes) {
      require(
          KeeperCount.isAllowed(node.keepers) && keeperNames.containsAll(node.keepers),
          node.server.name + " must name four or six different keepers");
    }
    Set<String> nodeNames = nodes.stream().map(node -> node.server.name).collect(toSet());
    Set<String> names = new HashSet<>();
    for (Party party : parties) {
      require(
          party.node == null || nodeNames.contains(party.node),
          party.name + " names no node that exists");
      require(names.add(party.name), "two parties are called " + party.name);
    }
    names.clear();
    for (Server server : servers(replicas, keepers, nodes)) {
      require(names.add(server.name), "two processes are called " + server.name);
    }
  }

  /** Every process: replicas, then keepers, then nodes. */
  public List<Server> servers() {
    return servers(replicas, keepers, nodes);
  }

  /** The processes with identities of their own. */
  List<Server> firstCopies() {
    return Stream.of(replicas, keepers, nodes.stream().map(Node::server).toList())
        .flatMap(List::stream)
        .toList();
  }

  private static List<Server> servers(
      List<Server> replicas, List<Server> keepers, List<Node> nodes) {
    return Stream.of(replicas.stream(), keepers.stream(), nodes.stream().flatMap(Node::copies))
        .flatMap(servers -> servers)
        .toList();
  }

  private static void require(boolean holds, String problem) {
    if (!holds) {
      throw new IllegalArgumentException(problem);
    }
  }
}
