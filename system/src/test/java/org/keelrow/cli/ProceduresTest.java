package org.keelrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.JsonFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ContractQuery;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.ObjectQuery;
import org.keelrow.api.v1.PartyQuery;
import org.keelrow.api.v1.PartySummary;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.deploy.Blueprint;
import org.keelrow.deploy.Blueprint.Node;
import org.keelrow.deploy.Blueprint.Party;
import org.keelrow.deploy.Blueprint.Server;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Layout;
import org.keelrow.deploy.NodeRecovery;
import org.keelrow.deploy.Resources;
import org.keelrow.deploy.RunLock;
import org.keelrow.deploy.Site;
import org.keelrow.keeper.client.KeeperLog;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Identity;
import org.keelrow.net.Transport;
import org.keelrow.node.PartyKeys;
import org.keelrow.node.store.RocksCache;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.doc.Amounts;

/** The manual's steps for added rules, a lost identity and a leaked key, on one network. */
class ProceduresTest extends OnAMachineTestBase {
  private static final List<String> KEEPERS =
      List.of("keeper-0", "keeper-1", "keeper-2", "keeper-3");

  private static final long FUNDS = 1_000_000;

  @Test
  void theyWorkAsWritten() throws Exception {
    Site site = Layout.write(blueprint(), folder);
    buildTheExampleJar();
    keelrow("up --begin").done();
    addedRulesComeIntoForceAndTheLedgerPaysByThem();
    String live = aNodeGoesOnUnderANewIdentity(site.home("alice"));
    aNodeThatLacksTheJarIsNotReady();
    aSuccessorGetsAllTheMoneyOfALeakedKey(site, live);
  }

  @Test
  void noDiskOrBackupMakesAChangeOfIdentityLoseASave() throws Exception {
    Home alice = Layout.write(blueprint(), folder).home("alice");
    keelrow("up --begin").done();
    byte[] first = Files.readAllBytes(alice.identityFile());

    aLostIdentityAndAnOldCopyOfACleanlyStoppedDiskLoseNothing(alice);
    twoChangesWithNoStartBetweenThemLoseNothingOnAnEmptyDisk(alice);
    aBackupOfAnEarlierIdentityIsShutOutAndNeverListedAgain(alice, first);
    aNodeThatAThiefHasFencedGoesOnUnderANewIdentity(alice);
  }

  private void aLostIdentityAndAnOldCopyOfACleanlyStoppedDiskLoseNothing(Home alice)
      throws Exception {
    keelrow("policy --trust hub --as alice").done();
    Path oldDisk = swapDisk(alice, Files.createDirectory(folder.resolve("empty")));
    awaitStatus(0, "ready");
    String confirmed = policyAfter("--trust bob");

    Files.delete(alice.identityFile());
    changeIdentityWithNoRestart();
    swapDisk(alice, oldDisk);

    awaitPolicy(confirmed);
  }

  private void twoChangesWithNoStartBetweenThemLoseNothingOnAnEmptyDisk(Home alice)
      throws Exception {
    String confirmed = policyAfter("--distrust hub");

    changeIdentityWithNoRestart();
    changeIdentityWithNoRestart();
    swapDisk(alice, Files.createDirectory(folder.resolve("empty")));

    awaitPolicy(confirmed);
  }

  private void aBackupOfAnEarlierIdentityIsShutOutAndNeverListedAgain(Home alice, byte[] backup)
      throws Exception {
    String confirmed = policyAfter("--trust hub");
    Files.write(alice.identityFile(), backup);
    Fingerprint leaked = alice.endpoint().fingerprint();
    assertThat(new NodeRecovery(alice, List.of()).survey().absent()).hasSameSizeAs(KEEPERS);
    swapDisk(alice, Files.createDirectory(folder.resolve("empty")));
    awaitStatus(4, "[keepers]");

    changeIdentityWithNoRestart();
    keelrow("restart alice").done();

    assertThat(alice.endpoint().fingerprint()).isNotEqualTo(leaked);
    awaitPolicy(confirmed);
  }

