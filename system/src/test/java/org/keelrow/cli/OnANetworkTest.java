package org.keelrow.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Year;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.api.AddressFile;
import org.keelrow.cli.network.Background;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Ports;
import org.keelrow.deploy.RunLock;
import org.keelrow.deploy.Site;
import org.keelrow.net.PrivateFiles;

/** The command line against a network that {@code up} started. */
class OnANetworkTest {
  private static final String FORWARD =
      " buy --with shipowner --index C5 --month 2027-03 --matures-in 30d --publisher publisher --lots 30 --unit day --price 15,000 --collateral 100,000";

  private static final Map<String, String> COUNTERPARTIES =
      Map.of(
          "miller",
          "tanker-pool",
          "tanker-pool",
          "miller",
          "london",
          "singapore",
          "singapore",
          "london");

  @TempDir static Path folder;

  @BeforeAll
  static void up() {
    assertThat(keelrow("up --fast").done()).contains("leader", "charterer");
    Home hubs = site().home("hubs");
    assertThat(new AddressFile(hubs.folder()).read(hubs.configFile())).contains(hubs.api().uri());
  }

  @AfterAll
  static void down() {
    List<ProcessHandle> processes =
        site().homes().stream().flatMap(home -> RunLock.process(site(), home).stream()).toList();
    keelrow("down --delete").done();
    assertThat(processes).isNotEmpty().noneMatch(ProcessHandle::isAlive);
    assertThat(site().folder()).doesNotExist();
  }

  @Test
  void aNewLedgerAlreadyFollowsTheLatestRules() {
    assertThat(keelrow("replica upgrade").done()).containsPattern("edition 6.* from block [01] on");
    assertThat(keelrow("status").out()).containsPattern("block [0-9,]+, edition 6");
  }

  @Test
  void aDeskTradesFromQuoteToSettlement() {
    assertThat(as("charterer", "quote" + FORWARD).done())
        .contains("dubai", "runs out at $18,333.34");

    String pending = as("charterer", "contract open --ref T1 --wait 1s" + FORWARD).failed(3);
    assertThat(pending).containsPattern("--accept-rate [0-9.]+%");
    await("contract list --waiting --as shipowner", "T1");
    String waiting = as("shipowner", "contract list --waiting").done();
    assertThat(waiting)
        .contains("you sell 30 lots", "the 23 weekdays of 2027-03", "Maturity")
        .containsPattern("Publisher +publisher")
        .containsPattern("You could then lose +up to \\$100,000.00");
    assertThat(as("shipowner", "contract approve T1").failed(1)).contains("Nothing was approved");
    assertThat(as("shipowner", approvalIn(waiting)).done()).contains("you sell 30 lots");
    String again = pending.lines().toList().getLast().replace("keelrow contract", "contract");
    assertThat(Outcome.of(again.replace("--wait 1s", "")).done()).contains("Opened contract");

    assertThat(as("shipowner", "contract mark T1 15,500").done()).contains("$15,500.00");
    assertThat(as("charterer", "contract settle T1").failed(2)).contains("--price");
    as("shipowner", "policy --trust charterer").done();
    as("charterer", "contract settle T1 --price 18,000 --wait 1s").failed(3);
    assertThat(as("charterer", "contract withdraw T1").done()).contains("Withdrawn: settle");
    as("charterer", "contract unwind T1 --lots 10 --price 16,250").done();
    assertThat(as("charterer", "positions").done()).contains("+$10,000.00", "+$12,500.00");
    as("charterer", "contract top-up T1 --to 90,000").done();
    String reroute = "contract reroute T1 --via london,athens,singapore";
    assertThat(as("charterer", reroute).failed(1)).contains("the hubs ask 25.5%", "--accept-rate");
    as("charterer", reroute + " --accept-rate 25.4%").failed(1);
    assertThat(as("charterer", "contract show T1").done()).doesNotContain("25.4%");
    assertThat(as("charterer", reroute + " --accept-rate 25.5%").done())
        .contains("london > athens > singapore");
    assertThat(as("shipowner", "contract accept-rate T1 --rate 30%").failed(1))
        .contains("the other end pays the hubs");
    assertThat(as("charterer", "contract accept-rate T1 --rate 30%").done()).contains("1 contract");
    assertThat(as("charterer", "contract show T1").done()).contains("you accepted 30% a year");
    as("charterer", "contract hand-off T1").done();
    await("money --as charterer", "pot ");
    assertThat(as("charterer", "money").done()).containsPattern("pot \\w+ of T1");

    String id = as("charterer", "contract list").done().lines().toList().getLast().split(" ")[0];
    assertThat(as("charterer", "contract settle " + id + " --price 14,000").done())
        .contains("-$7,500.00");
    assertThat(as("charterer", "contract show T1 --json").done()).contains("\"value\":\"-750000\"");
    assertThat(as("charterer", "statement").done()).contains("CLOSING_BALANCE");
    await("contract show T1 --as charterer", "Paid to you");
    assertThat(as("charterer", "profit").done()).containsPattern("T1 +shipowner +-\\$7,500.00");
    assertThat(as("charterer", "statement --to 2020-01-31").done()).doesNotContain("T1");
    assertThat(as("charterer", "contract show T1").done()).contains("$14,000.00, by agreement");
  }

