package org.keelrow.ledger;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.apache.ratis.util.MD5FileUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.keelrow.ledger.client.Editions;
import org.keelrow.ledger.client.GenesisFile;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.ledger.client.SeatChange;
import org.keelrow.ledger.proof.Verification;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Identity;
import org.keelrow.net.Monitor;
import org.keelrow.net.Problem;
import org.keelrow.net.Transport;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.NamedIssuer;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.rules.RuleBook;
import org.keelrow.rules.StandardRules;

/**
 * Three replicas that 0.4.0 stopped at block 34, after ten transfers of 10 from account 0 to 1.
 * Their snapshots are at different entries, and one has a shorter log.
 */
@Execution(CONCURRENT)
@Timeout(180)
class UpgradeTest {
  private static final RuleBook FULL = StandardRules.BOOK;

  /** A program that has no added kind of contract. */
  private static final RuleBook LACKING =
      new RuleBook(List.of(FULL.named("forward.1"), FULL.named("balance.1")));

  @TempDir Path folder;
  private final Map<Integer, LedgerServer> servers = new HashMap<>();

  @AfterEach
  void stop() throws IOException {
    for (LedgerServer server : servers.values()) {
      server.close();
    }
  }

  @Test
  void aStoredLedgerKeepsItsRulesUntilItsOperatorUpgradesItOnEveryReplica() throws Exception {
    try (TestNetwork net = stored()) {
      start(net, 0, FULL);
      start(net, 1, FULL);
      start(net, 2, LACKING);
      net.settle();
      net.goOnWithoutKeepers();
      assertThat(TestNetwork.balance(net.client, 0))
          .isEqualTo(new Status.Balance(0, TestNetwork.BALANCE - 110, 0, 10, 0, 10));
      assertThat(net.client.editions(0).get()).contains(new Editions(Edition.FIRST, FULL.latest()));
      assertThat(problems(net, 0)).map(Problem::cause).contains("old_edition");

      assertThatThrownBy(net.client.upgrade()::get).hasMessageContaining("only the operator");
      assertThatThrownBy(() -> upgrade(net)).hasMessageContaining("replica 2 has only edition 5,");
      requireNonNull(servers.remove(2)).close();
      assertThatThrownBy(() -> upgrade(net)).hasMessageContaining("replica 2 does not say");
      assertThat(net.client.editions(0).get().orElseThrow().inForce()).isEqualTo(Edition.FIRST);

      start(net, 2, FULL);
      net.settle();
      var recorder = new Recorder();
      net.client.followAll(recorder);
      recorder.awaitCurrent();
      Status.Rules rules = upgrade(net);

      assertThat(rules.edition()).isEqualTo(FULL.latest());
      assertThat(rules.from()).isGreaterThan(34);
      assertThat(upgrade(net)).as("a repeat").isEqualTo(rules);
      Await.until("followers hear", () -> recorder.statuses(Status.Rules.class).contains(rules));
      assertThat(problems(net, 0)).map(Problem::cause).doesNotContain("old_edition");

      start(net, 2, LACKING);
      Await.until("it halts", () -> problems(net, 2).toString().contains("cause=halted"));
      assertThat(problems(net, 2).getFirst().detail())
          .contains(
              "the ledger follows " + FULL.latest(),
              "this program has only edition " + Edition.LATEST + ";");
      net.client.submit(net.tx(0, new Item.Transfer(10, 1, 10))).get();
      start(net, 2, FULL);
      try (LedgerClient mended = net.clientOf(2)) {
        Await.until(
            "the transfer",
            () -> TestNetwork.balance(mended, 1).free() == TestNetwork.BALANCE + 110);
      }
      Verification.Report proved = net.prove(null, null);
      assertThat(proved.first()).isBetween(35L, rules.from());
      assertThat(proved.submissions()).isEqualTo(1);
      assertThatThrownBy(() -> net.prove(34L, null))
          .hasMessageContaining("begins at block " + proved.first());
    }
  }