  /** The identity of a node of 0.6.0 is also the key of its log. */
  private void aNodeThatAThiefHasFencedGoesOnUnderANewIdentity(Home alice) throws Exception {
    String confirmed = policyAfter("--distrust bob");
    ProcessHandle process = RunLock.process(new Site(folder), alice).orElseThrow();
    var key = new LogKey(PartyKeys.read(alice.keysFile()).logKey());
    KeeperLog.Listener deaf =
        new KeeperLog.Listener() {
          @Override
          public void onSaved(long ticket, byte[] watermark) {}

          @Override
          public void onFenced() {}
        };
    try (var thief = new Transport(Identity.read(alice.identityFile()), null, 1);
        var disk = new RocksCache(folder.resolve("thief/records"))) {
      KeeperLog.open(thief, key, alice.config().keepers(), disk, deaf).close();
    }
    process.onExit().join();
    assertThat(keelrow("status").out()).contains("[fenced]");

    changeIdentityWithNoRestart();
    keelrow("restart alice").done();

    awaitPolicy(confirmed);
  }

  private String policyAfter(String change) {
    keelrow("policy " + change + " --as alice").done();
    return keelrow("policy --as alice").done();
  }

  private void awaitPolicy(String confirmed) throws Exception {
    awaitStatus(0, "ready");
    assertThat(keelrow("policy --as alice").done())
        .as("the policy of a node that says it is ready")
        .isEqualTo(confirmed);
  }

  private void changeIdentityWithNoRestart() {
    keelrow(commandsIn(keelrow("keys new-identity alice").done()).getFirst()).done();
  }

  @Test
  void noPartyIsListedAnewWhileAnotherOfItsNodeCannotPayTheFee() throws Exception {
    Home others =
        Layout.write(blueprint(new Party("carol", "others", 0, null)), folder).home("others");
    keelrow("up --begin").done();

    Fingerprint old = others.endpoint().fingerprint();
    assertThat(keelrow("keys new-identity others").failed(1)).contains("carol cannot pay");
    assertThat(others.endpoint().fingerprint()).isEqualTo(old);
    done("hub", "transfer: {to: 'carol', amount: 1}");
    keelrow("keys new-identity others").done();
  }

  private void aNodeThatLacksTheJarIsNotReady() throws Exception {
    Path away = Files.move(folder.resolve("rules"), folder.resolve("away"));
    assertThat(keelrow("restart alice").failed(4)).contains("holds contracts of deposit.1");
    Files.move(away, folder.resolve("rules"));
    keelrow("restart alice").done();

    // Only the standby starts without the jar.
    Files.move(folder.resolve("rules"), away);
    keelrow("standby alice --listen %s --api %s".formatted(ports.next(), ports.next())).done();
    awaitStatus(4, "alice-standby is the standby, holds contracts of deposit.1");
    Files.move(away, folder.resolve("rules"));
    Home alice = new Site(folder).home("alice");
    takeAway(alice);
    awaitStatus(4, "alice-standby holds contracts of deposit.1");
    bringBack(alice);
    awaitStatus(4, "alice-standby is the standby, holds contracts of deposit.1");
    takeAway(new Site(folder).home("alice-standby"));
    awaitStatus(0, "[standby_away]");
  }

  private void buildTheExampleJar() throws IOException {
    String classes = Files.createDirectory(folder.resolve("classes")).toString();
    Path jar = Files.createDirectory(folder.resolve("rules")).resolve("deposit.jar");
    String example = "../examples/rules";
    tool("javac", "-proc:none", "-d", classes, example + "/DepositRules.java");
    tool("jar", "-cf", jar.toString(), "-C", classes, ".", "-C", example, "META-INF");
  }

