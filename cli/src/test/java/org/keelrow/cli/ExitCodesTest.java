package org.keelrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.keelrow.api.RequestIds;
import org.keelrow.cli.network.Background;
import org.keelrow.cli.text.Output;
import org.keelrow.net.PrivateFiles;

/** Exit code 0 means that all that was named happened once, and 1 that nothing did or will. */
class ExitCodesTest {
  private static final String OPEN =
      "contract open buy --with shipowner --index C5 --month 2099-03 --matures-in 30d --publisher publisher"
          + " --lots 30 --unit day --price 15,000 --collateral 10,000 --confirm --ref ";

  @TempDir static Path folder;

  @BeforeAll
  static void up() {
    keelrow("up --fast").done();
    as(
            "shipowner",
            "policy --trust charterer --trust-publishers publisher --trust-any-price true --trust-limit 5,000,000")
        .done();
  }

  @AfterAll
  static void down() {
    keelrow("down --delete").done();
  }

  @Test
  void aTradeNumberThatStartsAnotherContractsIdNamesNeither() {
    String first = open("first");
    String number = first.substring(0, 6);
    String second = open(number);

    assertThat(as("charterer", "contract settle " + number + " --price 15,000").failed(1))
        .contains("More than one contract");
    assertThat(as("charterer", "contract show " + first).done()).containsPattern("Phase +live");
    as("charterer", "contract settle " + second + " --price 15,000").done();
  }

  @Test
  void wordsThatCouldNotBeDecodedAreRefused() {
    assertThat(as("miller", "transfer london 5 --request-id S\uFFFDby").failed(2))
        .contains("UTF-8");
  }

  @Test
  void outputThatIsLostIsNotSuccess() throws IOException {
    assertThat(intoAFullDisk("contract list --json --as miller")).isEqualTo(1);
    assertThat(intoAFullDisk("token create --as miller")).isEqualTo(5);
    assertThat(intoAFullDisk("restart keeper-0")).isEqualTo(5);
  }

  @Test
  void aPrintedRepeatThatCannotReachItsRequestIsNoRefusal() {
    String mark = "contract mark unheard-of 15,000";
    as("charterer", mark).failed(1);
    assertThat(as("charterer", mark + " --request-id " + RequestIds.next()).failed(3))
        .contains("The first try may still happen");
  }

  @Test
  void aTokenThatEndsDuringTheWaitLeavesTheCommandPending() {
    Path token = folder.resolve("token");
    PrivateFiles.write(token, as("miller", "token create --role admin --label short").done());
    String line = OPEN.replace("shipowner", "tanker-pool") + "cut --wait 2m --token-file " + token;
    var waiting = CompletableFuture.supplyAsync(() -> as("miller", line));
    await("tanker-pool", "contract list --waiting", "cut");
    String row =
        as("miller", "token list")
            .done()
            .lines()
            .filter(each -> each.contains("short"))
            .findAny()
            .orElseThrow();
    as("miller", "token revoke " + row.split(" ")[0]).done();
    assertThat(waiting.join().failed(3)).contains("--request-id");
  }

  @Test
  void aChangeOfTrustNamesOnlyWhatItChanges() {
    as("london", "policy --trust miller --request-id one").done();
    as("london", "policy --trust dubai").done();
    for (int run = 0; run < 2; run++) {
      as("london", "policy --distrust miller --request-id two").done();
    }
    assertThat(as("london", "policy --trust miller --request-id one").done())
        .containsPattern("Approves unasked +dubai\\R");
  }

  @Test
  @ExpectedToFail("client-6: a request is built from the present state before its id is looked up")
  void aRejectionThatIsRunAgainUnderItsIdIsDone() {
    as("charterer", OPEN.replace("shipowner", "athens") + "no --wait 1ms").failed(3);
    await("athens", "contract list --waiting", "--ask");
    for (int run = 0; run < 2; run++) {
      as("athens", "contract reject no --request-id no").done();
    }
  }

  @Test
  @ExpectedToFail("client-8: each part of a long file is checked only when its turn comes")
  void aLongFileOfFixingsWithALateSlipPostsNothing() throws IOException {
    StringBuilder rows = new StringBuilder("index,date,value,unit\n");
    for (int day = 0; day <= 5001; day++) {
      rows.append(
          "LONG,"
              + LocalDate.ofEpochDay(10_000 + day)
              + (day == 5001 ? ",240,day\n" : ",24,day\n"));
    }
    Path file = Files.writeString(folder.resolve("long.csv"), rows);
    as("dubai", "fixings post --wait 2m " + file).failed(1);
    assertThat(as("dubai", "fixings list --index LONG").done()).contains("No values");
  }

  private static int intoAFullDisk(String line) throws IOException {
    OutputStream full = OutputStream.nullOutputStream();
    full.close();
    String[] words = (line + " --dir " + folder.resolve("network")).split(" ");
    return Keelrow.commandLine(words)
        .setOut(new Output(new PrintStream(full)))
        .setErr(new PrintWriter(Writer.nullWriter()))
        .execute(words);
  }

  /** Gives the start of the contract's id. */
  private static String open(String reference) {
    String id = as("charterer", OPEN + reference).done().split(" ")[2];
    await("shipowner", "contract list --phase live", id);
    return id;
  }

  private static void await(String party, String line, String wanted) {
    Background.await(
        () -> as(party, line).out().contains(wanted),
        Duration.ofMinutes(2),
        "'" + line + "' never showed " + wanted);
  }

  private static Outcome as(String party, String line) {
    return keelrow(line + " --as " + party);
  }

  private static Outcome keelrow(String line) {
    return Outcome.of(line + " --dir " + folder.resolve("network"));
  }
}
