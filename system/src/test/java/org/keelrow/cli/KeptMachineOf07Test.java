package org.keelrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import de.siegmar.fastcsv.reader.NamedCsvRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.deploy.Folders;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Site;
import org.keelrow.ledger.client.Census;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.ledger.client.Operator;
import org.keelrow.net.Identity;
import org.keelrow.protocol.store.Records;

/** Folders of 0.7.0 and later, with the stored formats that were new in those releases. */
class KeptMachineOf07Test extends KeptMachineTestBase {
  @TempDir Path elsewhere;

  @ParameterizedTest
  @CsvSource({"0.7.0, true", "after-0.7.0, false"})
  void allThatItStoredIsThereAndTradingGoesOn(String build, boolean hasAThaw) throws Exception {
    start(build);

    theHistoryIsAsItWas();
    whatItPackedTooSoonIsLiveAgain();
    policiesAndTokensHold();
    theIssuersOrdersGoOn();
    theBackupBringsTheSleeperBack();
    if (hasAThaw) {
      assertThat(keelrow("contract settle THAWED --price 24.65 --wait 2m --as newcomer").done())
          .contains("+$3,000.00");
    }
    theStandbyTakesOver();
    contractsAndPotsPay();
    theLedgerVerifiesFromItsGenesis();
    assertThat(Outcome.of("status --all " + folder.resolve("operator")).out())
        .contains("keeper-3")
        .doesNotContain("damaged");

    takeAway(home("keeper-0"), home("traders-0"));
    Folders.delete(home("traders-0").data());
    bringBack(home("traders-0"));
    awaitOutput("token audit --since 36500d --as trader-0", 0, "SETTLED");
    await("its history", () -> !keelrow("status").out().contains("[history]"));
    theHistoryIsAsItWas();
  }

  /** It was stopped with a blotter's row waiting, and with notices left for a spare lease. */
  @Test
  void allThatRelease08StoredGoesOnUnderTheNewRules() throws Exception {
    start("0.8.0");

    theHistoryIsAsItWas();
    policiesAndTokensHold();
    theIssuersOrdersGoOn();
    theBackupBringsTheSleeperBack();
    assertThat(keelrow("replica upgrade").done()).contains("edition 6");
    awaitOutput("contract list --phase ended --as trader-0", 0, "NOTICED");
    assertThat(keelrow("contract show NOTICED --as trader-0").done()).contains("+$3,000.00");
    theWaitingRowOpens();
    theStandbyTakesOver();
    contractsAndPotsPay();
    theLedgerVerifiesFromItsGenesis();
  }

  private void theWaitingRowOpens() throws Exception {
    Path row =
        Files.writeString(
            elsewhere.resolve("row.csv"),
            """
            trade_id,counterparty,side,index,month,lots,unit,price,own_collateral,their_collateral
            ROW-1,trader-0,sell,C5,2035-03,5,tonne,24.55,30000,30000
            """);
    keelrow("blotter import " + row + " --publisher publisher --wait 1s --as trader-2");
    awaitOutput("blotter list --as trader-0", 0, " opened");
  }

  /** The ledger of 0.7.0 waits for the sleeper alone, and that of 0.8.0 for nobody. */
  @Override
  void whileItStarts() throws Exception {
    Site site = new Site(folder);
    if (site.genesis().edition().number() >= Census.OLDEST_SERVED) {
      return;
    }
    Home replica = home("ledger-0");
    var key = new Operator.Key(replica.endpoint(), Identity.read(replica.config().identity()));
    try (var operator = new Operator(List.of(key), site.genesis().network())) {
      await(
          "the other members",
          () ->
              operator
                  .ledger()
                  .census()
                  .thenApply(found -> found.away().names().equals(List.of("newcomer")))
                  .exceptionally(_ -> false)
                  .get());
      theOldRulesStayWhileTheSleeperMayBeUndefended(operator.ledger());
    }
    assertThat(keelrow("replica upgrade --leave-behind").done()).contains("edition 6");
  }

  private void theOldRulesStayWhileTheSleeperMayBeUndefended(LedgerClient ledger) throws Exception {
    int edition = ledger.census().get().inForce();
    long height = ledger.height().get();

    assertThat(keelrow("replica upgrade").failed(1))
        .contains("were not changed", "off (newcomer)", "could take their money", "--leave-behind");

    assertThat(ledger.census().get().inForce()).isEqualTo(edition).isLessThan(Census.OLDEST_SERVED);
    assertThat(ledger.height().get()).as("no window runs meanwhile").isEqualTo(height);
  }

