package org.keelrow.drill.audit;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.keelrow.deploy.Child;
import org.keelrow.drill.run.Hooks;
import org.keelrow.drill.run.Run;
import org.keelrow.drill.scenario.Exit;

/** Keeps the record during a drill, inspects the network after it, and reports. */
public final class Audit implements Hooks {
  private final Run run;
  private final Findings findings;
  private final Evidence evidence;
  private final OldRecords old;
  private final LedgerBytes bytes;
  private final Optional<ExitClock> exit;
  private final ObjectNode exitReport =
      JsonNodeFactory.instance.objectNode().put("contracts", 0).put("repaid_s", 0);
  private @Nullable Inspection latest;

  /**
   * Make it before the run starts, so that it hears the whole record.
   *
   * @param children the processes whose costs an exit is charged with
   */
  public Audit(Run run, List<Child> children) {
    this.run = run;
    this.bytes = new LedgerBytes(run);
    this.findings = new Findings(run::log);
    LedgerRecord ledger = new LedgerRecord(run.market().roster());
    RequestRecord requests =
        new RequestRecord(
            ledger, findings, (party, from, to) -> run.nodeOf(party).wasDownBetween(from, to));
    this.evidence =
        new Evidence(
            run.market(), run.genesis(), run.network().id(), ledger, requests, requests.misconduct);
    this.old = new OldRecords(evidence, run.genesis().params().retention());
    this.exit = Exit.of(run.scenario()).map(timed -> new ExitClock(run, timed, ledger, children));
    run.recorder().add(ledger);
    run.recorder().add(requests);
    exit.ifPresent(run.recorder()::add);
  }

  public LedgerRecord ledger() {
    return evidence.ledger();
  }

  public Misconduct misconduct() {
    return evidence.misconduct();
  }

  Evidence evidence() {
    return evidence;
  }

  @Override
  public void atTimeZero() {
    run.threads().start("block sizes", bytes::watch);
    run.threads().start("old records", () -> old.watch(exports(Duration.ZERO)));
    exit.ifPresent(clock -> run.threads().start("exit", clock::watch));
  }

  @Override
  public void afterPhases() {
    Inspection inspection = inspect(Occasion.AFTER_PHASES);
    if (run.scenario().untilJudged()) {
      run.awaitNone("waiting for pots to be judged", evidence.ledger()::unjudgedPots);
      if (!run.scenario().cashOut()) {
        inspection = inspect(Occasion.JUDGED);
      }
    }
    // Before any cash-out, which disputes every channel.
    if (exit.isPresent()) {
      exit.get().askEveryHub();
      exit.get().report(exitReport.removeAll(), inspection.book(), inspection.repayments());
      bytes.ask();
      exit.get().reportLedger(exitReport, bytes);
    }
  }

  @Override
  public void afterCashOut() {
    inspect(Occasion.CASHED_OUT);
  }

  @Override
  public void report(ObjectNode report) {
    requireNonNull(latest).report(report);
    evidence.ledger().report(report, findings.subjects(Finding.Kind.STALE_WON));
    bytes.ask();
    report.withObjectProperty("ledger").put("bytes", bytes.between(0, Long.MAX_VALUE));
    report.set("exit", exitReport);
    ObjectNode audit = report.putObject("audit");
    audit.put("operations_checked", run.recorder().call(evidence.requests()::operations));
    findings.report(audit, run.market().roster(), evidence.misconduct());
  }

  private Exports exports(Duration patience) {
    return new Exports(party -> run.client(party).calls(), patience);
  }

  private Inspection inspect(Occasion occasion) {
    Inspection inspection =
        new Inspection(run, evidence, exports(run.patience()), old, findings, occasion);
    inspection.perform();
    latest = inspection;
    return inspection;
  }
}
