package org.keelrow.drill;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.keelrow.deploy.Child;
import org.keelrow.deploy.Readiness;
import org.keelrow.deploy.Site;
import org.keelrow.drill.local.LocalNetwork;
import org.keelrow.drill.market.Market;
import org.keelrow.drill.scenario.Scenario;
import org.keelrow.drill.scenario.ScenarioFile;
import org.keelrow.keeper.client.KeeperLog;
import org.keelrow.keeper.history.Segment;
import org.keelrow.keeper.history.SegmentFiles;
import org.keelrow.keeper.history.SegmentName;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.net.Endpoint;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.Transport;
import org.keelrow.node.PartyKeys;
import org.keelrow.node.history.History;
import org.keelrow.node.history.SegmentDraft;
import org.keelrow.node.store.RocksCache;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.store.Write;

/**
 * Opens a scenario's book, and times the starts of hub 0 and of one of its keepers. It then gives
 * that hub a long history of renewals, and times them again. It takes the scenario, its scale, how
 * many renewals, and a new folder.
 */
public final class HistoryBench {
  private static final int HUB = 0;
  private static final int RUNS = Integer.getInteger("runs", 3);
  private static final int RENEWALS_AT_ONCE = 8;
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final Readiness readiness;
  private final Child hub;
  private final Child keeper;

  private HistoryBench(Readiness readiness, List<Child> all) {
    this.readiness = readiness;
    this.hub = all.stream().filter(one -> one.name().equals("hub-" + HUB)).findAny().orElseThrow();
    this.keeper = all.stream().filter(one -> one.name().equals("keeper-0")).findAny().orElseThrow();
  }

  public static void main(String[] args) throws Exception {
    Scenario scenario =
        ScenarioFile.parse(
            Files.readString(Path.of(args[0])), "history", Double.parseDouble(args[1]));
    Training.ensureFor(scenario, System.out::println);
    var market = new Market(scenario);
    Path folder = Files.createDirectory(Path.of(args[3]));
    try (var network =
        new LocalNetwork(market, folder, Runtime.getRuntime().availableProcessors())) {
      Drill.load(network, market);
      network.stop(PATIENCE);
      run(new Site(folder), Long.parseLong(args[2]));
    }
    System.exit(0);
  }

  private static void run(Site site, long renewals) throws Exception {
    List<Child> all = site.homes().stream().map(Child::new).toList();
    try (var readiness = new Readiness(site)) {
      var bench = new HistoryBench(readiness, all);
      all.stream()
          .filter(one -> !one.home().isNode() || one.equals(bench.hub))
          .forEach(Child::start);
      bench.await(() -> readiness.hasStarted(bench.hub.config()));
      bench.timeStarts();
      bench.addHistory(renewals);
      bench.timeStarts();
    } finally {
      all.forEach(Child::kill);
    }
  }

  private void timeStarts() throws Exception {
    time("the hub serves after a kill", hub, Child::kill);
    time("the hub serves on an empty disk", hub, Child::wipe);
    time("its keeper votes after a kill", keeper, Child::kill);
    time("its keeper votes on an empty disk", keeper, Child::wipe);
  }

  private void time(String what, Child process, Consumer<Child> fault) throws Exception {
    for (int run = 0; run < RUNS; run++) {
      long history = historyBytes(process);
      fault.accept(process);
      int logged = Files.readString(process.home().log()).length();
      String ready =
          process.equals(hub)
              ? "Serving "
              : "Caught up for node " + hub.home().endpoint().fingerprint().brief();
      long began = System.nanoTime();
      process.start();
      await(() -> Files.readString(process.home().log()).indexOf(ready, logged) >= 0);
      await(() -> readiness.hasStarted(hub.config()));
      double started = (System.nanoTime() - began) / 1e9;
      await(() -> historyBytes(process) >= history);
      System.out.printf(
          "%s in %.1f s, and has its %d MB of history in %.1f s%n",
          what, started, history / 1_000_000, (System.nanoTime() - began) / 1e9);
    }
  }