  @Test
  void aStripOfHalfDaysOpensOnlyOnWhatItsPublisherPosts() throws IOException {
    Path values = folder.resolve("values.csv");
    Files.writeString(values, "index,date,value,unit\nTC,2025-12-01,21000,day\n");
    as("dubai", "fixings post " + values).done();
    Files.writeString(values, "index,date,value,unit\nTC,2025-12-02,2100,day\n");
    assertThat(as("dubai", "fixings post " + values).failed(1)).contains("$2,100.00", "confirm");

    String open =
        "contract open sell --with athens --publisher dubai --month Q1-99 --lots 7.5 --unit day"
            + " --price 21,250 --collateral 90,000 --ref S1 --wait 2s --index ";
    assertThat(as("charterer", open + "C5").failed(1)).contains("does not post C5; it posts TC");
    String careless =
        open.replace("dubai", "athens").replace("Q1-99", "2099-01").replace("S1", "S0");
    assertThat(as("charterer", careless + "tc --matures-in 1d --expires-in 1ms").err())
        .contains(
            "the publisher is one of the two ends", "before its last pricing date", "The hubs ask");
    assertThat(as("charterer", open + "tc").failed(3))
        .contains("--request-id")
        .doesNotContain("Warning");
    await("contract list --waiting --as athens", "S1");
    String offer = as("athens", "contract show S1").done();
    assertThat(offer)
        .contains("you buy 7.5 lots a month of tc for 2099-Q1 at $21,250.00 a day", "strip.1")
        .containsPattern("2099-03 +matures")
        .containsPattern("You could then lose +up to \\$90,000.00");
    approve("athens", "S1", "--ask");
    await("contract list --phase live --as charterer", "2099-Q1");
    String id = offer.replaceFirst("(?s).*?([0-9a-f]{8})[0-9a-f]{56}.*", "$1");
    assertThat(as("london", "lease show " + id).done()).contains("charterer", "athens");
    assertThat(as("charterer", "contract mark S1 21,000 --month 2099-02").done())
        .contains("mark at $21,000.00 in 2099-02");
    assertThat(as("charterer", "contract mark S1 21,000 --month 2099-04").failed(1))
        .contains("no lots in 2099-04");
    Files.writeString(values, "contract,month,price\nS1,Feb-99,21000\nS1,2099-03,21100\n");
    assertThat(as("charterer", "bulk mark " + values).done()).contains("S1 2099-03: marked");
    assertThat(as("charterer", "bulk settle " + values).failed(1)).contains("only a part");
    assertThat(as("charterer", "positions").done())
        .containsPattern("2099-03 .* -7.5 .* fixings +\\$21,100.00")
        .containsPattern("2099-01 .* -7.5 .* fixings +\\$21,250.00")
        .containsPattern("2099-02 .* -7.5 .* fixings +\\$21,000.00 .*\\$1,875.00 .*\\$30,000.00");
    as("charterer", "contract unwind S1 --lots 7.5 --price 21,150 --month 2099-01 --wait 1ms")
        .failed(3);
    approve("athens", "S1", "unwind 7.5 lots at $21,150.00 in 2099-01");
    await("contract show S1 --as charterer", "closed, +$750.00 realised");
    assertThat(as("charterer", "positions").done())
        .containsPattern("2099-01 +0 +0 +0 .*\\+\\$750.00");
    assertThat(as("charterer", "profit").done()).contains("leaves out +$750.00");
    as("charterer", "contract settle S1 --price 21,050 --wait 1ms").failed(3);
    approve("athens", "S1", "settle, with your gain at -$3,750.00");
    await("profit --as charterer", "+$3,750.00");

    String blotter =
        "trade_id,counterparty,side,index,month,lots,unit,price,own_collateral,their_collateral,publisher\n";
    String row = "S2,athens,buy,TC,Q1-99,5,tonne,21,900,900,dubai\n";
    Files.writeString(values, blotter + row);
    assertThat(as("charterer", "blotter import " + values).failed(1))
        .contains("posts TC by the day, not by the tonne");
    String days = row.replace("tonne,21", "day,21000");
    Files.writeString(values, blotter + days);
    as("charterer", "blotter import " + values).done();
    String sale = days.replace("athens,buy", "charterer,sell");
    Files.writeString(values, blotter + sale.replace("Q1-99", "2099-01"));
    as("athens", "blotter import " + values).done();
    await("blotter list --as athens", "month 2099-Q1, not 2099-01");
    Files.writeString(values, blotter + sale);
    as("athens", "blotter import " + values).done();
    await("contract list --phase live --month 2099-03 --as charterer", "S2");
  }

