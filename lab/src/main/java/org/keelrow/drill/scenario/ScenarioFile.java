package org.keelrow.drill.scenario;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.keelrow.drill.scenario.Scenario.Book;
import org.keelrow.drill.scenario.Scenario.Parties;
import org.keelrow.drill.scenario.Scenario.Phase;
import org.keelrow.drill.scenario.Scenario.Range;
import org.keelrow.drill.scenario.Scenario.SharedDeadline;
import org.keelrow.drill.scenario.Scenario.Size;
import org.keelrow.drill.scenario.Scenario.ThroughHub;
import org.keelrow.net.KeeperCount;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.doc.LeaseTerms;

/** Reads a scenario. It is checked as it is written, and scaled in a way that keeps it possible. */
public final class ScenarioFile {
  private static final int MOST_HUBS = 2_000;
  private static final int MOST_TRADERS = 1_000_000;
  private static final int MOST_CONTRACTS = 20_000_000;
  private static final double MOST_RATE = 10_000_000;
  private static final double MOST_SECONDS = 30 * 24 * 3600;
  private static final double LEAST_SECONDS = 0.001;
  private static final double MOST_SKEW = 5;
  private static final double MOST_MOVE = 0.5;
  private static final long MOST_COLLATERAL = 10_000_000_000L;
  private static final int MOST_RISE = 20;
  private static final int MOST_SITES = 8;
  private static final int FEWEST_SCALED_HUBS = 6;

  private final Section file;
  private final double scale;
  private final Section ledger;
  private final Section network;
  private final int replicas;
  private final int sites;
  private final int keepers;
  private final int keepersPerNode;
  private final int hubs;
  private final int traders;
  private final Set<Integer> standbyHubs = new TreeSet<>();

  // Scaling down stops at these, so that every party that the file names still exists.
  private int hubsNeeded = FEWEST_SCALED_HUBS;
  private int tradersNeeded;

  private ScenarioFile(String text, double scale) {
    this.file =
        Section.parse(text)
            .allowing(
                "name seed cash_out until_judged ledger network book phase machine fault act");
    this.scale = scale;
    this.ledger =
        file.section("ledger")
            .allowing("replicas block_ms block_cap window_blocks lease_blocks contracts_per_tx");
    this.network =
        file.section("network")
            .allowing(
                "hubs traders keepers interest_ppm hubs_per_path hub_skew trader_skew round_trip_ms"
                    + " silent_hub_s keepers_per_node standby_hubs sites site_round_trip_ms");
    this.replicas = ledger.count("replicas", 3, 5, 3);
    ledger.require(replicas != 4, "replicas", "must be 3 or 5");
    this.sites = network.count("sites", 1, MOST_SITES, 1);
    this.keepersPerNode =
        network.count(
            "keepers_per_node", 1, 1000, sites < 3 ? KeeperCount.USUAL : KeeperCount.MOST);
    network.require(KeeperCount.isAllowed(keepersPerNode), "keepers_per_node", "must be 4 or 6");
    int asked = Math.max(keepersPerNode, network.count("keepers", 0, 1000, keepersPerNode));
    // Sites are alike, and have a keeper on each machine, so also one beside each replica.
    this.keepers = sites == 1 ? asked : sites * Math.ceilDiv(Math.max(asked, replicas), sites);
    this.hubs = network.count("hubs", 1, MOST_HUBS, 20);
    this.traders = network.count("traders", 2 * sites, MOST_TRADERS, 1000);
    tradersNeeded = 2 * sites;
    for (long hub : network.wholes("standby_hubs", 0, hubs - 1, List.of())) {
      standbyHubs.add((int) hub);
      hubsNeeded = Math.max(hubsNeeded, (int) hub + 1);
    }
  }

  /**
   * @param unnamed its name if the text gives none
   * @param scale multiplies traders, hubs, contracts and rates
   * @throws ScenarioException with the line and the reason, if it cannot be run
   */
  public static Scenario parse(String text, String unnamed, double scale) {
    return new ScenarioFile(text, scale).scenario(unnamed);
  }