  @Test
  void aNewcomerThatLacksTheRulesInForceIsRefused() throws Exception {
    try (var net = new TestNetwork(folder, 3, 2, TestNetwork.params(100, 60))) {
      for (int seat = 0; seat < 3; seat++) {
        start(net, seat, FULL);
      }
      net.settle();
      upgrade(net);
      var growth = SeatChange.admitting(List.of(net.addNewcomer()));
      start(net, 3, LACKING);
      try (var operators = net.operatorOf(0, 1)) {
        assertThatThrownBy(() -> growth.carryOut(operators, _ -> {}))
            .hasMessageContaining(
                "has only " + LACKING.latest() + ", and the ledger follows " + FULL.latest());
      }
    }
  }

  /** A signer's key may leak on a day when a replica is dead. */
  @Test
  void anIssuersSignersChangeWhileAReplicaIsDown() throws Exception {
    try (var net = new TestNetwork(folder, 3, 2, TestNetwork.params(100, 60))) {
      for (int seat = 0; seat < 3; seat++) {
        start(net, seat, FULL);
      }
      net.settle();
      upgrade(net, NamedIssuer.parse("party-0=1:party-1"));
      requireNonNull(servers.remove(2)).close();
      assertThat(upgrade(net, NamedIssuer.parse("party-0=1:party-0")).edition().issuer(0).signers())
          .containsExactly(0);
    }
  }

  /** Such a keeper cannot greet a replica, so to the ledger it is one that has never come. */
  @Test
  void theRulesStayWhileAKeeperIsLeftOnAnEarlierRelease() throws Exception {
    try (TestNetwork net = stored()) {
      for (int seat = 0; seat < 3; seat++) {
        start(net, seat, FULL);
      }
      net.settle();
      net.goOnWithoutKeepers();

      try (var node = new Transport(Identity.generate(), null, 1);
          var keeper = new Transport(Identity.generate(), null, 1);
          var atNode = new LedgerClient(node, net.seats.subList(1, 2), net.network);
          var atKeeper = new LedgerClient(keeper, net.seats.subList(2, 3), net.network)) {
        var profile =
            new Profile(
                "party-0", "", In.decode(node.identity().fingerprint().bytes(), Hash::read), null);
        var recorder = new Recorder();
        atNode.followAll(recorder);
        net.client.submit(net.tx(0, new Item.Publish(1, profile))).get();
        Await.until(
            "its listing",
            () ->
                recorder.statuses(Status.Listing.class).stream()
                    .anyMatch(listing -> listing.profile().equals(profile)));
        var card = new Endpoint(net.unusedAddress(), keeper.identity().fingerprint());
        atNode.listKeepers(List.of(card));
        recorder.awaitCurrent();
        recorder.awaitCurrent();
        assertThatThrownBy(() -> upgrade(net))
            .hasMessageContaining("keeper")
            .hasMessageContaining(card.toString());

        var watch = new Recorder();
        atKeeper.followWindows(List.of(), watch);
        watch.awaitCurrent();
        assertThat(upgrade(net).edition()).isEqualTo(FULL.latest());
      }
    }
  }

