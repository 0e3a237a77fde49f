package org.keelrow.formats;

import static org.keelrow.formats.Sample.ALICE;
import static org.keelrow.formats.Sample.BOB;
import static org.keelrow.formats.Sample.FUNDS;
import static org.keelrow.formats.Sample.HUBS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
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
import org.keelrow.net.ProcessConfig;
import org.keelrow.node.Node;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.rules.BalancePayment;
import org.keelrow.rules.ForwardOperation;

/**
 * Runs a small network and zips one data folder of each kind, for {@link KeptFoldersTest}. Run it
 * once for each new format, never to repair that test; docs/formats.md has the command.
 */
public final class WriteFolders {
  /** Windows are long, so that they are still open when a test has started the ledger. */
  private static final Params PARAMS =
      new Params(200, 300, 3000, 100_000, Params.AS_MANY_AS_FIT, 1, 500);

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
    List<AutoCloseable> replicas = new ArrayList<>();
    for (Home home : site.homes()) {
      if (home.config().role() == ProcessConfig.Role.LEDGER) {
        replicas.add(new LedgerServer(home.config(), ENTRIES_PER_SNAPSHOT));
      }
    }
    // The restart leaves a node's and a keeper's records partly in tables and partly in a log.
    withNodeAndKeepers(site, WriteFolders::trade);
    withNodeAndKeepers(
        site,
        node -> {
          ask(node, ALICE, "hand off", new Command.HandOff(Sample.HANDED_OFF.address()));
          ask(node, BOB, "freeze", new Command.Freeze(Sample.CLAIMED.address()));
          Thread.sleep(5000); // For the hubs to repay each other, and for the replicas' snapshot.
          // Only a later entry tells a keeper's log that those before it are saved.
          postFixing(node, Sample.DATE - 1);
        });
    for (AutoCloseable replica : replicas) {
      replica.close();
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
    var fixing = new Command.PostFixings.Value(Sample.INDEX, date, Sample.FIXING);
    ask(node, HUBS.getFirst(), "fixing " + date, new Command.PostFixings(List.of(fixing)));
  }

  private static void trade(Node node) {
    postFixing(node, Sample.DATE);
    for (Sample sample : Sample.values()) {
      ask(node, ALICE, sample.name(), sample.open());
      Blob operation =
          sample == Sample.LIVE
              ? new ForwardOperation.Mark(Sample.MARK).toBlob()
              : new BalancePayment(Sample.PAYMENT).toBlob();
      ask(node, ALICE, "update " + sample, new Command.Update(sample.address(), operation));
    }
  }

  private static void ask(Node node, int account, String id, Command command) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    node.submit(account, id, command, reply::complete);
    if (!(reply.join() instanceof Reply.Done)) {
      throw new IllegalStateException(id + ": " + reply.join());
    }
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
    Map<String, Object> trusting = Map.of("trading", Map.of("trust_anyone", true));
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
