package org.keelrow.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.v1.ContractQuery;
import org.keelrow.api.v1.PartyQuery;
import org.keelrow.api.v1.PartySummary;
import org.keelrow.deploy.Blueprint;
import org.keelrow.deploy.Blueprint.Node;
import org.keelrow.deploy.Blueprint.Party;
import org.keelrow.deploy.Blueprint.Server;
import org.keelrow.deploy.Folders;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Layout;
import org.keelrow.deploy.Resources;
import org.keelrow.deploy.Site;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.doc.Amounts;

/** A member's whole life on a laptop that takes no calls, by the commands of the manual. */
class JoinTest extends OnAMachineTestBase {
  private static final List<String> KEEPERS =
      List.of("keeper-0", "keeper-1", "keeper-2", "keeper-3");
  private static final long FUNDS = 2_000_000_00;
  private static final int LIFE_BLOCKS = 200;
  private static final String TRADE =
      "buy --with bob --index C5 --month 2025-12 --publisher press --lots 2 --unit tonne --price 24.00 --matures-in 1h --correction 1s --collateral ";

  @TempDir Path elsewhere;

  @AfterEach
  void switchOffTheLaptops() {
    on("laptop", "down");
    on("new-laptop", "down");
  }

  @Test
  void aMemberJoinsTradesSleepsPastAMaturityAndIsRestoredToTheCent() throws Exception {
    Layout.write(blueprint(), folder);
    keelrow("up --begin").done();
    joinInThreeCommands();
    Path backup = elsewhere.resolve("acme.backup");
    Path passphrase = Files.writeString(elsewhere.resolve("words"), "correct horse battery\n");
    on("laptop", "backup " + backup + " --passphrase-file " + passphrase).done();

    assertThat(on("laptop", "quote " + TRADE + "10,000").done()).doesNotContain("no room");
    assertThat(on("laptop", "quote " + TRADE + "10,000 --their-collateral 250,000").done())
        .contains("no room: hub has $200,000.00 free in its channel with acme");
    assertThat(on("laptop", "quote " + TRADE + "300,000").failed(1))
        .contains("acme has $200,000.00 free");
    postTheMonth("25.37");
    long maturity = summary(founders(), "hub").getHeight() + LIFE_BLOCKS;
    var open =
        CompletableFuture.supplyAsync(
            () ->
                on(
                    "laptop",
                    "contract open " + TRADE + "150,000 --ref T1 --confirm --cut-off " + maturity));
    approveAsBob();
    open.join().done();

    on("laptop", "down").done();
    assertThat(summary(founders(), "hub").getHeight()).isLessThan(maturity);
    Folders.delete(elsewhere.resolve("laptop"));
    await(
        "the maturity, and the window of a claim",
        () -> summary(founders(), "hub").getHeight() > maturity + 60);
    on("new-laptop", "restore " + backup + " --passphrase-file " + passphrase).done();

    Home acme = new Site(elsewhere.resolve("new-laptop")).home("acme");
    await(
        "the payout",
        () ->
            isAtRest(summary(acme, "acme"))
                && isAtRest(summary(founders(), "hub"))
                && isAtRest(summary(founders(), "bob")));
    long gain = 2 * 1000 * (25_37 - 24_00);
    long interest = worth(summary(founders(), "hub")) - 2 * FUNDS;
    assertThat(interest).isBetween(1L, 1_00L);
    assertThat(worth(summary(acme, "acme"))).isEqualTo(500_000_00 + gain - interest);
    assertThat(worth(summary(founders(), "bob"))).isEqualTo(2 * FUNDS - 500_000_00 - gain);
    assertThat(on("new-laptop", "channel list").done()).containsPattern("hub .* open");
  }

