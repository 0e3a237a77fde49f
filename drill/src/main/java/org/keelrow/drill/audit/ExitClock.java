package org.keelrow.drill.audit;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.keelrow.api.v1.PartyQuery;
import org.keelrow.api.v1.PartySummary;
import org.keelrow.drill.run.Observer;
import org.keelrow.drill.run.Run;
import org.keelrow.drill.run.Threads;
import org.keelrow.drill.scenario.Act;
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
  private final Act act;
  private final int hub;

  /** For each hub that has not been seen repaid, the height of its latest hand-off. */
  private final NavigableMap<Integer, Long> owed = new TreeMap<>();

  /** When all hubs were seen repaid for every hand-off up to a height. */
  private final NavigableMap<Long, Long> repaidAt = new TreeMap<>();

  private final NavigableMap<Long, Long> blockAt = new TreeMap<>();
  private long lastHandOff;
  private long lastVerdictAt;
  private final Set<Hash> decided = new HashSet<>();

  ExitClock(Run run, Act act) {
    this.run = run;
    this.act = act;
    this.hub = requireNonNull(act.hub());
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
        if (lease.verdict() != null && decided.add(lease.address())) {
          lastVerdictAt = nanos;
        }
      }
    }
    noteIfRepaid(nanos);
  }

  /** Never returns. */
  void watch() {
    Threads.sleepUntil(run.nanosAt(act.atS()));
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
  synchronized void report(ObjectNode exit, LeaseBook book, LedgerRecord ledger) {
    long started = run.nanosAt(act.atS());
    long from =
        blockAt.entrySet().stream()
            .filter(block -> block.getValue() - started <= 0)
            .mapToLong(Map.Entry::getKey)
            .max()
            .orElse(0);
    long contracts = 0;
    long funded = from;
    for (LeasePapers lease : book.armedThrough(hub)) {
      Ending ending = book.ending(lease);
      int position = lease.terms().parties().indexOf(hub);
      boolean disputed =
          lease.terms().channels().subList(position - 1, position + 1).stream()
              .anyMatch(channel -> !ledger.channel(channel).isUsable());
      if (disputed
          && book.start(lease) <= from
          && (ending == null || (ending.isHandOff() && ending.at() > from))) {
        contracts++;
        funded = Math.max(funded, ending == null ? Long.MAX_VALUE : ending.at());
      }
    }
    exit.put("contracts", contracts);
    Map.Entry<Long, Long> repaid = repaidAt.ceilingEntry(funded);
    if (contracts == 0) {
      exit.put("repaid_s", 0);
    } else if (repaid != null) {
      exit.put("repaid_s", seconds(repaid.getValue() - started));
      exit.put(
          "funded_s", seconds(requireNonNull(blockAt.ceilingEntry(funded)).getValue() - started));
      exit.put("verdicts_s", seconds(lastVerdictAt - started));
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