  private void approve(String party, String reference, String words) {
    approval(party, reference, words).done();
  }

  private Outcome approval(String party, String reference, String words) {
    await("contract show " + reference + " --as " + party, words);
    String shown = as(party, "contract show " + reference).done();
    String ask = shown.replaceFirst("(?s).*waits for you[^\n]*\\((--ask=-?\\d+)\\).*", "$1");
    String id = shown.replaceFirst("(?s).*?([0-9a-f]{64}).*", "$1");
    return as(party, "contract approve " + id + " " + ask);
  }

  @Test
  void anOpenCostsNoMoreThanWasQuoted() {
    String trade = FORWARD + " --their-collateral 900,000 --via london,athens,singapore";
    assertThat(as("charterer", "quote" + trade).done()).contains("25.5%");
    as("athens", "hub offer --rate 12%").done();
    await("parties --as charterer", "12%");
    // With this collateral no trust that another test has given approves it.
    assertThat(as("charterer", "contract open --json --wait 1ms --ref DEAR" + trade).failed(3))
        .contains("--accept-rate");
    assertThat(approval("shipowner", "DEAR", "--ask").failed(1)).contains("RATE_TOO_LOW");
    await("contract show DEAR --as charterer", "the first end has accepted 25.5%");
    as("athens", "hub offer --rate 9%").done();
  }

  @Test
  void anAskThatWasReplacedOrOvertakenIsNotApproved() {
    String open = "contract open --ref R1 --wait 1ms" + FORWARD;
    as("athens", open).failed(3);
    String first = awaitApproval("you sell 30 lots");
    as("athens", "contract withdraw R1").done();
    await("contract list --phase failed --as shipowner", "R1");
    as("athens", open + " --their-collateral 900,000 --expires-in 2m").failed(3);
    String second = awaitApproval("up to $900,000.00");
    assertThat(as("shipowner", first).failed(1)).contains("has been withdrawn");
    assertThat(as("shipowner", second.replaceFirst("[0-9a-f]{64}", "R1")).failed(1))
        .contains("Give the whole id");
    as("shipowner", second).done();
    await("contract list --phase live --as athens", "R1");

    String settling = as("athens", "contract settle R1 --price 14,000 --wait 1ms").failed(3);
    String settle = awaitApproval("settle, with your gain at +$30,000.00");
    as("shipowner", "contract unwind R1 --lots 20 --price 15,000 --wait 1ms").failed(3);
    await("contract list --waiting --as athens", "unwind 20 lots");
    as("athens", approvalIn(as("athens", "contract list --waiting").done())).done();
    await("contract show R1 --as shipowner", "10 lots");
    assertThat(as("shipowner", settle).failed(1)).contains("STALE");
    String again = settling.lines().toList().getLast().replace("keelrow contract", "contract");
    assertThat(Outcome.of(again.replace("--wait 1ms", "")).failed(1)).contains("STALE");
    as("athens", "contract settle R1 --price 15,000 --wait 1ms").failed(3);
    as("shipowner", awaitApproval("settle, with your gain at $0.00")).done();
  }

