package org.keelrow.cli.network;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.keelrow.cli.text.Dollars;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Percent;
import org.keelrow.cli.text.Screen;
import org.keelrow.cli.text.Table;
import org.keelrow.deploy.Blueprint;
import org.keelrow.deploy.Blueprint.Server;
import org.keelrow.deploy.FailureDomains;
import org.keelrow.deploy.HubMachines;
import org.keelrow.deploy.Inventory;
import org.keelrow.deploy.Layout;
import org.keelrow.deploy.Machine;
import org.keelrow.deploy.Market;
import org.keelrow.deploy.Placement;
import org.keelrow.deploy.Site;
import org.keelrow.net.Address;
import org.keelrow.protocol.chain.Params;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** From a list of hosts to a folder for each. */
@Command(
    name = "plan",
    description = "Write a new network's genesis, and a folder for each machine")
public final class PlanCommand implements Runnable {
  private static final int MOST_HUBS = 10_000;
  private static final int MOST_TRADERS = 1_000_000;

  @Parameters(
      paramLabel = "HOSTS",
      description =
          "A file with a line for each machine: HOST[:FIRST_PORT] [CORES GIB] [site=NAME]")
  private Path hosts;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      required = true,
      description = "Where the folders go")
  private Path out;

  @Option(
      names = "--operator",
      paramLabel = "DIR",
      description = "Where the folder for 'keelrow replan' goes. Default: beside --out")
  private @Nullable Path operator;

  @Option(names = "--hubs", paramLabel = "N", required = true, description = "How many hubs")
  private int hubs;

  @Option(names = "--traders", paramLabel = "N", required = true, description = "How many traders")
  private int traders;

  @Option(
      names = "--hubs-per-process",
      paramLabel = "N",
      description = "Default: so that hubs take half of the machines, or only the larger of those")
  private int hubsPerProcess;

  @Option(
      names = "--traders-per-process",
      paramLabel = "N",
      description = "Default: so that traders take the rest")
  private int tradersPerProcess;

  @Option(
      names = "--updates",
      paramLabel = "N",
      defaultValue = "20000",
      description =
          "The most updates a second to expect. Machines that these keep busy get no keeper."
              + " Default: ${DEFAULT-VALUE}")
  private int updates;

  @Option(
      names = "--replicas",
      paramLabel = "3|5",
      description = "Of the ledger. Default: 5 where there are hosts for them")
  private @Nullable Integer givenReplicas;

  @Option(
      names = "--keepers",
      paramLabel = "4|6",
      description = "Of each node. Default: 6 where that lets any one site be lost")
  private @Nullable Integer givenKeepers;

  @Option(
      names = "--cores",
      paramLabel = "N",
      defaultValue = "" + Machine.USUAL_CORES,
      description = "Of a machine whose line has none. Default: ${DEFAULT-VALUE}")
  private int cores;

  @Option(
      names = "--gib",
      paramLabel = "N",
      defaultValue = "" + Machine.USUAL_GIB,
      description = "Its memory. Default: ${DEFAULT-VALUE}")
  private int gib;

  @Option(
      names = "--rate",
      paramLabel = "PERCENT",
      description = "The hubs' first rate. Default: 8%%")
  private Percent rate = new Percent(80_000);

  @Option(
      names = "--balance",
      paramLabel = "DOLLARS",
      defaultValue = "1,000,000",
      description = "In each ledger account. Default: ${DEFAULT-VALUE}")
  private Dollars balance;

  @Option(
      names = "--deposit",
      paramLabel = "DOLLARS",
      defaultValue = "10,000,000",
      description = "On each side of a trader's channel. Default: ${DEFAULT-VALUE}")
  private Dollars deposit;

  @Option(
      names = "--hub-deposit",
      paramLabel = "DOLLARS",
      defaultValue = "500,000,000",
      description = "On each side of a channel between hubs. Default: ${DEFAULT-VALUE}")
  private Dollars hubDeposit;

  @Option(names = "--block-ms", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}")
  private int blockMs = Params.DEFAULT.blockMs();

  @Option(
      names = "--block-cap",
      paramLabel = "N",
      description = "Transactions a block. Default: ${DEFAULT-VALUE}")
  private int blockCap = Params.DEFAULT.blockCap();

  @Option(
      names = "--window-blocks",
      paramLabel = "N",
      description = "A dispute window. Default: ${DEFAULT-VALUE}")
  private int window = Params.DEFAULT.window();

  @Option(
      names = "--lease-blocks",
      paramLabel = "N",
      description = "The longest term. Default: ${DEFAULT-VALUE}")
  private int lease = Params.DEFAULT.lease();

  @Mixin private IssuerOption issuers;
  @Mixin private Screen screen;

  @Override
  public void run() {
    try {
      List<Machine> machines = Machine.read(hosts, cores, gib);
      FailureDomains domains = new FailureDomains(machines);
      int replicas = requireNonNullElse(givenReplicas, domains.usualReplicas());
      int keepers = requireNonNullElse(givenKeepers, domains.usualKeepers());
      Market even = market(Placement.working(machines, replicas, keepers).size());
      Placement first = place(machines, replicas, keepers, even, Set.of());
      Set<Machine> left =
          hubsPerProcess == 0 && tradersPerProcess == 0
              ? HubMachines.toLeave(
                  even.nodesOfHubs().stream().map(first::machineOf).toList(), hubs, true)
              : Set.of();
      Market market = even.withHubNodes(even.hubNodes() - left.size());
      Placement placement =
          left.isEmpty() ? first : place(machines, replicas, keepers, market, left);
      placement.addStandbys(market.nodesOfHubs());
      Params usual = Params.DEFAULT;
      Blueprint blueprint =
          new Blueprint(
                  new Params(
                      blockMs,
                      blockCap,
                      window,
                      lease,
                      usual.itemsPerTx(),
                      usual.fee(),
                      usual.bond()),
                  null,
                  placement.replicas(),
                  placement.keepers(),
                  placement.nodes(Map.of()),
                  market.parties(),
                  market.channels())
              .naming(issuers.named());
      Inventory inventory = new Inventory(operatorsFolder());
      Layout.write(
          blueprint, server -> new Site(out.resolve(placement.machineOf(server.name()).name())));
      inventory.create(placement.agents(), keepers, out);
      report(machines, blueprint, placement);
      screen.say(
          "Then begin the network, once, with 'keelrow up --begin --all "
              + inventory.folder()
              + "'.");
      screen.say(
          "Keep "
              + inventory.folder()
              + " as a secret. With it, 'keelrow replan' moves the keepers of lost hosts.");
      long without =
          market.nodesOfHubs().size()
              - blueprint.nodes().stream().filter(node -> node.standby() != null).count();
      if (without > 0) {
        screen.say(
            "There is no host for the standbys of %d of the hubs' nodes. 'keelrow standby' adds one later."
                .formatted(without));
      }
      reportSites(domains.sites(), placement, market);
    } catch (IllegalArgumentException e) {
      throw Failure.usage(String.valueOf(e.getMessage()));
    }
  }

  private Placement place(
      List<Machine> machines, int replicas, int keepers, Market market, Set<Machine> left) {
    return new Placement(
        machines,
        replicas,
        keepers,
        market.nodesOfHubs(),
        market.nodesOfTraders(),
        node -> market.coresWantedBy(node, updates),
        updates,
        left);
  }

  /** It is never that of an earlier plan, whose network may still run. */
  private Path operatorsFolder() {
    if (operator != null && Files.exists(operator)) {
      throw Failure.refused(operator + " exists already.");
    }
    Path folder = operator;
    for (int n = 1; folder == null || Files.exists(folder); n++) {
      folder = Path.of(out.toAbsolutePath().normalize() + ".operator" + (n == 1 ? "" : "-" + n));
    }
    Path parent = folder.toAbsolutePath().resolveSibling(".");
    if (Files.exists(parent) && !Files.isWritable(parent)) {
      throw Failure.refused(folder + " cannot be written. Name another with --operator.");
    }
    return folder;
  }

  private Market market(int machines) {
    if (hubs < 1 || hubs > MOST_HUBS || traders < 1 || traders > MOST_TRADERS) {
      throw Failure.usage("A market has 1 to 10,000 hubs and 1 to 1,000,000 traders.");
    }
    if (updates < 0) {
      throw Failure.usage("--updates cannot be negative.");
    }
    int hubNodes =
        hubsPerProcess > 0 ? Math.ceilDiv(hubs, hubsPerProcess) : Math.min(hubs, machines / 2);
    int traderNodes =
        tradersPerProcess > 0
            ? Math.ceilDiv(traders, tradersPerProcess)
            : Math.min(traders, Math.max(2, machines - hubNodes));
    return new Market(
        hubs,
        traders,
        hubNodes,
        traderNodes,
        rate.ppm(),
        balance.cents(),
        deposit.cents(),
        hubDeposit.cents());
  }

  private void report(List<Machine> machines, Blueprint blueprint, Placement placement) {
    Map<Machine, List<Server>> shares =
        blueprint.servers().stream()
            .collect(groupingBy(server -> placement.machineOf(server.name())));
    Table table = Table.of("folder", "processes, with their ports", "agent's port");
    Map<Machine, Address> agents = placement.agents();
    for (Machine machine : machines) {
      table.row(
          out.resolve(machine.name()),
          shares.getOrDefault(machine, List.of()).stream()
              .map(server -> server.name() + " " + server.address().port())
              .collect(joining(", ")),
          agents.get(machine) instanceof Address agent ? agent.port() : "");
    }
    screen.show(table);
    screen.blank();
    noteSmallHeaps("replica", blueprint.replicas(), Placement.REPLICA_HEAP_MB);
    noteSmallHeaps("keeper", blueprint.keepers(), Placement.KEEPER_HEAP_MB);
    screen.say("Move each folder to its machine, and start it there with 'keelrow run FOLDER'.");
    screen.say("The folders hold the founders' keys. Anyone else joins with 'keelrow join'.");
  }

  private void reportSites(List<String> sites, Placement placement, Market market) {
    boolean anyCanBeLost = !sites.isEmpty();
    for (String site : sites) {
      List<String> reasons = placement.whyNotLosable(site, market.nodesOfHubs());
      if (!reasons.isEmpty()) {
        anyCanBeLost = false;
        screen.say("The others cannot do without site " + site + ". " + String.join(" ", reasons));
      }
    }
    if (anyCanBeLost) {
      screen.say("Any one site can be lost, and the others go on with no command.");
    }
  }

  private void noteSmallHeaps(String kind, List<Server> servers, int neededMb) {
    int least =
        servers.stream().mapToInt(server -> server.resources().heapMb()).min().orElse(neededMb);
    if (least < neededMb) {
      screen.say(
          "A %s here gets a heap of only %d MB. A mass exit of 400,000 leases needs %d MB, and so more or larger hosts."
              .formatted(kind, least, neededMb));
    }
  }
}
