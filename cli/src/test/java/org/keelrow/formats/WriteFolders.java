package org.keelrow.formats;

import static java.util.Objects.requireNonNull;
import static org.keelrow.formats.Sample.ALICE;
import static org.keelrow.formats.Sample.BOB;
import static org.keelrow.formats.Sample.FUNDS;
import static org.keelrow.formats.Sample.HUBS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.keelrow.deploy.Blueprint;
import org.keelrow.deploy.Folders;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Layout;
import org.keelrow.deploy.Ports;
import org.keelrow.deploy.Resources;
import org.keelrow.deploy.Site;
import org.keelrow.keeper.KeeperMain;
import org.keelrow.ledger.LedgerServer;
import org.keelrow.ledger.client.GenesisFile;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.net.Identity;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.Transport;
import org.keelrow.node.Node;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Network;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.crypto.Ed25519;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signer;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.party.Views;

/**
 * Runs a small network and zips one data folder of each kind, for {@link KeptFoldersTest}. Run it
 * once for each new format, never to repair that test; docs/formats.md has the command.
 */
public final class WriteFolders {
  /** Windows are long, so that they are still open when a test has started the ledger. */
  private static final Params PARAMS =
      new Params(3000, 300, 3000, 100_000, Params.AS_MANY_AS_FIT, 1, 500);

  private static final int ENTRIES_PER_SNAPSHOT = 10;

  private WriteFolders() {}

  public static void main(String[] args) throws Exception {
    Path folder = Files.createTempDirectory("keelrow");
    try (Ports ports = Ports.reserve()) {
      Site site = Layout.write(blueprint(ports), folder);
      run(site);
      try (var zip = new ZipOutputStream(Files.newOutputStream(Path.of(args[0])))) {
        add(zip, "genesis.bin", site.genesisFile());
        add(zip, "ledger", site.home("ledger-0").data());
        add(zip, "keeper", site.home("keeper-0").data());
        add(zip, "node", site.home("node").data());
      }
    } finally {
      Folders.delete(folder);
    }
  }

  private static void run(Site site) throws Exception {
    List<LedgerServer> replicas = startReplicas(site, ENTRIES_PER_SNAPSHOT);
    List<LeaseView> leases = new ArrayList<>();
    // The restart leaves a node's and a keeper's records partly in tables and partly in a log.
    withNodeAndKeepers(site, WriteFolders::trade);
    withNodeAndKeepers(
        site,
        node -> {
          ask(node, ALICE, "hand off", new Command.HandOff(Sample.HANDED_OFF.address()));
          ask(node, BOB, "freeze", new Command.Freeze(Sample.CLAIMED.address()));
          Thread.sleep(
              8L * PARAMS.blockMs()); // For the hubs to repay each other, and for the replicas'
          // snapshot.
          // Only a later entry tells a keeper's log that those before it are saved.
          postFixing(node, Sample.DATE - 1);
          History.BALANCES.forEach(balance -> leases.add(leaseOf(node.views(ALICE), balance)));
        });
    stop(replicas);
    // With no more snapshots, these hand-offs and their block stay in the log.
    replicas = startReplicas(site, Integer.MAX_VALUE);
    handOff(site, leases);
    stop(replicas);
  }

  private static List<LedgerServer> startReplicas(Site site, int entriesPerSnapshot) {
    return site.homes().stream()
        .filter(home -> home.config().role() == ProcessConfig.Role.LEDGER)
        .map(home -> new LedgerServer(home.config(), entriesPerSnapshot))
        .toList();
  }

  private static void stop(List<LedgerServer> replicas) throws IOException {
    for (LedgerServer replica : replicas) {
      replica.close();
    }
  }

  private static LeaseView leaseOf(Views views, String balance) {
    Hash address = requireNonNull(views.contract(History.address(balance))).version().lease();
    return requireNonNull(views.lease(address));
  }

  /** In two transactions that share a place, which a party would not send. */
  private static void handOff(Site site, List<LeaseView> leases)
      throws IOException, InterruptedException {
    Home home = site.home("node");
    Genesis genesis = GenesisFile.read(site.genesisFile());
    Network network = genesis.network();

    String seed = Files.readAllLines(home.keysFile()).get(ALICE);
    Signer key = Ed25519.SCHEME.signer(HexFormat.of().parseHex(seed));
    try (Transport transport = new Transport(Identity.generate(), null, 1);
        LedgerClient ledger = new LedgerClient(transport, home.config().ledger(), network)) {
      long expiry = ledger.height().join() + PARAMS.window();
      List<Tx> transactions = new ArrayList<>();
      for (LeaseView lease : leases) {
        SignedLease term = requireNonNull(lease.term());
        Item item = new Item.HandOff(lease.terms(), 0, term, null);
        transactions.add(Tx.sign(network.id(), ALICE, key, expiry, List.of(item)));
      }
      // Just after a block, so that both are queued before the next.
      for (long height = ledger.height().join(); ledger.height().join() == height; ) {
        Thread.sleep(10);
      }
      transactions.forEach(ledger::submit);
      Thread.sleep(3L * PARAMS.blockMs());
    }
  }

