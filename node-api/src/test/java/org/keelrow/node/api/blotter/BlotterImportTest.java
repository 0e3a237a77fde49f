package org.keelrow.node.api.blotter;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.api.v1.AccessToken;
import org.keelrow.api.v1.BlotterReceipt;
import org.keelrow.api.v1.BlotterRow;
import org.keelrow.api.v1.BlotterRowId;
import org.keelrow.api.v1.BlotterUpload;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.Forward;
import org.keelrow.node.api.ScriptedApiTestBase;
import org.keelrow.node.api.common.BlockClock;
import org.keelrow.node.api.common.Names;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.crypto.Hash;

/** What an import reads, refuses and saves. */
class BlotterImportTest extends ScriptedApiTestBase {
  private static final String HEADER =
      "trade_id,trade_time,counterparty,side,index,month,lots,unit,price,own_collateral,their_collateral\n";
  private static final String GOOD =
      "T1,2027-01-14 09:15,bob,buy,C5,2099-03,5,tonne,24.55,900,800\n";

  private static BlotterUpload.Builder upload(String csv) {
    return BlotterUpload.newBuilder()
        .setParty("alice")
        .setPublisher("carol")
        .setCsv(ByteString.copyFromUtf8(csv));
  }

  private BlotterReceipt send(BlotterUpload.Builder upload) {
    return operator.calls().importBlotter(upload.build());
  }

  private List<String> savedIds() {
    return host.submitted.stream()
        .flatMap(sent -> ((Command.PutNotes) sent.command()).notes().values().stream())
        .map(note -> TradeNote.of(note).id())
        .toList();
  }

  @Test
  void aDryRunReadsASpreadsheetLikeACleanFileAndSavesNothing() {
    String saved =
        "\uFEFFDry desk, January\r\n\r\nTrade ID;Trade Time;Counterparty;Side;Index;Month;Lots;Unit;"
            + "Price;Own Collateral;Their Collateral;Broker\r\n"
            + "T1;14.01.2027 09:15;Bob;B;C5;Mar-99;5;MT;24,55;900,00;$800;x\r\n;;;\r\n"
            + ";;;;C5 Total;;5;;;900,00;800,00\r\nGrand total;;;;;;5;;;900,00\r\n;;;;;;5\r\n";
    BlotterRow clean = send(upload(HEADER + GOOD).setDryRun(true)).getRows(0);
    assertThat(clean.getPrice()).isEqualTo(24_550_00);
    assertThat(clean.getOwnCollateral()).isEqualTo(900_00);
    BlotterReceipt read = send(upload(saved).setDryRun(true));
    assertThat(read.getRowsList()).containsExactly(clean);
    assertThat(read.getProblemsList()).isEmpty();
    assertThat(savedIds()).isEmpty();
  }

  @Test
  void aRowThatLooksLikeASlipIsBadUntilItsIdIsConfirmed() {
    var value = new Status.Fixing(2, "C5", 20_000, 1, 24_550_00, 2, "tonne", false);
    host.directory().apply(new Block(2, false, List.of(), List.of(value)));
    assertThat(send(upload(HEADER + GOOD).setDryRun(true)).getBad()).isZero();
    for (String slip :
        List.of(
            GOOD.replace("24.55", "245.50"),
            GOOD.replace("24.55", "2.45").replace("buy", "sell"),
            GOOD.replace("C5", "C55"),
            GOOD.replace("tonne,24.55", "day,24550"))) {
      for (boolean dryRun : List.of(true, false)) {
        assertThat(
                send(upload(HEADER + slip).setDryRun(dryRun).addConfirmTrades("T2"))
                    .getProblemsList())
            .as(slip)
            .singleElement()
            .matches(problem -> problem.getDetail().endsWith("(--confirm T1)"));
      }
      assertThat(savedIds()).isEmpty();
      TradeNote confirmed = imported(upload(HEADER + slip).addConfirmTrades("T1"), null, 0);
      assertThat(TradeNote.of(new Blob(confirmed.encode())).consent().confirmed()).isTrue();
      assertThat(changeBy(upload(HEADER + slip), confirmed, 1).receipt().getUnchanged()).isOne();
      assertThat(
              changeBy(upload(HEADER + slip.replace(",5,", ",6,")), confirmed, 1)
                  .receipt()
                  .getBad())
          .isOne();
    }
  }

