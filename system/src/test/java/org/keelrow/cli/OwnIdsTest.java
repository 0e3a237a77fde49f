package org.keelrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.cli.network.Background;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Site;

/** Commands under a script's own request id, and the requests that they are made of. */
class OwnIdsTest {
  @TempDir static Path folder;

  @BeforeAll
  static void up() {
    keelrow("up --fast").done();
    String open =
        "contract open buy --with shipowner --index C5 --month Q1-99 --publisher publisher --lots 30"
            + " --unit day --price 15,000 --collateral 10,000 --confirm --ref S1 --request-id S1"
            + " --as charterer --wait ";
    keelrow(open + "1ms").failed(3);
    Path asks = folder.resolve("asks.csv");
    Background.await(
        () -> keelrow("bulk waiting --as shipowner " + asks).out().contains("S1"),
        Duration.ofMinutes(2),
        "the offer never came");
    keelrow("bulk approve --as shipowner " + asks).done();
    keelrow(open + "2m").done();
  }

  @AfterAll
  static void down() {
    keelrow("down --delete").done();
  }

  @Test
  void aRepeatWhosePartyNoNodeHereHostsIsPending() {
    keelrow("transfer london 5 --as keyless").failed(2);
    assertThat(keelrow("transfer london 5 --as keyless --request-id paid").failed(3))
        .contains("No node here hosts keyless", "under the same id");
  }

  @Test
  void aChangeOfTrustThatAnEarlierReleaseSentAsAWholeListIsNoRefusal() {
    Request.Builder whole = Request.newBuilder().setParty("miller").setRequestId("old");
    whole.getSetPolicyBuilder().getTrustedBuilder().addParties("london");
    Home node = new Site(folder.resolve("network")).home("west-desks");
    var client = new KeelrowClient(node.api().uri(), node.operatorToken());
    assertThat(client.execute(whole.build(), Duration.ofMinutes(1)).getOutcome())
        .isEqualTo(Result.Outcome.DONE);
    assertThat(keelrow("policy --trust london --request-id old --as miller").failed(3))
        .contains("keelrow policy");

    keelrow("policy --trust dubai --request-id new --as miller").done();
    keelrow("policy --trust athens --request-id new --as miller").failed(1);
  }

  @Test
  void theLongestIdWillDoForACommandOfSeveralRequests() throws IOException {
    String mark = bulkMark("S1,2099-01,15100\nS1,2099-02,15200\n") + " --request-id ";
    String longest = "\u00e9".repeat(49) + "a";
    String first = keelrow(mark + longest + "1").done();
    assertThat(keelrow(mark + longest + "1").done()).isEqualTo(first);
    assertThat(keelrow(mark + longest + "2").done()).isNotEqualTo(first);
    assertThat(keelrow(mark + longest + "33").err()).contains("100");
  }

  @Test
  void aFileThatMarksAStripAndOneOfItsMonthsSendsNothing() throws IOException {
    for (String rows :
        new String[] {"S1,,15100\nS1,2099-02,15200\n", "S1,2099-02,15200\nS1,Q1-99,15100\n"}) {
      assertThat(keelrow(bulkMark(rows)).failed(1))
          .contains("Nothing was sent", "line 3", "earlier row");
    }
  }

  private static String bulkMark(String rows) throws IOException {
    Path file = Files.createTempFile(folder, "marks", ".csv");
    return "bulk mark --as charterer " + Files.writeString(file, "contract,month,price\n" + rows);
  }

  private static Outcome keelrow(String line) {
    return Outcome.of(line + " --dir " + folder.resolve("network"));
  }
}