  /** The oldest events, requests and contracts, and the audit trail, are in segments. */
  private void theHistoryIsAsItWas() throws IOException {
    List<List<String>> then = cells(Files.readString(folder.resolve("trader-0.csv")));
    assertThat(then).hasSizeGreaterThan(20);
    assertThat(cells(keelrow("statement --as trader-0").done())).containsAll(then);
    assertThat(keelrow("contract show SETTLED --as trader-0").done()).contains("+$30,000.00");
    assertThat(keelrow("token audit --since 36500d --as trader-0").done())
        .containsSubsequence("open", "settle", "transfer", "revoke", "hand_off");
    assertThat(keelrow("transfer trader-1 99 --request-id paid --as trader-0").failed(1))
        .contains("REQUEST_REUSED");
  }

  /** The settled contract's mandate still runs, and keepers defend only live records. */
  private void whatItPackedTooSoonIsLiveAgain() throws Exception {
    String shown = keelrow("contract show SETTLED --json --as trader-0").done();
    for (Records.Kind kind : List.of(Records.Kind.CONTRACT, Records.Kind.LEASE)) {
      await(
          "its " + kind + " to be put back",
          () ->
              LiveRecords.keysAt(home("traders-0")).stream()
                  .filter(key -> Records.kind(key) == kind)
                  .anyMatch(key -> shown.contains(HexFormat.of().formatHex(Records.id(key)))));
    }
  }

  private void policiesAndTokensHold() {
    assertThat(keelrow("policy --as hub-1").done())
        .contains("up to $30,000,000.00", "up to $150,000.00")
        .containsPattern("trader-3 .*20,000,000.00");
    assertThat(withToken("trading.token").done()).contains("$25.00");
    assertThat(withToken("revoked.token").failed(1)).contains("UNAUTHENTICATED");
  }

  /** The used bank reference is among the ledger's finished records, and the rest in its state. */
  private void theIssuersOrdersGoOn() {
    assertThat(keelrow("issuer issue trader-3 trader-0 50,000 WIRE-1 --as publisher").failed(1))
        .contains("ALREADY_DONE");
    assertThat(keelrow("issuer list --as trader-0").done()).containsPattern("25,000.00 +HOMEWARD");
    assertThat(keelrow("issuer issue trader-3 trader-2 7,000 WIRE-2 --as publisher").done())
        .contains("Carried out");
  }

  /** It has been away for many terms, so only its mandate has kept its lease with the hub. */
  private void theBackupBringsTheSleeperBack() throws Exception {
    Outcome.of(
            "restore %s --no-start --passphrase-file %s --dir %s"
                .formatted(
                    folder.resolve("newcomer.backup"), folder.resolve("passphrase"), elsewhere))
        .done();
    moveToFreePorts(elsewhere.resolve("newcomer/config.toml"));
    Files.move(elsewhere.resolve("newcomer"), folder.resolve("newcomer"));

    awaitOutput("lease list --as newcomer", 0, "active");
    assertThat(keelrow("contract settle ASLEEP --price 24.65 --wait 2m --as newcomer").done())
        .contains("+$3,000.00");
  }

  private void theStandbyTakesOver() throws Exception {
    await("a switchover", () -> keelrow("switchover hubs-0").exit() == 0);
  }

  private void contractsAndPotsPay() throws Exception {
    for (String contract : List.of("LIVE --as trader-0", "HANDED-OFF --as trader-0")) {
      assertThat(keelrow("contract settle --price 26.55 --wait 2m " + contract).done())
          .contains("+$60,000.00");
    }
    awaitOutput("contract list --phase ended --as trader-0", 0, "LIVE");
    awaitOutput("contract list --phase ended --as trader-0", 0, "HANDED-OFF");
  }

  private void theLedgerVerifiesFromItsGenesis() {
    Path export = elsewhere.resolve("ledger.export");
    keelrow("ledger export " + export).done();
    for (Path file : List.of(folder.resolve("ledger.export"), export)) {
      assertThat(keelrow("ledger verify " + file).done())
          .contains("genesis", "history that the node traders-0 saw");
    }
  }

  private static List<List<String>> cells(String csv) {
    return statement(csv).stream().map(NamedCsvRecord::getFields).toList();
  }

  private Outcome withToken(String file) {
    return Outcome.of(
        "contract show LIVE --node %s --token-file %s"
            .formatted(home("traders-0").api().uri(), folder.resolve(file)));
  }

  private Home home(String name) {
    return new Site(folder).home(name);
  }
}
