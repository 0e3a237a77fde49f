package org.keelrow.deploy.whole;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.keelrow.deploy.whole.OneJvmNetwork.ALICE;
import static org.keelrow.deploy.whole.OneJvmNetwork.BOB;
import static org.keelrow.deploy.whole.OneJvmNetwork.FAR_HUB;
import static org.keelrow.deploy.whole.OneJvmNetwork.NEAR_HUB;
import static org.keelrow.deploy.whole.OneJvmNetwork.await;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.ledger.client.Follower;
import org.keelrow.node.Host;
import org.keelrow.node.Node;
import org.keelrow.node.NodeFiles;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signer;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.rules.BalancePayment;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceTerms;

@Timeout(240)
class WaitingNodeOnNetworkTest {
  @Test
  void aNodeThatWaitsForItsKeepersAnswersAStaleClaimFromItsDisk(@TempDir Path folder)
      throws Exception {
    try (OneJvmNetwork network = new OneJvmNetwork(folder)) {
      network.start();
      ContractView paid = aliceHasPaidBob(network);
      network.stop("alice");
      network.stop("bob");
      network.stopKeepers();

      try (Node bob = new Node(network.home("bob").config())) {
        Thread start = Thread.ofPlatform().start(new FutureTask<>(() -> started(bob)));
        try {
          aliceClaimsNothingUntilItIsAnswered(network, paid);
          assertThat(bob.health().state()).isEqualTo(Host.State.RESTORING);
        } finally {
          start.interrupt();
          start.join();
        }
      }
    }
  }

  /** A newer copy of the node may have that contract, and may have made that payment. */
  @Test
  void aNodeThatIsCutOffFromItsKeepersRefusesNoCommandForGood(@TempDir Path folder)
      throws Exception {
    try (OneJvmNetwork network = new OneJvmNetwork(folder)) {
      network.start();
      var pay = new Command.Update(Hash.ZERO, new BalancePayment(9).toBlob());
      assertThat(network.submit("alice", ALICE, "first", pay).get())
          .isInstanceOfSatisfying(
              Reply.Failed.class, failed -> assertThat(failed.code().isTransient()).isFalse());

      network.stopKeepers();
      var reply = network.submit("alice", ALICE, "second", pay);
      assertThatThrownBy(() -> reply.get(3, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
    }
  }

  private static ContractView aliceHasPaidBob(OneJvmNetwork network) throws Exception {
    var terms = new BalanceTerms(new Amounts(50_000, 70_000), 1_000_000);
    Route route = Route.via(List.of(NEAR_HUB, FAR_HUB));
    var open = new Command.Open(BOB, BalanceRules.NAME, terms.toBlob(), "open", route);
    Hash contract = network.run("alice", ALICE, "open", open).subject();
    network.run(
        "alice", ALICE, "pay", new Command.Update(contract, new BalancePayment(9).toBlob()));
    return requireNonNull(network.node("bob").views(BOB).contract(contract));
  }

  private static void aliceClaimsNothingUntilItIsAnswered(OneJvmNetwork network, ContractView paid)
      throws Exception {
    Node hubs = network.node("hubs");
    AtomicLong shown = new AtomicLong();
    Follower follower =
        block -> {
          for (Status status : block.statuses()) {
            if (status instanceof Status.Contract contract) {
              shown.set(contract.shown().number());
            }
          }
        };
    Path keys = network.home("alice").config().nodeSettings().keys();
    Signer alice = NodeFiles.signers(keys).values().iterator().next();
    List<Item> claim = List.of(new Item.ClaimContract(paid.terms(), null));
    try (var _ = hubs.ledger().follow(List.of(BOB), follower)) {
      long expiry = hubs.health().height() + 200;
      var _ = hubs.ledger().submit(Tx.sign(hubs.network().id(), ALICE, alice, expiry, claim));
      await("the answer", () -> shown.get() == paid.version().number());
    }
  }

  private static Node started(Node node) throws Exception {
    node.start();
    return node;
  }
}