  private void joinInThreeCommands() throws Exception {
    Path invitation = elsewhere.resolve("invitation");
    keelrow("invite " + invitation).done();
    String join = "join acme --heap-mb 256 --invitation " + invitation;
    keelrow("keeper offer keeper-0 --operator north").done();
    keelrow("keeper offer keeper-1 --operator North").done();
    assertThat(on("laptop", join).failed(1)).contains("keepers of four operators, and only 3");
    keelrow("keeper offer keeper-1 --operator south").done();
    assertThat(on("laptop", join.replace("acme", "bob")).failed(1)).contains("party called bob");

    String sponsor =
        on("laptop", join)
            .done()
            .lines()
            .filter(line -> line.contains("keelrow sponsor"))
            .findAny()
            .orElseThrow();
    await(
        "the keepers' refusal",
        () -> on("laptop", "status").out().contains("no member has sponsored its party yet"));
    assertThat(new Site(elsewhere.resolve("laptop")).home("acme").log())
        .content()
        .doesNotContain("Lost the connection to keeper");
    assertThat(on("laptop", "channel list").failed(4)).contains("no member has sponsored");
    assertThat(on("laptop", join).failed(1)).contains("registration.txt");
    keelrow(sponsor.replace("keelrow ", "").replace(" DOLLARS", " 500,000") + " --as bob").done();
    assertThat(on("laptop", "channel open hub 200,000").done()).contains("as far as they deposit");

    await("the hub's match", () -> summary(founders(), "hub").getFree() == FUNDS + 200_000_00);
    assertThat(keelrow("events --as hub").done()).containsPattern("channel opened.*by acme");
    assertThat(keelrow("keeper offer keeper-3").done()).containsPattern("3 +600 MB");
  }

  private void postTheMonth(String price) throws IOException {
    String rows =
        LocalDate.of(2025, 12, 1)
            .datesUntil(LocalDate.of(2026, 1, 1))
            .filter(day -> day.getDayOfWeek().getValue() <= 5)
            .map(day -> "C5," + day + "," + price + ",tonne\n")
            .collect(joining());
    Path file =
        Files.writeString(elsewhere.resolve("values.csv"), "index,date,value,unit\n" + rows);
    keelrow("fixings post " + file + " --as press").done();
  }

  private void approveAsBob() throws Exception {
    KeelrowClient bob = client(founders());
    var waiting = ContractQuery.newBuilder().setParty("bob").setNeedsDecision(true).build();
    await("the ask", () -> bob.calls().listContracts(waiting).getContractsCount() > 0);
    long ask = bob.calls().listContracts(waiting).getContracts(0).getAsks(0).getId();
    keelrow("contract approve T1 --as bob --confirm --ask=" + ask).done();
  }

  private static boolean isAtRest(PartySummary party) {
    return party.getLeases() + party.getRecoveringLeases() + party.getLiveContracts() == 0
        && party.getReserved() + party.getLedger().getBonded() == 0;
  }

  private static long worth(PartySummary party) {
    return party.getFree() + party.getLedger().getFree() + party.getLedger().getFeesPaid();
  }

  private static PartySummary summary(Home node, String party) {
    return client(node).calls().getSummary(PartyQuery.newBuilder().setParty(party).build());
  }

  private static KeelrowClient client(Home node) {
    return new KeelrowClient(node.api().uri(), node.operatorToken());
  }

  private Home founders() {
    return new Site(folder).home("founders");
  }

  private Outcome on(String machine, String line) {
    return Outcome.of(line + " --dir " + elsewhere.resolve(machine));
  }

  private Blueprint blueprint() {
    return new Blueprint(
        new Params(100, 300, 40, 9000, Params.AS_MANY_AS_FIT, 1, 500),
        null,
        Stream.of("ledger-0", "ledger-1", "ledger-2").map(this::server).toList(),
        KEEPERS.stream().map(this::server).toList(),
        List.of(new Node(server("founders"), ports.next(), KEEPERS, Map.of())),
        List.of(
            new Party("hub", "founders", FUNDS, new Profile.Offer(200_000, 1, FUNDS)),
            new Party("bob", "founders", FUNDS, null),
            new Party("press", "founders", FUNDS, null)),
        List.of(new Genesis.Channel(0, 1, new Amounts(FUNDS, FUNDS))));
  }

  private Server server(String name) {
    return new Server(name, ports.next(), null, Resources.LIGHT);
  }
}
