package org.keelrow.drill.audit;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SortedMultiset;
import com.google.common.collect.TreeMultiset;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.keelrow.api.v1.PartyQuery;
import org.keelrow.api.v1.PartySummary;
import org.keelrow.api.v1.Result;
import org.keelrow.deploy.Child;
import org.keelrow.drill.audit.Statement.Moment;
import org.keelrow.drill.run.Call;
import org.keelrow.drill.run.Observer;
import org.keelrow.drill.run.Run;
import org.keelrow.drill.run.Threads;
import org.keelrow.drill.scenario.Exit;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Hash;

/**
 * Times the exit from one hub. Each block of hand-offs makes the other hubs on those paths owed
 * their principal, and each is asked until it reports none outstanding. Only one is asked at a
 * time, and the rest when that one is done, so the load is a few dozen calls a second. Every hub is
 * also asked once a second, which dates its events.
 */
final class ExitClock implements Observer {
  private static final Duration POLL = Duration.ofMillis(50);
  private static final Duration ROUND = Duration.ofSeconds(1);

  private final Run run;
  private final Exit exit;
  private final LedgerRecord ledger;
  private final ExitCosts costs;
  private final int hub;

  /** For each hub that has not been seen repaid, the height of its latest hand-off. */
  private final NavigableMap<Integer, Long> owed = new TreeMap<>();

  /** When all hubs were seen repaid for every hand-off up to a height. */
  private final NavigableMap<Long, Long> repaidAt = new TreeMap<>();

  private final NavigableMap<Long, Long> blockAt = new TreeMap<>();
  private final EventTimes eventTimes = new EventTimes();
  private long lastHandOff;
  private long mostBonded;

  /** The heights just before the exit and of its last hand-off, once it has been reported. */
  private long from;

  private long fundedAt;
  private final Map<Hash, Long> decidedAt = new HashMap<>();

  /** Those that the exit was of, once they have been reported. */
  private final List<Hash> leases = new ArrayList<>();

  /** The ledger's record must hear each block first. */
  ExitClock(Run run, Exit exit, LedgerRecord ledger, List<Child> children) {
    this.run = run;
    this.exit = exit;
    this.hub = exit.hub();
    this.ledger = ledger;
    this.costs = new ExitCosts(run, exit, children);
  }

  @Override
  public void onResult(Call call, Result result, long nanos) {
    costs.onResult(call, result, nanos);
  }

  @Override
  public synchronized void onBlock(Block block, long nanos) {
    blockAt.putIfAbsent(block.height(), nanos);
    for (Status status : block.statuses()) {
      if (status instanceof Status.Lease lease
          && lease.pot() != null
          && lease.accounts().contains(hub)) {
        if (lease.pot().height() == block.height() || block.snapshot()) {
          lastHandOff = block.height();
          lease.accounts().stream()
              .filter(party -> party != hub && run.market().roster().isHub(party))
              .forEach(other -> owed.put(other, block.height()));
        }
        if (lease.verdict() != null) {
          decidedAt.putIfAbsent(lease.address(), nanos);
        }
      }
    }
    mostBonded = Math.max(mostBonded, ledger.bonded());
    noteIfRepaid(nanos);
  }

  /** Never returns. */
  void watch() {
    run.threads().start("exit costs", costs::sample);
    Threads.sleepUntil(run.nanosAt(exit.atS()));
    otherHubs().forEach(other -> run.threads().start("exit", () -> follow(other)));
    while (true) {
      List<Integer> hubs = waiting();
      if (!hubs.isEmpty() && ask(hubs.getFirst())) {
        Exports.inParallel(hubs.subList(1, hubs.size()), this::ask);
      } else {
        Threads.sleep(POLL);
      }
    }
  }

