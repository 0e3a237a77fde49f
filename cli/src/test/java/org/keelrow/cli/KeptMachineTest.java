package org.keelrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Site;
import org.keelrow.formats.Kept;

/**
 * Today's processes on a whole machine's folder that {@code kept/write-machine} had 0.4.0 write.
 */
class KeptMachineTest extends OnAMachineTestBase {
  private static final String NEW_TRADE =
      "contract open buy --with shipowner --index C5 --month 2026-03 --matures-in 300d --publisher"
          + " publisher --lots 1 --unit tonne --price 24.55 --collateral 1,000 --as charterer";

  /** As 0.4.0 printed it, to hear how the open ends. */
  private static final String PENDING_OPEN =
      "contract open buy --index C5 --month 2026-03 --matures-in 3650d --publisher publisher"
          + " --lots 30 --unit tonne --price 24.55 --collateral 100,000 --with tanker-pool"
          + " --ref ASKED --as miller --cut-off 157680009"
          + " --request-id t1799245701013-aecf4a04-4f10-4457-9ef2-71eab39420f9";

  @Test
  void allThatItStoredIsThereAndTradingGoesOn() throws Exception {
    Kept.unpack("/machine-0.4.0.zip", folder);
    moveToFreePorts();
    keelrow("up").done();
    awaitStatus(0, "[old_edition]");

    theBooksAreAsTheyWere();
    policiesAndTokensHold();
    contractsGoOn();
    newForwardsWaitForTheNewRules();
  }

  private void theBooksAreAsTheyWere() throws IOException {
    List<String> then = Files.readAllLines(folder.resolve("charterer.csv"));
    List<String> now = keelrow("statement --as charterer").done().lines().toList();
    List<String> moved = then.stream().filter(row -> row.matches("\\d+,\\d+,.*")).toList();
    assertThat(moved).hasSize(11);
    for (String row : moved) {
      List<String> cells = List.of(row.split(",", -1));
      assertThat(now)
          .filteredOn(line -> line.startsWith(cells.get(0) + "," + cells.get(1) + ","))
          .as("the account, change and balance of " + row)
          .anyMatch(
              line ->
                  List.of(line.split(",", -1))
                      .containsAll(List.of(cells.get(3), cells.get(7), cells.get(9))));
    }
    assertThat(keelrow("contract show SETTLED --as charterer").done()).contains("+$30,000.00");
    assertThat(keelrow("blotter list --as charterer").done()).containsPattern("FFA-1002 .* opened");
  }

  private void policiesAndTokensHold() {
    assertThat(keelrow("policy --as dubai").done())
        .contains("up to $30,000,000.00", "up to $10,000,000.00");
    assertThat(keelrow("policy --as shipowner").done()).contains("charterer", "$100,000.00");
    assertThat(keelrow("parties --as miller").done()).containsPattern("dubai .*7.25%");
    assertThat(withToken("trading.token", "contract show LIVE").done()).contains("$25.00");
    assertThat(withToken("revoked.token", "contract show LIVE").failed(1))
        .contains("UNAUTHENTICATED");
  }

  private void contractsGoOn() throws Exception {
    withToken("trading.token", "contract mark LIVE 25.10").done();
    keelrow("contract mark HANDED-OFF 25.20 --as shipowner").done();
    approveTheAskAt("tanker-pool", "ASKED");
    assertThat(keelrow(PENDING_OPEN).done()).contains("Opened");
    assertThat(keelrow(PENDING_OPEN.replace("--lots 30", "--lots 31")).failed(1))
        .contains("REQUEST_REUSED");

    String settle = "contract settle LIVE --price 26.55 --request-id s --as shipowner";
    keelrow(settle + " --wait 1s").failed(3);
    approveTheAskAt("charterer", "LIVE");
    assertThat(keelrow(settle).done()).contains("-$60,000.00");
  }

  private void newForwardsWaitForTheNewRules() throws Exception {
    assertThat(keelrow(NEW_TRADE).failed(1)).contains("until its operator upgrades it");
    awaitOutput("blotter list --as charterer", 0, "until its operator upgrades it");
    assertThat(keelrow("blotter list --as charterer").done())
        .containsPattern("FFA-1004 .* retrying");
    Path row =
        Files.writeString(
            folder.resolve("pool.csv"),
            """
            trade_id,counterparty,side,index,month,lots,unit,price,own_collateral,their_collateral,publisher
            FFA-1004,charterer,sell,PANAMAX-DEMO,2035-05,15,day,13500.00,40000.00,40000.00,publisher
            """);
    keelrow("blotter import " + row + " --as tanker-pool --wait 1s");

    assertThat(keelrow("replica upgrade").done()).contains("edition 2 with forward.2");
    Path values =
        Files.writeString(
            folder.resolve("values.csv"),
            "index,date,value,unit\nC5,2026-03-02,24.55,tonne\nPANAMAX-DEMO,2026-03-02,13500,day\n");
    keelrow("fixings post " + values + " --as publisher").done();
    keelrow("policy --trust-publishers publisher --trust-limit 1,000,000 --as shipowner").done();
    keelrow(NEW_TRADE).done();
    awaitOutput("blotter list --as tanker-pool", 0, " opened");
  }

  private void approveTheAskAt(String party, String reference) throws Exception {
    String waiting = "contract list --waiting --as " + party;
    awaitOutput(waiting, 0, reference);
    String listed = keelrow(waiting).done();
    var ask = Pattern.compile("--ask=-?\\d+").matcher(listed);
    assertThat(ask.find(listed.indexOf(reference))).isTrue();
    keelrow("contract approve %s %s --as %s".formatted(reference, ask.group(), party)).done();
  }

  private Outcome withToken(String file, String line) {
    Home node = new Site(folder).home("west-desks");
    return Outcome.of(
        "%s --node %s --token-file %s".formatted(line, node.api().uri(), folder.resolve(file)));
  }

  /** Only the configs change, as when a machine moves. Nodes publish their new addresses. */
  private void moveToFreePorts() throws IOException {
    Map<String, String> moved = new HashMap<>();
    for (Home home : new Site(folder).homes()) {
      Files.writeString(
          home.configFile(),
          Pattern.compile("127\\.0\\.0\\.1:\\d+")
              .matcher(Files.readString(home.configFile()))
              .replaceAll(old -> moved.computeIfAbsent(old.group(), _ -> ports.next().toString())));
    }
  }
}
