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
import java.util.Set;
import java.util.TreeMap;
import org.keelrow.api.v1.PartyQuery;
import org.keelrow.api.v1.PartySummary;
import org.keelrow.api.v1.Result;
import org.keelrow.deploy.Child;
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
 * time, and the rest when that one is done, so the load is a few dozen calls a second.
 */
final class ExitClock implements Observer {
  private static final Duration POLL = Duration.ofMillis(50);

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
    SortedMultiset<Long> funded = TreeMultiset.create();
    Multiset<Long> repaidIn = HashMultiset.create();
    long byEvents = from;
    long survivors = from;
    for (LeasePapers lease : book.armedThrough(hub)) {
      Ending ending = book.ending(lease);
      int position = lease.terms().parties().indexOf(hub);
      boolean disputed =
          lease.terms().channels().subList(position - 1, position + 1).stream()
              .anyMatch(channel -> !ledger.channel(channel).isUsable());
      if (disputed
          && book.start(lease) <= from
          && (ending == null || (ending.isHandOff() && ending.at() > from))) {
        leases.add(lease.address());
        funded.add(ending == null ? Repayments.NEVER : ending.at());
        byEvents = Math.max(byEvents, repayments.last(lease, Set.of(hub)));
        long repaid = repayments.last(lease, exit.left());
        survivors = Math.max(survivors, repaid);
        repaidIn.add(repaid);
        unrepaid += repaid == Repayments.NEVER ? 1 : 0;
      }
    }
    entry.put("contracts", leases.size());
    if (leases.isEmpty()) {
      entry.put("repaid_s", 0);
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
    Map.Entry<Long, Long> lastPot = blockAt.ceilingEntry(fundedAt);
    if (lastPot == null) {
      return;
    }
    entry.put("funded_s", seconds(lastPot.getValue() - started));
    entry.put("handoff_blocks", fundedAt - funded.elementSet().first() + 1);
    Map.Entry<Long, Long> bySummaries = repaidAt.ceilingEntry(fundedAt);
    Map.Entry<Long, Long> lastEvent = blockAt.ceilingEntry(byEvents);
    if (bySummaries != null && lastEvent != null) {
      long repaid = Math.max(bySummaries.getValue() - started, lastEvent.getValue() - started);
      entry.put("repaid_s", seconds(repaid));
      Double death = exit.deathAtS();
      if (death != null) {
        entry.put("repaid_after_death_s", seconds(started + repaid - run.nanosAt(death)));
      }
      costs.report(entry, started, started + repaid, leases.size());
    }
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

  private static double seconds(long nanos) {
    return Math.round(nanos / 1e7) / 100.0;
  }

  private synchronized List<Integer> waiting() {
    return List.copyOf(owed.keySet());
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