  @Test
  void aFileMarksSettlesAndApprovesExactlyWhatWasShown() throws IOException {
    String trade = FORWARD.replace("shipowner", "athens").replace("C5", "BULK") + " --wait 1ms";
    as("dubai", "contract open --ref F1" + trade).failed(3);
    as(
            "dubai",
            "contract open --ref F2"
                + trade
                    .replace(" buy", " sell")
                    .replace("30 --unit day --price 15,000", "10 --unit day --price 16,000"))
        .failed(3);
    Path asks = folder.resolve("asks.csv");
    for (String reference : List.of("F1", "F2")) {
      await("bulk waiting " + asks + " --as athens", reference);
    }
    assertThat(as("athens", "bulk approve " + asks).done().lines()).hasSize(2);
    for (String reference : List.of("F1", "F2")) {
      await("contract list --phase live --as dubai", reference);
    }
    assertThat(as("dubai", "positions").done())
        .containsPattern("30 +\\$15,000.00 +10 +\\$16,000.00 +20 ");

    Path prices =
        Files.writeString(folder.resolve("prices.csv"), "contract,price\nF1,15100\nF9,1\nF1,2\n");
    assertThat(as("dubai", "bulk mark " + prices).failed(1))
        .contains("Nothing was sent", "line 3", "names no contract", "line 4", "earlier row");
    Files.writeString(prices, "Contract;Price\nF1;15100,50\nF2;15900\n");
    assertThat(as("dubai", "bulk mark " + prices).done()).contains("F1: marked", "F2: marked");
    assertThat(as("dubai", "contract show F1").done()).contains("marked at $15,100.50");

    String settle = "bulk settle " + prices + " --request-id month-end";
    as("dubai", settle + " --wait 1ms").failed(3);
    for (String reference : List.of("F1", "F2")) {
      await("bulk waiting " + asks + " --as athens", reference);
    }
    as("dubai", "contract withdraw F2").done();
    Path slip = Files.writeString(folder.resolve("slip.csv"), "contract,price\nF2,1590\n");
    for (String far :
        List.of(
            "bulk settle " + slip,
            "contract settle F2 --price 1,590",
            "contract unwind F2 --lots 1 --price 1,590")) {
      assertThat(as("dubai", far).failed(1))
          .containsPattern("\\$15,900.00 +\\$1,590.00 +\\+\\$100?,000.00")
          .contains("far from the market", "Nothing was sent", "--confirm");
    }
    assertThat(as("dubai", "bulk settle --dry-run " + slip).done()).contains("+$100,000.00");
    assertThat(as("dubai", "contract show F2").done()).doesNotContain("You asked");
    as("dubai", "contract settle F2 --price 10,000 --confirm --wait 1ms").failed(3);
    await("contract list --waiting --as athens", "far from the market");
    await("contract list --waiting --as athens", "-$60,000.00");
    Path far = folder.resolve("far.csv");
    as("athens", "bulk waiting " + far).done();
    assertThat(as("athens", "bulk approve " + far).failed(1))
        .contains("a price of $10,000.00", "Nothing was sent", "--confirm");
    assertThat(as("athens", "bulk approve " + asks).out())
        .containsOnlyOnce(": approved")
        .containsOnlyOnce(": failed");
    assertThat(as("dubai", settle).out()).contains("F1: settled", "F2: failed");
    as("dubai", "contract withdraw F2").done();
    assertThat(as("athens", "contract show F2").done()).containsPattern("Phase +live");
  }

