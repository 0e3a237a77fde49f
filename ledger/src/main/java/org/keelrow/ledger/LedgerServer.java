package org.keelrow.ledger;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.archive.Archive;
import org.keelrow.ledger.client.Editions;
import org.keelrow.ledger.client.GenesisFile;
import org.keelrow.ledger.client.Seats;
import org.keelrow.ledger.cold.DiskColdStore;
import org.keelrow.ledger.cold.SegmentSource;
import org.keelrow.ledger.feed.Feed;
import org.keelrow.ledger.history.Attestor;
import org.keelrow.ledger.raft.Loops;
import org.keelrow.ledger.raft.Membership;
import org.keelrow.ledger.raft.ReplicatedLog;
import org.keelrow.ledger.share.SenderQuotas;
import org.keelrow.net.EditionInForce;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Monitor;
import org.keelrow.net.OperatorsWord;
import org.keelrow.net.Problem;
import org.keelrow.net.Problems;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.Transport;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.rules.RuleBook;
import org.keelrow.rules.StandardRules;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running replica: builds its parts, runs their threads and stops them. */
public final class LedgerServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LedgerServer.class);

  /** These replay in seconds. */
  static final int ENTRIES_PER_SNAPSHOT = 20_000;

  /** Longer than an election takes. */
  private static final Duration OVERDUE = Duration.ofSeconds(5);

  private static final Duration GLANCE = Duration.ofMillis(50);

  private final Loops loops = new Loops();
  private final Transport transport;
  private final Membership membership;
  private final ReplicaLinks links;
  private final Port port;
  private final Feed feed = new Feed();
  private final Archive archive;
  private final DiskColdStore cold;
  private final Chain chain;
  private final ReplicatedLog<Chain.Applied> log;
  private final OldLedgerHold hold;
  private final Desk desk;
  private final Problems problems = new Problems();
  private final Monitor monitor;
  private final Duration longestGap;
  private boolean led;
  private @Nullable Seats told;

  /**
   * Starts serving at once. Requests are answered when the replica has caught up. If no replica has
   * a ledger, it waits for its operator's word.
   */
  static LedgerServer heedingItsOperator(ProcessConfig config) {
    var archiving = Archive.Settings.keeping(config.archiveDays());
    return new LedgerServer(config, ENTRIES_PER_SNAPSHOT, StandardRules.BOOK, archiving, false);
  }

  /** The same, for a caller that is itself the operator, and lets a new ledger begin. */
  public LedgerServer(ProcessConfig config) {
    this(config, ENTRIES_PER_SNAPSHOT);
  }

  /** The same, with a snapshot after every so many entries of the log. */
  public LedgerServer(ProcessConfig config, int entriesPerSnapshot) {
    this(config, entriesPerSnapshot, StandardRules.BOOK);
  }

  LedgerServer(ProcessConfig config, int entriesPerSnapshot, RuleBook book) {
    this(config, entriesPerSnapshot, book, Archive.Settings.keeping(config.archiveDays()));
  }

  LedgerServer(
      ProcessConfig config, int entriesPerSnapshot, RuleBook book, Archive.Settings archiving) {
    this(config, entriesPerSnapshot, book, archiving, true);
  }

  private LedgerServer(
      ProcessConfig config,
      int entriesPerSnapshot,
      RuleBook book,
      Archive.Settings archiving,
      boolean mayBegin) {
    Genesis genesis = GenesisFile.read(config.genesis());
    Hash network = genesis.network().id();
    this.transport = Transport.of(config);
    this.membership =
        new Membership(
            config.data(), config.ledger(), transport.identity().fingerprint(), config.seat());
    this.links = new ReplicaLinks(transport, network, membership);
    this.longestGap = OVERDUE.plusMillis(genesis.params().blockMs());
    var attestor = new Attestor(network, transport.identity());
    var quotas = new SenderQuotas(genesis.params().fee());
    var ticker = new Ticker(genesis.params().blockMs(), System.nanoTime());
    try {
      Path archived = config.data().resolve("archive");
      FileAccess.require(config.data(), archived);
      this.cold =
          new DiskColdStore(config.data().resolve("finished"), () -> SegmentSource.among(links));
      this.archive = new Archive(archived, archiving, links, attestor);
      this.chain =
          new Chain(
              genesis,
              book,
              feed,
              ticker,
              archive,
              cold,
              archiving.coldSegmentRows(),
              quotas::onBlock);
      var group = new UUID(network.w0(), network.w1());
      this.log =
          new ReplicatedLog<>(group, config.data(), entriesPerSnapshot, membership, links, chain);
    } catch (IOException e) {
      transport.close();
      throw new UncheckedIOException("cannot open " + config.data() + ": " + e.getMessage(), e);
    }
    if (mayBegin) {
      log.begin();
    }
    var signer = new BlockSigner(attestor, links, archive);
    var batcher = new Batcher(log, signer, chain.applying::nanos);
    var intake = new Intake(genesis.params(), chain, batcher, quotas, config.threads());
    var approvals = new Approvals(links);
    var followers = new Followers(links, chain);
    this.hold = new OldLedgerHold(chain, followers, log::caughtUp);
    this.desk =
        new Desk(
            genesis.params(),
            archiving.clock(),
            log,
            batcher,
            intake,
            chain,
            archive,
            cold,
            feed,
            followers,
            new Upgrades(links, log, chain, approvals),
            new SeatChanges(membership, links, log, approvals, archive::isWhole, chain::editions));
    var admission = new Admission(transport.capacity(), chain.listedNodes::contains);
    var figures = new Figures(chain, intake, archive);
    problems
        .watch(this::problem)
        .watch(cold::problem)
        .watch(log::slowness)
        .watch(this::replicasAway)
        .watch(links.dialBack::problem)
        .watch(admission::problem)
        .watch(this::oldEdition)
        .watch(archive::problem);
    this.monitor =
        Monitor.start(config, problems, scrape -> figures.addTo(scrape, log.leads()), this::hear);
    var allowances = new Allowances(Runtime.getRuntime().maxMemory());
    this.port =
        new Port(
            links,
            admission,
            followers,
            config.threads(),
            from -> new Session(from, network, links, desk, allowances, admission));
    transport.listen(config.listen(), _ -> true, port);
    loops.repeat("batches", batcher::appendNext);
    for (int i = 0; i < config.threads(); i++) {
      loops.repeat("intake-" + i, intake::checkNext);
    }
    loops.repeat("deferred-answers", intake::replicateDeferred);
    var producer = new BlockProducer(genesis.params(), log, links, desk, chain, feed, ticker, hold);
    loops.repeat("blocks", producer::makeNext);
    loops.repeat("upgrade-hold", hold::review);
    loops.repeat("health", this::checkHealth);
    loops.repeat("cold-scrub", cold::scrubNext);
    archive.start(chain::ageOf);
  }

  private String hear(String word) {
    if (word.equals(OperatorsWord.BEGIN)) {
      log.begin();
    }
    return "heard";
  }

  private @Nullable Problem problem() {
    Problem known = log.problem();
    List<Endpoint> away = links.outOfReach();
    if (known != null && known.kind() == Problem.Kind.WAITING && !away.isEmpty()) {
      return new Problem(
          known.kind(),
          known.cause(),
          "%s, and cannot reach %s. Run 'keelrow up' there or, if a machine is lost, 'keelrow replica add --replaces' on a new one"
              .formatted(known.detail(), away));
    }
    known = known == null ? hold.problem() : known;
    return known != null || feed.sinceLastBlock().compareTo(longestGap) < 0
        ? known
        : Problem.waitingFor("blocks", "a block that a majority confirms, which is overdue");
  }

  private @Nullable Problem replicasAway() {
    List<Seats.Seat> seats = desk.seats() instanceof Seats known ? known.seats() : List.of();
    List<String> away =
        seats.stream()
            .filter(seat -> log.isAway(seat.number()))
            .map(seat -> seat.holder().address().toString())
            .toList();
    return away.isEmpty()
        ? null
        : Problem.warning(
            "replica_away",
            "has no answer from %d of the %d replicas, at %s"
                .formatted(away.size(), seats.size(), String.join(", ", away)));
  }

  private @Nullable Problem oldEdition() {
    Editions editions = chain.editions();
    return !log.caughtUp()
            || !membership.isSeated()
            || editions.inForce().includes(editions.supported())
        ? null
        : Problem.warning(
            "old_edition",
            "follows %s until 'keelrow replica upgrade' puts %s in force"
                .formatted(editions.inForce(), editions.supported()));
  }

  private void checkHealth() throws InterruptedException {
    Thread.sleep(GLANCE.multipliedBy(5));
    if (!log.alive()) {
      throw new IllegalStateException("the replicated log has stopped after the error above");
    }
    archive.checkHealth();
    cold.checkHealth();
    links.logChanges();
    EditionInForce.hear(desk.edition());
    Seats seats = desk.seats();
    if (!Objects.equals(told, seats)) {
      told = seats;
      port.tellSeats();
    }
    if (led != log.leads()) {
      led = !led;
      LOG.info("{} at height {}", led ? "Leading" : "No longer leading", feed.height());
    }
  }

  /** For a benchmark, which cannot wait for the beat or for signatures to be checked. */
  ReplicatedLog<Chain.Applied> log() {
    return log;
  }

  Chain chain() {
    return chain;
  }

  /** Takes the replicas of a config that has been edited. */
  public void reseat(List<Endpoint> replicas) {
    membership.configure(replicas);
  }

  @Override
  public void close() throws IOException {
    loops.close();
    monitor.close();
    transport.close();
    desk.close();
    cold.stopCopying();
    log.close();
    cold.close();
    archive.close();
  }
}