  @Test
  void noBlockIsMadeUntilEachAbsentMemberIsNamedWhoeverFollowsItsAccount() throws Exception {
    List<AutoCloseable> keepers = new ArrayList<>();
    try (TestNetwork net = stored();
        var operator = net.operatorOf(0)) {
      for (int seat = 0; seat < 3; seat++) {
        start(net, seat, FULL);
      }
      net.settle();
      long stopped = net.client.height().get();
      List<String> all = operator.ledger().liftHold(List.of()).get().parties();
      assertThat(all).contains("party-0", "party-1");

      for (int seat = 0; seat < 3; seat++) {
        var transport = new Transport(Identity.generate(), null, 1);
        var keeper = new LedgerClient(transport, List.of(net.seats.get(seat)), net.network);
        keepers.addAll(List.of(keeper, transport));
        var recorder = new Recorder();
        keeper.follow(IntStream.range(0, all.size()).boxed().toList(), recorder);
        keeper.listKeepers(
            List.of(new Endpoint(net.unusedAddress(), transport.identity().fingerprint())));
        recorder.awaitCurrent();
      }
      // No length of time makes them its keepers.
      for (int second = 0; second < 12; second++, Thread.sleep(1000)) {
        assertThat(operator.ledger().liftHold(List.of()).get().parties()).isEqualTo(all);
      }
      assertThat(operator.ledger().liftHold(all.subList(1, all.size())).get().parties())
          .containsExactly("party-0");
      List<String> misspelt = Stream.concat(all.stream(), Stream.of("nobody")).toList();
      assertThatThrownBy(operator.ledger().liftHold(misspelt)::get)
          .hasMessageContaining("no party named nobody");
      Await.until(
          "their names in the status",
          () -> problems(net, 1).toString().contains("keepers of party-0,party-1"));
      assertThatThrownBy(() -> upgrade(net)).hasMessageContaining("keepers do not follow");
      assertThat(net.client.height().get()).isEqualTo(stopped);

      assertThat(operator.ledger().liftHold(all).get().parties()).isEmpty();
      Await.until("blocks", () -> net.client.height().get() > 34);
      for (int seat = 0; seat < 3; seat++) {
        start(net, seat, FULL);
      }
      net.settle();
      long height = net.client.height().get();
      Await.until("blocks after a restart", () -> net.client.height().get() > height);
    } finally {
      for (AutoCloseable keeper : keepers) {
        keeper.close();
      }
    }
  }

  @Test
  void aStoredReplicaThatHadForkedHaltsBeforeItAnswers() throws Exception {
    try (TestNetwork net = stored()) {
      // One of its balances changes, and the checksum with it.
      Path snapshot = Disks.files(net.data(2), "snapshot\\.[0-9_]+").getLast();
      byte[] balance = new Out().count(TestNetwork.BALANCE).toBytes();
      int at = Files.readString(snapshot, ISO_8859_1).lastIndexOf(new String(balance, ISO_8859_1));
      Disks.damage(snapshot, at, 1);
      MD5FileUtil.computeAndSaveMd5ForFile(snapshot.toFile());
      for (int seat = 0; seat < 3; seat++) {
        start(net, seat, FULL);
      }
      try (LedgerClient forked = net.clientOf(2)) {
        var answer = forked.totals();

        Await.until("it halts", () -> problems(net, 2).toString().contains("differs from"));

        net.goOnWithoutKeepers();
        Await.until(
            "the others go on", () -> net.client.height().exceptionally(_ -> 0L).get() > 40);
        assertThat(TestNetwork.balance(net.client, 3).free()).isEqualTo(TestNetwork.BALANCE);
        assertThat(answer.state()).isNotEqualTo(Future.State.SUCCESS);
      }
    }
  }

  private static List<Problem> problems(TestNetwork net, int seat) {
    return Monitor.ask(net.config(seat)).map(Monitor.Report::problems).orElse(List.of());
  }

  private static Status.Rules upgrade(TestNetwork net, NamedIssuer... issuers) throws Exception {

    try (var operator = net.operatorOf(0, 1)) {

      operator.ledger().requireKeepers().get();
      return operator.upgrade(List.of(issuers));
    }
  }

  private void start(TestNetwork net, int seat, RuleBook book) throws IOException {
    LedgerServer running = servers.remove(seat);
    if (running != null) {
      running.close();
    }
    servers.put(seat, new LedgerServer(net.config(seat), 1000, book));
  }

  private TestNetwork stored() throws IOException {
    Path kept = folder.resolve("kept");
    try (var zip =
        new ZipInputStream(requireNonNull(getClass().getResourceAsStream("/ledger-0.4.0.zip")))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        if (!entry.isDirectory()) {
          Path file = kept.resolve(entry.getName());
          Files.createDirectories(requireNonNull(file.getParent()));
          Files.copy(zip, file);
        }
      }
    }
    var net = new TestNetwork(folder, 3, GenesisFile.read(kept.resolve("genesis")));
    for (int seat = 0; seat < 3; seat++) {
      Files.move(kept.resolve("data-" + seat), net.data(seat));
    }
    return net;
  }
}