  @Test
  void aCancelledRowThatIsImportedAgainIsSaidToStayCancelled() {
    TradeNote cancelled = imported(upload(HEADER + GOOD), null, 0).cancelled();
    assertThat(changeBy(upload(HEADER + GOOD), cancelled, 1).receipt())
        .returns(1, BlotterReceipt::getStillCancelled)
        .returns(0, BlotterReceipt::getUnchanged);
  }

  @Test
  void onlyALifetimeRenewsARevokedTokensRowAndOnlyOnTheFilesTerms() {
    TradeNote honest = imported(upload(HEADER + GOOD), null, 0);
    TradeNote forged =
        imported(upload(HEADER + GOOD.replace("24.55", "26.00")), honest, 1).by("revoked");
    assertThat(changeBy(upload(HEADER + GOOD).setAcceptRatePpm(80_000), forged, 2).changes())
        .isEmpty();
    TradeNote renewed = imported(upload(HEADER + GOOD).setLifetimeMs(3_600_000), forged, 2);
    assertThat(renewed.trade()).isEqualTo(honest.trade());
    assertThat(after(2).hasLapsed(renewed)).isFalse();
  }

  @Test
  void aRowKeepsItsTokenThroughAnImportThatCommitsNothing() {
    TradeNote row = imported(upload(HEADER + GOOD), null, 0).by("another");
    String relabelled = GOOD.replace("2027-01-14", "2027-01-15");
    assertThat(imported(upload(HEADER + relabelled), row, 1).consent().token())
        .isEqualTo("another");
  }

  @Test
  void aRowKeepsItsLimitUntilAnotherIsNamedAndALowerOneTakesBackItsOffer() {
    TradeNote row = imported(upload(HEADER + GOOD).setAcceptRatePpm(80_000), null, 0);
    assertThat(imported(upload(HEADER + GOOD), row, 1).consent().ratePpm()).isEqualTo(80_000);
    TradeImport lower = changeBy(upload(HEADER + GOOD).setAcceptRatePpm(70_000), row, 1);
    assertThat(lower.narrowed()).containsEntry(row, row.at(70_000L));
  }

  @Test
  void aQuarterOrAYearIsOneRow() {
    for (String quarter : List.of("Q2-99", "2099-Q2", "2Q99", "q2 2099")) {
      assertThat(
              send(upload(HEADER + GOOD.replace("2099-03", quarter)).setDryRun(true)).getRowsList())
          .map(
              row ->
                  "%s %s %d %d"
                      .formatted(
                          row.getTradeId(),
                          row.getMonth(),
                          row.getLots(),
                          row.getTheirCollateral()))
          .containsExactly("T1 2099-Q2 5 80000");
    }
    assertThat(send(upload(HEADER + GOOD.replace("2099-03", "Cal 99"))).getAdded()).isEqualTo(1);
    assertThat(savedIds()).containsExactly("T1");
  }

  @Test
  void daysMayBeHalvedAndNothingElse() {
    String days = GOOD.replace("5,tonne,24.55", "7.5,day,21250");
    assertThat(send(upload(HEADER + days).setDryRun(true)).getRows(0))
        .returns(15L, BlotterRow::getLots)
        .returns(Forward.Unit.HALF_DAY, BlotterRow::getUnit)
        .returns(10_625_00L, BlotterRow::getPrice);
    String bad = days.replace("7.5", "7.25") + GOOD.replace("T1", "T2").replace(",5,", ",5.5,");
    assertThat(send(upload(HEADER + bad)).getProblemsList())
        .map(BlotterReceipt.Problem::getDetail)
        .containsExactly(
            "line 2, lots: '7.25' is not a whole number of half days",
            "line 3, lots: '5.5' is not a whole number of lots");
  }

  @Test
  void onlyASaleMayHaveNegativeLots() {
    String negative = GOOD.replace(",5,", ",-5,");
    assertThat(send(upload(HEADER + negative.replace("buy", "sell")).setDryRun(true)).getRows(0))
        .returns(5L, BlotterRow::getLots)
        .returns(false, BlotterRow::getBuying);
    assertThat(send(upload(HEADER + negative)).getProblems(0).getDetail())
        .isEqualTo("line 2, lots: '-5' does not fit, since this is a purchase of 5 lots");
  }

  @Test
  void anImportCanSayWhichDecimalMarkItsFileHas() {
    var file = upload((HEADER + GOOD.replace("24.55", "24.550")).replace(',', ';')).setDryRun(true);
    assertThat(send(file).getProblems(0).getDetail()).contains("ambiguous");
    assertThat(send(file.setDecimalMark(BlotterUpload.DecimalMark.POINT)).getRows(0).getPrice())
        .isEqualTo(24_550_00);
  }

