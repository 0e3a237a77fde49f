package org.keelrow.node.api;

import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.keelrow.net.Scrape;
import org.keelrow.node.Host;
import org.keelrow.node.api.books.DeadlineCalendar;
import org.keelrow.node.api.books.ViewMapping;
import org.keelrow.node.api.commands.Commands;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.command.Summary;

/** One Prometheus scrape. Parties' figures are summed over those that the token covers. */
final class Metrics {
  private final Scrape scrape = new Scrape();

  private Metrics() {}

  /** Blocks while the parties answer. */
  static String scrape(Host host, Commands commands, Set<Integer> accounts) {
    List<Integer> asked = List.copyOf(accounts);
    List<Summary> summaries = commands.summaries(asked);
    Metrics metrics = new Metrics();
    metrics.addHealth(host);
    metrics.addCounters(host.counters());
    metrics.gauge("parties", "Parties that the token covers", asked.size());
    metrics.gauge(
        "parties.silent", "Parties missing from the sums", asked.size() - summaries.size());
    metrics.addParties(summaries, host.network().params());
    new VitalsReport(host, commands).addTo(metrics.scrape, summaries);
    return metrics.scrape.text();
  }

  private void addHealth(Host host) {
    Host.Health health = host.health();
    host.problems().addTo(scrape);
    gauge("ledger.height", "The latest block seen", health.height());
    gauge(
        "ledger.lag.seconds",
        "The age of the view of the ledger",
        health.ledgerLag().toMillis() / 1000.0);
    gauge(
        "ledger.stale.seconds",
        "The lag at which parties stop signing",
        host.network().params().staleAfterMs() / 1000.0);
    gauge("keepers", "Keepers that it is to have", health.keepers().listed());
    gauge("keepers.in.step", "Keepers that are caught up", health.keepers().inStep());
  }

  private void addCounters(Host.Counters counters) {
    counter("signatures.made", "Signatures made", counters.signaturesMade());
    counter("signatures.checked", "Signatures checked", counters.signaturesChecked());
    counter("commands", "Commands given to parties", counters.commands());
    counter("commands.overloaded", "Commands refused as overload", counters.commandsOverloaded());
    gauge("commands.waiting", "Commands with no reply yet", counters.commandsWaiting());
    counter("messages.sent", "Messages to other parties", counters.messagesSent());
    counter("messages.received", "Messages from other parties", counters.messagesReceived());
    counter(
        "messages.dropped", "Messages that could not be sent or taken", counters.messagesDropped());
    counter("records.written", "Records given to the keepers", counters.recordsWritten());
    counter("written.bytes", "Bytes given to the keepers", counters.bytesWritten());
    counter("submissions", "Submissions to the ledger", counters.submissions());
    counter(
        "submissions.refused",
        "Submissions that the ledger refused",
        counters.submissionsRefused());
  }

  private void addParties(List<Summary> all, Params params) {
    sum("ledger.balance.cents", "Free in ledger accounts", all, one -> one.balance().free());
    sum("free.cents", "Free in channels", all, Summary::free);
    sum("installing.cents", "In leases that are not armed", all, Summary::installing);
    sum("lent.cents", "In armed leases", all, Summary::lent);
    sum("recovering.cents", "Owed by leases that have ended", all, Summary::recovering);
    sum("leases", "Armed leases", all, Summary::leases);
    sum("contracts", "Live contracts", all, Summary::liveContracts);
    sum("invitations", "Opens that wait for approval", all, Summary::invitations);
    sum(
        "leases.at.risk",
        "Leases that failed to renew and wait for a hand-off",
        all,
        Summary::atRisk);
    sum(
        "leases.unclearable",
        "Leases that the ledger could not take by their deadlines",
        all,
        one -> DeadlineCalendar.shortfall(DeadlineCalendar.of(one, params)));
    sum(
        "parties.low.on.fees",
        "Parties whose ledger account is at or near its reserve for hand-offs",
        all,
        one -> ViewMapping.isLowOnFees(one) ? 1 : 0);
    sum(
        "fee.shortfall.cents",
        "What ledger accounts lack to hand off every lease",
        all,
        one -> Math.max(0, one.feeReserve() - one.balance().free()));
  }

  private void sum(String name, String help, List<Summary> all, ToLongFunction<Summary> figure) {
    gauge(name, help, all.stream().mapToLong(figure).sum());
  }

  private void gauge(String name, String help, Number value) {
    scrape.gauge(name, help, value);
  }

  private void counter(String name, String help, long value) {
    scrape.counter(name, help, value);
  }
}
