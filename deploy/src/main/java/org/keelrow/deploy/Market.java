package org.keelrow.deploy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.keelrow.deploy.Blueprint.Party;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.doc.Amounts;

/**
 * The founders of a new network: hub-0, hub-1, ..., trader-0, ..., and a publisher. Every hub has a
 * channel to each core hub, and every trader to two hubs, so any two are at most three hubs apart.
 *
 * @param balance cents in each ledger account
 * @param deposit cents on each side of a trader's channel
 * @param hubDeposit cents on each side of a channel between hubs
 */
public record Market(
    int hubs,
    int traders,
    int hubNodes,
    int traderNodes,
    long ratePpm,
    long balance,
    long deposit,
    long hubDeposit) {
  private static final int CORE_HUBS = 16;
  private static final String TRADERS = "traders-";

  /** A small machine's core is full when its traders are an end of so many updates a second. */
  private static final int ENDS_A_CORE = 1000;

  public Market withHubNodes(int count) {
    return new Market(hubs, traders, count, traderNodes, ratePpm, balance, deposit, hubDeposit);
  }

  /** The names of the hubs' processes. Hubs and traders never share one. */
  public List<String> nodesOfHubs() {
    return IntStream.range(0, hubNodes).mapToObj(this::hubNode).toList();
  }

  public List<String> nodesOfTraders() {
    return IntStream.range(0, traderNodes).mapToObj(this::traderNode).toList();
  }

  /** The cores that a node can fill. A hub's fills one whenever it opens a book or exits. */
  public long coresWantedBy(String node, int updates) {
    return node.startsWith(TRADERS)
        ? Math.max(1, Math.ceilDiv(2L * updates, (long) ENDS_A_CORE * traderNodes))
        : 1;
  }

  public List<Party> parties() {
    List<Party> parties = new ArrayList<>();
    for (int hub = 0; hub < hubs; hub++) {
      parties.add(
          new Party(
              "hub-" + hub, hubNode(hub), balance, new Profile.Offer(ratePpm, 1, hubDeposit)));
    }
    for (int trader = 0; trader < traders; trader++) {
      parties.add(new Party("trader-" + trader, traderNode(trader), balance, null));
    }
    parties.add(new Party("publisher", traderNode(0), balance, null));
    return parties;
  }

  public List<Genesis.Channel> channels() {
    List<Genesis.Channel> channels = new ArrayList<>();
    for (int hub = 0; hub < hubs; hub++) {
      for (int core = 0; core < Math.min(hub, CORE_HUBS); core++) {
        channels.add(new Genesis.Channel(core, hub, new Amounts(hubDeposit, hubDeposit)));
      }
    }
    for (int trader = 0; trader < traders; trader++) {
      for (int hub = trader; hub < trader + Math.min(2, hubs); hub++) {
        channels.add(new Genesis.Channel(hubs + trader, hub % hubs, new Amounts(deposit, deposit)));
      }
    }
    return channels;
  }

  private String hubNode(int hub) {
    return "hubs-" + hub % hubNodes;
  }

  private String traderNode(int trader) {
    return TRADERS + trader % traderNodes;
  }
}