  @Test
  void theSampleFilesRead() throws Exception {
    for (String desk : List.of("charterer", "shipowner")) {
      String csv =
          Files.readString(Path.of("../examples/blotter-" + desk + ".csv"))
              .replaceAll(",(charterer|shipowner|tanker-pool),", ",bob,")
              .replace("0,publisher", "0,carol")
              .replace("2035-", "2099-");
      BlotterReceipt receipt = send(upload(csv).setDryRun(true));
      assertThat(receipt.getProblemsList()).isEmpty();
      assertThat(receipt.getAdded()).isEqualTo(csv.lines().count() - 2);
    }
  }

  @Test
  void badRowsAreNamedAndStopTheRestUnlessTheyAreSkipped() {
    String csv =
        HEADER
            + GOOD
            + GOOD
            + GOOD.replace("T1", "T2").replace("2099-03", "soon")
            + GOOD.replace("T1", "1.23457E+11")
            + GOOD.replace("T1", "T3").replace("bob", "1")
            + GOOD.replace("T1", "T4").replace("bob", "alice")
            + GOOD.replace("T1", "T5").replace("2099", "2020")
            + GOOD.replace("T1", "T6").replace(",5,", ",0,")
            + GOOD.replace("T1", "T7").replace("900,800", "0,0");
    BlotterReceipt receipt = send(upload(csv));
    assertThat(receipt.getProblemsList())
        .map(BlotterReceipt.Problem::getDetail)
        .containsExactly(
            "line 3: the trade_id 'T1' is also on line 2",
            "line 4, month: 'soon' is not a month such as 2027-03",
            "line 5, trade_id: '1.23457E+11' was rounded by a spreadsheet; format the column as text",
            "line 6, counterparty: '1' is not a party in the directory",
            "line 7: the counterparty is this party itself",
            "line 8: the month 2020-03 is over",
            "line 9: lots must be from 1 to 1,000,000",
            "line 10: at least one end must put up collateral");
    assertThat(receipt.getSaved()).isFalse();
    assertThat(savedIds()).isEmpty();

    assertThat(send(upload(csv).setSkipBadRows(true)).getSaved()).isTrue();
    assertThat(savedIds()).containsExactly("T1");
  }

  @Test
  void aRowWithAnyCellDamagedIsReadOrNamed() {
    List<String> scraps =
        List.of(
            "",
            "0",
            "-1",
            "9".repeat(18),
            "9".repeat(70),
            "1e999",
            "0.001",
            "9999-12",
            "0000-00",
            "\0",
            "\u0663",
            "\u00e9",
            "-",
            ".",
            " ");
    SplittableRandom random = new SplittableRandom(1);
    StringBuilder csv = new StringBuilder(HEADER);
    int rows = 0;
    for (; rows < 2000; rows++) {
      String[] cells = GOOD.strip().replace("T1", "T" + rows).split(",", -1);
      int at = random.nextInt(cells.length);
      cells[at] =
          cells[at].substring(0, random.nextInt(cells[at].length() + 1))
              + scraps.get(random.nextInt(scraps.size()));
      csv.append(String.join(",", cells)).append('\n');
    }
    BlotterReceipt receipt = send(upload(csv.toString()).setDryRun(true));
    assertThat(receipt.getAdded()).isBetween(1, rows - 1);
    assertThat(receipt.getProblemsList())
        .isNotEmpty()
        .allMatch(problem -> problem.getDetail().startsWith("line "));
  }

  @ParameterizedTest
  @CsvSource({
    "currency,EUR,USD",
    "Ccy.,eur,US$",
    "Price Currency,GBP,usd",
    "type,call option,FFA",
    "Trade Type,Time charter,Forward",
    "Product,C5 Put,Dry FFA",
    "Put/Call,P,",
    "Strike,25.00,",
    "currency,₩,-",
    "currency,₹,$",
    "deleted,*,no",
    "status,❌,live",
    "status,live ❌,live",
    "live,✗,✓",
    "status,❌ Live,✅ Live",
    "type,Option®,FFA®",
    "option,✓,",
    "status,Pending,Confirmed",
    "Deal State,Novated,LIVE"
  })
  void aRowThatIsNotALiveDollarForwardIsRefused(String column, String other, String usual) {
    BlotterReceipt receipt = send(withColumn(column, other));
    assertThat(receipt.getProblemsList()).hasSize(1);
    assertThat(receipt.getProblems(0).getDetail()).contains("line 2", other);
    assertThat(savedIds()).isEmpty();
    assertThat(send(withColumn(column, usual).setDryRun(true)).getRows(0).getState())
        .isEqualTo(BlotterRow.State.ENTERED);
  }