  /** Leaves out {@code repaid_s} unless every contract was funded and every hub repaid. */
  synchronized void report(ObjectNode entry, LeaseBook book, Repayments repayments) {
    long started = run.nanosAt(exit.atS());
    from =
        blockAt.entrySet().stream()
            .filter(block -> block.getValue() - started <= 0)
            .mapToLong(Map.Entry::getKey)
            .max()
            .orElse(0);
    leases.clear();
    long unrepaid = 0;
    long unarmed = 0;
    SortedMultiset<Long> funded = TreeMultiset.create();
    Multiset<Long> repaidIn = HashMultiset.create();
    Map<Integer, Moment> lastRepayments = new HashMap<>();
    Map<Integer, Moment> lastRefunds = new HashMap<>();
    long survivors = from;
    ExitSpread spread = new ExitSpread();
    for (LeasePapers lease : book.all()) {
      if (!crossesADisputedChannel(lease) || book.start(lease) > from) {
        continue;
      }
      Ending ending = book.ending(lease);
      boolean armed = lease.term() != null;
      if (armed
          ? ending != null && !(ending.isHandOff() && ending.at() > from)
          : repayments.last(lease, Set.of(hub)) <= from) {
        continue;
      }
      Map<Integer, Moment> last = armed ? lastRepayments : lastRefunds;
      repayments
          .of(lease, Set.of(hub))
          .forEach((other, moment) -> last.merge(other, moment, Moment::orLater));
      long repaid = repayments.last(lease, exit.left());
      unrepaid += repaid == Repayments.NEVER ? 1 : 0;
      if (armed) {
        leases.add(lease.address());
        funded.add(ending == null ? Repayments.NEVER : ending.at());
        survivors = Math.max(survivors, repaid);
        repaidIn.add(repaid);
        if (ending != null) {
          noteTimes(spread, lease, ending, repayments.of(lease, exit.left()));
        }
      } else {
        unarmed++;
      }
    }
    entry.put("contracts", leases.size()).put("unarmed", unarmed);
    OptionalLong refunded = eventTimes.since(started, lastRefunds);
    if (leases.isEmpty()) {
      refunded.ifPresent(nanos -> entry.put("repaid_s", seconds(nanos)));
      return;
    }
    fundedAt = funded.elementSet().last();
    entry.put("unrepaid", unrepaid);
    ArrayNode blocks = entry.putArray("blocks");
    blockAt
        .subMap(from, false, Math.max(fundedAt, survivors), true)
        .forEach(
            (height, at) ->
                blocks
                    .addObject()
                    .put("at_s", seconds(at - started))
                    .put("funded", funded.count(height))
                    .put("repaid", repaidIn.count(height)));
    spread.report(entry);
    Map.Entry<Long, Long> lastPot = blockAt.ceilingEntry(fundedAt);
    if (lastPot == null) {
      return;
    }
    entry.put("funded_s", seconds(lastPot.getValue() - started));
    entry.put("handoff_blocks", fundedAt - funded.elementSet().first() + 1);
    OptionalLong bySummaries = timeBySummaries(lastRepayments, started);
    if (bySummaries.isPresent() && refunded.isPresent()) {
      long repaid = Math.max(bySummaries.getAsLong(), refunded.getAsLong());
      entry.put("repaid_s", seconds(repaid));
      Double death = exit.deathAtS();
      if (death != null) {
        entry.put("repaid_after_death_s", seconds(started + repaid - run.nanosAt(death)));
      }
    }
    // Both are upper bounds.
    LongStream.concat(bySummaries.stream(), eventTimes.since(started, lastRepayments).stream())
        .map(nanos -> Math.max(nanos, lastPot.getValue() - started))
        .min()
        .ifPresent(
            repaid -> {
              entry.put("armed_repaid_s", seconds(repaid));
              costs.report(entry, started, started + repaid, leases.size());
            });
    Map.Entry<Long, Long> next = blockAt.higherEntry(Math.max(survivors, fundedAt));
    if (exit.left().size() > 1 && next != null) {
      entry.put("survivors_repaid_s", seconds(next.getValue() - started));
    }
  }