  private Scenario scenario(String unnamed) {
    Params params = params();
    List<Integer> hubsPerPath = hubsPerPath();
    Book book = book(params, Collections.max(hubsPerPath));
    List<Phase> phases = phases(book);
    double end = phases.stream().mapToDouble(Phase::seconds).sum();
    List<Size> machines = file.sections("machine").stream().map(this::machine).toList();
    List<Fault> faults = file.sections("fault").stream().map(fault -> fault(fault, end)).toList();
    List<Act> acts = file.sections("act").stream().map(act -> act(act, end)).toList();
    return new Scenario(
        file.has("name") ? file.text("name") : unnamed,
        file.has("seed") ? file.whole("seed", Long.MIN_VALUE, Long.MAX_VALUE) : 1,
        scale,
        file.flag("cash_out"),
        file.flag("until_judged") || file.flag("cash_out"),
        replicas,
        params,
        parties(hubsPerPath),
        book,
        phases,
        machines,
        faults,
        acts);
  }

  private Params params() {
    Params usual = Params.DEFAULT;
    int window = ledger.count("window_blocks", 6, 100_000, usual.window());
    int lease = ledger.count("lease_blocks", 1, 100_000_000, usual.lease());
    ledger.require(
        lease >= 4 * window, "lease_blocks", "must be at least four windows, " + 4 * window);
    return new Params(
        ledger.count("block_ms", 10, 600_000, usual.blockMs()),
        ledger.count("block_cap", 1, 1_000_000, usual.blockCap()),
        window,
        lease,
        ledger.count("contracts_per_tx", 1, Params.AS_MANY_AS_FIT, usual.itemsPerTx()),
        usual.fee(),
        usual.bond());
  }

  private List<Integer> hubsPerPath() {
    List<Long> lengths =
        network.wholes("hubs_per_path", 1, LeaseTerms.MAX_HUBS, List.of(2L, 3L, 4L));
    network.require(
        Collections.max(lengths) <= hubs,
        "hubs_per_path",
        "is " + lengths + ", but there are only " + hubs + " hubs");
    return lengths.stream().map(Long::intValue).toList();
  }

  private Parties parties(List<Integer> hubsPerPath) {
    return new Parties(
        Math.max(scaled(network, "hubs", hubs, MOST_HUBS), Math.min(hubs, hubsNeeded)),
        Math.max(scaled(network, "traders", traders, MOST_TRADERS), tradersNeeded),
        keepers,
        keepersPerNode,
        network.count("interest_ppm", 0, 5_000_000, 80_000),
        hubsPerPath,
        network.number("hub_skew", 0, MOST_SKEW, 0.8),
        network.number("trader_skew", 0, MOST_SKEW, 0.8),
        network.number("round_trip_ms", 0, 10_000, 0),
        network.count("silent_hub_s", 1, (int) MOST_SECONDS, 0),
        standbyHubs,
        sites,
        network.number("site_round_trip_ms", 0, 10_000, 0));
  }

  private Book book(Params params, int longestPath) {
    Section book =
        file.section("book")
            .allowing(
                "contracts collateral life_blocks life_from_start renew_after_blocks indexes"
                    + " start_at_renewal through_hub shared_deadline portfolios");
    int contracts = book.count("contracts", 0, MOST_CONTRACTS, 10_000);
    book.require(
        !book.flag("start_at_renewal")
            || (book.has("renew_after_blocks") && !book.has("shared_deadline")),
        "start_at_renewal",
        "needs renew_after_blocks, and no shared_deadline");
    return new Book(
        scaled(book, "contracts", contracts, MOST_CONTRACTS),
        scaled(book, "portfolios", book.count("portfolios", 0, contracts, 0), MOST_CONTRACTS),
        range(book, "collateral", MOST_COLLATERAL, 100_000, 50_000_000),
        range(book, "life_blocks", 1_000_000_000, 1_296_000, 5_184_000),
        book.flag("life_from_start"),
        book.count("renew_after_blocks", 1, params.lease() / 2, 0),
        book.flag("start_at_renewal"),
        book.count("indexes", 1, 1000, 20),
        book.has("through_hub")
            ? throughHub(book.section("through_hub"), contracts, longestPath)
            : null,
        book.has("shared_deadline")
            ? sharedDeadline(book.section("shared_deadline"), contracts, params)
            : null);
  }

  private static Range range(Section book, String key, long limit, long least, long most) {
    List<Long> bounds = book.wholes(key, 1, limit, List.of(least, most));
    book.require(
        bounds.size() == 2 && bounds.get(0) <= bounds.get(1), key, "must be [least, most]");
    return new Range(bounds.get(0), bounds.get(1));
  }