  @ParameterizedTest
  @CsvSource({
    "status,CANCELLED",
    "Trade Status,void",
    "Action,Cancel",
    "Transaction Type,Cancel",
    "Action type,EROR",
    "Cancelled,Y",
    "void,✔️",
    "status,❌ Cancelled"
  })
  void aRowThatSaysItIsCancelledIsEnteredSo(String column, String cell) {
    assertThat(send(withColumn(column, cell).setDryRun(true)).getRows(0).getState())
        .isEqualTo(BlotterRow.State.CANCELLED);
  }

  @Test
  void aRemarkStopsItsRowUntilTheImportAcceptsIt() {
    for (String column : List.of("Comments", "book")) {
      var file = withColumn(column, "Replaces the cancelled T0").setDryRun(true);
      assertThat(send(file).getProblems(0).getDetail()).contains("--accept-line 2");
      assertThat(send(file.clone().addAcceptLines(2)).getAdded()).isEqualTo(1);
      assertThat(send(file.clone().addAcceptColumns(column)).getAdded()).isEqualTo(1);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"subs lifted?", "DK'd", "test trade", "client walked away", "done?"})
  void aRemarkThatIsNotUnderstoodStopsItsRowAndIsListedOnceAccepted(String remark) {
    var file = withColumn("comment", remark).setDryRun(true);
    BlotterReceipt refused = send(file);
    assertThat(refused.getProblems(0).getDetail())
        .contains(remark, "on C5 for 2099-03 alone, with bob: a purchase of 5 lots");
    BlotterReceipt accepted = send(file.addAllAcceptWords(refused.getProposedWordsList()));
    assertThat(accepted.getAdded()).isOne();
    assertThat(accepted.getIgnoredList()).containsExactly("comment: '" + remark + "' (line 2)");
  }

