package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PRICE;
import static org.keelrow.sim.Scene.WINDOW;

import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.rules.ForwardOperation;
import org.keelrow.rules.ForwardState;

/** What arrives after its owner has decided otherwise, or after the end, changes nothing. */
class LateStepsTest {
  @Test
  void aMarkWhoseApprovalWasWithdrawnIsNotTakenOnceItIsWithinTheBand() {
    Scene slow = new Scene(1, false, Params.DEFAULT);
    Hash contract = slow.openForward(3000);
    slow.done(slow.clients.ask(ALICE, new Command.SetPolicy(Policy.DEFAULT)));
    var mark = new Command.Update(contract, new ForwardOperation.Mark(2 * PRICE).toBlob());
    Clients.Request marking = slow.clients.ask(BOB, mark);
    slow.world.run(1);
    slow.world.wires.gates.add(
        letter ->
            !(letter.message() instanceof ContractMessage.Propose
                || letter.message() instanceof ContractMessage.Deny));
    Ask shown = slow.view(ALICE, contract).asks().getFirst();
    slow.done(slow.clients.ask(ALICE, new Command.Decide(contract, shown.step().id(), true)));
    slow.done(slow.clients.withdraw(ALICE, contract, shown.step()));
    slow.world.chain.submitNow(
        slow.world.plan.outsider(),
        new Item.PostFixing(Workload.INDEX, 100, 1, 2 * PRICE, "day", false));
    assertThat(slow.world.runUntil(1000, () -> slow.view(ALICE, contract).asks().isEmpty()))
        .isTrue();
    slow.world.wires.gates.clear();
    assertThat(slow.ended(marking).isDone()).isFalse();
    assertThat(ForwardState.of(slow.view(ALICE, contract).version().state()).mark())
        .isEqualTo(PRICE);
  }

  @Test
  void aClaimAfterTheEndLeavesTheReasonForIt() {
    Scene scene = new Scene(1);
    Hash contract = scene.open(2 * LEASE);
    ContractView opened = scene.view(BOB, contract);
    scene.done(scene.clients.ask(ALICE, new Command.Settle(contract, 500_00L)));
    scene.world.run(WINDOW);
    assertThat(scene.view(ALICE, contract).phase()).isEqualTo(ContractView.Phase.ENDED);
    scene.world.chain.submitNow(BOB, new Item.ClaimContract(opened.terms(), opened.signed()));
    scene.world.run(2 * WINDOW);
    assertThat(scene.view(ALICE, contract).status()).isNotNull();
    assertThat(scene.view(ALICE, contract).reason()).isEqualTo(ContractView.BY_AGREEMENT);
  }
}
