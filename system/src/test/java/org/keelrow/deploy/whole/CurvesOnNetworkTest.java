package org.keelrow.deploy.whole;

import static java.time.temporal.ChronoUnit.DAYS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.keelrow.deploy.whole.OneJvmNetwork.await;

import com.google.protobuf.util.JsonFormat;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.sheet.Period;
import org.keelrow.api.v1.AccessToken;
import org.keelrow.api.v1.Book;
import org.keelrow.api.v1.BookQuery;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.DoubtQuery;
import org.keelrow.api.v1.End;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.KeelrowGrpc;
import org.keelrow.api.v1.NodeQuery;
import org.keelrow.api.v1.PartyQuery;
import org.keelrow.api.v1.PortfolioMargin;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.cli.Outcome;
import org.keelrow.deploy.Folders;
import org.keelrow.node.api.ApiServer;

/**
 * A desk's days on a running network, through the command line. The replicas' clocks start three
 * days back and are moved on a day at a time. Each expected figure is worked out as a spreadsheet
 * would, from the trades and the publisher's files.
 */
@Timeout(300)
class CurvesOnNetworkTest {
  private static final List<String> NODES = List.of("alice", "hubs", "bob");

  private static final long BLOCKS_A_DAY = 864_000;

  @TempDir Path folder;
  private OneJvmNetwork network;
  private final Map<String, ApiServer> servers = new HashMap<>();
  private final LocalDate first = LocalDate.now(ZoneOffset.UTC).minusDays(3);
  private final int year = first.getYear() + 1;

  @BeforeEach
  void start() throws Exception {
    network = new OneJvmNetwork(folder.resolve("network"));
    setLedgerToNoonOf(first);
    network.start();
    for (String node : NODES) {
      servers.put(node, ApiServer.start(network.node(node)));
      await("the start", () -> network.node(node).health().isReady());
    }
  }

  @AfterEach
  void stop() throws Exception {
    servers.values().forEach(ApiServer::close);
    network.close();
  }

