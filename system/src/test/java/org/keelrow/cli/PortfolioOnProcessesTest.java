package org.keelrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import de.siegmar.fastcsv.reader.CsvReader;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ContractAsk;
import org.keelrow.api.v1.LedgerStatus;
import org.keelrow.deploy.Blueprint;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Layout;
import org.keelrow.deploy.Resources;
import org.keelrow.deploy.Site;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.doc.Amounts;

/**
 * Portfolios on real processes, through the command line. A portfolio's day is nine seconds, and
 * the hub has put no more into either channel than it matches by default.
 */
@Timeout(900)
class PortfolioOnProcessesTest extends OnAMachineTestBase {
  private static final long MILLION_DOLLARS = 1_000_000_00;
  private static final long LEAST_STAKE = 10_000_00;

  private final LocalDate today = LocalDate.now(ZoneOffset.UTC);
  private final YearMonth month = YearMonth.from(today).plusMonths(6);

  @Test
  void roundTripsLeaveNothingLockedARisePaysInFullAndAnUnmetCallClosesOut() throws Exception {
    Layout.write(blueprint(), folder);
    keelrow("up --begin").done();
    postCurve(20_000);
    await(
        "a curve that counts",
        () -> as("alice", opening("P1", "900,000")).err().contains("Time off"));

    openOnlyWithConsent();
    threeRoundTrips();
    long price = riseOverTenDays();
    closeOutWhileTheWinnerIsOff(price);
  }

  private void openOnlyWithConsent() throws Exception {
    assertThat(as("alice", opening("P1", "900,000")).failed(1))
        .contains("safely be off for less than 6 s", "about 4.1%", "The hubs ask 8%")
        .contains("its day is 45 blocks", "--confirm");
    assertThat(as("alice", opening("P1", "900,000") + " --index P4TC:day").failed(1))
        .contains("no price for P4TC");
    assertThat(as("alice", opening("P1", "5,000") + " --confirm").failed(1))
        .contains("its limit is $5,000.00");

    String open = opening("P1", "900,000") + " --confirm --request-id open";
    as("alice", open + " --wait 1s").failed(3);
    long ask = askOn("P1");
    assertThat(as("bob", "contract list --waiting").done())
        .contains("on a margin of 20%", "its day is 45 blocks", "--limit DOLLARS");
    assertThat(as("bob", "contract approve P1 --confirm --ask=" + ask).failed(1))
        .contains("needs a limit");
    as("bob", "contract approve P1 --confirm --limit 800,000 --wait 2m --ask=" + ask).done();
    assertThat(as("alice", open + " --wait 2m").done()).contains("Opened portfolio");
    assertThat(show("alice", "P1").getAcceptedRatePpm()).isEqualTo(80_000);
  }

  private void threeRoundTrips() throws Exception {
    for (int n = 0; n < 3; n++) {
      trade("P1", "buy 30", 20_000, "IN-" + n);
      trade("P1", "sell 30", 20_100, "OUT-" + n);
    }
    assertThat(as("alice", trading("P1", "buy 30", 20_000, "IN-0")).failed(1))
        .contains("a trade with this id");
    assertThat(as("alice", trading("P1", "buy 30", 2_000, "SLIP")).failed(1))
        .contains("the curve is at $20000.00 a day");
    assertThat(as("alice", trading("P1", "buy 300", 20_000, "BIG")).failed(1))
        .contains("its limit is $900,000.00");

    await("the gain", () -> booked("alice") == 9_000_00 && booked("bob") == -9_000_00);
    await(
        "the stakes",
        () ->
            show("alice", "P1").getLeasesCount() == 1
                && show("alice", "P1").getStakes().getFirst() == LEAST_STAKE);
    assertThat(as("alice", "portfolio show P1").done())
        .contains("No position.")
        .containsPattern("Paid so far +\\+\\$9,000.00");
    assertThat(as("alice", "positions").done())
        .containsPattern(month + " .* \\$0.00 +\\+\\$9,000.00");
    assertThat(as("alice", "profit").done()).contains("+$9,000.00").doesNotContain("leaves out");
    assertThat(as("alice", "events").done()).contains("traded", "(OUT-2)", "margin paid");
  }

  private long riseOverTenDays() throws Exception {
    trade("P1", "buy 30", 20_000, "HEDGE");
    long price = 20_000;
    for (int day = 0; day < 10; day++) {
      price += price / 20;
      postCurve(price);
      long gain = 9_000_00 + 30 * (price - 20_000) * 100;
      await("day " + day, () -> booked("alice") == gain);
      assertThat(total("alice", "positions", "unrealised")).isEqualTo(gain - 9_000_00);
    }
    assertThat(price).isGreaterThan(32_000);
    return price;
  }

