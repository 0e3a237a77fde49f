package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.message.Message;
import org.keelrow.rules.BalanceState;

/** Alice signs an open with its lease, and that write is saved only after the lease is voided. */
class HeldProposalsTest {
  private static final int STALL = 4 * WINDOW;

  private final Scene scene = new Scene(1, 40, false, 2 * LEASE);
  private final World world = scene.world;
  private final Host alice = world.host(ALICE);
  private final List<LeaseTerms> signed = new ArrayList<>();
  private final List<Message> sent = new ArrayList<>();

  @Test
  void theProposalNeverLeaves() {
    stall(false, false);
  }

  @Test
  void anAcceptanceThatBobHasGuessedDoesNotCompleteIt() {
    stall(true, false);
  }

  @Test
  void norDoesItLeaveAfterARestart() {
    stall(false, true);
  }

  private void stall(boolean bobGuessesIt, boolean aliceRestarts) {
    world.wires.gates.add(this::passes);
    Clients.Request open = scene.askToOpen(3 * LEASE);
    world.run(2);
    LeaseTerms terms = signed.getFirst();
    var version =
        new ContractVersion(
            terms.contract(), 1, 0, terms.address(), false, 0, new BalanceState(0).toBlob());
    if (bobGuessesIt) {
      var signature = Stamps.keyOf(BOB).sign(version.digest(world.network.id()));
      alice.receive(BOB, new ContractMessage.Accept(version, signature));
    }
    if (aliceRestarts) {
      alice.feedFrozenUntil = world.clock.now() + 2 * STALL * Clock.BLOCK;
      world.run(STALL);
      alice.feedFrozenUntil = 0;
      scene.restart(ALICE);
    }

    assertThat(scene.ended(open).outcome).isInstanceOf(Reply.Failed.class);
    assertThat(requireNonNull(world.chain.ledger.lease(terms.address())).verdict())
        .isInstanceOf(Verdict.Voided.class);
    assertThat(sent).noneMatch(ContractMessage.Propose.class::isInstance);
    assertThat(scene.view(ALICE, terms.contract()).isOpened()).isFalse();
    scene.audit();
  }

  private boolean passes(Wires.Letter letter) {
    sent.add(letter.message());
    if (letter.to() == ALICE
        && letter.message() instanceof LeaseMessage.Signatures signatures
        && signed.isEmpty()) {
      signed.add(signatures.terms());
      alice.receiptsStalledUntil = world.clock.now() + STALL * Clock.BLOCK;
    }
    return !(letter.message() instanceof LeaseMessage.Complete);
  }
}