  @Test
  void eachDaysResultEqualsASpreadsheetsAndStaysSo() throws Exception {
    // The first day: the index is far below the curve, and three trades are struck at the curve.
    as("far", "fixings post " + file("index,date,value,unit\nC5TC," + first + ",14000,day\n"))
        .done();
    postCurve(first, 22_000, 24_000, 27_000);
    assertThat(as("bob", "fixings curve").done())
        .containsPattern(year + "-04 +\\$22,000.00")
        .containsPattern(year + "-05 +\\$25,000.00")
        .containsPattern(year + "-09 +\\$27,000.00");
    assertThat(as("bob", "fixings list").done().lines()).hasSize(2);
    open("APR", "buy", year + "-04", "30", 22_000);
    open("Q2", "buy", year + "-Q2", "10", 24_000);
    open("SEP", "sell", year + "-09", "7.5", 27_000);
    assertThat(as("alice", "contract list").done()).doesNotContain("+$", "-$");
    assertThat(as("alice", "positions").done())
        .contains("is $0.00", "curve of " + first)
        .doesNotContain("Warning", "mark");
    assertThat(as("bob", "events").done())
        .containsPattern("contract opened +APR")
        .containsPattern("locked +APR ");
    assertThat(as("alice", "channel open bob 1").done()).contains("neither of you is a hub");
    as("alice", "contract mark APR 23,000").done();
    assertThat(as("alice", "contract show APR").done())
        .containsPattern("Gain at the curve +\\$0.00")
        .doesNotContain("$23,000.00");
    Map<String, Long> day1 =
        Map.of("04", 10 * -2_000L, "05", 10 * 1_000L, "06", 10 * 1_000L, "09", 0L);
    assertThat(results("positions")).isEqualTo(day1);

    // The second: nobody but the publisher gives a command.
    LocalDate second = nextDay(first);
    assertThat(as("alice", "positions").done()).contains("The result of " + second + " is $0.00");
    postCurve(second, 23_000, 24_500, 26_000);
    Map<String, Long> day2 =
        Map.of("04", 40 * 1_000L, "05", 10 * 250L, "06", 10 * 250L, "09", 7_500L);
    assertThat(results("positions")).isEqualTo(day2);
    assertThat(as("bob", "profit --by counterparty").done())
        .containsPattern("alice .*-\\$52,500.00");

    // The third: an unwind, a settlement and a new trade. Its curve is a day late.
    LocalDate third = nextDay(second);
    as("alice", "contract unwind APR --lots 10 --price 23,400").done();
    as("alice", "contract settle SEP --price 26,200").done();
    open("MAY", "sell", year + "-05", "5", 25_300);
    await("the payout", () -> as("alice", "contract show SEP").done().contains("Paid to you"));
    LocalDate fourth = nextDay(third);
    as("alice", "contract unwind APR --lots 5 --price 23,100").done();
    postCurve(third, 22_500, 24_500, 30_000);
    Map<String, Long> day3 =
        Map.of(
            "04",
            10 * 400L + (20 + 10) * -500L,
            "05",
            10 * 250L + 5 * -200L,
            "06",
            10 * 250L,
            "09",
            -1_500L);
    Map<String, Long> day4 = Map.of("04", 5 * 600L, "05", 0L, "06", 0L);

    for (boolean onANewDisk : List.of(false, true)) {
      if (onANewDisk) {
        restartAliceOnAnEmptyDisk();
      }
      assertThat(results("positions --as-of " + first)).isEqualTo(day1);
      assertThat(results("positions")).isEqualTo(day4);
      assertThat(results("positions --as-of " + third)).isEqualTo(day3);
      assertThat(results("profit --from %s --to %s".formatted(second, second))).isEqualTo(day2);
      assertThat(rows("positions --as-of " + second).getFirst().getFields())
          .containsSubsequence(year + "-04", "40", "22500.00", "23000.00", "curve", "" + second);
      assertThat(as("alice", "positions --as-of " + third).done())
          .containsPattern(year + "-09 .* \\+\\$6,000.00 +-\\$1,500.00")
          .contains("1 contract closed");
      Book book =
          alice().getBook(BookQuery.newBuilder().setFrom("" + first).setWithDays(true).build());
      assertThat(book.getDaysList())
          .extracting(day -> day.getResult() / 100)
          .containsExactly(sum(day1), sum(day2), sum(day3), sum(day4));
      assertThat(book.getDays(3).getDate()).isEqualTo("" + fourth);
      assertThat(book.getTotal().getResult()).isEqualTo(book.getDays(3).getSoFar());
      assertThat(book.getContractsInDoubt()).isZero();
      for (String day : List.of("" + first, "" + second, "" + third)) {
        assertThat(nets("bob", day))
            .isEqualTo(nets("alice", day).stream().map(net -> 0 - net).toList());
      }
      assertThat(as("alice", "profit --to " + second).done()).doesNotContain("leaves out");
      assertThat(as("alice", "profit --to " + third).done())
          .contains("+$14,000.00 that open forwards have realised up to " + third);
    }

    setLedgerToNoonOf(third);
    await("the step back", () -> ledgerDay().equals(third));
    for (String report : List.of("positions", "positions --csv", "profit --by book", "profit")) {
      assertThat(as("alice", report).failed(5)).contains("clock was put back");
    }
  }

  /** Each row's net lots and result. */
  private List<Double> nets(String party, String day) {
    return as(party, "positions --csv --as-of " + day)
        .done()
        .lines()
        .skip(1)
        .map(line -> line.split(",", -1))
        .flatMap(cells -> Stream.of(cells[13], cells[22]))
        .map(Double::valueOf)
        .toList();
  }

