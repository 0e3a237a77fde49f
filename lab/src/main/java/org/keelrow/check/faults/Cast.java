package org.keelrow.check.faults;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import org.keelrow.check.clients.Client;
import org.keelrow.check.clients.Day;
import org.keelrow.check.record.RecordFile;
import org.keelrow.deploy.Blueprint;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.NamedIssuer;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.doc.Amounts;

/** The check's parties, two to a node, with their money, channels and fast clock. */
public final class Cast {
  public static final List<String> TRADERS = List.of("ann", "bob", "cat", "dan");
  public static final List<String> HUBS = List.of("north", "east", "south", "west");

  public static final NamedIssuer ISSUER = new NamedIssuer("north", 2, TRADERS.subList(0, 3));
  static final List<String> NODES = List.of("traders-0", "traders-1", "hubs-0", "hubs-1");
  static final Params CLOCK = new Params(150, 300, 40, 160, Params.AS_MANY_AS_FIT, 1, 500);

  private static final long FUNDS = 100_000_000_000L;

  private Cast() {}

  /** Their clients on a network, which have not begun. */
  public static Day dayOn(Network network, RecordFile record, Random random) {
    Function<String, Client> client = party -> new Client(party, network.apiOf(party), record);
    return new Day(
        TRADERS.stream().map(client).toList(), HUBS.stream().map(client).toList(), record, random);
  }

  static String nodeOf(String party) {
    return HUBS.contains(party)
        ? "hubs-" + HUBS.indexOf(party) % 2
        : "traders-" + TRADERS.indexOf(party) % 2;
  }

  static Blueprint on(
      List<Blueprint.Server> replicas, List<Blueprint.Server> keepers, List<Blueprint.Node> nodes) {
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
    return new Blueprint(CLOCK, null, replicas, keepers, nodes, parties, channels)
        .naming(List.of(ISSUER));
  }
}
