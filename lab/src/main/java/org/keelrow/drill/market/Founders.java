package org.keelrow.drill.market;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.keelrow.deploy.Blueprint;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.doc.Interest;
import org.keelrow.protocol.doc.LeaseTerms;

/**
 * A market's parties at genesis.
 *
 * @param hosts by account, the process of each hub, each trader and the publisher
 */
public record Founders(Market market, List<String> hosts) {
  /** The policy that every party starts with. */
  public static Map<String, Object> policy(Market market) {
    long mostRate = 2 * market.scenario().network().interestPpm();
    int silentHubS = market.scenario().network().silentHubS();
    return Map.of(
        "lending",
        silentHubS == 0
            ? Map.of()
            : Map.of("silent_hub_blocks", Math.max(1, market.scenario().blocksIn(silentHubS))),
        "trading",
        Map.of(
            "trust_anyone", true, "max_rate_ppm", mostRate, "rate_rise_ppm", Interest.MAX_RATE_PPM),
        "trust_limits",
        Map.of(
            "limit",
            In.MAX_CENTS,
            "publishers",
            List.of(market.roster().publisher()),
            "days",
            Integer.MAX_VALUE,
            "any_price",
            true));
  }

  public Blueprint on(
      List<Blueprint.Server> replicas, List<Blueprint.Server> keepers, List<Blueprint.Node> nodes) {
    return new Blueprint(
        market.scenario().ledger(),
        market.scenario().seed(),
        replicas,
        keepers,
        nodes,
        IntStream.range(0, market.roster().accounts()).mapToObj(this::party).toList(),
        market.funding().channels());
  }

  private Blueprint.Party party(int account) {
    Roster roster = market.roster();
    return new Blueprint.Party(
        roster.name(account),
        account < hosts.size() ? hosts.get(account) : null,
        market.funding().balance(account),
        roster.isHub(account)
            ? new Profile.Offer(market.ratePpm(account), 1, LeaseTerms.MAX_TOTAL)
            : null);
  }
}