  @Test
  void aPortfoliosDaysEqualASpreadsheetsBesideAForwardsAndStaySo() throws Exception {
    postCurve(first, 22_000, 24_000, 27_000);
    open("APR", "buy", year + "-04", "5", 22_000);
    openAPortfolio();
    trade("buy 30", year + "-04", 21_900);
    assertThat(as("bob", "events").done()).containsPattern("approval needed +P ");
    trade("sell 10", year + "-Q2", 24_000);
    Map<String, Long> day1 =
        Map.of("04", 30 * 100L + 10 * 2_000L, "05", 10 * -1_000L, "06", 10 * -1_000L);
    assertThat(results("positions")).isEqualTo(day1);
    assertThat(as("alice", "positions --json").done()).contains("\"rows\"");
    assertThatThrownBy(() -> alice().getPositions(PartyQuery.getDefaultInstance()))
        .hasMessageContaining("has a portfolio");
    assertThat(as("alice", "contract list --index c5tc --month " + year + "-06").done())
        .contains("portfolio of C5TC", "+$3,000.00");

    LocalDate second = nextDay(first);
    postCurve(second, 22_100, 24_100, 27_000);
    Map<String, Long> day2 = Map.of("04", 25 * 100L, "05", 10 * -100L, "06", 10 * -100L);
    assertThat(results("positions")).isEqualTo(day2);
    assertThat(as("bob", "profit --by counterparty").done()).containsPattern("alice .*-\\$500.00");

    // The third day sells more of April than is held, and then ends the portfolio at the curve.
    LocalDate third = nextDay(second);
    trade("sell 27", year + "-04", 22_300);
    Map<String, Long> day3 = Map.of("04", 27 * 200L, "05", 0L, "06", 0L);
    assertThat(results("positions")).isEqualTo(day3);
    assertThat(rows("positions").getFirst().getFields())
        .containsSubsequence(
            "5", "22000.00", "7", "22300.00", "-2", "22100.00", "1900.00", "29000.00");
    await("the curve", () -> portfolio("alice").getMargin().getCurveDate().equals("" + second));
    approved("portfolio settle P");
    await("the payout", () -> as("alice", "portfolio show P").done().contains("Paid to you"));
    assertThat(portfolio("bob").getValue()).isEqualTo(-8_400_00);

    nextDay(third);
    for (boolean onANewDisk : List.of(false, true)) {
      if (onANewDisk) {
        restartAliceOnAnEmptyDisk();
      }
      assertThat(results("positions")).isEqualTo(Map.of("04", 0L));
      assertThat(results("positions --as-of " + third)).isEqualTo(day3);
      assertThat(results("positions --as-of " + second)).isEqualTo(day2);
      assertThat(results("positions --as-of " + first)).isEqualTo(day1);
      Book book =
          alice().getBook(BookQuery.newBuilder().setFrom("" + first).setWithDays(true).build());
      assertThat(book.getDaysList())
          .extracting(day -> day.getResult() / 100)
          .containsExactly(sum(day1), sum(day2), sum(day3), 0L);
      assertThat(book.getTotal().getClosed()).isEqualTo(8_400_00);
    }
  }

  @Test
  void aPortfoliosMaturedMonthIsRealisedAndACutGainShowsAsItWasPaid() throws Exception {
    postCurve(first, 22_000, 24_000, 27_000);
    String open =
        "portfolio open bob --ref P --publisher far --index C5TC:half-day --limit 2,000,000 --least-stake 200,000 --day 3s --first-month %d-04 --cut-off %d"
            .formatted(year, alice().getNode(NodeQuery.getDefaultInstance()).getHeight() + 250);
    await("a curve that counts", () -> as("alice", open).err().contains("Time off"));
    approved(open + " --confirm", "--confirm --limit 2,000,000");
    trade("buy 10", year + "-09", 27_000);
    trade("buy 7.5", year + "-04", 22_000);
    postCurve(first, 22_100, 24_000, 27_000);

    // With no index value, April takes its last curve's price, and the nodes then free it.
    await("April's end", () -> portfolio("alice").getMargin().getMonthsCount() == 1);
    await("its event", () -> rows("positions").getFirst().getField("contracts").equals("0"));
    assertThat(rows("positions").getFirst().getField("realised")).isEqualTo("750.00");

    as("bob", "portfolio limit P 1").done();
    postCurve(first, 23_000, 24_000, 48_000);
    await("the call", () -> portfolio("alice").getMargin().hasCall());
    assertThat(results("positions")).isEqualTo(Map.of("04", 750L, "09", 210_000L));
    PortfolioMargin called = portfolio("alice").getMargin();
    await(
        "the end of the grace",
        () ->
            alice().getNode(NodeQuery.getDefaultInstance()).getHeight()
                >= called.getCall().getMeetBy());
    postCurve(first, 23_000, 24_000, 48_500);
    await("the payout", () -> as("alice", "portfolio show P").done().contains("Paid to you"));

    long paid = (called.getPaid() + called.getTheirStake()) / 100;
    assertThat(paid).isBetween(200_000L, 200_750L);
    assertThat(results("positions")).isEqualTo(Map.of("04", 750L, "09", paid - 750));
    assertThat(portfolio("alice").getValue()).isEqualTo(100 * paid);
    assertThat(as("alice", "events").done()).contains("the stakes fell short");
  }

