package org.keelrow.cli.client;

import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import org.keelrow.api.v1.PartyVitals;
import org.keelrow.cli.text.Dollars;
import org.keelrow.cli.text.Percent;
import org.keelrow.cli.text.Screen;
import org.keelrow.cli.text.Table;
import org.keelrow.cli.text.Words;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** What a party's node has measured of it. */
public final class VitalsCommand {
  /** A younger ping is merely on its way. */
  private static final int SILENT_MS = 2000;

  /** Longer than the two blocks that any command on the ledger takes. */
  private static final Duration WORTH_EXPLAINING = Duration.ofSeconds(5);

  private VitalsCommand() {}

  @Command(description = "Show whom slow requests waited for, and a hub's idle money and refusals")
  static void vitals(@Mixin Session session) {
    PartyVitals vitals = session.calls().getVitals(session.query());
    session.print(vitals, screen -> show(vitals, screen));
  }

  /** Tells the user what a request that is now done has waited for, if it took long. */
  static void explainIfSlow(Session session, String requestId, long beganNanos) {
    Duration took = Duration.ofNanos(System.nanoTime() - beganNanos);
    if (took.compareTo(WORTH_EXPLAINING) < 0) {
      return;
    }
    try {
      session.calls().getVitals(session.query()).getSlowRequestsList().stream()
          .filter(slow -> slow.getRequestId().equals(requestId))
          .max(Comparator.comparingLong(PartyVitals.SlowRequest::getTookMs))
          .map(
              slow ->
                  "It took %d s, waiting for %s.".formatted(took.toSeconds(), slow.getWaitedFor()))
          .ifPresent(session.screen()::note);
    } catch (StatusRuntimeException unexplained) {
      // The request is done all the same.
    }
  }

  private static void show(PartyVitals vitals, Screen screen) {
    if (vitals.getChannelsCount() + vitals.getRefusedOpensCount() > 0) {
      screen.show(channels(vitals), "It lends in no channel.");
      screen.blank();
      screen.show(refusals(vitals), "It has refused no open since its node started.");
      screen.blank();
    }
    Table slow = Table.of("slow request", "command", "began", ">took", "waiting for");
    for (PartyVitals.SlowRequest request : vitals.getSlowRequestsList()) {
      slow.row(
          request.getRequestId(),
          request.getCommand(),
          Instant.ofEpochMilli(request.getBeganMs()).truncatedTo(ChronoUnit.SECONDS),
          Words.number(request.getTookMs()) + " ms",
          request.getWaitedFor());
    }
    screen.show(slow, "No recent request has been slow.");
  }

  private static Table channels(PartyVitals vitals) {
    Table table = Table.of(">channel", "with", ">your capital", ">earning", ">share", "");
    for (PartyVitals.Capital channel : vitals.getChannelsList()) {
      table.row(
          channel.getChannel(),
          channel.getPeer().getName(),
          Dollars.of(channel.getAll()),
          Dollars.of(channel.getEarning()),
          Percent.of(channel.getEarningPpm() / 1000 * 1000),
          channel.getSilentMs() < SILENT_MS
              ? ""
              : "silent for %s s".formatted(Words.number(channel.getSilentMs() / 1000)));
    }
    return table;
  }

  private static Table refusals(PartyVitals vitals) {
    Table table = Table.of(">opens refused", "as", "because");
    for (PartyVitals.RefusedOpens cause : vitals.getRefusedOpensList()) {
      table.row(Words.number(cause.getCount()), cause.getCode(), cause.getReason());
    }
    return table;
  }
}
