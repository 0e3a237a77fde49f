package org.keelrow.drill.audit;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.keelrow.api.v1.Channel;
import org.keelrow.drill.market.Roster;
import org.keelrow.drill.run.Run;
import org.keelrow.drill.run.Threads;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.ledger.Totals;

/** One reading of the whole network. */
final class Inspection {
  /** A figure that is off is read this often before it counts, as a block may be on its way. */
  private static final int READINGS = 4;

  private static final int NODES_A_READER = 8;

  private final Run run;
  private final Evidence evidence;
  private final Findings findings;
  private final Exports exports;
  private final OldRecords old;
  private final LeaseBook book;
  private final PortfolioAudit portfolios;
  private final Occasion occasion;
  private final Repayments repayments = new Repayments();
  private final Map<Integer, List<Integer>> channelsByParty = new HashMap<>();
  private int channelsListed;
  private final Map<Hash, Integer> renewalsByLease = new ConcurrentHashMap<>();
  private final Set<Hash> renewedLate = ConcurrentHashMap.newKeySet();
  private final Set<Hash> lockedButNeverArmed = ConcurrentHashMap.newKeySet();
  private final Set<Hash> stubbed = ConcurrentHashMap.newKeySet();
  private final Set<String> closeReasons = ConcurrentHashMap.newKeySet();
  private long readAt;
  private int frozen;

  Inspection(
      Run run,
      Evidence evidence,
      Exports exports,
      OldRecords old,
      Findings findings,
      Occasion occasion) {
    this.run = run;
    this.evidence = evidence;
    this.findings = findings;
    this.occasion = occasion;
    this.exports = exports;
    this.old = old;
    this.portfolios = new PortfolioAudit(run, evidence, exports, old, occasion);
    this.book = new LeaseBook(evidence.genesis(), evidence.ledger(), exports);
  }

  /** Hubs may have opened some since the genesis, in place of those with a hub that was away. */
  private synchronized List<Integer> channelsOf(int party) {
    for (; channelsListed < evidence.ledger().channels().size(); channelsListed++) {
      for (int account : evidence.ledger().channel(channelsListed).accounts()) {
        channelsByParty.computeIfAbsent(account, _ -> new ArrayList<>()).add(channelsListed);
      }
    }
    return List.copyOf(channelsByParty.getOrDefault(party, List.of()));
  }

  /** Leases are read before contracts, so a lease that has paid out has its reason on record. */
  void perform() {
    Roster roster = run.market().roster();
    List<Integer> traders = IntStream.range(roster.hubs(), roster.parties()).boxed().toList();
    awaitDisputes();
    portfolios.perform(findings);
    run.log("audit: reading leases");
    readAt = evidence.ledger().height();
    inParallel(traders, book::read);
    old.expiredLeases().forEach(book::addIfMissing);
    PotCheck pots = new PotCheck(evidence, book, findings::add);
    if (!pots.groundless().isEmpty()) {
      run.awaitNone("waiting for pots to go back", () -> pots.groundless().size());
      awaitDisputes();
    }
    if (occasion == Occasion.AFTER_PHASES) {
      new FurtherUpdates(run, evidence, findings).send(book);
    }
    run.recorder()
        .call(
            () -> {
              evidence.requests().closeOutstanding();
              return true;
            });
    run.log("audit: reading contracts");
    ContractCheck contracts = new ContractCheck(evidence, findings::add);
    inParallel(
        traders,
        trader -> exports.contracts(trader, contract -> contracts.check(trader, contract)));
    contracts.checkNoneIsMissing(old);
    frozen = contracts.frozen();
    LeaseCheck leases = new LeaseCheck(evidence, book, findings::add);
    book.all().parallelStream().forEach(lease -> leases.check(lease, contracts.isBacking(lease)));
    run.log("audit: reading statements");
    checkParties(IntStream.range(0, roster.parties()).boxed().toList());
    awaitRefundEvents();
    // Pots are judged all through the reading.
    book.all().parallelStream()
        .forEach(lease -> leases.checkVerdict(lease, contracts.isNamed(lease)));
    UnshownVersions unshown = evidence.unshownVersions();
    long excused =
        book.all().stream()
            .filter(lease -> unshown.explain(lease, contracts.isNamed(lease)))
            .count();
    if (excused > 0) {
      run.log("audit: leases whose last version never left a first end that went down: " + excused);
    }
    pots.check(occasion);
    checkConservation();
  }