  @Test
  void aBlottersBooksSplitTheResultAndACurveWarnsOfLowCollateral() throws Exception {
    network.ledgerLag = Duration.ZERO;
    LocalDate today = LocalDate.now(ZoneOffset.UTC);
    await("the ledger's clock", () -> !ledgerDay().isBefore(today));
    postCurve(first, 22_000, 24_000, 27_000);
    String columns =
        "trade_id,side,counterparty,index,month,lots,unit,price,own_collateral,their_collateral,publisher,book\n";
    String rest = ",C5TC," + year + "-04,10,day,22000,50000,50000,far,";
    as(
            "bob",
            "blotter import --wait 0s "
                + file(columns + "A,sell,alice" + rest + "\nB,buy,alice" + rest + "\n"))
        .done();
    as(
            "alice",
            "blotter import --wait 0s "
                + file(columns + "A,buy,bob" + rest + "Cape\nB,sell,bob" + rest + "Hedges\n"))
        .done();
    await(
        "both books",
        () ->
            rows("positions --by book").stream()
                .map(row -> row.getField("book"))
                .toList()
                .equals(List.of("Cape", "Hedges")));
    assertThat(as("alice", "events").done()).doesNotContain("collateral low");

    postCurve(today, 26_000, 27_000, 27_000);

    assertThat(as("alice", "profit --by book --from " + first).done())
        .containsPattern("Cape .*\\+\\$40,000.00")
        .containsPattern("Hedges .*-\\$40,000.00")
        .contains("three quarters of your collateral in 1 contract");
    await("the alert", () -> as("alice", "events").done().contains("collateral low"));
  }

  @Test
  void aBadFileOrASlipPostsNothing() throws Exception {
    postCurve(first, 22_000, 24_000, 27_000);
    String shown = as("far", "fixings curve --json").done().replace("false", "true");
    String next = " --unit day --date " + first.plusDays(1);
    Map<String, String> faults =
        Map.of(
            "index,month,price\nC5TC,Q2-%1$d,24100\nC5TC,Q5-%1$d,1\n", "line 3, month",
            "index,month,price\nC5TC,Q2-%1$d,24100\nc5tc,%1$d-Q2,24200\n",
                "second, different price",
            "index,month,last\nC5TC,Q2-%1$d,24100\n", "settle or price",
            "index,month,price,currency\nC5TC,Q2-%1$d,24100,EUR\n", "not USD",
            "index,month,price,date\nC5TC,Q2-%1$d,24100,2026-01-05\n", "the curve is of",
            "index,month,price\nC5TC,Q2-%1$d,2410\n", "--confirm",
            "index,month,price\nC5TC,Q4-%1$d,270000\n", "but $27,000.00 for " + year + "-09",
            "index,month,price\nC5TC,Q2-%1$d,100\nC5TC,%1$d-04,22000\n", "does not fit",
            "index,month,price\nC5TC,Q2-%1$d,24100\nC5TC,2020-04,22000\n", "is over");
    for (var fault : faults.entrySet()) {
      Path bad = file(fault.getKey().replace("%1$d", "" + year));
      assertThat(as("far", "fixings post-curve " + bad + next).failed(1))
          .contains(fault.getValue());
    }
    String post =
        "fixings post-curve " + file("index,month,price,unit\nC5TC,Q2-" + year + ",24100,day\n");
    assertThat(as("far", post).failed(2)).contains("--date");
    assertThat(as("far", post + " --date " + first.minusDays(1)).failed(1))
        .contains("earlier date");
    assertThat(as("far", post + " --date " + first.plusDays(9)).failed(1)).contains("future");
    assertThat(as("far", post + next + " --dry-run").done()).contains(year + "-Q2");
    postCurve(first, 22_000, 24_000, 27_000);

    assertThat(as("far", "fixings curve --json").done().replace("false", "true")).isEqualTo(shown);
  }

