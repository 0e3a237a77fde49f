package org.keelrow.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.api.sheet.Notation;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.End;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.IndexValue;
import picocli.CommandLine;

/** Files of settlement prices and of fixings, whose other columns must fit what will be done. */
class PricesFileTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({
    "lots,100,10",
    "currency,USD,EUR",
    "status,live,cancelled",
    "month,Mar-35,2035-04",
    "Period,203503,Q1-35",
    "Contract Month,Mar-35,30-Apr-35",
    "Period,Mar,Apr",
    "expiry_month,Mar 2035,Apr 2035",
    "Strip,Mar'35,Q1-35",
    "Month/Year,03/2035,04/2035",
    "Description,C5 Mar-35,C5 Apr-35",
    "Description,C5TC_MAR35,C5TC_APR35",
    "Description,C5 2035-03 FFA,C5 Q1-35 FFA",
    "Description,March 2035 Cape,Mar-35 to May-35",
    "Note,done on 24-Apr-34,buy 30 Apr-35",
    "Note,Tue Apr 24 10:00:00 2034,Apr 35 Cape",
    "Note,24 April 2034 by phone,Cal 35 Cape",
    "Note,BRK-2034-07,of 04/2035",
    "Maturity,2035-04-03,2035-04",
    "route,C5TC,P5TC",
    "Traded With,Shipowner,Miller",
    "Tenor,Monthly,2H35",
    "unit,$/day,tonne",
    "side,buy,sell",
    "index,c5 tc,P5TC",
    "counterparty,Shipowner,miller"
  })
  void aRowMustFitItsContract(String column, String fitting, String other) throws IOException {
    // What is known to differ stops its row even where all unknown text is accepted.
    String[] freeText = {
      "--accept-word=description=*", "--accept-word=note=*", "--accept-word=maturity=*"
    };
    assertThat(prices(column, fitting, freeText))
        .map(PricesFile.Priced::price)
        .containsExactly(1900_00L);
    assertThatThrownBy(() -> prices(column, other, freeText))
        .hasMessageContainingAll("Nothing was sent", "line 2", other);
  }

  @ParameterizedTest
  @CsvSource({
    "currency,USD,EUR",
    "status,final,withdrawn",
    "Period,Dec-25,Q1-26",
    "UoM,feu,day",
    "Month,12,11",
    "expiry_month,Dec 2025,Apr 2035",
    "Month,December,Jan",
    "Description,Boxes Q4-25,Boxes Jan-26",
    "route,Boxes,P5TC",
    "comment,checked,provisional",
    "Type,Time Charter,Forecast"
  })
  void aFixingMustBeTheDollarValueOfItsDate(String column, String fitting, String other)
      throws IOException {
    assertThat(fixings(column, fitting)).map(IndexValue::getValue).containsExactly(2410_50L);
    assertThatThrownBy(() -> fixings(column, other))
        .hasMessageContainingAll("Nothing was posted", "line 2", other);
  }

  @Test
  void aSavedLayoutLetsInTheNextFileFromThatSource() throws IOException {
    String layout = folder.resolve("exchange.toml").toString();
    String columns = "volume,Order Type,Budget";
    String cells = "125,Limit,Cal-35";
    assertThatThrownBy(() -> prices("volume", "125"))
        .hasMessageContaining("--accept-column 'volume'");

    prices(
        "volume", "125", "--accept-column=volume", "--decimal-mark=POINT", "--save-layout", layout);
    prices(
        columns,
        cells,
        "--accept-word=order_type=limit",
        "--accept-column=budget",
        "--layout",
        layout,
        "--save-layout",
        layout);

    assertThat(prices(columns, cells, "--layout", layout)).hasSize(1);
    assertThatThrownBy(() -> prices(columns, "125,Stop,Cal-35", "--layout", layout))
        .hasMessageContaining("order_type=stop");
  }

  @Test
  void theOptionsThatARefusalProposesLetItsFileIn() throws IOException {
    assertThatThrownBy(() -> prices("Order Type,Ticket,Note", "Limit,A-17,as discussed"))
        .hasMessageContaining(
            "--accept-word 'order_type=limit' --accept-word 'ticket=*' --accept-word 'note=as discussed' --save-layout");
    assertThat(
            prices(
                "Order Type,Ticket,Note",
                "Limit,A-18,as discussed",
                "--accept-word=order_type=limit",
                "--accept-word=ticket=*",
                "--accept-word=note=as discussed"))
        .hasSize(1);
  }

  @Test
  void savingALayoutReplacesNoOtherFile() {
    Path export = folder.resolve("file.csv");
    assertThatThrownBy(() -> prices("note", "a", "--save-layout", export.toString()))
        .hasMessageContaining("is not a layout");
    assertThat(export).content().contains("T1,1900");
  }

  private List<PricesFile.Priced> prices(String column, String cell, String... options)
      throws IOException {
    Contract.Builder contract = Contract.newBuilder().setEnd(End.FIRST);
    contract.getSecondBuilder().setName("shipowner");
    contract
        .getTermsBuilder()
        .getForwardBuilder()
        .setBuyer(End.FIRST)
        .setIndex("C5TC")
        .setMonth("2035-03")
        .setLots(100);
    Path file = write("contract,price,%s\nT1,1900,%s\n".formatted(column, cell));
    Notation notation = CommandLine.populateCommand(new NotationOptions(), options).notation();
    return new PricesFile(file, notation, false).read(_ -> contract.build(), _ -> {});
  }

  private List<IndexValue> fixings(String column, String cell) throws IOException {
    Path file = write("index,date,value,%s\nBOXES,2025-12-01,2410.50,%s\n".formatted(column, cell));
    Notation notation =
        CommandLine.populateCommand(new NotationOptions(), "--accept-word=description=*")
            .notation();
    return FixingsFile.read(file, notation, Optional.of(Forward.Unit.CONTAINER), _ -> {});
  }

  private Path write(String text) throws IOException {
    return Files.writeString(folder.resolve("file.csv"), text);
  }
}
