package org.keelrow.deploy.whole;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.keelrow.deploy.whole.OneJvmNetwork.ALICE;
import static org.keelrow.deploy.whole.OneJvmNetwork.BOB;
import static org.keelrow.deploy.whole.OneJvmNetwork.FAR_HUB;
import static org.keelrow.deploy.whole.OneJvmNetwork.NEAR_HUB;
import static org.keelrow.deploy.whole.OneJvmNetwork.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.deploy.Folders;
import org.keelrow.deploy.Keys;
import org.keelrow.net.Address;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.Transport;
import org.keelrow.node.Host;
import org.keelrow.node.Node;
import org.keelrow.node.NodeData;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.Summary;
import org.keelrow.protocol.crypto.Ed25519;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signer;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.message.Message;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;
import org.keelrow.protocol.store.Records;
import org.keelrow.rules.BalancePayment;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceState;
import org.keelrow.rules.BalanceTerms;

/** Nodes with their real keepers and ledger. Each test leaves all three nodes running. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(240)
class NodeOnNetworkTest {
  private OneJvmNetwork network;

  @BeforeAll
  void start(@TempDir Path folder) throws Exception {
    network = new OneJvmNetwork(folder);
    network.start();
  }

  @AfterAll
  void stop() throws Exception {
    network.close();
  }

  private Hash open(String id) throws Exception {
    var terms = new BalanceTerms(new Amounts(50_000, 70_000), 1_000_000);
    Route route = Route.via(List.of(NEAR_HUB, FAR_HUB));
    var open = new Command.Open(BOB, BalanceRules.NAME, terms.toBlob(), id, route);
    return network.run("alice", ALICE, id, open).subject();
  }

  private static Command pay(Hash contract, long cents) {
    return new Command.Update(contract, new BalancePayment(cents).toBlob());
  }

  private ContractView view(String node, int account, Hash contract) {
    return requireNonNull(network.node(node).views(account).contract(contract));
  }

  private long alicesGain(String node, int account, Hash contract) {
    return BalanceState.of(view(node, account, contract).version().state()).gain();
  }

  private LeaseView.Stage stageAt(int hub, Hash lease) {
    return requireNonNull(network.node("hubs").views(hub).lease(lease)).stage();
  }

  @Test
  void aContractOpensThroughTwoHubsAndTakesUpdatesFromBothEndsAtOnce() throws Exception {
    Hash contract = open("both-ends");
    List<CompletableFuture<Reply>> replies =
        IntStream.range(0, 400)
            .mapToObj(
                i ->
                    i % 2 == 0
                        ? network.submit("alice", ALICE, "both-" + i, pay(contract, 3))
                        : network.submit("bob", BOB, "both-" + i, pay(contract, 5)))
            .toList();
    for (CompletableFuture<Reply> reply : replies) {
      assertThat(reply.get(90, SECONDS)).isInstanceOf(Reply.Done.class);
    }
    await("Alice's view", () -> alicesGain("alice", ALICE, contract) == 200 * (5 - 3));
    await("Bob's view", () -> alicesGain("bob", BOB, contract) == 200 * (5 - 3));
    Hash lease = view("alice", ALICE, contract).version().lease();
    await("the near hub", () -> stageAt(NEAR_HUB, lease) == LeaseView.Stage.ACTIVE);
    await("the far hub", () -> stageAt(FAR_HUB, lease) == LeaseView.Stage.ACTIVE);
  }

  @Test
  void nodesThatLoseTheirDisksKeepWhatWasConfirmedAndGoOn() throws Exception {
    Hash contract = open("wipe");
    network.run("alice", ALICE, "before-wipe", pay(contract, 100));
    for (String name : List.of("alice", "hubs")) {
      network.stop(name);
      Folders.delete(network.home(name).data());
      network.start(name);
    }
    assertThat(alicesGain("alice", ALICE, contract)).isEqualTo(-100);

    network.run("alice", ALICE, "before-wipe", pay(contract, 100)); // A retry pays nothing more.
    network.run("alice", ALICE, "after-wipe", pay(contract, 1));
    assertThat(alicesGain("alice", ALICE, contract)).isEqualTo(-101);
    assertThat(view("alice", ALICE, open("after-wipe-open")).phase())
        .isEqualTo(ContractView.Phase.LIVE);
  }

  @Test
  void aSecondCopyStopsTheFirstForGoodAndTheOldDiskCatchesUp(@TempDir Path disk) throws Exception {
    Hash contract = open("fence");
    Node first = network.node("alice");
    ProcessConfig c = first.config();
    new NodeData(disk).noteRestored();
    network.start(
        new ProcessConfig(
            c.role(),
            "copy",
            Address.loopback(0),
            c.identity(),
            c.genesis(),
            disk,
            null,
            1,
            c.ledger(),
            c.keepers(),
            c.serves(),
            c.node(),
            null));
    first.fenced().get(90, SECONDS);
    assertThat(first.health().state()).isEqualTo(Host.State.FENCED);
    assertThatThrownBy(() -> first.views(ALICE)).isInstanceOf(Refused.class);
    assertThat(network.submit("alice", ALICE, "fenced", pay(contract, 1)).get())
        .isInstanceOf(Reply.Failed.class);

    network.stop("alice");
    Blob note = new Blob(new byte[] {1});
    network.run("copy", ALICE, "by-copy", new Command.PutNotes(Map.of(note, note)));
    network.stop("copy");
    network.start("alice");
    assertThat(
            network.node("alice").store().get(Records.key(ALICE, Records.Kind.NOTE, note.bytes())))
        .isNotNull();
    network.run("alice", ALICE, "after-fence", pay(contract, 7));
    assertThat(alicesGain("alice", ALICE, contract)).isEqualTo(-7);
  }

  @Test
  void aKeyIsHostedOnceTheLedgerListsIt() throws Exception {
    byte[] seed = Keys.random();
    network.stop("bob");
    Files.writeString(
        network.home("bob").keysFile(),
        HexFormat.of().formatHex(seed) + "\n",
        StandardOpenOption.APPEND);
    network.start("bob");
    Node node = network.node("bob");
    assertThat(node.accounts()).containsExactly(BOB);

    Signer key = Ed25519.SCHEME.signer(seed);
    Profile bobs = requireNonNull(node.directory().listing(BOB)).profile();
    Profile profile = new Profile("carol", bobs.address(), bobs.node(), null);
    Hash consent = Item.Register.consentDigest(node.network().id(), key.publicKey(), profile);
    var register = new Item.Register(key.publicKey(), profile, key.sign(consent), 12_345);
    int carol = (int) network.run("alice", ALICE, "carol", new Command.Sponsor(register)).number();

    await("Carol to be hosted", () -> node.accounts().contains(carol));
    Reply summary = network.submit("bob", carol, "", new Command.Summarise(true)).get(90, SECONDS);
    assertThat(((Summary) summary).balance().free()).isEqualTo(12_345);
  }

  @Test
  void mailInTheNameOfAnotherNodesPartyIsDropped() throws Exception {
    Node bob = network.node("bob");
    long dropped = bob.counters().messagesDropped();
    Message decline = new LeaseMessage.Decline(Hash.ZERO, 1, 1, Refusal.DECLINED);
    byte[] frame = new Out().u8(Message.FORMAT).count(FAR_HUB).count(BOB).put(decline).toBytes();
    try (Transport alice = Transport.of(network.home("alice").config())) {
      alice.connectOnDemand(network.home("bob").endpoint(), (_, _) -> {}).send(frame);
      await("the mail to be dropped", () -> bob.counters().messagesDropped() > dropped);
    }
  }
}
