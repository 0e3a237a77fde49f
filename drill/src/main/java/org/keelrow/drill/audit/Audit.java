package org.keelrow.drill.audit;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Comparator;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.keelrow.drill.run.Hooks;
import org.keelrow.drill.run.Run;
import org.keelrow.drill.scenario.Act;

/** Keeps the record during a drill, inspects the network after it, and reports. */
public final class Audit implements Hooks {
  private final Run run;
  private final Findings findings;
  private final Evidence evidence;
  private final Optional<ExitClock> exit;
  private final ObjectNode exitReport =
      JsonNodeFactory.instance.objectNode().put("contracts", 0).put("repaid_s", 0);
  private @Nullable Inspection latest;

  /** Make it before the run starts, so that it hears the whole record. */
  public Audit(Run run) {
    this.run = run;
    this.findings = new Findings(run::log);
    LedgerRecord ledger = new LedgerRecord(run.market().roster());
    RequestRecord requests =
        new RequestRecord(
            ledger, findings, (party, nanos) -> run.nodeOf(party).wasDownSince(nanos));
    this.evidence =
        new Evidence(
            run.market(), run.genesis(), run.network().id(), ledger, requests, new Misconduct());
    this.exit =
        run.scenario().acts().stream()
            .filter(act -> act.kind() == Act.Kind.DISPUTE_ALL)
            .min(Comparator.comparingDouble(Act::atS))
            .map(act -> new ExitClock(run, act));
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
    exit.ifPresent(clock -> run.threads().start("exit", clock::watch));
  }

  @Override
  public void afterPhases() {

    Inspection inspection = inspect(false);
    // Before any cash-out, which disputes every channel.
    exit.ifPresent(
        clock -> clock.report(exitReport.removeAll(), inspection.book(), evidence.ledger()));
  }

  @Override
  public void afterCashOut() {
    inspect(true);
  }

  @Override
  public void report(ObjectNode report) {
    requireNonNull(latest).report(report);
    evidence.ledger().report(report, findings.subjects(Finding.Kind.STALE_WON));
    report.set("exit", exitReport);
    ObjectNode audit = report.putObject("audit");
    audit.put("operations_checked", run.recorder().call(evidence.requests()::operations));
    findings.report(audit, run.market().roster(), evidence.misconduct());
  }

  private Inspection inspect(boolean cashedOut) {
    Exports exports = new Exports(party -> run.client(party).calls(), run.patience());
    Inspection inspection = new Inspection(run, evidence, exports, findings, cashedOut);
    inspection.perform();
    latest = inspection;
    return inspection;
  }
}
