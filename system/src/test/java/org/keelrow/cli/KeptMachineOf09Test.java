package org.keelrow.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.keelrow.deploy.Folders;
import org.keelrow.formats.Kept;
import org.keelrow.formats.LastRelease;
import org.keelrow.net.EncryptedText;
import org.keelrow.net.PrivateFiles;
import org.keelrow.protocol.store.Records;

/**
 * The folder of 0.9.0. It was stopped with a delta pending, a payment waiting for its second
 * approval, and a curve that was about to call for a margin step.
 */
class KeptMachineOf09Test extends KeptStepsTestBase {
  private static final String MARK =
      "contract mark PROPOSED 25.05 --confirm --request-id marked --wait 2m --as trader-0";

  @Test
  void allThatItStoredGoesOnUnderTheNewRules() throws Exception {
    Kept.unpack("/machine-0.9.0.zip", folder);
    assertThat(LiveRecords.keysAt(home("traders-0")))
        .map(Records::kind)
        .contains(Records.Kind.DELTAS);
    moveToFreePorts();
    up();

    theHistoryIsAsItWas();
    policiesAndTokensHold();
    theIssuersOrdersGoOn();
    theBackupBringsTheSleeperBack();
    assertThat(keelrow("replica upgrade").done()).contains("edition 6");
    whatWasUnderWayEnds();
    theTreasuryPaysOnce();
    theWaitingRowOpens();
    theStandbyTakesOver();
    contractsAndPotsPay();
    theLedgerVerifiesFromItsGenesis();
  }

  @Test
  void itTakesBackAllThatThisReleaseWroteBeforeItWasFinalised() throws Exception {
    Path last = LastRelease.folder();
    start("0.9.0");
    whatWasUnderWayEnds();
    theTreasuryPaysOnce();
    theWaitingRowOpens();
    theStandbyTakesOver();
    Path token = elsewhere.resolve("new.token");
    PrivateFiles.write(token, keelrow("token create --role trading --as trader-0").done());
    String mark = "contract mark LIVE 25.20 --confirm --as trader-0 --token-file " + token;
    keelrow(mark).done();
    String pay = "transfer trader-2 300 --request-id across";
    String proposal = proposalOf(() -> by("ann", pay + " --wait 2s"));
    Path backup = elsewhere.resolve("traders.backup");
    String passphrase = " --passphrase-file " + passphrase();
    keelrow("backup " + backup + " --node traders-0" + passphrase).done();
    keelrow("down").done();

    // One node has only what its keepers hold, and the other its own disks.
    Folders.delete(home("traders-0").data());
    run(last, "up --dir " + folder);
    assertThat(run(last, "status --dir " + folder)).contains("0.9.0", "edition 5");
    theHistoryIsAsItWas();
    assertThat(run(last, "portfolio show BOOK --as trader-0 --dir " + folder))
        .containsPattern("Paid so far +\\+\\$90,000.00");
    keelrow(mark.replace("25.20", "25.30")).done();
    by("ben", "proposal approve " + proposal).done();
    by("ann", pay).done();
    assertThat(run(last, treasuryPays("vault", "AGAIN"))).contains("already paid");
    run(last, "restore %s --no-start --dir %s/restored%s".formatted(backup, elsewhere, passphrase));
    keelrow("down").done();

    up();
    assertThat(keelrow("replica upgrade --leave-behind").done()).contains("edition 6");
    by("ann", pay).done();
    assertThat(paymentsFromTheFirm()).containsExactly("900.00", "200.00", "300.00");
    assertThat(keelrow("contract show LIVE --json --as trader-1").done()).contains(markOf(2530));
    contractsAndPotsPay();
    theLedgerVerifiesFromItsGenesis();
  }

  private void whatWasUnderWayEnds() throws Exception {
    keelrow(MARK).done();
    assertThat(keelrow("contract show PROPOSED --json --as hub-0").done()).contains(markOf(2505));
    awaitOutput("contract list --phase ended --as trader-0", 0, "NOTICED");
    await(
        "the margin",
        () ->
            Pattern.compile("Paid so far +\\+\\$90,000.00")
                .matcher(keelrow("portfolio show BOOK --as trader-0").out())
                .find());

    // The day's amount is still used up.
    String pay = "transfer trader-2 200 --request-id proposed";
    by("ben", "proposal approve " + proposalOf(() -> by("ann", pay + " --wait 2s"))).done();
    by("ann", pay).done();
    by("ann", "transfer trader-2 900 --request-id counted").done();
    assertThat(paymentsFromTheFirm()).containsExactly("900.00", "200.00");
    assertThat(keelrow("policy --as trader-4").done()).contains("to vault");
  }

  private List<String> paymentsFromTheFirm() {
    return statement(keelrow("statement --as trader-2").done()).stream()
        .filter(row -> row.getField("counterparty").equals("trader-4"))
        .map(row -> row.getField("change"))
        .toList();
  }

  private void theTreasuryPaysOnce() {
    keelrow("invite " + elsewhere.resolve("invitation")).done();
    for (String file : List.of("vault", "copy-of-vault")) {
      assertThat(Outcome.of(treasuryPays(file, "PAID")).done()).contains("already paid");
    }
    assertThat(Outcome.of(treasuryPays("vault", "AGAIN")).done()).startsWith("Paid $1,000.00");
  }

  private String treasuryPays(String file, String reference) {
    Path office = folder.resolve("office");
    String custodian = " --custodian %s.key --custodian-passphrase-file " + passphrase();
    return "treasury pay %s --invitation %s trader-2 1,000 --reference %s --dir %s"
            .formatted(office.resolve(file), elsewhere.resolve("invitation"), reference, office)
        + custodian.formatted(office.resolve("ann"))
        + custodian.formatted(office.resolve("ben"));
  }

  private Outcome by(String holder, String line) {
    return keelrow(line + " --as trader-4 --token-file " + folder.resolve(holder + ".token"));
  }

  private Path passphrase() {
    return folder.resolve("passphrase");
  }

  private String run(Path release, String line) throws IOException, InterruptedException {
    List<String> words = new ArrayList<>(List.of("" + release.resolve("keelrow")));
    words.addAll(List.of(line.split(" ")));
    Path output = Files.createTempFile(elsewhere, "", ".txt");
    var command = new ProcessBuilder(words).redirectErrorStream(true);
    command.environment().put(EncryptedText.PASSPHRASE_VARIABLE, "" + passphrase());
    command.environment().put("KEELROW_CACHE", "off");
    int exit = command.redirectOutput(output.toFile()).start().waitFor();
    String said = Files.readString(output, UTF_8);
    assertThat(exit).as("%s: %s", line, said).isZero();
    return said;
  }
}
