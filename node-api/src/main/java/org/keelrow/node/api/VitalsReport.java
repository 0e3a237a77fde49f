package org.keelrow.node.api;

import static java.util.Comparator.comparingLong;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.keelrow.api.v1.PartyVitals;
import org.keelrow.net.Scrape;
import org.keelrow.node.Host;
import org.keelrow.node.api.commands.Commands;
import org.keelrow.node.api.common.ApiError;
import org.keelrow.node.api.common.Names;
import org.keelrow.protocol.command.HubFigures;
import org.keelrow.protocol.command.Summary;

/** Where a hub's capital lies idle, what it turns away, and whom a party's requests wait for. */
record VitalsReport(Host host, Commands commands) {
  private static final int CHANNELS_SHOWN = 1000;

  /** Each is two series, and a hub may have thousands of channels. */
  private static final int CHANNELS_SCRAPED = 200;

  private record Owned(int hub, HubFigures.Capital capital) {}

  /** Blocks while the party answers, for which it needs no keepers. */
  PartyVitals of(int account) {
    HubFigures lending = commands.summary(account, false).join().lending();
    Names names = new Names(host.directory());
    PartyVitals.Builder vitals =
        PartyVitals.newBuilder().addAllSlowRequests(commands.waits().slowRequestsOf(account));
    lending.channels().stream()
        .sorted(comparingLong(capital -> capital.earning() - capital.all()))
        .limit(CHANNELS_SHOWN)
        .forEach(
            capital ->
                vitals
                    .addChannelsBuilder()
                    .setChannel(capital.channel())
                    .setPeer(names.ref(capital.peer()))
                    .setEarning(capital.earning())
                    .setAll(capital.all())
                    .setEarningPpm(Math.round(1e6 * capital.earningShare()))
                    .setSilentMs(host.vitals().silenceOf(capital.peer()).toMillis()));
    lending.refused().entrySet().stream()
        .sorted(comparingLong(cause -> -cause.getValue()))
        .forEach(
            cause ->
                vitals
                    .addRefusedOpensBuilder()
                    .setCode(ApiError.codeOf(cause.getKey().code()))
                    .setReason(cause.getKey().reason())
                    .setCount(cause.getValue()));
    return vitals.build();
  }

  void addTo(Scrape scrape, List<Summary> parties) {
    host.vitals().addTo(scrape);
    commands.waits().addTo(scrape);
    Map<HubFigures.Cause, Long> refused = new HashMap<>();
    for (Summary party : parties) {
      party.lending().refused().forEach((cause, count) -> refused.merge(cause, count, Long::sum));
    }
    refused.forEach(
        (cause, count) -> {
          String[] labels = {"code", cause.code().name(), "reason", cause.reason()};
          scrape.counter(
              "opens.refused",
              "Opens that its hubs turned away, by code and reason",
              count,
              labels);
        });
    parties.stream()
        .flatMap(
            party ->
                party.lending().channels().stream()
                    .map(capital -> new Owned(party.balance().account(), capital)))
        .sorted(comparingLong(owned -> -owned.capital.all()))
        .limit(CHANNELS_SCRAPED)
        .forEach(owned -> add(scrape, owned.hub, owned.capital));
  }

  private void add(Scrape scrape, int hub, HubFigures.Capital capital) {
    Names names = new Names(host.directory());
    String[] labels = {
      "hub", names.nameOf(hub),
      "peer", names.nameOf(capital.peer()),
      "channel", Integer.toString(capital.channel())
    };
    scrape.gauge(
        "channel.capital.cents",
        "A hub's own money in the 200 largest channels, by hub, peer and channel",
        capital.all(),
        labels);
    scrape.gauge(
        "channel.earning.ratio",
        "The part of that capital which is in armed leases",
        capital.earningShare(),
        labels);
  }
}