  private ThroughHub throughHub(Section through, int book, int longestPath) {
    int contracts = through.allowing("hub contracts").count("contracts", 0, book);
    through.require(
        contracts == book || longestPath < hubs,
        "contracts",
        "must be the whole book: a path of " + longestPath + " hubs crosses every hub");
    hubsNeeded = Math.max(hubsNeeded, longestPath + 1);
    return new ThroughHub(
        hub(through, "hub"), scaled(through, "contracts", contracts, MOST_CONTRACTS));
  }

  private SharedDeadline sharedDeadline(Section shared, int book, Params params) {
    int contracts = shared.allowing("contracts at_s").count("contracts", 0, book);
    // The leases are opened before time 0, and must not run for longer than a hub locks.
    double latest = (params.lease() - params.window()) * (params.blockMs() / 1000.0);
    return new SharedDeadline(
        scaled(shared, "contracts", contracts, MOST_CONTRACTS),
        shared.number("at_s", params.blockMs() / 1000.0, latest));
  }

  private List<Phase> phases(Book book) {
    List<Phase> phases = new ArrayList<>();
    Set<String> names = new HashSet<>();
    double planned = book.contracts();
    double rise = 1;
    for (Section entry : file.sections("phase")) {
      entry.allowing(
          "name seconds updates_per_s update_skew opens_per_s opens_through_hub closes_per_s"
              + " handoffs_per_s reroutes_per_s resizes_per_s mark_indexes baseline opens_choose_path"
              + " trades_per_s curve_move");
      Phase phase =
          new Phase(
              entry.has("name") ? entry.text("name") : "peak",
              entry.number("seconds", LEAST_SECONDS, MOST_SECONDS, 60),
              rate(entry, "updates_per_s"),
              entry.number("update_skew", 0, MOST_SKEW, 0.99),
              rate(entry, "opens_per_s"),
              entry.has("opens_through_hub") ? hub(entry, "opens_through_hub") : null,
              entry.flag("opens_choose_path"),
              rate(entry, "closes_per_s"),
              rate(entry, "handoffs_per_s"),
              rate(entry, "reroutes_per_s"),
              rate(entry, "resizes_per_s"),
              rate(entry, "trades_per_s"),
              entry.number("curve_move", 0, MOST_MOVE, 0),
              entry.count("mark_indexes", 0, book.indexes(), 0),
              entry.flag("baseline"));
      entry.require(
          !phase.baseline() || phases.stream().noneMatch(Phase::baseline),
          "baseline",
          "is set in an earlier phase");
      entry.require(
          !phase.opensChoosePath() || phase.opensThroughHub() == null,
          "opens_choose_path",
          "cannot go with opens_through_hub");
      entry.require(names.add(phase.name()), "name", "is that of an earlier phase");
      planned += phase.opens() * phase.seconds();
      entry.require(
          planned <= MOST_CONTRACTS,
          "opens_per_s",
          "makes more than " + MOST_CONTRACTS + " contracts in all");
      rise *= 1 + phase.curveMove();
      entry.require(
          rise <= MOST_RISE,
          "curve_move",
          "could raise a price over " + MOST_RISE + " times in all");
      phases.add(phase);
    }
    return phases;
  }

  private Size machine(Section entry) {
    Target target = target(entry.allowing("target cores heap_mb"));
    entry.require(
        target.kind() != Target.Kind.ANY && target.kind() != Target.Kind.LEDGER_LEADER,
        "target",
        "cannot be " + target + " for a machine, which is given out before anything runs");
    entry.require(!target.setsAHubApart(), "target", "can be " + target + " only for a fault");
    return new Size(
        target,
        entry.has("cores") ? entry.count("cores", 1, 1024) : null,
        entry.has("heap_mb") ? entry.count("heap_mb", 32, 1 << 20) : null);
  }