  /** The rest of the second quarter follows from April's price and its own. */
  private void postCurve(LocalDate date, int april, int secondQuarter, int thirdQuarter)
      throws Exception {
    String row = date + ",C5TC,%s-" + year % 100 + ",\"%,d.00\",USD/day,120\n";
    Path file =
        file(
            "Freight futures: daily settlement prices\n"
                + "Trade Date,Route,Period,Settlement Price,Unit,Open Interest\n"
                + String.format(Locale.ROOT, row, "Apr", april)
                + String.format(Locale.ROOT, row, "Q2", secondQuarter)
                + String.format(Locale.ROOT, row, "Q3", thirdQuarter));
    assertThat(as("far", "fixings post-curve " + file).done()).contains("is sealed");
    for (String desk : List.of("alice", "bob")) {
      await("the curve", () -> as(desk, "fixings curve").done().contains("The curve of " + date));
    }
  }

  /**
   * Through the API, since the command line names no cut-off while the ledger's clock is days from
   * its own. Bob's trust must approve it.
   */
  private void open(String reference, String side, String month, String lots, int price) {
    int parts = lots.endsWith(".5") ? 2 : 1;
    LocalDate cutOff = Period.read(month).first().atEndOfMonth().plusDays(3);
    Request.Builder request = Request.newBuilder().setRequestId(reference);
    request
        .getOpenBuilder()
        .setPeer("bob")
        .setReference(reference)
        .getTermsBuilder()
        .getForwardBuilder()
        .setBuyer(side.equals("buy") ? End.FIRST : End.SECOND)
        .setIndex("C5TC")
        .setPublisher("far")
        .setMonth(month)
        .setCutOff(DAYS.between(first, cutOff) * BLOCKS_A_DAY)
        .setUnit(parts == 2 ? Forward.Unit.HALF_DAY : Forward.Unit.DAY)
        .setLots(Math.round(Double.parseDouble(lots) * parts))
        .setPrice(100L * price / parts)
        .setBuyerCollateral(200_000_00)
        .setSellerCollateral(200_000_00);
    assertThat(alice().getDoubts(DoubtQuery.newBuilder().addRequests(request).build()).getDoubts(0))
        .isEmpty();
    Result result = alice().execute(request.setWaitMs(60_000).build());
    assertThat(result.getOutcome()).as(result.toString()).isEqualTo(Result.Outcome.DONE);
  }