  private void closeOutWhileTheWinnerIsOff(long last) throws Exception {
    as("bob", "portfolio limit P1 1").done();
    postCurve(last + 3_000);
    await("the call", () -> as("alice", "events").done().contains("the other end is short by"));
    assertThat(as("bob", "portfolio show P1").done())
        .contains("you were short by", "its limit is $1.00");
    long meetBy = show("alice", "P1").getMargin().getCall().getMeetBy();
    Home alice = new Site(folder).home("alice");
    takeAway(alice);

    await(
        "the end of the grace",
        () -> json("bob", "ledger", LedgerStatus.newBuilder()).getHeight() >= meetBy);
    postCurve(last + 4_000);
    await("the close-out", () -> show("bob", "P1").getMargin().getClosedOut());
    postCurve(last - 5_000);
    long gain = 9_000_00 + 30 * (last + 4_000 - 20_000) * 100;
    assertThat(show("bob", "P1").getValue()).isEqualTo(-gain);
    assertThat(total("bob", "positions", "closed")).isEqualTo(-gain);

    bringBack(alice);
    awaitOutput("portfolio show P1 --as alice", 0, "Paid to you");
    await("the payouts", () -> booked("alice") == gain && booked("bob") == -gain);
    assertThat(show("alice", "P1").getValue()).isEqualTo(gain);
    assertThat(total("alice", "positions", "closed")).isEqualTo(gain);
    assertThat(as("alice", "events").done()).contains("closed out");
    assertThat(as("alice", "portfolio show P1").done())
        .contains("No position.", "so it was closed out");
  }

  private static String opening(String reference, String limit) {
    return "portfolio open bob --publisher index --index C5TC:day:20% --day 9s --ref "
        + reference
        + " --limit "
        + limit;
  }

  private String trading(String portfolio, String size, long price, String id) {
    return "portfolio trade %s %s C5TC %s %d --id %s".formatted(portfolio, size, month, price, id);
  }

  /** A margin step that comes first makes an ask stale, and a desk then asks again. */
  private void trade(String portfolio, String size, long price, String id) throws Exception {
    for (int attempt = 0; ; attempt++) {
      String line =
          trading(portfolio, size, price, id) + " --wait 1s --request-id " + id + "/" + attempt;
      Outcome[] asked = {as("alice", line)};
      await(
          "the trade " + id,
          () -> {
            for (long ask : waiting(portfolio)) {
              as("bob", "contract approve %s --ask=%d".formatted(portfolio, ask));
            }
            asked[0] = as("alice", line);
            return asked[0].exit() != 3;
          });
      if (attempt == 5 || !asked[0].err().contains("STALE")) {
        assertThat(asked[0].done()).contains("Both ends signed: you " + size);
        return;
      }
    }
  }

  private long askOn(String portfolio) throws Exception {
    await(
        "the invitation",
        () ->
            as("bob", "portfolio show " + portfolio).exit() == 0 && !waiting(portfolio).isEmpty());
    return waiting(portfolio).getFirst();
  }

  private List<Long> waiting(String portfolio) throws IOException {
    return show("bob", portfolio).getAsksList().stream()
        .filter(
            ask ->
                ask.getNeedsDecision()
                    && (ask.getOperation().getPortfolio().hasTrade() || !ask.hasOperation()))
        .map(ContractAsk::getId)
        .toList();
  }

  private void postCurve(long price) throws IOException {
    Path file =
        Files.writeString(
            Files.createTempFile(folder, "", ".csv"),
            "index,month,price,unit\nC5TC,%s,%d,day\n".formatted(month, price));
    as("index", "fixings post-curve %s --date %s --wait 2m".formatted(file, today)).done();
  }

  /** The gains that have reached the party's channel or account. */
  private long booked(String party) {
    return sum(as(party, "statement").done(), "gain");
  }

  private long total(String party, String report, String column) {
    return sum(as(party, report + " --csv").done(), column);
  }

  private static long sum(String csv, String column) {
    return CsvReader.builder().ofNamedCsvRecord(csv).stream()
        .map(row -> row.getField(column))
        .filter(cell -> !cell.isEmpty())
        .mapToLong(cell -> new BigDecimal(cell).movePointRight(2).longValueExact())
        .sum();
  }

  private Contract show(String party, String portfolio) throws IOException {
    return json(party, "portfolio show " + portfolio, Contract.newBuilder()).build();
  }

  private <B extends Message.Builder> B json(String party, String line, B answer)
      throws IOException {
    JsonFormat.parser().merge(as(party, line + " --json").done(), answer);
    return answer;
  }

  private Outcome as(String party, String line) {
    return keelrow(line + " --as " + party);
  }

  private Blueprint blueprint() {
    Function<String, Blueprint.Server> server =
        name -> new Blueprint.Server(name, ports.next(), null, Resources.LIGHT);
    List<String> keepers = List.of("keeper-0", "keeper-1", "keeper-2", "keeper-3");
    Amounts deposits = new Amounts(MILLION_DOLLARS, MILLION_DOLLARS);
    return new Blueprint(
        new Params(200, 300, 90, 9000, Params.AS_MANY_AS_FIT, 1, 500),
        null,
        Stream.of("ledger-0", "ledger-1", "ledger-2").map(server).toList(),
        keepers.stream().map(server).toList(),
        Stream.of("alice", "bob", "hub")
            .map(name -> new Blueprint.Node(server.apply(name), ports.next(), keepers, Map.of()))
            .toList(),
        List.of(
            new Blueprint.Party("alice", "alice", MILLION_DOLLARS, null),
            new Blueprint.Party("bob", "bob", MILLION_DOLLARS, null),
            new Blueprint.Party(
                "hub", "hub", MILLION_DOLLARS, new Profile.Offer(80_000, 1, 10 * MILLION_DOLLARS)),
            new Blueprint.Party("index", "hub", MILLION_DOLLARS, null)),
        List.of(new Genesis.Channel(0, 2, deposits), new Genesis.Channel(1, 2, deposits)));
  }
}
