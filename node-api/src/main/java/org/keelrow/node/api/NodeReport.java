package org.keelrow.node.api;

import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.keelrow.api.Errors;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.NodeStatus;
import org.keelrow.net.Problem;
import org.keelrow.net.ProcessConfig;
import org.keelrow.node.Host;
import org.keelrow.node.api.access.Caller;
import org.keelrow.node.api.access.TradingLimits;
import org.keelrow.node.api.books.LedgerReport;
import org.keelrow.node.api.common.ApiError;
import org.keelrow.node.api.common.BlockClock;

/** How the node itself is doing. */
final class NodeReport {
  private static final Pattern LOOPBACK =
      Pattern.compile("(?i)https?://(localhost|127\\.[\\d.]+|\\[[0:]+1])(:\\d+)?");

  private final Host host;
  private final long startedNanos = System.nanoTime();

  NodeReport(Host host) {
    this.host = host;
  }

  /**
   * The origin of the other copy's API and console, unless a client elsewhere would take that for
   * its own machine.
   */
  static Optional<String> standbyApi(Host host) {
    boolean isLocal = LOOPBACK.matcher("http://" + host.config().nodeSettings().api()).matches();
    return Optional.ofNullable(host.otherCopy())
        .map(ProcessConfig.OtherCopy::api)
        .filter(origin -> isLocal || !LOOPBACK.matcher(origin).matches());
  }

  NodeStatus switchOver(Caller operator) {

    NodeStatus before = status(operator);
    if (!host.switchOver()) {
      throw new ApiError(
          ErrorCode.NOT_READY, "the standby has not taken over yet" + Errors.UNDECIDED);
    }
    return before;
  }

  private static NodeStatus.Problem show(Problem problem) {
    return NodeStatus.Problem.newBuilder()
        .setKind(problem.kind().name().toLowerCase(Locale.ROOT))
        .setCause(problem.cause())
        .setDetail(problem.detail())
        .build();
  }

  NodeStatus status(Caller caller) {
    Host.Health health = host.health();
    Host.Counters counters = host.counters();
    String why = host.problems().whyNotReady();
    return NodeStatus.newBuilder()
        .setName(host.config().name())
        .setReady(health.isReady())
        .setWaitingFor(why)
        .addAllProblems(host.problems().now().stream().map(NodeReport::show).toList())
        .setHeight(health.height())
        .setHeightTimeMs(BlockClock.of(host).epochMsOf(health.height()))
        .setLedgerLagMs(health.ledgerLag().toMillis())
        .setKeepersInStep(health.keepers().inStep())
        .setKeepers(health.keepers().listed())
        .setParties(host.accounts().size())
        .setSignaturesMade(counters.signaturesMade())
        .setSignaturesChecked(counters.signaturesChecked())
        .setCommands(counters.commands())
        .setCommandsWaiting(counters.commandsWaiting())
        .setRenewals(counters.renewals())
        .setUptimeMs(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startedNanos))
        .setParams(LedgerReport.show(host.network().params()))
        .setKeepsChoices(true)
        .setEpoch(host.epoch())
        .setOtherEpoch(host.othersEpoch())
        .setStandbyApi(standbyApi(host).orElse(""))
        .setCaller(TradingLimits.withUse(host, caller))
        .build();
  }
}
