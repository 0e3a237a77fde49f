package org.keelrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import de.siegmar.fastcsv.reader.NamedCsvRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Site;

/** What the folders of 0.7.0 and later have in common, and how each part goes on. */
abstract class KeptStepsTestBase extends KeptMachineTestBase {
  @TempDir Path elsewhere;

  /** The oldest events, requests and contracts, and the audit trail, are in segments. */
  void theHistoryIsAsItWas() throws IOException {
    List<List<String>> then = cells(Files.readString(folder.resolve("trader-0.csv")));
    assertThat(then).hasSizeGreaterThan(20);
    assertThat(cells(keelrow("statement --as trader-0").done())).containsAll(then);
    assertThat(keelrow("contract show SETTLED --as trader-0").done()).contains("+$30,000.00");
    assertThat(keelrow("token audit --since 36500d --as trader-0").done())
        .containsSubsequence("open", "settle", "transfer", "revoke", "hand_off");
    assertThat(keelrow("transfer trader-1 99 --request-id paid --as trader-0").failed(1))
        .contains("REQUEST_REUSED");
  }

  void theWaitingRowOpens() throws Exception {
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

  void policiesAndTokensHold() {
    assertThat(keelrow("policy --as hub-1").done())
        .contains("up to $30,000,000.00", "up to $150,000.00")
        .containsPattern("trader-3 .*20,000,000.00");
    assertThat(withToken("trading.token").done()).contains(markOf(2500));
    assertThat(withToken("revoked.token").failed(1)).contains("UNAUTHENTICATED");
  }

  /** The used bank reference is among the ledger's finished records, and the rest in its state. */
  void theIssuersOrdersGoOn() {
    assertThat(keelrow("issuer issue trader-3 trader-0 50,000 WIRE-1 --as publisher").failed(1))
        .contains("ALREADY_DONE");
    assertThat(keelrow("issuer list --as trader-0").done()).containsPattern("25,000.00 +HOMEWARD");
    assertThat(keelrow("issuer issue trader-3 trader-2 7,000 WIRE-2 --as publisher").done())
        .contains("Carried out");
  }

  /** It has been away for many terms, so only its mandate has kept its lease with the hub. */
  void theBackupBringsTheSleeperBack() throws Exception {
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

  void theStandbyTakesOver() throws Exception {
    await("a switchover", () -> keelrow("switchover hubs-0").exit() == 0);
  }

  void contractsAndPotsPay() throws Exception {
    for (String contract : List.of("LIVE --as trader-0", "HANDED-OFF --as trader-0")) {
      assertThat(keelrow("contract settle --price 26.55 --wait 2m " + contract).done())
          .contains("+$60,000.00");
    }
    awaitOutput("contract list --phase ended --as trader-0", 0, "LIVE");
    awaitOutput("contract list --phase ended --as trader-0", 0, "HANDED-OFF");
  }

  void theLedgerVerifiesFromItsGenesis() {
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
        "contract show LIVE --json --node %s --token-file %s"
            .formatted(home("traders-0").api().uri(), folder.resolve(file)));
  }

  /** In JSON, since the text gives a forward's worth in place of its mark once there are curves. */
  static String markOf(int centsATonne) {
    return "\"mark\":\"%d\"".formatted(centsATonne * 1000);
  }

  Home home(String name) {
    return new Site(folder).home(name);
  }
}
