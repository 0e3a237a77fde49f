package org.keelrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.JsonFormat;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.api.RequestIds;
import org.keelrow.api.v1.Contract;
import org.keelrow.cli.network.Background;
import org.keelrow.cli.text.Output;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Site;
import org.keelrow.net.PlainFiles;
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
            "policy --trust charterer --trust-publishers publisher,singapore --trust-any-price true --trust-limit 5,000,000")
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
  void aRepeatHasItsFirstOutcomeThoughTheIndexHasMoved() throws IOException {
    Path marks = Files.writeString(folder.resolve("moved.csv"), "contract,price\nmoved,16100\n");
    List<String> commands =
        List.of(
            "contract open buy --with shipowner --index MOVED --month 2099-03 --matures-in 30d"
                + " --publisher singapore --lots 1 --unit day --price 16,000 --collateral 10,000"
                + " --ref moved --request-id moved-open",
            "contract mark moved 16,200 --request-id moved-mark",
            "bulk mark " + marks + " --request-id moved-marks");
    for (String value : List.of("2020-01-06,15000", "2020-01-07,13000")) {
      Path file = folder.resolve("values.csv");
      Files.writeString(file, "index,date,value,unit\nMOVED," + value + ",day\n");
      as("singapore", "fixings post " + file).done();
      await("charterer", "fixings list --index MOVED", value.split(",")[0]);
      commands.forEach(command -> as("charterer", command).done());
    }
    assertThat(as("charterer", "contract mark moved 16,200 --request-id moved-anew").failed(1))
        .contains("looks like a slip");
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
  void aRejectionThatIsRunAgainUnderItsIdIsDone() {
    as("charterer", OPEN.replace("shipowner", "athens") + "no --wait 1ms").failed(3);
    await("athens", "contract list --waiting", "--ask");
    for (int run = 0; run < 2; run++) {
      as("athens", "contract reject no --request-id no").done();
    }
  }

  @Test
  void anImportThatSkipsABadRowIsOnlyPartlyDone() throws IOException {
    String bad =
        "trade_id,counterparty,side,index,month,lots,unit,price,own_collateral,their_collateral\n"
            + "SKIP-1,nobody,sell,C5,2099-03,30,day,15000,900,900\n";
    Path file = Files.writeString(folder.resolve("skipped.csv"), bad);
    String command =
        "blotter import --skip-bad-rows --publisher publisher --confirm SKIP-2 --wait 0s " + file;
    as("charterer", command).failed(1);
    Files.writeString(file, bad + "SKIP-2,miller,sell,C5,2099-03,30,day,15000,900,900\n");
    assertThat(as("charterer", command).failed(5)).contains("Skipped: 1 bad row");
  }

  @Test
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

  @Test
  void aLongFileThatTheAccountCannotPayForPostsNothing() throws IOException {
    // Each value costs ten cents, so $1,100 pays for two parts and for either check alone.
    long spare = 10_000_000 - 1_100;
    as("publisher", "transfer london " + spare).done();
    StringBuilder rows = new StringBuilder("index,date,value,unit\n");
    for (int row = 0; row < 12_000; row++) {
      rows.append("DEAR" + row % 2 + "," + LocalDate.ofEpochDay(row / 2) + ",24,day\n");
    }
    Path file = Files.writeString(folder.resolve("dear.csv"), rows);
    assertThat(as("publisher", "fixings post --wait 2m " + file).failed(1))
        .contains("INSUFFICIENT_FUNDS");
    assertThat(as("publisher", "fixings list --index DEAR0").done()).contains("No values");
  }

  @Test
  void eachStepOfAContractIsDoneAgainUnderItsIdWhateverHasChanged() {
    List<String> steps =
        List.of(
            OPEN + "again",
            "contract mark again 15,100",
            "contract top-up again --to 9,000",
            "contract unwind again --lots 10 --price 15,010",
            "contract settle again --price 15,020");
    Runnable all =
        () -> {
          for (int step = 0; step < steps.size(); step++) {
            as("charterer", steps.get(step) + " --request-id again-" + step).done();
          }
        };
    all.run();
    String second = open("again");
    all.run();
    assertThat(as("charterer", "contract show " + second).done()).containsPattern("Phase +live");
    assertThat(
            as("charterer", "contract settle again --price 15,030 --request-id again-4").failed(1))
        .contains("REQUEST_REUSED");
  }

  @Test
  void aContractShowsThatItStaysSoThatAReRouteCanPassThatOn() {
    String id = open("stays --stay");
    assertThat(as("charterer", "contract show --json " + id).done())
        .containsPattern("\"stay\": ?true");
  }

  @Test
  void aBulkSettlementsRepeatKeepsItsContractAndItsGain() throws IOException {
    String id = open("bulk");
    Path file = Files.writeString(folder.resolve("bulk.csv"), "contract,price\nbulk,9000000\n");
    String settle = "bulk settle " + file + " --confirm --request-id bulk";
    // The collateral caps this gain, so a top-up changes it as a matured month would.
    as("shipowner", "policy --distrust charterer").done();
    try {
      as("charterer", settle + " --wait 1s").failed(3);
      await("shipowner", "contract list --waiting", "settle, with your gain");
    } finally {
      as("shipowner", "policy --trust charterer").done();
    }
    as("charterer", "contract withdraw " + id).done();
    String first = as("charterer", settle).failed(1);
    as("charterer", "contract top-up " + id + " --to 9,000 --theirs-to 9,000").done();
    as("charterer", "contract settle " + id + " --price 15,000").done();
    open("bulk");
    assertThat(as("charterer", settle).failed(1)).isEqualTo(first);
  }

  @Test
  void aChannelsNameMeansWhatItFirstMeant() {
    String deposit = "channel deposit athens 5 --request-id into";
    String open = "channel open athens 100";
    as("tanker-pool", open).done();
    as("tanker-pool", deposit).done();
    as("tanker-pool", "channel close athens").done();
    Background.await(
        () -> as("tanker-pool", open).exit() == 0, Duration.ofMinutes(2), "it never opened again");
    as("tanker-pool", deposit).done();
    assertThat(as("tanker-pool", "channel show athens").done()).doesNotContain("$105");
  }

  @Test
  void anIdOfOnesOwnIsRefusedOnlyIfTheNodeKnowsThatItIsUnused() {
    for (int run = 0; run < 2; run++) {
      as("charterer", "contract mark unheard-of 15,000 --request-id unused").failed(1);
    }
    Path token = folder.resolve("ended");
    PrivateFiles.write(token, "ended");
    as("miller", "transfer london 5 --request-id paid").done();
    as("miller", "transfer london 5 --request-id paid --token-file " + token).failed(3);
  }

  @Test
  void aRepeatUnderAnotherTokenIsNoRefusal() throws IOException {
    String first = " --token-file " + token("first", "charterer", "trading");
    String second = " --token-file " + token("second", "charterer", "trading");
    open("twice");
    Path file = Files.writeString(folder.resolve("twice.csv"), "contract,price\ntwice,15000\n");
    String bulk = "bulk settle " + file + " --request-id twice";
    as("charterer", bulk + first).done();
    open("twice");
    as("charterer", bulk + second).failed(3);

    String transfer = "transfer london 5 --wait 1s --request-id ";
    as("charterer", "transfer london 5 --request-id sent").done();
    as("charterer", transfer + "sent" + second).failed(3);
    as("charterer", "transfer london 5 --request-id unsent" + second).failed(1);
    as("charterer", transfer + "sent --token-file " + token("other", "miller", "admin")).failed(3);
  }

  @Test
  void aRowsIdThatAnotherTokenHasUsedIsNoRefusal() throws IOException {
    open("reused");
    Path file = Files.writeString(folder.resolve("reused.csv"), "contract,price\nreused,15000\n");
    String bulk = "bulk settle " + file + " --request-id reused --token-file ";
    as("charterer", bulk + token("before", "charterer", "trading")).done();
    Files.writeString(file, "contract,price\nreused,15001\n");
    assertThat(as("charterer", bulk + token("after", "charterer", "trading")).failed(3))
        .contains("REQUEST_REUSED");
  }

  @ParameterizedTest(name = "it names the ask: {0}")
  @ValueSource(booleans = {false, true})
  void aRejectionsRepeatIsNoRefusalOnceItsNameMeansAnotherOffer(boolean namesAsk)
      throws IOException {
    String name = namesAsk ? "again" : "anew";
    String offer = OPEN.replace("shipowner", "tanker-pool") + name + " --wait 1s";
    String reject = "contract reject %s --request-id no-%s".formatted(name, name);
    for (String label : List.of("early", "late")) {
      as("miller", offer).failed(3);
      await("tanker-pool", "contract list --waiting", name);
      if (namesAsk && label.equals("early")) {
        // The ask is named, so that the contract is all that the command line works out.
        Contract.Builder shown = Contract.newBuilder();
        JsonFormat.parser().merge(as("tanker-pool", "contract show --json " + name).done(), shown);
        reject += " --ask " + shown.getAsks(0).getId();
      }
      Outcome outcome =
          as(
              "tanker-pool",
              reject + " --token-file " + token(label + "-" + name, "tanker-pool", "trading"));
      assertThat(outcome.exit()).isEqualTo(label.equals("early") ? 0 : 3);
      if (label.equals("early")) {
        await("miller", "contract list --phase failed", name);
      }
    }
    as("tanker-pool", "contract reject " + name).done();
  }

  private static Path token(String label, String party, String role) {
    Path file = folder.resolve(label + ".token");
    PrivateFiles.write(
        file, as(party, "token create --role %s --label %s".formatted(role, label)).done());
    return file;
  }

  @Test
  void aMarkThatMayHaveBeenDoneIsNoRefusal() {
    String mark = "contract mark " + open("old") + " 15,000";
    for (int step = 0; step < 9; step++) {
      as("charterer", mark).done();
    }
    String old = "t1000000000000-" + UUID.randomUUID();
    assertThat(as("charterer", mark + " --request-id " + old).failed(3)).contains("TOO_OLD");
  }

  @Test
  void aRequestThatTheNodeCannotReadIsRefusedUnderAnyId() {
    String tooLarge = "transfer " + "x".repeat(2 << 20) + " 5";
    as("miller", tooLarge).failed(1);
    as("miller", tooLarge + " --request-id unread").failed(1);
  }

  @Test
  void anOperatorsCommandWhoseWriteFailsIsNoRefusal() throws IOException {
    Path out = folder.resolve("invitation");
    Files.createDirectories(out.resolve("invitation.toml/taken"));
    assertThat(keelrow("invite " + out).failed(3)).contains("may have been changed");
  }

  @Test
  void anIdentityChangeThatHasBegunIsNoRefusal() throws IOException {
    Home node = new Site(folder.resolve("network")).home("hubs");
    Path identity = Files.move(node.identityFile(), folder.resolve("identity.away"));
    Files.createDirectories(node.identityFile().resolve("taken"));
    try {
      assertThat(keelrow("keys new-identity hubs").failed(3)).contains("run it again");
    } finally {
      PlainFiles.deleteTree(node.identityFile());
      Files.move(identity, node.identityFile());
    }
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