  /** Adds how far the judging of those leases has come, and what the ledger has carried. */
  synchronized void reportLedger(ObjectNode entry, LedgerBytes bytes) {
    if (leases.isEmpty()) {
      return;
    }
    long started = run.nanosAt(exit.atS());
    long undecided = leases.stream().filter(lease -> !decidedAt.containsKey(lease)).count();
    entry.put("unjudged", undecided).put("bonds_locked_cents", mostBonded);
    entry
        .put("ledger_bytes_to_fund", bytes.between(from, fundedAt))
        .put("ledger_bytes", bytes.between(from, Long.MAX_VALUE));
    if (undecided == 0) {
      long last =
          leases.stream()
              .mapToLong(lease -> decidedAt.getOrDefault(lease, started) - started)
              .max()
              .orElseThrow();
      entry.put("verdicts_s", seconds(last));
    }
  }

  private void noteTimes(
      ExitSpread spread, LeasePapers lease, Ending handOff, Map<Integer, Moment> repaid) {
    repaid.forEach(
        (payee, moment) -> {
          int payer = lease.terms().parties().get(Repayments.payerPosition(lease, handOff, payee));
          eventTimes
              .since(run.nanosAt(exit.atS()), Map.of(payee, moment))
              .ifPresent(
                  nanos ->
                      spread.add(
                          run.nodeOf(payer).name(), run.nodeOf(payee).name(), seconds(nanos)));
        });
  }

  private boolean crossesADisputedChannel(LeasePapers lease) {
    int position = lease.terms().parties().indexOf(hub);
    return position > 0
        && lease.terms().channels().subList(position - 1, position + 1).stream()
            .anyMatch(channel -> !ledger.channel(channel).isUsable());
  }

  /** Until no hub had anything left to recover, but not before the block of the last repayment. */
  private OptionalLong timeBySummaries(Map<Integer, Moment> repayments, long started) {
    Map.Entry<Long, Long> clear = repaidAt.ceilingEntry(fundedAt);
    Map.Entry<Long, Long> block =
        blockAt.ceilingEntry(
            repayments.values().stream().mapToLong(Moment::height).max().orElse(from));
    return clear == null || block == null
        ? OptionalLong.empty()
        : OptionalLong.of(Math.max(clear.getValue() - started, block.getValue() - started));
  }

  private static double seconds(long nanos) {
    return Math.round(nanos / 1e7) / 100.0;
  }

  private synchronized List<Integer> waiting() {
    return List.copyOf(owed.keySet());
  }

  /** Never returns. The hubs take turns within each round. */
  private void follow(int other) {
    Threads.sleep(ROUND.multipliedBy(other).dividedBy(run.market().roster().hubs()));
    while (true) {
      ask(other);
      Threads.sleep(ROUND);
    }
  }

  /** The audit may have read events that no round has seen yet. */
  void askEveryHub() {
    Exports.inParallel(otherHubs(), this::ask);
  }

  private List<Integer> otherHubs() {
    return IntStream.range(0, run.market().roster().hubs())
        .filter(other -> other != hub)
        .boxed()
        .toList();
  }

  /** Says whether the hub is repaid. */
  private boolean ask(int other) {
    if (run.nodeOf(other).isDown()) {
      return false;
    }
    try {
      return hear(
          other,
          run.client(other)
              .calls()
              .getSummary(PartyQuery.newBuilder().setParty(Integer.toString(other)).build()));
    } catch (StatusRuntimeException away) {
      return false;
    }
  }

  private synchronized boolean hear(int other, PartySummary summary) {
    eventTimes.saw(other, summary.getLastEvent(), System.nanoTime());
    if (summary.getRecovering() > 0 || summary.getHeight() < owed.getOrDefault(other, 0L)) {
      return false;
    }
    owed.remove(other);
    noteIfRepaid(System.nanoTime());
    return true;
  }

  private void noteIfRepaid(long nanos) {
    if (owed.isEmpty()) {
      repaidAt.putIfAbsent(lastHandOff, nanos);
    }
  }
}