  @Test
  void aFarOpenOrMarkNeedsAYesAtBothEndsAndMovesNoGuard() throws IOException {
    Path values =
        Files.writeString(
            folder.resolve("slips.csv"), "index,date,value,unit\nSLIPS,2020-01-06,15000,day\n");
    as("london", "fixings post " + values).done();
    await("fixings list --as dubai", "SLIPS");
    String open =
        "contract open buy --with singapore --index SLIPS --month 2099-03 --publisher london --lots 1"
            + " --unit day --price 1,500 --collateral 50,000 --ref SLIP";
    Path asks = folder.resolve("slip-asks.csv");
    for (String slip : List.of(open, "contract mark SLIP 1,400")) {
      assertThat(as("dubai", slip).failed(1)).contains("the index is at $15,000.00", "--confirm");
      as("dubai", slip + " --confirm --wait 1ms").failed(3);
      await("bulk waiting " + asks + " --as singapore", "far from the market");
      assertThat(Files.readString(asks)).contains("far from the market");
      String approval = approvalIn(as("singapore", "contract list --waiting").done());
      for (String approve : List.of("bulk approve " + asks, approval)) {
        assertThat(as("singapore", approve).failed(1)).contains("Nothing was sent", "--confirm");
      }
      as("singapore", "bulk approve --confirm " + asks).done();
      await("contract list --phase live --as dubai", slip.equals(open) ? "SLIP" : "$1,400.00");
    }
    assertThat(as("dubai", "contract settle SLIP --price 1,400").failed(1))
        .contains("far from the market");
  }

  private static String awaitApproval(String shown) {
    await("contract list --waiting --with athens --as shipowner", shown);
    return approvalIn(as("shipowner", "contract list --waiting --with athens").done());
  }

  private static String approvalIn(String listing) {
    return listing
        .lines()
        .filter(line -> line.startsWith("To approve: "))
        .findFirst()
        .orElseThrow()
        .substring("To approve: ".length());
  }

  @Test
  void blottersMatchInEitherOrderAndAcrossARestart() throws IOException {
    enter("miller", "B1 buy 100", "B2 sell 200", "B3 buy 300", "B4 buy 400", "B5 sell 500");
    keelrow("restart west-desks").done();
    enter("tanker-pool", "B1 sell 100", "B2 buy 200", "B3 sell 301", "B4 sell 401", "B6 sell 600");
    await("blotter unmatched --as tanker-pool", "miller has price $300.00, not $301.00");
    await("blotter unmatched --as tanker-pool", "miller has price $400.00, not $401.00");

    await("blotter unmatched --as miller", "tanker-pool has price $301.00, not $300.00");

    // A rejected offer is not made again until something changes.
    long height = heightOf("miller");
    Background.await(() -> heightOf("miller") > height + 15, Duration.ofMinutes(2), "no blocks");
    assertThat(as("miller", "contract list --phase failed").done().lines())
        .filteredOn(line -> line.contains(" B3 "))
        .hasSizeLessThan(3);

    // The seller corrects one, and the buyer the other.
    assertThat(enter("tanker-pool", "B3 sell 300")).contains("1 amended");
    assertThat(enter("miller", "B1 buy 100", "B4 buy 401")).contains("1 amended, 1 unchanged");
    for (String desk : List.of("miller", "tanker-pool")) {
      await("blotter import " + blotter(desk) + " --wait 0s --as " + desk, "4 opened");
      assertThat(as(desk, "contract list").done().lines().skip(1))
          .map(line -> line.split(" +")[1])
          .containsExactlyInAnyOrder("B1", "B2", "B3", "B4");
    }
    assertThat(as("miller", "blotter import " + blotter("miller", "B1 buy 101")).failed(1))
        .contains("line 2: 'B1' is already agreed");
    assertThat(as("miller", "blotter unmatched").done()).contains("B5").doesNotContain("B4");
    as("miller", "blotter cancel B5").done();

    // Trust does not open what the seller's own blotter disputes.
    as("tanker-pool", "policy --trust miller --trust-publishers publisher --trust-any-price true")
        .done();
    enter("miller", "B6 buy 601");
    await("blotter unmatched --as miller", "tanker-pool has price $600.00, not $601.00");
    as("miller", "blotter cancel B6").done();
    as("tanker-pool", "policy --distrust miller").done();

    // An offer that the seller has no row for is taken back with the buyer's row.
    enter("miller", "B7 buy 700");
    await("contract list --waiting --as tanker-pool", "B7");
    as("miller", "blotter cancel B7").done();
    await("contract list --phase failed --as tanker-pool", "B7");
    assertThat(as("miller", "blotter unmatched").done()).contains("Nothing is unmatched");
  }