  /** They are an account's that the hub does not host, so that its own books still add up. */
  private void addHistory(long renewals) throws Exception {
    hub.stop(PATIENCE);
    ProcessConfig config = hub.config();
    var key = new LogKey(PartyKeys.read(config.nodeSettings().keys()).logKey());
    long began = System.nanoTime();
    try (var transport = Transport.of(config);
        var cache = new RocksCache(config.data().resolve("records"));
        var log = new OpenLog(transport, key, config.keepers(), cache);
        var history = new History(config.data(), key, cache, log, transport, () -> 0)) {
      history.lead(cache.end().epoch());
      var draft = new SegmentDraft(Segment.Kind.EVENTS);
      var random = new SplittableRandom(1);
      List<Event> events = new ArrayList<>();
      for (long made = 0; made < renewals; made += RENEWALS_AT_ONCE) {
        addRenewals(events, 3 * made + 1, made / 5, random);
        if (events.size() >= 60_000 || made + RENEWALS_AT_ONCE >= renewals) {
          draft.addEvents(1_000_000, events);
          events.clear();
        }
        if (draft.isFull()) {
          history.add(draft);
        }
      }
      history.add(draft);
    }
    System.out.printf(
        "%d renewals take %.1f bytes each, and were packed in %.0f s%n",
        renewals, (double) historyBytes(hub) / renewals, (System.nanoTime() - began) / 1e9);
  }

  /** A hub books the interest on each of its two channels, and then the new term. */
  private static void addRenewals(
      List<Event> events, long first, long height, SplittableRandom random) {
    List<Hash> leases =
        Stream.generate(
                () ->
                    new Hash(
                        random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong()))
            .limit(RENEWALS_AT_ONCE)
            .toList();
    long[] cents =
        random.doubles(RENEWALS_AT_ONCE, 4.5, 10.7).mapToLong(x -> (long) Math.exp(x)).toArray();
    for (int i = 0; i < 3 * RENEWALS_AT_ONCE; i++) {
      Hash lease = leases.get(i % RENEWALS_AT_ONCE);
      long paid = (i < RENEWALS_AT_ONCE ? 2 : -1) * cents[i % RENEWALS_AT_ONCE];
      events.add(
          i < 2 * RENEWALS_AT_ONCE
              ? new Event(
                  first + i,
                  height,
                  Event.Kind.INTEREST,
                  lease,
                  random.nextInt(4000),
                  paid,
                  paid,
                  0,
                  "")
              : new Event(
                  first + i,
                  height,
                  Event.Kind.LEASE_RENEWED,
                  lease,
                  Event.LEDGER,
                  0,
                  0,
                  height + random.nextInt(80_000, 86_400),
                  ""));
    }
  }

  private long historyBytes(Child process) throws IOException {
    Path history = process.home().data().resolve("history");
    var files =
        new SegmentFiles(
            history.resolve(process.equals(hub) ? "segments" : hub.home().logId().toString()));
    return files.names().stream().mapToLong(SegmentName::size).sum();
  }

  private void await(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      if (!hub.isAlive()) {
        throw new IllegalStateException("the hub has stopped: see " + hub.home().log());
      }
      Thread.sleep(50);
    }
  }

  /** The stopped hub's log, which takes one batch at a time. */
  private static final class OpenLog implements History.Log, KeeperLog.Listener, AutoCloseable {
    private final List<Endpoint> configured;
    private final RocksCache cache;
    private final KeeperLog log;
    private volatile List<Write> unsaved = List.of();

    OpenLog(Transport transport, LogKey key, List<Endpoint> keepers, RocksCache cache)
        throws InterruptedException {
      this.configured = keepers;
      this.cache = cache;
      this.log = KeeperLog.open(transport, key, keepers, cache, this);
    }

    @Override
    public void append(List<Write> batch) {
      unsaved = batch;
      log.append(batch);
    }

    @Override
    public Membership keepers() {
      return log.keepers();
    }

    @Override
    public List<Endpoint> configured() {
      return configured;
    }

    @Override
    public void onSaved(long ticket, byte[] watermark) {
      cache.apply(unsaved, watermark);
    }

    @Override
    public void onFenced() {
      throw new IllegalStateException("the hub has started");
    }

    @Override
    public void close() {
      log.close();
    }
  }
}