  /**
   * Its stakes are so large that no margin step is due, and its day so short that a curve soon
   * counts.
   */
  private void openAPortfolio() throws Exception {
    String open =
        "portfolio open bob --ref P --publisher far --index C5TC:day --limit 2,000,000 --least-stake 900,000 --day 30s --first-month %d-04 --cut-off %d"
            .formatted(year, 500 * BLOCKS_A_DAY);
    await("a curve that counts", () -> as("alice", open).err().contains("Time off"));
    approved(open + " --confirm", "--confirm --limit 2,000,000");

    String secret =
        alice()
            .createToken(
                AccessToken.newBuilder()
                    .setParty("alice")
                    .setRole(AccessToken.Role.TRADING)
                    .setDailyLimit(9_000_000_00)
                    .build())
            .getSecret();
    Request.Builder waiver = Request.newBuilder().setRequestId("by a token");
    waiver
        .getUpdateBuilder()
        .setContract("P")
        .getOperationBuilder()
        .getPortfolioBuilder()
        .setWaive(true);
    Request.Builder limit = Request.newBuilder().setRequestId("by a token too");
    limit.getSetLimitBuilder().setContract("P").setLimit(1);
    for (Request.Builder request : List.of(waiver, limit)) {
      assertThat(alice(secret).execute(request.build()).getCode()).isEqualTo(ErrorCode.FORBIDDEN);
    }
  }

  private void trade(String size, String month, int price) throws Exception {
    await(
        "a curve that counts",
        () ->
            as("alice", "fixings curve")
                .done()
                .contains("The curve of " + portfolio("alice").getMargin().getCurveDate()));
    approved("portfolio trade P %s C5TC %s %d --id T%d".formatted(size, month, price, price));
  }

  private void approved(String line, String... approval) throws Exception {
    String request = line + " --request-id " + UUID.randomUUID();
    as("alice", request + " --wait 1s").failed(3);
    await("the ask", () -> as("bob", "contract list --waiting").done().contains("To approve"));
    long ask = portfolio("bob").getAsksList().getLast().getId();
    as(
            "bob",
            "contract approve P --wait 90s --ask=%d %s".formatted(ask, String.join(" ", approval)))
        .done();
    as("alice", request).done();
  }

  private Contract portfolio(String party) throws IOException {
    Contract.Builder contract = Contract.newBuilder();
    JsonFormat.parser().merge(as(party, "portfolio show P --json").done(), contract);
    return contract.build();
  }

  private LocalDate nextDay(LocalDate day) throws Exception {
    LocalDate next = day.plusDays(1);
    setLedgerToNoonOf(next);
    await("the next day", () -> ledgerDay().equals(next));
    return next;
  }

  private void setLedgerToNoonOf(LocalDate day) {
    network.ledgerLag =
        Duration.between(day.atTime(12, 0).toInstant(ZoneOffset.UTC), Instant.now());
  }

  private LocalDate ledgerDay() {
    return LocalDate.parse(alice().getBook(BookQuery.getDefaultInstance()).getTo());
  }

  private void restartAliceOnAnEmptyDisk() throws Exception {
    requireNonNull(servers.get("alice")).close();
    network.stop("alice");
    Folders.delete(network.home("alice").data());
    network.start("alice");
    servers.put("alice", ApiServer.start(network.node("alice")));
    await("the restart", () -> network.node("alice").health().isReady());
  }

  /** Alice's result in dollars, by the number of the month. */
  private Map<String, Long> results(String command) {
    Map<String, Long> results = new TreeMap<>();
    for (NamedCsvRecord row : rows(command)) {
      results.put(
          row.getField("month").substring("2030-".length()),
          new BigDecimal(row.getField("result")).longValueExact());
    }
    return results;
  }

  private List<NamedCsvRecord> rows(String command) {
    return CsvReader.builder().ofNamedCsvRecord(as("alice", command + " --csv").done()).stream()
        .toList();
  }

  private static long sum(Map<String, Long> results) {
    return results.values().stream().mapToLong(Long::longValue).sum();
  }

  private KeelrowGrpc.KeelrowBlockingStub alice() {
    return alice(network.home("alice").operatorToken());
  }

  private KeelrowGrpc.KeelrowBlockingStub alice(String token) {
    URI api = URI.create("http://" + network.home("alice").config().nodeSettings().api());
    return new KeelrowClient(api, token).calls();
  }

  private Outcome as(String party, String line) {
    return Outcome.of(line + " --as " + party + " --dir " + folder.resolve("network"));
  }

  private Path file(String text) throws IOException {
    return Files.writeString(Files.createTempFile(folder, "", ".csv"), text);
  }
}
