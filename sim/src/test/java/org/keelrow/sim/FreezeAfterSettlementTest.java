package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.STAKE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.rules.Refusal;

/** Nobody answers a claim that shows a version from before a payment and the settlement. */
class FreezeAfterSettlementTest {
  private static final long CENTS = 700;

  private final Scene scene = new Scene(1);
  private final Hash contract = scene.open(3 * LEASE);
  private final ContractView opened = scene.view(BOB, contract);
  private final Clients.Request payment = scene.done(scene.pay(BOB, contract, CENTS));
  private final ReplyAudit audit = new ReplyAudit(scene.world, scene.clients, BOB);

  @Test
  void thePaymentStandsIfTheLeaseHadPaid() {
    settle();
    ContractView ended = scene.view(ALICE, contract);
    freezeAtTheOpen();
    ContractView view = scene.view(ALICE, contract);
    assertThat(view.phase()).isEqualTo(ContractView.Phase.ENDED);
    assertThat(view.version()).isEqualTo(ended.version());
    assertThat(view.payout()).isEqualTo(STAKE + CENTS);
    assertThatCode(audit::run).doesNotThrowAnyException();
  }

  @Test
  void aContractThatWaitsForAnEarlierLeaseStillShowsItsSettlement() {
    Hash first = opened.version().lease();
    scene.world.wires.gates.add(
        letter ->
            !(letter.message() instanceof LeaseMessage.Offer offer
                && offer.terms().address().equals(first)));
    Route spare = Route.via(List.of(Scene.SPARE_HUB));
    scene.done(scene.clients.ask(ALICE, new Command.Reroute(contract, spare)));
    ContractView moved = scene.view(BOB, contract);
    scene.done(scene.pay(BOB, contract, CENTS));
    settle();
    ContractView settled = scene.view(ALICE, contract);
    assertThat(settled.leases()).containsExactly(first);
    freezeAt(moved);

    assertThat(scene.view(ALICE, contract).version()).isEqualTo(settled.version());
    assertThat(scene.view(ALICE, contract).payout()).isEqualTo(STAKE + 2 * CENTS);
  }

  @Test
  void aFailureReportedForThatPaymentIsFalse() {
    settle();
    freezeAtTheOpen();
    payment.outcome = new Reply.Failed(Refusal.REJECTED, "");
    assertThatThrownBy(audit::run).hasMessageContaining("acted 1 times");
  }

  @Test
  void thePaymentIsUndoneIfTheLeaseHadNotPaid() {
    scene.world.wires.gates.add(letter -> !(letter.message() instanceof LeaseMessage));
    settle();
    freezeAtTheOpen();
    assertThatThrownBy(audit::run).hasMessageContaining("acted 0 times");
  }

  private void settle() {
    scene.done(scene.clients.ask(ALICE, new Command.Settle(contract, null)));
    scene.world.run(2);
  }

  private void freezeAtTheOpen() {
    freezeAt(opened);
  }

  private void freezeAt(ContractView stale) {
    scene.world.wires.gates.add(letter -> !(letter.message() instanceof ContractMessage.Thawing));
    for (int end : List.of(ALICE, BOB)) {
      scene.world.host(end).answers = false;
      scene.world.host(end).keepers.watching = false;
    }
    Item claim = new Item.ClaimContract(stale.terms(), stale.signed());
    assertThat(scene.world.chain.submitNow(BOB, claim)).isNull();
    scene.world.run(WINDOW + 3);
    Status.Contract frozen = requireNonNull(scene.world.chain.ledger.contract(contract));
    assertThat(frozen.window()).isNull();
    assertThat(frozen.shown()).isEqualTo(stale.version());
  }
}
