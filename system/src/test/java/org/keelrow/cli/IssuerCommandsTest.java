package org.keelrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.deploy.Layout;
import org.keelrow.deploy.RunLock;
import org.keelrow.deploy.Site;

/** Money comes in, moves and goes out, with signers on two nodes and replicas killed midway. */
class IssuerCommandsTest extends OnAMachineTestBase {
  @TempDir Path elsewhere;

  @Test
  void moneyComesInAndGoesOutOnceWhileReplicasAreKilled() throws Exception {
    Site site = Layout.write(TwoDesks.blueprint(ports, 1_000_000), folder);
    keelrow("up --begin").done();
    assertThat(keelrow("redeem bob 5 --as alice").failed(1)).contains("not an issuer");
    assertThat(keelrow("replica upgrade --issuer bob").failed(2)).contains("NAME=M:");
    assertThat(keelrow("replica upgrade --issuer bob=1:eve").failed(1)).contains("'eve'");
    assertThat(keelrow("replica upgrade --issuer bob=3:alice,bob").failed(1))
        .contains("one to all");
    keelrow("replica upgrade --issuer bob=2:alice,bob").done();

    String issue = "issuer issue bob alice 500 IN-1 --request-id in --as ";
    assertThat(keelrow(issue + "alice").failed(3)).contains("1 of the 2");
    kill(site, "ledger-1");
    assertThat(keelrow(issue + "bob").done()).startsWith("Carried out");
    assertThat(keelrow(issue + "alice").done()).startsWith("Carried out");
    assertThat(keelrow("issuer issue bob bob 7 in-1 --as bob").failed(1))
        .contains("to issue $500.00");

    assertThat(keelrow("transfer bob 30 --request-id= --as alice").failed(2)).contains("is empty");
    keelrow("transfer bob 30 --reference =INV,7;=8 --as alice").done();
    assertThat(keelrow("redeem bob 200 --reference home --as alice").done())
        .startsWith("Redemption 3 ");
    keelrow("redeem bob 40 --as alice").done();
    assertThat(keelrow("money --as alice").done()).contains("$240.00 waits");
    assertThat(keelrow("issuer redeem bob alice 3 201 OUT-1 --as bob").err()).contains("$200.00");
    keelrow("issuer redeem bob alice 3 200 OUT-1 --as bob").failed(3);
    keelrow("issuer return bob alice 4 --as bob").failed(3);
    // Until ledger-1 has caught up, another kill would leave no quorum.
    awaitStatus(0, "ledger-1");
    kill(site, "ledger-0");
    assertThat(keelrow("issuer list --as alice").done())
        .contains("2 of alice, bob", "home", "OUT-1");
    kill(site, "ledger-1");
    kill(site, "ledger-2");
    awaitOutput("issuer list --as alice", 0, "OUT-1");
    String giveBack = "issuer return bob alice 3 --request-id back --as alice";
    keelrow(giveBack).failed(3);
    keelrow("issuer redeem bob alice 3 200 OUT-1 --as alice").done();
    assertThat(keelrow(giveBack).failed(1)).contains("paid out", "OUT-1");
    keelrow("issuer return bob alice 4 --reason closed --as alice").done();

    assertThat(keelrow("issuer find out-1 --as alice").done()).contains("$200.00");
    assertThat(keelrow("statement --as alice").done())
        .containsOnlyOnce("ledger,bob,ISSUED,,500.00,")
        .containsOnlyOnce("ledger,bob,LEDGER_BALANCE,,-30.01,")
        .containsOnlyOnce("redemption 3 of $200.00: OUT-1,,home,")
        .containsOnlyOnce("ledger,bob,REDEMPTION_RETURNED,,40.00,")
        .contains("ledger,,CLOSING_BALANCE,,,,10269.93,");
    assertThat(keelrow("statement --as bob").done())
        .containsOnlyOnce("ledger,alice,LEDGER_BALANCE,,30.00,")
        .containsOnlyOnce("transfer 2,,\"'=INV,7;'=8\",");
    keelrow("ledger export " + elsewhere.resolve("all")).done();
    keelrow("ledger verify " + elsewhere.resolve("all")).done();
  }

  private static void kill(Site site, String name) {
    ProcessHandle process = RunLock.process(site, site.home(name)).orElseThrow();
    process.destroyForcibly();
    process.onExit().join();
  }
}