  @ParameterizedTest
  @CsvSource({
    "tenor,Quarter,Month",
    "tenor,Q1,1M",
    "tenor,Kvartaali,Mar-99",
    "end_date,2099-05-31,2099-03-31",
    "comment,Mar-May,March",
    "comment,May,Agreed by phone",
    "comment,15 lots,5 kt",
    "comment,subs failed,anything else",
    "route,P5TC,c5",
    "cpty,carol,Bob"
  })
  void aCellThatSaysOtherTermsStopsItsRowEvenInAColumnOfFreeText(
      String column, String other, String same) {
    assertThat(send(withColumn(column, other).addAcceptWords(column + "=*")).getProblemsList())
        .singleElement()
        .matches(problem -> problem.getDetail().contains(other));
    assertThat(
            send(withColumn(column, same).addAcceptWords(column + "=*").setDryRun(true)).getAdded())
        .isOne();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ref,,counterparty,side,index,month,lots,,price,their_collateral,own_collateral",
        "ref,,party,way,route,period,size,,rate,collateral 2,collateral 1",
        "Still on subjects",
        ",,,,,,,,,,and these are quarters"
      })
  void nothingIsEnteredUnderALineThatIsNoRow(String line) {
    send(upload(HEADER + GOOD + line + "\n" + GOOD.replace("T1", "T2")).setSkipBadRows(true));
    assertThat(savedIds()).containsExactly("T1");
  }

  @Test
  void aFileWithoutAColumnOfLabelsErasesNone() {
    TradeNote row = imported(withColumn("book", "hedges"), null, 0);
    var recap = upload(HEADER.replace("trade_time,", "") + GOOD.replace("2027-01-14 09:15,", ""));
    assertThat(changeBy(recap, row, 0).receipt().getUnchanged()).isOne();
    assertThat(imported(withColumn("book", "trading"), row, 0).book()).isEqualTo("trading");
    assertThat(imported(withColumn("status", "void"), row, 0).book()).isEqualTo("hedges");
  }

  @Test
  void anAcceptedFileWithOneCellChangedReadsDifferentlyOrIsRefusedOrNamesThatCell() {
    String file =
        "Dry desk\n"
            + HEADER.strip()
            + ",book,status,tenor,end,route,broker,fee,comment,other\n"
            + GOOD.strip()
            + ",hedges,live,Month,2099-03-31,C5,Ann,12,as discussed,\n"
            + ",,,,,,5,,,900,800,,,,,,,,,\n";
    Function<String, BlotterReceipt> read =
        text ->
            changeBy(upload(text).addAcceptWords("comment=*").setDryRun(true), null, 0).receipt();
    BlotterReceipt clean = read.apply(file);
    assertThat(clean.getAdded()).isOne();
    assertThat(clean.getBad()).isZero();
    List<String> lines = file.lines().toList();
    for (int line : List.of(0, 2, 3)) {
      for (int place = 0; place < lines.get(line).split(",", -1).length; place++) {
        for (String text :
            List.of(
                "zzz", "off?", "91", "0", "x", "Quarter", "P5TC", "carol", "sell", "2099-06-30")) {
          String[] cells = lines.get(line).split(",", -1);
          cells[place] = text;
          String changed = file.replace(lines.get(line), String.join(",", cells));
          BlotterReceipt other = read.apply(changed);
          assertThat(
                  other.getBad() > 0
                      || !other.getRowsList().equals(clean.getRowsList())
                      || other.getIgnoredList().stream()
                          .anyMatch(
                              one -> one.contains(text) && !clean.getIgnoredList().contains(one)))
              .as(changed)
              .isTrue();
        }
      }
    }
  }

  private static BlotterUpload.Builder withColumn(String name, String cell) {
    String value = cell == null ? "" : cell;
    return upload(HEADER.strip() + "," + name + "\n" + GOOD.strip() + "," + value + "\n");
  }

  @Test
  void thePublisherIsNeverGuessed() {
    assertThat(send(upload(HEADER + GOOD).clearPublisher()).getProblems(0).getDetail())
        .contains("no publisher");
    assertRefused(ErrorCode.NOT_FOUND, () -> send(upload(HEADER + GOOD).setPublisher("nobody")));
    assertRefused(ErrorCode.INVALID, () -> send(upload("trade_id,price\n")));
  }

  @Test
  void anUnmatchedRowIsNoOptionForMoreThanADay() {
    TradeNote row = imported(upload(HEADER + GOOD), null, 0);
    assertThat(after(24).next(row, List.of()).offer()).isTrue();
    row = imported(upload(HEADER + GOOD), row, 23);
    TradeMatching.Move late = after(25).next(row, List.of());
    assertThat(late.offer()).isFalse();
    assertThat(late.note().state()).isEqualTo(BlotterRow.State.EXPIRED);
    assertThat(after(25).isFinished(late.note())).isTrue();
  }

  @Test
  void aLapsedRowGoesOnOnlyIfItIsImportedWithALifetime() {
    TradeNote row = imported(upload(HEADER + GOOD), null, 0);
    TradeNote lapsed = after(25).next(row, List.of()).note();
    assertThat(imported(upload(HEADER + GOOD), lapsed, 26)).isEqualTo(lapsed);
    TradeNote renewed = imported(upload(HEADER + GOOD).setLifetimeMs(3 * 3_600_000), lapsed, 26);
    assertThat(after(29).next(renewed, List.of()).offer()).isTrue();
    assertThat(after(30).next(renewed, List.of()).offer()).isFalse();
  }

  @Test
  void anAmendedRowStandsNoLongerThanItsOwnerChose() {
    TradeNote row = imported(upload(HEADER + GOOD).setLifetimeMs(3 * 3_600_000), null, 0);
    TradeNote amended = imported(upload(HEADER + GOOD.replace("2099-03", "2099-04")), row, 1);
    assertThat(amended.trade()).isNotEqualTo(row.trade());
    assertThat(after(4).next(amended, List.of()).offer()).isTrue();
    assertThat(after(5).next(amended, List.of()).offer()).isFalse();
  }

  @Test
  void aTradeTimeThatIsNoClearDateIsKeptAsWritten() {
    String csv = HEADER + GOOD.replace("2027-01-14 09:15", "1/7/2027 9:15");
    assertThat(send(upload(csv).setDryRun(true)).getRowsList())
        .map(BlotterRow::getTradeDate)
        .containsExactly("1/7/2027 9:15");
  }

  @ParameterizedTest
  @CsvSource({"CANCELLED,C5,c 5", "OPENED,C5,C 5", "EXPIRED,C5,c5", "CANCELLED,G\u00e9n,Ge\u0301n"})
  void anIndexThatIsSpeltAnewAmendsNothing(BlotterRow.State state, String before, String after) {
    TradeNote row =
        imported(upload(HEADER + GOOD.replace("C5", before)), null, 0).with(state, Hash.ZERO, "");
    var again = upload(HEADER + GOOD.replace("C5", after));
    BlotterReceipt receipt = changeBy(again, row, 1).receipt();
    assertThat(
            state == BlotterRow.State.CANCELLED
                ? receipt.getStillCancelled()
                : receipt.getUnchanged())
        .isEqualTo(1);
  }

  @Test
  void aCancellationIsNeverTheLineThatIsSkipped() {
    String header = HEADER.strip() + ",status\n";
    String live = GOOD.strip() + ",live\n";
    String dead = GOOD.strip() + ",cancelled\n";
    String unreadable = dead.replace("24.55", "n/a");
    TradeNote known = imported(upload(header + live), null, 0);
    for (String lines : List.of(live + dead, dead + live, live + unreadable)) {
      var file = upload(header + lines).setSkipBadRows(true);
      assertThat(imported(file, null, 0).state()).isEqualTo(BlotterRow.State.CANCELLED);
      assertThat(imported(file, known, 0).state()).isEqualTo(BlotterRow.State.CANCELLED);
    }
    assertThat(imported(upload(header + unreadable), known, 0).state())
        .isEqualTo(BlotterRow.State.CANCELLED);
  }

  @Test
  void aCancellationThatIsWrittenAsAReversalStillStopsTheLiveLine() {
    String header = HEADER.strip() + ",status\n";
    String live = GOOD.strip() + ",live\n";
    String reversal = GOOD.strip().replace("buy", "sell") + ",cancelled\n";
    TradeNote known = imported(upload(header + live), null, 0);
    for (TradeNote cancelled :
        List.of(
            imported(upload(header + reversal), known, 0),
            imported(upload(header + live + reversal).setSkipBadRows(true), null, 0),
            imported(upload(header + reversal + live).setSkipBadRows(true), null, 0))) {
      assertThat(imported(upload(header + live), cancelled, 0).state())
          .isEqualTo(BlotterRow.State.CANCELLED);
    }
  }

  @Test
  void aCancellationOnAmendedTermsStopsBothSetsOfTerms() {
    String amended = HEADER.strip() + ",status\n" + GOOD.strip().replace("24.55", "24.60");
    TradeNote row = imported(upload(HEADER + GOOD), null, 0);
    row = imported(upload(amended + ",cancelled\n"), row, 0);
    for (String late : List.of(amended + ",live\n", HEADER + GOOD, amended + ",cancelled\n")) {
      row = TradeNote.of(new Blob(imported(upload(late), row, 0).encode()));
      assertThat(row.state()).isEqualTo(BlotterRow.State.CANCELLED);
    }
    assertThat(imported(upload(HEADER + GOOD.replace("24.55", "24.70")), row, 0).state())
        .isEqualTo(BlotterRow.State.ENTERED);
  }

  private static BlotterUpload.Builder priced(int dollars) {
    return upload(HEADER + GOOD.replace("24.55", String.valueOf(dollars)));
  }

  /** The row as {@link SavedTrades} finds it after a file with each of these prices. */
  private TradeNote amended(@Nullable TradeNote row, int hours, int... prices) {
    for (int price : prices) {
      row = TradeNote.of(new Blob(imported(priced(price), row, hours).encode()));
      row = row.stopped().isEmpty() ? row : row.stopping(List.of(row.trade()));
      assertThat(row.trade().price()).isEqualTo(price * 1000_00L);
    }
    return requireNonNull(row);
  }

  @Test
  void anOlderFileDoesNotBringBackATradeThatWasAmendedAndThenCancelled() {
    TradeNote sale = imported(upload(HEADER + GOOD.replace("buy", "sell")), null, 0);
    TradeNote row = amended(sale, 0, 20, 21, 22).cancelled();
    for (var older :
        List.of(upload(HEADER + GOOD.replace("buy", "sell")), priced(20), priced(21))) {
      TradeImport again = changeBy(older.setLifetimeMs(60_000), row, 1);
      assertThat(again.changes()).isEmpty();
      assertThat(again.receipt().getStillCancelled()).isOne();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"EXPIRED", "WAITING", "DIFFERS"})
  void anOlderFileRenewsALapsedRowOnlyWithALifetime(BlotterRow.State lastSaved) {
    TradeNote row = amended(null, 0, 20, 21).with(lastSaved, Hash.ZERO, "");
    assertThat(changeBy(priced(20), row, 25).changes()).isEmpty();
    TradeNote renewed = imported(priced(20).setLifetimeMs(60_000), row, 25);
    assertThat(renewed.trade().price()).isEqualTo(20_000_00);
    assertThat(after(25).next(renewed, List.of()).offer()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOlderFileDoesNotAmendARowToTermsFromBeforeItEnded(boolean cancelled) {
    TradeNote row = amended(null, 0, 20, 21);
    row = cancelled ? row.cancelled() : after(25).next(row, List.of()).note();
    for (int next : List.of(22, 23, 22, 24, 23)) {
      row = amended(row, 25, next);
      for (int older : List.of(20, 21)) {
        TradeImport again = changeBy(priced(older), row, 25);
        assertThat(again.changes()).isEmpty();
        assertThat(again.receipt().getProblems(0).getDetail()).endsWith("a new trade id");
      }
    }
  }

  @Test
  void aRowThatHasNotEndedCanBeAmendedBackHoweverOftenItWasAmended() {
    TradeNote row = amended(null, 0, 20);
    for (int price = 21; price < 60; price++) {
      row = amended(row, 0, price, price - 1, price);
    }
    for (int price = 30; price < 60; price++) {
      assertThat(changeBy(priced(price), row.cancelled(), 0).changes()).isEmpty();
    }
  }

  @Test
  void aTradeThatIsBookedAndCancelledAgainStillStopsItsFirstTerms() {
    TradeNote row = imported(upload(HEADER + GOOD), null, 0).cancelled();
    row = imported(upload(HEADER + GOOD.replace("24.55", "24.70")), row, 0).cancelled();
    assertThat(changeBy(upload(HEADER + GOOD), row, 0).changes()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"WAITING, 0", "EXPIRED, 30"})
  void aRenewedRowStillStopsItsCancelledTerms(BlotterRow.State state, int hours) {
    String rebooked = HEADER + GOOD.replace("24.55", "24.70");
    TradeNote row = imported(upload(HEADER + GOOD), null, 0).cancelled();
    row = imported(upload(rebooked), row, 0).with(state, Hash.ZERO, "");
    row = imported(upload(rebooked).setLifetimeMs(60_000), row, hours).cancelled();
    assertThat(changeBy(upload(HEADER + GOOD), row, hours).changes()).isEmpty();
  }

  @Test
  void aRowThatAnEarlierReleaseCancelledStillStopsItsTermsOnceItIsBookedAgain() {
    TradeNote row =
        imported(upload(HEADER + GOOD), null, 0).with(BlotterRow.State.CANCELLED, Hash.ZERO, "");
    row = imported(upload(HEADER + GOOD.replace("24.55", "24.70")), row, 0).cancelled();
    assertThat(changeBy(upload(HEADER + GOOD), row, 0).changes()).isEmpty();
  }

  @Test
  void aReversalStillStopsItsTradeOnceTheRowIsBookedAgain() {
    String reversal =
        HEADER.strip() + ",status\n" + GOOD.strip().replace("buy", "sell") + ",void\n";
    TradeNote row = imported(upload(reversal), null, 0);
    row = imported(upload(HEADER + GOOD.replace("24.55", "24.70")), row, 0).cancelled();
    assertThat(changeBy(upload(HEADER + GOOD), row, 0).changes()).isEmpty();
  }

  @Test
  void anIndexThatIsNotPostedYetKeepsItsOwnWayToWriteAnAccent() {
    TradeNote row =
        imported(
            upload(HEADER + GOOD.replace("C5", "Ge\u0301nova")).addConfirmTrades("T1"), null, 0);
    assertThat(row.trade().index()).isEqualTo("Ge\u0301nova");
  }

  @Test
  void whatAHeadingHasInBracketsCanBeItsMeaning() {
    assertThat(receiptWith("Trade (Status):Cancelled", GOOD).getCancelled()).isEqualTo(1);
    assertThat(receiptWith("Price (Currency):EUR", GOOD).getBad()).isEqualTo(1);
    assertThat(receiptWith("Status (Invoice):Void", GOOD).getCancelled()).isZero();
    assertThat(receiptWith("Status (Payment):Unpaid", GOOD).getProposedWordsList())
        .containsExactly("status_(payment)=unpaid");
    assertThat(receiptWith("cancelled:1", GOOD.strip() + ",1\nGrand Total,,,,,,5,,,,").getBad())
        .isZero();
  }

  @Test
  void aReversalThatComesFirstStopsTheTradeThatItReverses() {
    String reversal =
        HEADER.strip() + ",status\n" + GOOD.strip().replace("buy", "sell") + ",void\n";
    TradeNote row = imported(upload(reversal), null, 0);
    for (String live : List.of(GOOD, GOOD.replace("900,800", "800,900"))) {
      assertThat(changeBy(upload(HEADER + live), row, 0).changes()).isEmpty();
    }
  }

  @Test
  void aCancellationIsReadUnderAnyUsualHeadingAndIsNeverALineOfTotals() {
    for (String cell :
        List.of("Cancelled (Y/N):Y", "Current Status:Cancelled", "Status Code:CXL")) {
      assertThat(receiptWith(cell, GOOD).getCancelled()).as(cell).isEqualTo(1);
    }
    for (String cell :
        List.of(
            "Strike (USD):2100",
            "Currency (ISO):EUR",
            "Broker Status:Cancelled by broker",
            "Cancellation Date:2027-01-02",
            "Cancelled By:ann")) {
      assertThat(receiptWith(cell, GOOD).getBad()).as(cell).isEqualTo(1);
    }
    String both = GOOD.strip().replace("T1", "TOTAL-1") + ",live\nTOTAL-1,,,,,,,,,,";
    assertThat(receiptWith("status:cancelled", both).getCancelled()).isEqualTo(1);
  }

  @Test
  void aFigureThatSlipsIntoTheColumnOfCancellationsCancelsNothing() {
    String file =
        HEADER.strip() + ",version,cancelled\n" + GOOD.strip().replace("900", "1,900") + ",1,0\n";
    TradeImport change = changeBy(upload(file), imported(upload(HEADER + GOOD), null, 0), 0);
    assertThat(change.receipt().getBad()).isEqualTo(1);
    assertThat(change.changes()).isEmpty();
  }

  private BlotterReceipt receiptWith(String headingAndCell, String line) {
    String file = HEADER.strip() + "," + headingAndCell.replace(":", "\n" + line.strip() + ",");
    return changeBy(upload(file), null, 0).receipt();
  }

  @Test
  void noLineOfAnIdIsEnteredIfAnotherContradictsIt() {
    for (String price : List.of("24.60", "n/a")) {
      var file = upload(HEADER + GOOD + GOOD.replace("24.55", price)).setSkipBadRows(true);
      assertThat(send(file).getBad()).isEqualTo(2);
    }
    String twins =
        GOOD.replace("T1", "G\u00e9") + GOOD.replace("T1", "Ge\u0301").replace("buy", "sell");
    assertThat(send(upload(HEADER + twins).setSkipBadRows(true)).getBad()).isEqualTo(2);
    assertThat(savedIds()).isEmpty();
  }

  private TradeImport changeBy(BlotterUpload.Builder upload, @Nullable TradeNote known, int hours) {
    TradeFile file = new TradeFile(0, new Names(host.directory()), upload.build());
    return new TradeImport(
        file,
        after(hours),
        new RowQuotes(host, file.names(), 0),
        id -> id.equals("T1") ? known : null,
        Set.of(),
        "");
  }

  private TradeNote imported(BlotterUpload.Builder upload, @Nullable TradeNote known, int hours) {
    List<TradeNote> changes = changeBy(upload, known, hours).changes();
    return changes.isEmpty() ? requireNonNull(known) : changes.getFirst();
  }

  private static TradeMatching after(int hours) {
    Instant now = Instant.parse("2030-01-01T00:00:00Z").plusSeconds(3600L * hours);
    return new TradeMatching(
        new BlockClock(1 + 1800L * hours, now, 2000), 86_400, String::valueOf, "revoked"::equals);
  }

  /** Virtual threads take no turns, so a long pass on one would hold up the node's dials. */
  @Test
  void rowsAreNotMatchedOnAVirtualThread() throws Exception {
    CompletableFuture<Thread> matcher = new CompletableFuture<>();
    host.script =
        _ -> {
          matcher.complete(Thread.currentThread());
          return Reply.Done.with(1);
        };
    send(upload(HEADER + GOOD).setDryRun(true));
    assertThat(matcher.get(1, TimeUnit.MINUTES).isVirtual()).isFalse();
  }

  @Test
  void aReadOnlyTokenCannotChangeTheBlotter() {
    var reader = client(token("alice", AccessToken.Role.READ_ONLY).getSecret()).calls();
    assertRefused(ErrorCode.FORBIDDEN, () -> reader.importBlotter(upload(HEADER + GOOD).build()));
    assertRefused(
        ErrorCode.FORBIDDEN,
        () -> reader.cancelBlotterRow(BlotterRowId.newBuilder().setTradeId("T1").build()));
    assertThat(host.submitted).isEmpty();
  }
}