  private void addedRulesComeIntoForceAndTheLedgerPaysByThem() throws Exception {
    awaitStatus(0, "[old_edition]");
    assertThat(run("alice", deposit(1_000_000)).getDetail()).contains("does not enforce deposit.1");
    assertThat(keelrow("replica upgrade").done()).contains("with deposit.1, forward.2");
    keelrow("policy --trust alice --as bob").done();
    keelrow("transfer bob 1 --as alice").done(); // Its node has then seen the upgrade's block.

    String id = done("alice", deposit(summary("alice").getHeight() + 80)).getId();
    await("bob to hold it", () -> contract("bob", id).getPhase() == Contract.Phase.LIVE);
    assertThat(run("bob", charge(id, 100_001)).getCode()).isEqualTo(ErrorCode.INSUFFICIENT_FUNDS);
    agree(id, charge(id, 1000));
    keelrow("contract hand-off " + id + " --as bob").done();
    keelrow("contract settle-alone " + id + " --as bob").done();
    await("the ledger's payout", () -> contract("bob", id).getPhase() == Contract.Phase.ENDED);
    assertThat(contract("bob", id).getPayout()).isEqualTo(1000);

    Path export = folder.resolve("history.bin");
    keelrow("ledger export " + export).done();
    assertThat(keelrow("ledger verify " + export).done()).contains("follow the rules");
    assertThat(
            keelrow("ledger verify " + export + " --rules " + folder.resolve("classes")).failed(2))
        .contains("deposit.1");
  }

  private String aNodeGoesOnUnderANewIdentity(Home alice) throws Exception {
    String id = done("alice", deposit(1_000_000)).getId();
    agree(id, charge(id, 2000));
    String old = alice.endpoint().fingerprint().brief();
    ProcessHandle process = RunLock.process(new Site(folder), alice).orElseThrow();
    Files.delete(alice.identityFile());
    process.destroyForcibly();
    process.onExit().join();

    List<String> steps = commandsIn(keelrow("keys new-identity alice").done());
    assertThat(steps).hasSize(2).endsWith("restart alice");
    assertThat(keelrow(steps.get(0)).done()).contains(old + ", which is shut out");
    keelrow(steps.get(1)).done();
    awaitStatus(0, "ready");

    // All that it knows now comes back from its keepers, under the new identity.
    Path oldDisk = swapDisk(alice, Files.createDirectory(folder.resolve("empty")));
    awaitStatus(0, "ready");
    assertThat(contract("alice", id).getValue()).isEqualTo(-2000);
    agree(id, charge(id, 500));
    assertThat(contract("alice", id).getValue()).isEqualTo(-2500);
    aRepeatedChangeOnAnOldDiskLosesNothing(alice, oldDisk, id);
    return id;
  }

  private void aRepeatedChangeOnAnOldDiskLosesNothing(Home alice, Path oldDisk, String id)
      throws Exception {
    keelrow("keys new-identity alice").done();
    changeIdentityWithNoRestart();
    swapDisk(alice, oldDisk);
    awaitStatus(0, "ready");

    assertThat(contract("alice", id).getValue()).isEqualTo(-2500);
  }

  /** Restarts a node on another disk, and returns the one that it had. */
  private Path swapDisk(Home node, Path disk) throws IOException {
    takeAway(node);
    Path had = Files.move(node.data(), Files.createTempDirectory(folder, "disk").resolve("data"));
    Files.move(disk, node.data());
    bringBack(node);
    return had;
  }

  private void aSuccessorGetsAllTheMoneyOfALeakedKey(Site site, String live) throws Exception {
    String cards =
        String.join(
            ",",
            keelrow("cards")
                .done()
                .lines()
                .filter(line -> line.startsWith("keeper"))
                .map(line -> line.substring(line.lastIndexOf(' ') + 1))
                .toList());
    String join =
        "join alice-2 --listen %s --api-port %d --heap-mb 256 --keepers %s"
            .formatted(ports.next(), ports.next().port(), cards);
    List<String> steps = commandsIn(keelrow(join).done());
    keelrow(steps.get(2)).done();
    keelrow(steps.get(0).replace("DOLLARS", "9,000") + " --as alice").done();

    keelrow("policy --cap alice=0 --as hub").done();
    assertThat(run("alice", deposit(1_000_000)).getOutcome()).isEqualTo(Result.Outcome.FAILED);
    keelrow("policy --distrust alice --as bob").done();
    agree(live, "settle: {contract: '%s', gain: -2500}".formatted(live));
    await("the lease to close", () -> summary("alice").getLent() == 0);
    keelrow("channel close hub --as alice").done();
    await("the channel's money", () -> summary("alice").getFree() == 0);
    long left = summary("alice").getLedger().getFree() - 1;
    done("alice", "transfer: {to: 'alice-2', amount: %d}".formatted(left));

    awaitStatus(0, site.home("alice-2").name());
    await("the transfer", () -> summary("alice-2").getLedger().getFree() == 900_000 + left);
    PartySummary old = summary("alice");
    assertThat(old.getLedger().getFree() + old.getLedger().getBonded()).isZero();
    assertThat(900_000 + left + old.getLedger().getFeesPaid())
        .as("all that it began with, less the transfer to bob and the charges")
        .isEqualTo(2 * FUNDS - 100 - 1000 - 2500);
  }