  /** Adds the report's deadlines, totals and installs sections. */
  void report(ObjectNode report) {
    Deadlines deadlines = new Deadlines(readAt, renewedLate, findings::add);
    long interest = 0;
    long handOffs = 0;
    Set<Integer> named = run.scenario().namedHubs();
    for (LeasePapers lease : book.all()) {
      LeaseVersion.Active term = lease.term();
      Ending ending = book.ending(lease);
      if (term != null) {
        deadlines.count(lease.address(), term.deadline(), ending);
        interest +=
            (ending == null ? book.earned(lease, term, readAt) : ending.interest())
                .stream().mapToLong(Long::longValue).sum();
        handOffs += ending != null && ending.isHandOff() ? 1 : 0;
      }
    }
    evidence.ledger().payouts.report(report.withObjectProperty("pots"), book, evidence.requests());
    deadlines.report(report.putObject("deadlines"));
    report
        .putObject("totals")
        .put("renewals", renewalsByLease.values().stream().mapToLong(Integer::longValue).sum())
        .put("handoffs", handOffs)
        .put(
            "channels_closed",
            evidence.ledger().channels().stream().filter(Status.Channel::closed).count())
        .put(
            "channels_reopened",
            evidence.ledger().channels().stream()
                .filter(
                    channel ->
                        channel.id() >= evidence.genesis().channels().size()
                            && channel.deposited().second() > 0)
                .count())
        .put("stubs", stubbed.size())
        .put(
            "lone_withdrawals",
            evidence.ledger().channels().stream()
                .mapToLong(channel -> channel.lone().count())
                .sum())
        .put(
            "withdrawn_cents",
            evidence.ledger().channels().stream()
                .mapToLong(channel -> channel.withdrawn().total())
                .sum())
        .put(
            "bystanders_channels_closed",
            evidence.ledger().channels().stream()
                .filter(
                    channel -> channel.closed() && Collections.disjoint(channel.accounts(), named))
                .count())
        .put("frozen", frozen)
        .put(
            "thawed",
            evidence.requests().promises().stream().filter(this::wentOnAfterAThaw).count())
        .put("interest_cents", interest);
    portfolios.report(report);
    Set<Object> stuck = findings.subjects(Finding.Kind.STUCK_INSTALL);
    long refunded = lockedButNeverArmed.stream().filter(lease -> !stuck.contains(lease)).count();
    long completed = evidence.requests().openedAcrossFaults();
    report
        .putObject("installs")
        .put("torn", refunded + completed + stuck.size())
        .put("refunded", refunded)
        .put("completed_later", completed)
        .put("stuck", stuck.size());
  }

  private boolean wentOnAfterAThaw(Promise promise) {
    return evidence.ledger().floors(promise.id).stream()
        .anyMatch(floor -> floor.number() < promise.updatedIn);
  }

  LeaseBook book() {
    return book;
  }

  Repayments repayments() {
    return repayments;
  }

  /** In a large network most of a call's time is a small machine's, and not the drill's. */
  private void inParallel(Collection<Integer> parties, Consumer<Integer> job) {
    Exports.inParallel(parties, run.nodes().size() / NODES_A_READER, job);
  }

  private void awaitDisputes() {
    int open = run.awaitNone("waiting for dispute windows", evidence.ledger()::openWindows);
    if (open > 0) {
      findings.add(
          Finding.of(Finding.Kind.WRONG, "ledger", "%d dispute windows have not ended", open));
    }
  }

  /** Reads again whoever does not add up, for as long as that may be only a matter of time. */
  private void checkParties(List<Integer> everyone) {
    Collection<Integer> left = everyone;
    long fewest = Long.MAX_VALUE;
    long fellAt = System.nanoTime();
    for (int reading = 1; !left.isEmpty(); reading++) {
      Map<Integer, List<Finding>> found = new ConcurrentHashMap<>();
      inParallel(left, party -> found.put(party, checkParty(party)));
      found.values().removeIf(List::isEmpty);
      List<Finding> all = found.values().stream().flatMap(List::stream).toList();
      if (all.size() < fewest) {
        fewest = all.size();
        fellAt = System.nanoTime();
      }
      boolean mayPass =
          all.stream().anyMatch(finding -> finding.kind().mayPass())
              && System.nanoTime() - fellAt < run.patience().toNanos();
      if (all.isEmpty() || (reading >= READINGS && !mayPass)) {
        all.forEach(findings::add);
        return;
      }
      if (Integer.bitCount(reading) == 1) {
        run.log(
            "audit: %d figures are not final, such as %s"
                .formatted(all.size(), all.getFirst().text()));
      }
      left = found.keySet();
      Threads.sleep(
          Duration.ofMillis(
              (long) evidence.genesis().params().blockMs() * Math.min(reading, READINGS)));
    }
  }

