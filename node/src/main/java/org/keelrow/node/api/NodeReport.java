package org.keelrow.node.api;

import java.util.concurrent.TimeUnit;
import org.keelrow.api.v1.NodeStatus;
import org.keelrow.node.Host;

/** How the node itself is doing. */
final class NodeReport {
  private final Host host;
  private final long startedNanos = System.nanoTime();

  NodeReport(Host host) {
    this.host = host;
  }

  NodeStatus status(Caller caller) {
    Host.Health health = host.health();
    Host.Counters counters = host.counters();
    return NodeStatus.newBuilder()
        .setName(host.config().name())
        .setReady(health.isReady())
        .setWaitingFor(waitingFor(health))
        .setHeight(health.height())
        .setLedgerLagMs(health.ledgerLag().toMillis())
        .setKeepersInStep(health.keepersInStep())
        .setParties(host.accounts().size())
        .setSignaturesMade(counters.signaturesMade())
        .setSignaturesChecked(counters.signaturesChecked())
        .setCommands(counters.commands())
        .setCommandsWaiting(counters.commandsWaiting())
        .setRenewals(counters.renewals())
        .setUptimeMs(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startedNanos))
        .setParams(LedgerReport.show(host.network().params()))
        .setCaller(caller.token())
        .build();
  }

  /** Empty if the node is ready. */
  static String waitingFor(Host.Health health) {
    return switch (health.state()) {
      case RESTORING -> "its keepers, to catch up";
      case LOADING -> "the ledger, to load its parties";
      case FENCED -> "nothing: a newer copy of it has started";
      case STOPPED -> "a restart";
      case SERVING ->
          health.isReady() ? "" : health.fresh() ? "two of its keepers" : "news from the ledger";
    };
  }
}
