package org.keelrow.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import de.siegmar.fastcsv.reader.NamedCsvRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.deploy.Folders;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.NodeRecovery;
import org.keelrow.deploy.Site;
import org.keelrow.formats.Kept;
import org.keelrow.net.PlainFiles;

/** Folders of 0.4.0 to 0.6.0, which must first be converted. */
class KeptMachineTest extends KeptMachineTestBase {
  private static final String NEW_TRADE =
      "contract open buy --with shipowner --index C5 --month "
          + YearMonth.now(ZoneOffset.UTC).plusMonths(2)
          + " --publisher publisher --lots 1 --unit tonne --price 24.55 --collateral 1,000 --as charterer";

  /** To hear how the open ends that waited when the machine stopped. */
  private static final String PENDING_OPEN =
      "contract open buy --index C5 --month 2026-03 --matures-in 3650d --publisher publisher"
          + " --lots 30 --unit tonne --price 24.55 --collateral 100,000 --with tanker-pool"
          + " --ref ASKED --as miller --cut-off 157680009";

  @Test
  void allThatRelease04StoredIsThereAndTradingGoesOn() throws Exception {
    start("0.4.0");
    awaitStatus(0, "[old_edition]");

    theBooksAreAsTheyWere(11, "account", "change", "balance");
    policiesAndTokensHold("$100,000.00");
    contractsGoOn("--request-id t1799245701013-aecf4a04-4f10-4457-9ef2-71eab39420f9");
    newForwardsWaitForTheNewRules();
    anyThreeKeepersHaveEveryRecord("HANDED-OFF");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.5.0", "0.6.0"})
  void allThatALaterReleaseStoredIsThereAndTradingGoesOn(String release) throws Exception {
    start(release);
    awaitStatus(0, "edition 6");

    assertThat(keelrow("money --as miller").done()).contains("49 handed-off leases are not judged");
    String settle = "contract settle CROWD-1 --price 24.65 --request-id crowd --as miller";
    keelrow(settle + " --wait 1s");
    theBooksAreAsTheyWere(12);
    policiesAndTokensHold("$900,000.00");
    tokensExpireAndLeaveATrail();
    assertThat(keelrow("hub offer --rate 9% --as athens").done()).contains("$20,000,000.00");
    contractsGoOn("--via london,dubai,singapore --expires-in 1d --request-id asked");
    assertThat(keelrow("contract mark STRIP 25 --month 2030-02 --as shipowner").done())
        .contains("$25.00");
    aKeptRowOpensOnlyAtAPriceFromBeforeTheRiseOrWithConsent();
    keelrow(NEW_TRADE).done();

    assertThat(keelrow(settle + " --wait 2m").done()).contains("+$100.00");
    awaitOutput("contract list --phase ended --as miller", 0, "CROWD-1 ");
    anyThreeKeepersHaveEveryRecord("STRIP", "CROWD-49");
  }

  @Test
  void anIdentityIsNotReplacedWhileItIsTheOnlyKeyToTheRecords() throws Exception {
    Kept.unpack("/machine-0.5.0.zip", folder);
    Path identity = folder.resolve("hubs/identity.pem");
    String before = Files.readString(identity);

    assertThat(keelrow("keys new-identity hubs").failed(1)).contains("keelrow upgrade");
    assertThat(identity).hasContent(before);
  }

  @Test
  void aNewIdentityMovesTheRecordsToAKeyThatTheUpgradesBackupHas() throws Exception {
    Kept.unpack("/machine-0.6.0.zip", folder);
    moveToFreePorts();
    keelrow("keys decrypt west-desks --passphrase-file " + folder.resolve("passphrase")).done();
    keelrow("upgrade").done();
    Home node = new Site(folder).home("east-desks");
    String backup = Files.readString(node.keysFile());
    keelrow("up").done();
    keelrow("contract mark LIVE 25.10 --as shipowner").done();

    String steps = keelrow("keys new-identity east-desks").done();
    String serve = steps.replaceFirst("(?s).*keelrow (keeper serve [^\n]*).*", "$1");
    keelrow(serve).done();
    for (int start = 0; start < 2; start++) {
      takeAway(node);
      Folders.delete(node.data());
      bringBack(node);
      awaitOutput("contract show LIVE --as shipowner", 0, "$25.10");
    }

    assertThat(node.keysFile()).hasContent(backup);
    assertThat(new NodeRecovery(node, List.of()).survey().reachable().isRekeyed()).isTrue();
    String withoutSecondKey = serve.replaceFirst("/\\w+ ", " ");
    assertThat(keelrow(withoutSecondKey).failed(1)).contains("has moved to a key");
  }

  /** Its files are put back to what an interruption after each of its writes would leave. */
  @Test
  void anUpgradeThatIsInterruptedOrRepeatedEndsTheSame() throws Exception {
    Kept.unpack("/machine-0.6.0.zip", folder);
    moveToFreePorts();
    keelrow("keys decrypt west-desks --passphrase-file " + folder.resolve("passphrase")).done();
    Site site = new Site(folder);
    Map<Path, String> configs = new HashMap<>();
    site.homes()
        .forEach(home -> configs.put(home.configFile(), PlainFiles.read(home.configFile())));
    Home node = site.home("east-desks");
    Home fourth = site.home("keeper-3");
    assertThat(keelrow("upgrade").done()).contains("Back it up", "fourth keeper of hubs");
    String keys = Files.readString(node.keysFile());
    assertThat(keelrow("upgrade").done()).hasLineCount(1);

    List<Path> lastWrittenFirst =
        List.of(
            fourth.configFile(), fourth.resourcesFile(), fourth.identityFile(), node.logIdFile());
    for (int unwritten = 0; unwritten <= lastWrittenFirst.size(); unwritten++) {
      configs.forEach((file, text) -> PlainFiles.write(file, text.getBytes(UTF_8)));
      Folders.delete(fourth.data());
      lastWrittenFirst.subList(0, unwritten).forEach(PlainFiles::deleteTree);
      keelrow("upgrade").done();

      assertThat(site.homes()).hasSize(configs.size() + 1);
      assertThat(node.keysFile()).hasContent(keys);
      assertThat(node.config().keepers()).hasSize(4).endsWith(fourth.endpoint());
      assertThat(fourth.config().serves()).hasSize(3).contains(node.asServed());
    }
    Folders.delete(node.data());
    up();
    assertThat(keelrow("contract show LIVE --as shipowner").done()).contains("$25.00");
    assertThat(keelrow("upgrade").failed(1)).contains("is running");
  }

  /** With no columns named, every cell of each row must be the same. */
  private void theBooksAreAsTheyWere(int rows, String... columns) throws IOException {
    List<NamedCsvRecord> then = statement(Files.readString(folder.resolve("charterer.csv")));
    List<NamedCsvRecord> now = statement(keelrow("statement --as charterer").done());
    assertThat(then).hasSize(rows);
    for (NamedCsvRecord row : then) {
      List<String> compared = new ArrayList<>(row.getHeader().subList(0, 2));
      compared.addAll(columns.length == 0 ? row.getHeader() : List.of(columns));
      assertThat(now)
          .map(same -> compared.stream().map(same::getField).toList())
          .contains(compared.stream().map(row::getField).toList());
    }
    assertThat(keelrow("contract show SETTLED --as charterer").done()).contains("+$30,000.00");
    assertThat(keelrow("blotter list --as charterer").done()).containsPattern("FFA-1002 .* opened");
  }

  private void policiesAndTokensHold(String trustLimit) {
    assertThat(keelrow("policy --as dubai").done())
        .contains("up to $30,000,000.00", "up to $10,000,000.00");
    assertThat(keelrow("policy --as shipowner").done()).contains("charterer", trustLimit);
    assertThat(keelrow("parties --as miller").done()).containsPattern("dubai .*7.25%");
    assertThat(withToken("trading.token", "contract show LIVE").done()).contains("$25.00");
    assertThat(withToken("revoked.token", "contract show LIVE").failed(1))
        .contains("UNAUTHENTICATED");
  }

  private void tokensExpireAndLeaveATrail() {
    assertThat(withToken("expired.token", "contract show LIVE").failed(1)).contains("expired");
    assertThat(keelrow("token list --as charterer").done()).containsPattern("2037-01.*for years");
    assertThat(keelrow("token audit --as charterer --since 36500d").done())
        .containsSubsequence("open", "settle", "revoke", "hand_off");
  }

  private void contractsGoOn(String howItWasAsked) throws Exception {
    withToken("trading.token", "contract mark LIVE 25.10").done();
    keelrow("contract mark HANDED-OFF 25.20 --as shipowner").done();
    approveTheAskAt("tanker-pool", "ASKED");
    String open = PENDING_OPEN + " " + howItWasAsked;
    assertThat(keelrow(open).done()).contains("Opened");
    assertThat(keelrow(open.replace("--lots 30", "--lots 31")).failed(1))
        .contains("REQUEST_REUSED");

    String settle = "contract settle LIVE --price 26.55 --request-id s --as shipowner";
    keelrow(settle + " --wait 1s").failed(3);
    approveTheAskAt("charterer", "LIVE");
    assertThat(keelrow(settle).done()).contains("-$60,000.00");
    theLedgerVerifiesFromItsUpgradeOn();
  }

  private void theLedgerVerifiesFromItsUpgradeOn() {
    Path export = folder.resolve("ledger.export");
    keelrow("ledger export " + export).done();
    assertThat(keelrow("ledger verify " + export).done())
        .contains("a state that its signers kept", "history that the node west-desks saw");
  }

  private void newForwardsWaitForTheNewRules() throws Exception {
    assertThat(keelrow(NEW_TRADE).failed(1)).contains("until its operator upgrades it");
    awaitOutput("blotter list --as charterer", 0, "until its operator upgrades it");
    assertThat(keelrow("blotter list --as charterer").done())
        .containsPattern("FFA-1004 .* retrying");
    importThePoolsRow();

    assertThat(keelrow("replica upgrade").done()).contains("edition 6 with forward.2");
    // Until its node has seen a later block, the publisher would post values with no unit.
    keelrow("transfer london 1 --as publisher").done();
    Path values =
        Files.writeString(
            folder.resolve("values.csv"),
            "index,date,value,unit\nC5,2026-03-02,24.55,tonne\nPANAMAX-DEMO,2026-03-02,13500,day\n");
    keelrow("fixings post " + values + " --as publisher").done();
    awaitOutput("fixings list --index C5 --as shipowner", 0, "tonne");
    keelrow("policy --trust-publishers publisher --trust-limit 1,000,000 --as shipowner").done();
    keelrow(NEW_TRADE).done();
    awaitOutput("blotter list --as tanker-pool", 0, " opened");
  }

  private void anyThreeKeepersHaveEveryRecord(String... references) throws Exception {
    String contracts = "contract list --limit 0 --as shipowner";
    String before = keelrow(contracts).done();
    Site site = new Site(folder);
    Home node = site.home("east-desks");
    await("four keepers in step", () -> !keelrow("status").out().contains("[keeper"));
    takeAway(site.home("keeper-0"), node);
    Folders.delete(node.data());
    bringBack(node);
    awaitStatus(0, "[keeper_away]");
    assertThat(keelrow(contracts).done()).hasSameSizeAs(before).contains(references);
  }

  /** The row has no price. It took one if its next offer came before the rise, and else waits. */
  private void aKeptRowOpensOnlyAtAPriceFromBeforeTheRiseOrWithConsent() throws Exception {
    importThePoolsRow();
    String list = "blotter list --as charterer";
    Pattern waitsOrOpened = Pattern.compile("FFA-1004 .*(with --accept-rate| 23.75% +opened)");
    await("the row", () -> waitsOrOpened.matcher(keelrow(list).out()).find());
    if (keelrow(list).done().contains("with --accept-rate")) {
      importRow("tanker-pool,buy", "--accept-rate 25% --as charterer");
    }
    awaitOutput("blotter list --as tanker-pool", 0, " opened");
  }

  private void importThePoolsRow() throws IOException {
    importRow("charterer,sell", "--as tanker-pool");
  }

  private void importRow(String counterpartyAndSide, String options) throws IOException {
    Path row =
        Files.writeString(
            folder.resolve("row.csv"),
            """
            trade_id,counterparty,side,index,month,lots,unit,price,own_collateral,their_collateral,publisher
            FFA-1004,%s,PANAMAX-DEMO,2035-05,15,day,13500.00,40000.00,40000.00,publisher
            """
                .formatted(counterpartyAndSide));
    assertThat(keelrow("blotter import %s --wait 1s %s".formatted(row, options)).out())
        .contains("0 bad");
  }

  private void approveTheAskAt(String party, String reference) throws Exception {
    String waiting = "contract list --waiting --as " + party;
    awaitOutput(waiting, 0, reference);
    String listed = keelrow(waiting).done();
    var ask = Pattern.compile("--ask=-?\\d+").matcher(listed);
    assertThat(ask.find(listed.indexOf(reference))).isTrue();
    // The month of a kept ask has ended since it was made.
    keelrow("contract approve %s %s --confirm --as %s".formatted(reference, ask.group(), party))
        .done();
  }

  private Outcome withToken(String file, String line) {
    Home node = new Site(folder).home("west-desks");
    return Outcome.of(
        "%s --node %s --token-file %s".formatted(line, node.api().uri(), folder.resolve(file)));
  }
}