  @Test
  void twoSalesOrTwoPurchasesAreUnmatchedOnBothSidesAndOpenOnceWhenCorrected() throws IOException {
    enter("london", "S1 buy 100");
    enter("singapore", "S1 buy 100");
    await("blotter unmatched --as london", "singapore has you as the seller, not the buyer");
    await("blotter unmatched --as singapore", "london has you as the seller, not the buyer");
    enter("london", "S1 sell 100");
    await("blotter unmatched --as singapore", "Nothing is unmatched");

    // Even a desk that approves unasked opens nothing on hearing of a sale.
    as("singapore", "policy --trust london --trust-publishers publisher --trust-any-price true")
        .done();
    enter("london", "S2 sell 200");
    enter("singapore", "S2 sell 201");
    String sale = " has you as the buyer, not the seller; price ";
    await("blotter unmatched --as london", "singapore" + sale + "$201.00, not $200.00");
    await("blotter unmatched --as singapore", "london" + sale + "$200.00, not $201.00");
    assertThat(as("london", "contract list --waiting").done()).contains("No contracts");

    enter("singapore", "S2 buy 200");
    for (String desk : List.of("london", "singapore")) {
      await("blotter unmatched --as " + desk, "Nothing is unmatched");
      assertThat(as(desk, "contract list --phase live").done().lines().skip(1))
          .map(line -> line.split(" +")[1])
          .containsExactlyInAnyOrder("S1", "S2");
    }
  }

  @Test
  void aDeskIsToldWhichHubRefusedItsLease() {
    String open = "contract open" + FORWARD.replace("shipowner", "athens");
    as("athens", "policy --trust dubai --trust-publishers publisher --trust-any-price true").done();
    as("london", "policy --cap dubai=150,000").done();
    assertThat(as("dubai", open + " --via london").failed(1))
        .contains("NO_CAPACITY", "not opened by london: it is at one of its limits");
    assertThat(as("london", "policy --uncap athens").failed(1)).contains("athens has no cap");
    as("london", "policy --uncap dubai").done();
  }

  @Test
  void aHubSetsHowLongItBearsASilentHub() {
    assertThat(as("london", "policy --silent-hub 0s").done()).containsPattern("silent hub +never");
    assertThat(as("london", "policy --silent-hub 3h").done()).contains("after 3 h");
  }

  @Test
  void aDrainedHubIsNoLongerQuoted() {
    assertThat(as("dubai", "hub drain").done()).contains("7.5% a year is withdrawn");
    await("quote --as charterer" + FORWARD, "athens");
    as("dubai", "hub drain --stop").done();
    assertThat(as("dubai", "hub offer --rate 7.5%").done()).contains("to $20,000,000.00 at");
    await("quote --as charterer" + FORWARD, "dubai");
  }

  @Test
  void aTokenActsForOnePartyUntilItIsRevoked() {
    Path token = folder.resolve("token");
    PrivateFiles.write(token, as("miller", "token create --role read-only").done());
    String with = " --token-file " + token;

    assertThat(as("miller", "money" + with).done()).contains("$10,000,000.00");
    assertThat(as("charterer", "money" + with).failed(1)).contains("FORBIDDEN");
    assertThat(as("miller", "transfer london 5" + with).failed(1)).contains("FORBIDDEN");

    String id = as("miller", "token list").done().lines().toList().getLast().split(" ")[0];
    assertThat(as("miller", "token update " + id + " --expires-in 0d").done()).contains("never");
    as("miller", "token revoke " + id).done();
    assertThat(as("miller", "token audit --since 1h").done())
        .containsPattern(id + " +miller +transfer +failed +FORBIDDEN")
        .contains("create_token", "revoke_token");
    assertThat(as("miller", "money" + with).failed(1)).contains("UNAUTHENTICATED");

    PrivateFiles.write(
        folder.resolve("monitor"), as("miller", "token create --role monitor").done());
    assertThat(as("miller", "token list").done()).contains("monitor");
    assertThat(as("miller", "money --token-file " + folder.resolve("monitor")).failed(1))
        .contains("FORBIDDEN");
  }

