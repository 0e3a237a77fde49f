package org.keelrow.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.cli.network.Background;
import org.keelrow.deploy.Ports;
import org.keelrow.deploy.RunLock;
import org.keelrow.deploy.Site;
import org.keelrow.net.PrivateFiles;

/** The command line against a network that {@code up} started. */
class OnANetworkTest {
  private static final String FORWARD =
      " buy --with shipowner --index C5 --month 2027-03 --matures-in 30d --publisher publisher --lots 30 --unit day --price 15,000 --collateral 100,000";

  @TempDir static Path folder;

  @BeforeAll
  static void up() {
    assertThat(keelrow("up --fast").done()).contains("leader", "charterer");
  }

  @AfterAll
  static void down() {
    List<ProcessHandle> processes =
        site().homes().stream().flatMap(home -> RunLock.process(site(), home).stream()).toList();
    keelrow("down --delete").done();
    assertThat(processes).isNotEmpty().noneMatch(ProcessHandle::isAlive);
    assertThat(site().folder()).doesNotExist();
  }

  @Test
  void aDeskTradesFromQuoteToSettlement() {
    assertThat(as("charterer", "quote" + FORWARD).done())
        .contains("dubai", "runs out at $18,333.34");

    String pending = as("charterer", "contract open --ref T1 --wait 1s" + FORWARD).failed(3);
    await("contract list --waiting --as shipowner", "T1");
    assertThat(as("shipowner", "contract approve T1").done()).contains("you sell 30 lots");
    String again = pending.lines().toList().getLast().replace("keelrow contract", "contract");
    assertThat(Outcome.of(again.replace("--wait 1s", "")).done()).contains("Opened contract");

    assertThat(as("shipowner", "contract mark T1 15,500").done()).contains("$15,500.00");
    as("shipowner", "policy --trust charterer").done();
    as("charterer", "contract unwind T1 --lots 10 --price 16,250").done();
    assertThat(as("charterer", "positions").done()).contains("+$10,000.00", "+$12,500.00");
    as("charterer", "contract top-up T1 --to 90,000").done();
    assertThat(as("charterer", "contract reroute T1 --via london,athens,singapore").done())
        .contains("london > athens > singapore");
    as("charterer", "contract hand-off T1").done();
    await("money --as charterer", "pot ");

    String id = as("charterer", "contract list").done().lines().toList().getLast().split(" ")[0];
    assertThat(as("charterer", "contract settle " + id + " --price 14,000").done())
        .contains("-$7,500.00");
    assertThat(as("charterer", "contract show T1 --json").done()).contains("\"value\":\"-750000\"");
    assertThat(as("charterer", "statement").done()).contains("CLOSING_BALANCE");
  }

  @Test
  void aTokenActsForOnePartyUntilItIsRevoked() {
    Path token = folder.resolve("token");
    PrivateFiles.write(token, as("miller", "token create --role read-only").done());
    String with = " --token-file " + token;

    assertThat(as("miller", "money" + with).done()).contains("$10,000,000.00");
    assertThat(as("charterer", "money" + with).failed(1)).contains("FORBIDDEN");
    assertThat(as("miller", "transfer london 5" + with).failed(1)).contains("FORBIDDEN");

    String id = as("miller", "token list").done().lines().toList().getLast().split(" ")[0];
    as("miller", "token revoke " + id).done();
    assertThat(as("miller", "money" + with).failed(1)).contains("UNAUTHENTICATED");
  }

  @Test
  void aNewcomerJoinsAndOutlivesTheReplacementOfAKeeperAndAReplica() {
    try (Ports ports = Ports.reserve()) {
      String keepers =
          Stream.of("keeper-0", "keeper-1", "keeper-2")
              .map(OnANetworkTest::card)
              .collect(joining(","));
      String steps =
          keelrow(
                  "join acme --heap-mb 256 --listen "
                      + ports.next()
                      + " --api-port "
                      + ports.next().port()
                      + " --keepers "
                      + keepers)
              .done();
      keelrow(step(steps, "keeper serve")).done();
      as("tanker-pool", step(steps, "sponsor").replace("DOLLARS", "5,000")).done();
      await("money --as acme", "$5,000.00");
      as("acme", "channel open athens 2,000").done();

      String keeper =
          keelrow("keeper add keeper-9 --heap-mb 256 --listen " + ports.next()).done().strip();
      assertThat(keelrow("keeper replace " + card("keeper-2") + " " + keeper).done())
          .contains("Retired keeper-2");
      String old = card("ledger-2");
      String replica =
          keelrow(
                  "replica add ledger-9 --heap-mb 256 --listen "
                      + ports.next()
                      + " --replaces "
                      + old)
              .done()
              .strip();
      keelrow("replica replace " + old + " " + replica).done();
      assertThat(keelrow("up").done()).contains("keeper-9", "ledger-9").doesNotContain("ledger-2");
    }
    keelrow("restart ledger-0").done();
    as("acme", "channel withdraw athens 500").done();
    assertThat(as("acme", "channel list").done()).containsPattern("athens +\\$1,500.00");
  }

  private static Site site() {
    return new Site(folder.resolve("network"));
  }

  private static Outcome keelrow(String line) {
    return Outcome.of(line + " --dir " + site().folder());
  }

  private static Outcome as(String party, String line) {
    return keelrow(line + " --as " + party);
  }

  private static void await(String line, String wanted) {
    Background.await(
        () -> keelrow(line).out().contains(wanted),
        Duration.ofMinutes(2),
        "'" + line + "' never showed " + wanted);
  }

  private static String card(String process) {
    return keelrow("cards")
        .done()
        .lines()
        .filter(line -> line.startsWith(process + " "))
        .findAny()
        .orElseThrow()
        .split(" +")[1];
  }

  /** One of the commands that another command printed. */
  private static String step(String steps, String command) {
    return steps
        .lines()
        .filter(line -> line.contains("keelrow " + command))
        .findAny()
        .orElseThrow()
        .replace("keelrow ", "");
  }
}
