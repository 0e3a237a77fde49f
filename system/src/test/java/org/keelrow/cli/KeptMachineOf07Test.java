package org.keelrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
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

/** Folders of 0.7.0 and 0.8.0, with the stored formats that were new in those releases. */
class KeptMachineOf07Test extends KeptStepsTestBase {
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
        .contains(
            "were not changed", "serve yet (newcomer)", "could take their money", "--leave-behind");

    assertThat(ledger.census().get().inForce()).isEqualTo(edition).isLessThan(Census.OLDEST_SERVED);
    assertThat(ledger.height().get()).as("no window runs meanwhile").isEqualTo(height);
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
}