  private interface Work {
    void on(Node node) throws InterruptedException;
  }

  private static void withNodeAndKeepers(Site site, Work work) throws Exception {
    List<KeeperMain> keepers = new ArrayList<>();
    for (Home home : site.homes()) {
      if (home.config().role() == ProcessConfig.Role.KEEPER) {
        keepers.add(new KeeperMain(home.configFile(), home.config()));
      }
    }
    try (Node node = new Node(site.home("node").config())) {
      node.start();
      work.on(node);
    }
    for (KeeperMain keeper : keepers) {
      keeper.close();
    }
  }

  private static void postFixing(Node node, int date) {
    var fixing = new Command.PostFixings.Value(Sample.INDEX, date, Sample.FIXING, "day", false);
    ask(
        node,
        HUBS.getFirst(),
        "fixing " + date,
        new Command.PostFixings(List.of(fixing), true, date));
  }

  private static void trade(Node node) {
    postFixing(node, Sample.DATE);
    if (!(reply(node, ALICE, History.TOO_EARLY.id(), History.TOO_EARLY.command())
        instanceof Reply.Failed)) {
      throw new IllegalStateException("a mark on no contract did not fail");
    }
    for (Sample sample : Sample.values()) {
      ask(node, ALICE, sample.name(), sample.open());
    }
    Command.Open like = Sample.HANDED_OFF.open();
    for (String balance : History.BALANCES) {
      ask(
          node,
          ALICE,
          balance,
          new Command.Open(BOB, like.rules(), like.params(), balance, like.route()));
    }
    for (int number = 1; number <= History.UPDATES; number++) {
      for (History.Request update : List.of(History.mark(number), History.payment(number))) {
        ask(node, ALICE, update.id(), update.command());
      }
    }
    for (Sample sample : Sample.values()) {
      ask(node, ALICE, "update " + sample, sample.update());
    }
  }

  private static void ask(Node node, int account, String id, Command command) {
    Reply reply = reply(node, account, id, command);
    if (!(reply instanceof Reply.Done)) {
      throw new IllegalStateException(id + ": " + reply);
    }
  }

  private static Reply reply(Node node, int account, String id, Command command) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    node.submit(account, id, command, reply::complete);
    return reply.join();
  }

  private static void add(ZipOutputStream zip, String name, Path from) throws IOException {
    try (Stream<Path> all = Files.walk(from)) {
      for (Path file : all.filter(Files::isRegularFile).sorted().toList()) {
        // Locks and RocksDB's diagnostics are no part of the state.
        if (!file.getFileName().toString().matches("LOG.*|LOCK|in_use.lock")) {
          zip.putNextEntry(new ZipEntry(Path.of(name).resolve(from.relativize(file)).toString()));
          Files.copy(file, zip);
        }
      }
    }
  }

  private static Blueprint blueprint(Ports ports) {
    List<String> keepers = List.of("keeper-0", "keeper-1", "keeper-2");
    Map<String, Object> trusting =
        Map.of(
            "trading",
            Map.of("trust_anyone", true),
            "trust_limits",
            Map.of(
                "limit",
                FUNDS,
                "publishers",
                List.of(HUBS.getFirst()),
                "days",
                Integer.MAX_VALUE,
                "any_price",
                true));
    Profile.Offer offer = new Profile.Offer(80_000, 1, FUNDS);
    return new Blueprint(
        PARAMS,
        null,
        Stream.of("ledger-0", "ledger-1", "ledger-2").map(name -> server(name, ports)).toList(),
        keepers.stream().map(name -> server(name, ports)).toList(),
        List.of(new Blueprint.Node(server("node", ports), ports.next(), keepers, trusting)),
        List.of(
            new Blueprint.Party("alice", "node", FUNDS, null),
            new Blueprint.Party("near", "node", FUNDS, offer),
            new Blueprint.Party("far", "node", FUNDS, offer),
            new Blueprint.Party("bob", "node", FUNDS, null)),
        IntStream.range(ALICE, BOB)
            .mapToObj(left -> new Genesis.Channel(left, left + 1, new Amounts(FUNDS, FUNDS)))
            .toList());
  }

  private static Blueprint.Server server(String name, Ports ports) {
    return new Blueprint.Server(name, ports.next(), null, Resources.of(1, 256));
  }
}