  @Test
  void aNewcomerJoinsAndOutlivesTheReplacementOfAKeeperAndAReplica() {
    try (Ports ports = Ports.reserve()) {
      String keepers =
          Stream.of("keeper-0", "keeper-1", "keeper-2", "keeper-3")
              .map(OnANetworkTest::card)
              .collect(joining(","));
      String steps =
          keelrow(
                  "join acme --heap-mb 256 --listen "
                      + ports.next()
                      + " --api-port "
                      + ports.next().port()
                      + " --keepers "
                      + keepers)
              .done();
      keelrow(step(steps, "keeper serve")).done();
      as("tanker-pool", step(steps, "sponsor").replace("DOLLARS", "5,000")).done();
      await("money --as acme", "$5,000.00");
      as("acme", "channel open athens 2,000").done();

      String keeper =
          keelrow("keeper add keeper-9 --heap-mb 256 --listen " + ports.next()).done().strip();
      assertThat(keelrow("keeper replace " + card("keeper-2") + " " + keeper).done())
          .contains("Retired keeper-2");
      String old = card("ledger-2");
      String replica =
          keelrow(
                  "replica add ledger-9 --heap-mb 256 --listen "
                      + ports.next()
                      + " --replaces "
                      + old)
              .done()
              .strip();
      keelrow("replica replace " + old + " " + replica).done();
      assertThat(keelrow("up").done()).contains("keeper-9", "ledger-9").doesNotContain("ledger-2");
    }
    keelrow("restart ledger-0").done();
    as("acme", "channel withdraw athens 500").done();
    assertThat(as("acme", "channel list").done()).containsPattern("athens +\\$1,500.00");
  }

  private static long heightOf(String party) {
    Matcher height =
        Pattern.compile("\"height\": *\"(\\d+)\"").matcher(as(party, "hub capital --json").done());
    assertThat(height.find()).isTrue();
    return Long.parseLong(height.group(1));
  }

  private static String enter(String desk, String... trades) throws IOException {
    return as(desk, "blotter import --wait 0s " + blotter(desk, trades)).done();
  }

  /** A file of trades with the desk's counterparty, each given as "ID SIDE PRICE". */
  private static Path blotter(String desk, String... trades) throws IOException {
    String rest =
        ",%s,C5,%s-03,2,day,50,50,publisher\n"
            .formatted(COUNTERPARTIES.get(desk), Year.now(ZoneOffset.UTC).plusYears(1));
    return Files.writeString(
        folder.resolve("blotter.csv"),
        "trade_id,side,price,counterparty,index,month,lots,unit,own_collateral,their_collateral,publisher\n"
            + Stream.of(trades).map(trade -> trade.replace(' ', ',') + rest).collect(joining()));
  }

  private static Site site() {
    return new Site(folder.resolve("network"));
  }

  private static Outcome keelrow(String line) {
    return Outcome.of(line + " --dir " + site().folder());
  }

  private static Outcome as(String party, String line) {
    return keelrow(line + " --as " + party);
  }

  private static void await(String line, String wanted) {
    Background.await(
        () -> keelrow(line).out().contains(wanted),
        Duration.ofMinutes(2),
        "'" + line + "' never showed " + wanted);
  }

  private static String card(String process) {
    return keelrow("cards")
        .done()
        .lines()
        .filter(line -> line.startsWith(process + " "))
        .findAny()
        .orElseThrow()
        .split(" +")[1];
  }

  /** One of the commands that another command printed. */
  private static String step(String steps, String command) {
    return steps
        .lines()
        .filter(line -> line.contains("keelrow " + command))
        .findAny()
        .orElseThrow()
        .replace("keelrow ", "");
  }
}