  /** Bob asks, and alice approves. */
  private void agree(String id, String command) throws Exception {
    long seen = contract("alice", id).getState().getVersion();
    await("bob to hold it", () -> contract("bob", id).getState().getVersion() >= seen);
    Request ask = request("bob", command).toBuilder().setSeenVersion(seen).build();
    var result = CompletableFuture.supplyAsync(() -> client("bob").execute(ask, PATIENCE));
    var waiting = ContractQuery.newBuilder().setParty("alice").setNeedsDecision(true).build();
    await("the ask", () -> client("alice").calls().listContracts(waiting).getContractsCount() > 0);
    Contract asked = client("alice").calls().listContracts(waiting).getContracts(0);
    String decide =
        "decide: {contract: '%s', ask: '%d', approve: true}"
            .formatted(asked.getId(), asked.getAsks(0).getId());
    done("alice", decide);
    assertThat(result.join().getOutcome()).isEqualTo(Result.Outcome.DONE);
  }

  private static String deposit(long maturity) {
    return "open: {peer: bob, terms: {raw: {rules: 'deposit.1', params: '%s'}}}"
        .formatted(base64(new Out().count(100_000).count(maturity)));
  }

  private static String charge(String contract, long cents) {
    return "update: {contract: '%s', operation: {raw: '%s'}}"
        .formatted(contract, base64(new Out().count(cents)));
  }

  private static String base64(Out out) {
    return Base64.getEncoder().encodeToString(out.toBytes());
  }

  private static List<String> commandsIn(String output) {
    return output
        .lines()
        .filter(line -> line.startsWith("     keelrow "))
        .map(line -> line.strip().substring("keelrow ".length()))
        .toList();
  }

  private Result done(String party, String command) throws IOException {
    Result result = run(party, command);
    assertThat(result.getOutcome()).as("%s", result).isEqualTo(Result.Outcome.DONE);
    return result;
  }

  private Result run(String party, String command) throws IOException {
    return client(party).execute(request(party, command), PATIENCE);
  }

  private static Request request(String party, String command) throws IOException {
    Request.Builder request = Request.newBuilder().setParty(party);
    JsonFormat.parser().merge("{" + command + "}", request);
    return request.build();
  }

  private Contract contract(String party, String id) {
    return client(party)
        .calls()
        .getContract(ObjectQuery.newBuilder().setParty(party).setId(id).build());
  }

  private PartySummary summary(String party) {
    return client(party).calls().getSummary(PartyQuery.newBuilder().setParty(party).build());
  }

  private KeelrowClient client(String party) {
    Home node = new Site(folder).home(party.startsWith("alice") ? party : "others");
    return new KeelrowClient(node.api().uri(), node.operatorToken());
  }

  private static void tool(String name, String... arguments) {
    assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }

  private Blueprint blueprint(Party... more) {
    Amounts deposits = new Amounts(FUNDS, FUNDS);
    return new Blueprint(
        new Params(100, 300, 40, 9000, Params.AS_MANY_AS_FIT, 1, 500),
        null,
        Stream.of("ledger-0", "ledger-1", "ledger-2").map(this::server).toList(),
        KEEPERS.stream().map(this::server).toList(),
        Stream.of("alice", "others")
            .map(name -> new Node(server(name), ports.next(), KEEPERS, Map.of()))
            .toList(),
        Stream.concat(
                Stream.of(
                    new Party("alice", "alice", FUNDS, null),
                    new Party("hub", "others", FUNDS, new Profile.Offer(0, 1, FUNDS)),
                    new Party("bob", "others", FUNDS, null)),
                Stream.of(more))
            .toList(),
        List.of(new Genesis.Channel(0, 1, deposits), new Genesis.Channel(1, 2, deposits)));
  }

  private Server server(String name) {
    return new Server(name, ports.next(), null, Resources.LIGHT);
  }
}
