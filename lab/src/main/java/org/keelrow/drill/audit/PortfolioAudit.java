package org.keelrow.drill.audit;

import static java.util.stream.Collectors.groupingBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.PartyEvent;
import org.keelrow.drill.run.Run;
import org.keelrow.drill.run.Threads;
import org.keelrow.drill.scenario.Scenario;
import org.keelrow.protocol.crypto.Hash;

/** Reads every portfolio at its first end, and counts its margin steps. */
final class PortfolioAudit {
  /** The last step may be under way, so a portfolio that does not add up is read this often. */
  private static final int READINGS = 4;

  private final Run run;
  private final Evidence evidence;
  private final Exports exports;
  private final OldRecords old;
  private final Occasion occasion;
  private final Map<Promise, Verdict> verdicts = new ConcurrentHashMap<>();
  private List<SealedCurve> curves = List.of();

  /** What is kept of a {@link PortfolioCheck}. */
  private record Verdict(List<Finding> found, List<PortfolioCheck.Step> steps, boolean mayPass) {
    boolean isFinal() {
      return found.isEmpty() && !mayPass;
    }
  }

  PortfolioAudit(Run run, Evidence evidence, Exports exports, OldRecords old, Occasion occasion) {
    this.run = run;
    this.evidence = evidence;
    this.exports = exports;
    this.old = old;
    this.occasion = occasion;
  }

  /** Waits for the last curve's steps for as long as some are made. It notes each close-out. */
  void perform(Findings findings) {
    List<Promise> left =
        evidence.requests().promises().stream()
            .filter(promise -> promise.deal.portfolio())
            .toList();
    if (left.isEmpty()) {
      return;
    }
    curves = SealedCurve.all(run.market(), evidence.ledger());
    long counts = curves.getLast().counts();
    run.awaitNone(
        "blocks until the last curve counts",
        () -> (int) Math.max(0, counts - evidence.ledger().height()));
    run.log("audit: reading portfolios");
    long fellAt = System.nanoTime();
    for (int reading = 1; ; reading++) {
      Map<Integer, List<Promise>> byEnd =
          left.stream().collect(groupingBy(one -> one.deal.first()));
      Exports.inParallel(byEnd.entrySet(), end -> read(end.getKey(), end.getValue()));
      int before = left.size();
      left =
          left.stream()
              .filter(one -> verdicts.get(one) instanceof Verdict verdict && !verdict.isFinal())
              .toList();
      fellAt = left.size() < before ? System.nanoTime() : fellAt;
      boolean mayPass =
          verdicts.values().stream().anyMatch(Verdict::mayPass)
              && System.nanoTime() - fellAt < run.patience().toNanos();
      if (left.isEmpty() || (reading >= READINGS && !mayPass)) {
        break;
      } else if (Integer.bitCount(reading) == 1) {
        run.log("audit: " + left.size() + " portfolios are not final");
      }
      Threads.sleep(
          Duration.ofMillis((long) run.network().params().blockMs() * Math.min(reading, READINGS)));
    }
    verdicts.values().forEach(verdict -> verdict.found.forEach(findings::add));
  }

  /** Adds each phase's margin steps, and the close-outs, to a report that has its totals. */
  void report(ObjectNode report) {
    List<String> moves = run.market().curves().moves().stream().map(Scenario.Phase::name).toList();
    for (JsonNode phase : report.path("phases")) {
      int move = moves.indexOf(phase.path("name").asText());
      List<PortfolioCheck.Step> due =
          verdicts.values().stream()
              .flatMap(verdict -> verdict.steps.stream())
              .filter(step -> move >= 0 && step.curve().move() == move)
              .toList();
      List<Long> millis = new ArrayList<>();
      for (PortfolioCheck.Step step : due) {
        if (step.madeIn() instanceof Long height) {
          // An event has only its block, so the step may have taken until the next.
          millis.add(millisBetween(step.curve().counts(), height + 1));
        }
      }
      ((ObjectNode) phase)
          .putObject("margin_steps")
          .put("due", due.size())
          .put("done", millis.size())
          .put("max_ms", millis.stream().mapToLong(Long::longValue).max().orElse(0));
    }
    report
        .withObjectProperty("totals")
        .put(
            "closed_out",
            verdicts.keySet().stream().filter(one -> one.closedOutAt != null).count());
  }

  private long millisBetween(long from, long to) {
    LedgerRecord ledger = evidence.ledger();
    return ledger.timeOf(from) instanceof Long start && ledger.timeOf(to) instanceof Long end
        ? Duration.ofNanos(end - start).toMillis()
        : (to - from) * run.network().params().blockMs();
  }

  /** {@link ContractCheck} reports any that its first end lacks. */
  private void read(int end, List<Promise> promises) {
    Map<Hash, Contract> contracts = new HashMap<>();
    exports.contracts(end, contract -> contracts.put(Hash.parse(contract.getId()), contract));
    LeaseBook book = new LeaseBook(evidence.genesis(), evidence.ledger(), exports);
    book.read(end);
    old.expiredLeases().stream()
        .filter(lease -> lease.firstEnd() == end)
        .forEach(book::addIfMissing);
    ListMultimap<Hash, LeasePapers> leases = ArrayListMultimap.create();
    book.all().forEach(lease -> leases.put(lease.terms().contract(), lease));
    ListMultimap<Hash, Long> moves = ArrayListMultimap.create();
    exports.events(
        end,
        0,
        event -> {
          if (event.getKind() == PartyEvent.Kind.CONTRACT_MOVED) {
            moves.put(Hash.parse(event.getSubject()), event.getHeight());
          }
        });
    for (Promise promise : promises) {
      Contract contract = contracts.getOrDefault(promise.id, old.endedContract(promise.id, end));
      if (contract != null) {
        PortfolioCheck check = new PortfolioCheck(evidence, book, curves, promise);
        check.check(contract, leases.get(promise.id), moves.get(promise.id), occasion);
        promise.closedOutAt = check.closedOutAt;
        boolean awaitsAStep =
            occasion == Occasion.AFTER_PHASES
                && check.found.isEmpty()
                && check.steps.stream()
                    .anyMatch(
                        step -> step.madeIn() == null && step.curve().equals(curves.getLast()));
        boolean isLate = check.found.stream().anyMatch(finding -> finding.kind().mayPass());
        verdicts.put(promise, new Verdict(check.found, check.steps, awaitsAStep || isLate));
      }
    }
  }
}