  private Fault fault(Section entry, double end) {
    entry.allowing("at_s do target for_s every_s cpu mbit_s");
    Fault.Kind kind = entry.choice("do", Fault.Kind.values());
    if (kind == Fault.Kind.SLOW) {
      entry.require(
          entry.has("cpu") || entry.has("mbit_s"), "do", "is slow, which needs cpu or mbit_s");
    } else {
      entry.allowing("at_s do target for_s every_s");
    }
    Target target = target(entry);
    entry.require(
        !target.setsAHubApart() || sites == 1,
        "target",
        "cannot be " + target + " with several sites");
    entry.require(
        !kind.losesData() || !(hitsEveryReplica(target) || target.setsAHubApart()),
        "target",
        "cannot be " + target + " for a " + kind + ": no copy of the data would be left");
    Double lasts = entry.has("for_s") ? entry.number("for_s", 0, MOST_SECONDS) : null;
    Double every = entry.has("every_s") ? entry.number("every_s", 0.1, MOST_SECONDS) : null;
    if (kind == Fault.Kind.SWITCHOVER) {
      entry.require(
          target.kind() == Target.Kind.HUB && standbyHubs.contains(target.number()),
          "target",
          "must be one of standby_hubs for a switchover");
      entry.require(lasts == null, "for_s", "has no meaning for a switchover");
      lasts = 0.0;
    }
    return new Fault(
        moment(entry, end),
        kind,
        target,
        lasts,
        every,
        entry.has("cpu") ? entry.number("cpu", 0.01, 1) : null,
        entry.has("mbit_s") ? entry.number("mbit_s", 0.001, 100_000) : null);
  }

  private boolean hitsEveryReplica(Target target) {
    return target.kind() == Target.Kind.ALL
        || target.kind() == Target.Kind.LEDGER_ALL
        || (target.kind() == Target.Kind.SITE && sites == 1);
  }

  private Target target(Section entry) {
    String forms =
        "hub:N, trader:N, trader:all, keeper:N, keeper:all, ledger:N, ledger:leader, ledger:all, site:N,"
            + " camp:N, rest:N, any or all";
    Target target =
        Target.parse(entry.text("target"))
            .orElseThrow(() -> entry.refusal("target", "must be " + forms));
    int there =
        switch (target.kind()) {
          case HUB, CAMP, REST -> hubs;
          case TRADER -> traders;
          case KEEPER -> keepers;
          case LEDGER -> replicas;
          case SITE -> sites;
          case TRADER_ALL, KEEPER_ALL, LEDGER_LEADER, LEDGER_ALL, ANY, ALL -> 1;
        };
    entry.require(
        target.number() < there,
        "target",
        "does not exist: the numbers run from 0 to " + (there - 1));
    if (target.kind() == Target.Kind.HUB || target.setsAHubApart()) {
      hubsNeeded = Math.max(hubsNeeded, target.number() + 1);
    } else if (target.kind() == Target.Kind.TRADER) {
      tradersNeeded = Math.max(tradersNeeded, target.number() + 1);
    }
    return target;
  }

  private Act act(Section entry, double end) {
    entry.allowing("at_s do hub share tx_per_s for_s");
    Act.Kind kind = entry.choice("do", Act.Kind.values());
    double at = moment(entry, end);
    double share = entry.number("share", 0, 1, 1);
    entry.require(share > 0, "share", "must be above 0, or the act has nothing to try");
    if (kind == Act.Kind.SPAM) {
      entry.allowing("at_s do share tx_per_s for_s");
      double rate = entry.number("tx_per_s", LEAST_SECONDS, 100_000) * scale;
      return new Act(
          at,
          kind,
          null,
          share,
          rate,
          entry.number("for_s", LEAST_SECONDS, MOST_SECONDS, end - at));
    }
    entry.allowing("at_s do hub share");
    boolean anywhere = kind == Act.Kind.STALE_CONTRACTS && !entry.has("hub");
    return new Act(at, kind, anywhere ? null : hub(entry, "hub"), share, 0, 0);
  }

  private static double moment(Section entry, double end) {
    double at = entry.number("at_s", 0, MOST_SECONDS);
    entry.require(at < end, "at_s", "must be before the last phase ends, at " + Section.plain(end));
    return at;
  }

  private int hub(Section entry, String key) {
    int hub = entry.count(key, 0, hubs - 1);
    hubsNeeded = Math.max(hubsNeeded, hub + 1);
    return hub;
  }

  private double rate(Section entry, String key) {
    return entry.number(key, 0, MOST_RATE, 0) * scale;
  }

  /** What was above 0 stays so. */
  private int scaled(Section entry, String key, int count, int most) {
    entry.require(count * scale <= most, key, "is more than " + most + " at this scale");
    return count == 0 ? 0 : (int) Math.max(1, Math.round(count * scale));
  }
}