  /** The ledger may have paid a proxy while its hub was being read. The exit needs the event. */
  private void awaitRefundEvents() {
    for (int reading = 1;
        reading < READINGS && !repayments.awaitingRefunds().isEmpty();
        reading++) {
      Threads.sleep(Duration.ofMillis(evidence.genesis().params().blockMs()));
      inParallel(repayments.awaitingRefunds(), this::checkParty);
    }
  }

  private List<Finding> checkParty(int party) {
    Statement statement = new Statement();
    long cursor = exports.events(party, 0, statement::add);
    statement.rememberFromNow();
    List<Channel> channels = exports.channels(party);
    exports.events(party, cursor, statement::add);
    channels.stream()
        .filter(channel -> channel.getStage() != Channel.Stage.OPEN)
        .map(channel -> channel.getReason().replaceAll("\\p{XDigit}*\\d\\p{XDigit}*", "N"))
        .map(
            reason ->
                (run.market().roster().isHub(party) ? "a hub" : "a trader")
                    + " has a channel closed because "
                    + reason)
        .filter(closeReasons::add)
        .forEach(run::log);
    List<Finding> found =
        new ArrayList<>(
            new PartyCheck(evidence, book, party, statement, occasion)
                .check(channelsOf(party), channels));
    if (!evidence.misconduct().isCheat(party)) {
      UnshownVersions unshown = evidence.unshownVersions();
      statement.lastRenewals.forEach(
          (lease, renewal) -> {
            long deadline = renewal.getAmount();
            if (run.market().roster().isHub(party)
                ? unshown.lostThoughItCounted(lease, deadline, renewal.getHeight())
                : renewal.getTrade().hasEndedTerm()
                    && unshown.lostThoughItWasShown(lease, party, deadline, renewal.getHeight())) {
              found.add(
                  Finding.of(
                      Finding.Kind.STALE_WON,
                      lease,
                      "decided without the renewal that party %d reported at height %d",
                      party,
                      renewal.getHeight()));
            }
          });
    }
    // An end misses the terms that hubs sign while it is away, so whoever saw the most counts.
    statement.renewed.stream()
        .collect(Collectors.toMap(lease -> lease, _ -> 1, Integer::sum))
        .forEach((lease, count) -> renewalsByLease.merge(lease, count, Math::max));
    if (run.market().roster().isHub(party)) {
      repayments.note(party, statement, book);
    } else {
      Predicate<Hash> drafted =
          address ->
              book.find(address, party).filter(lease -> lease.firstEnd() == party).isPresent();

      statement.renewedLate.stream().filter(drafted).forEach(renewedLate::add);
    }
    statement.lines.forEach(
        (place, line) -> {
          if (line.stubbed) {
            stubbed.add(place.lease());
          }
        });
    for (Statement.Place place : statement.lines.keySet()) {
      if (book.find(place.lease(), party).filter(lease -> lease.term() == null).isPresent()) {
        lockedButNeverArmed.add(place.lease());
      }
    }
    return found;
  }

  /** Once by the blocks, and once by the ledger's own totals. */
  private void checkConservation() {
    Genesis genesis = evidence.genesis();
    long atGenesis =
        genesis.accounts().stream().mapToLong(Genesis.Account::balance).sum()
            + genesis.channels().stream().mapToLong(channel -> channel.deposits().total()).sum();
    LedgerRecord ledger = evidence.ledger();
    long byBlocks;
    List<Status.Lease> pots;
    synchronized (ledger) {
      byBlocks = ledger.inAccountsAndChannels();
      pots =
          ledger.leases().stream()
              .filter(lease -> lease.pot() != null && lease.potPaid() == null)
              .toList();
    }
    for (Status.Lease pot : pots) {
      int firstEnd = pot.accounts().getFirst();
      Long invented = evidence.misconduct().inventedTotal(pot.address());
      byBlocks +=
          invented != null
              ? invented
              : evidence.isStrangers(pot)
                  ? Misconduct.STRANGERS_STAKES.total()
                  : book.find(pot.address(), firstEnd).map(LeasePapers::total).orElse(0L);
    }
    Totals totals = run.ledger().totals().join().totals();
    long byTotals =
        totals.free()
            + totals.bonded()
            + totals.inChannels()
            + totals.inPots()
            + totals.feesPaid()
            + totals.bondsLost()
            - totals.banked().net();
    Map.of("the blocks", byBlocks, "the ledger's totals", byTotals)
        .forEach(
            (source, sum) -> {
              if (sum != atGenesis) {
                findings.add(
                    Finding.of(
                            Finding.Kind.DRIFT,
                            source,
                            "%d cents in all, and %d at genesis",
                            sum,
                            atGenesis)
                        .costing(-1, Math.abs(sum - atGenesis)));
              }
            });
  }
}
