package org.keelrow.ledger;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.apache.ratis.util.MD5FileUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.keelrow.ledger.client.Census;
import org.keelrow.ledger.client.Editions;
import org.keelrow.ledger.client.GenesisFile;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.ledger.client.SeatChange;
import org.keelrow.ledger.proof.Verification;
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
      assertThat(TestNetwork.balance(net.client, 0))
          .isEqualTo(new Status.Balance(0, TestNetwork.BALANCE - 110, 0, 10, 0, 10));
      assertThat(net.client.editions(0).get()).contains(new Editions(Edition.FIRST, FULL.latest()));
      assertThat(problems(net, 0)).map(Problem::cause).contains("old_edition");

      assertThatThrownBy(net.client.upgrade()::get).hasMessageContaining("only the operator");
      assertThatThrownBy(() -> upgrade(net)).hasMessageContaining("replica 2 has only edition 6,");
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

  @Test
  void aLedgerOfRelease07OrEarlierMakesNoBlockWhileAMemberIsAwayWhoeverFollowsItsAccount()
      throws Exception {
    try (TestNetwork net = stored();
        var operator = net.operatorOf(0)) {
      for (int seat = 0; seat < 3; seat++) {
        start(net, seat, FULL);
      }
      net.settle();
      long stopped = net.client.height().get();
      var stranger = new Recorder();
      net.client.follow(List.of(0, 1), stranger);
      stranger.awaitCurrent();
      Await.until("a settled census", () -> operator.ledger().census().get().settled());
      Census census = operator.ledger().census().get();
      assertThat(census.mayBeUndefended()).isTrue();
      assertThat(census.away().names()).contains("party-0");
      assertThat(problems(net, 1).toString()).contains("keepers of party-0");
      assertThat(net.client.height().get()).isEqualTo(stopped);

      upgrade(net);
      Await.until("blocks", () -> net.client.height().get() > stopped);
      for (int seat = 0; seat < 3; seat++) {
        start(net, seat, FULL);
      }
      net.settle();
      long height = net.client.height().get();
      Await.until("blocks after a restart", () -> net.client.height().get() > height);
    }
  }

  /** Only a node that has opened its log has found its keepers on its own release. */
  @Test
  void aMemberCountsAsBackOnlyOnceItsNodeFollowsAsOneThatServes() throws Exception {
    try (var net = new TestNetwork(folder, 1, 2, TestNetwork.params(100, 60));
        var node = new Transport(Identity.generate(), null, 1);
        var atNode = new LedgerClient(node, net.seats, net.network);
        var operator = net.operatorOf(0)) {
      start(net, 0, FULL);
      net.settle();
      Hash identity = In.decode(node.identity().fingerprint().bytes(), Hash::read);
      var profile = new Profile("party-0", "", identity, null);
      net.client.submit(net.tx(0, new Item.Publish(1, profile))).get();
      var standby = new Recorder();
      atNode.followWindows(List.of(0), new Recorder());
      atNode.followAsStandby(List.of(0), standby);
      Await.until(
          "its listing",
          () ->
              standby.statuses(Status.Listing.class).stream()
                  .anyMatch(one -> one.profile().equals(profile)));
      standby.awaitCurrent();
      Census census = operator.ledger().census().get();
      assertThat(census.away().names()).containsExactly("party-0", "party-1");
      assertThat(census.groups())
          .map(group -> group.processes().names())
          .containsExactly(List.of("replica 0"), List.of("party-0"));

      var serving = new Recorder();
      atNode.follow(List.of(0), serving);
      serving.awaitCurrent();
      assertThat(operator.ledger().census().get().away().names()).containsExactly("party-1");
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
