package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.STAKE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.rules.ForwardOperation;

/** A contract freezes at a version that names another lease than the held one does, or none. */
class StaleFreezeTest {
  private static final Amounts RAISED = new Amounts(2 * STAKE, 3 * STAKE);

  private final Scene scene = new Scene(1);
  private final Hash contract = scene.openForward(2 * LEASE);

  @Test
  void theRefundIsThePayoutIfVersionZeroStands() {
    freezeAt(null);
    assertEndsWith(new Amounts(STAKE, STAKE));
  }

  @Test
  void alsoIfTheVersionNamesALeaseThatHasClosed() {
    Cosigned<ContractVersion> first = scene.view(ALICE, contract).signed();
    raiseTheCollateral();
    scene.world.run(WINDOW);
    assertThat(scene.view(ALICE, contract).leases()).hasSize(1);
    freezeAt(first);
    assertEndsWith(RAISED);
  }

  @Test
  void theStakesAreThoseOfTheLeaseThatStillBacksIt() {
    ContractView first = scene.view(ALICE, contract);
    Hash old = first.version().lease();
    scene.world.wires.gates.add(
        letter ->
            !(letter.message() instanceof LeaseMessage.Offer offer
                && offer.terms().address().equals(old)));
    raiseTheCollateral();
    freezeAt(first.signed());
    scene.world.run(WINDOW + 2);
    assertThat(scene.view(ALICE, contract).phase()).isEqualTo(ContractView.Phase.FROZEN);
    assertThat(scene.view(ALICE, contract).stakes()).isEqualTo(first.stakes());
    assertEndsWith(first.stakes());
  }

  private void raiseTheCollateral() {
    ForwardOperation more = new ForwardOperation.Collateral(RAISED.first(), RAISED.second());
    scene.done(scene.clients.ask(ALICE, new Command.Update(contract, more.toBlob())));
  }

  private void freezeAt(@Nullable Cosigned<ContractVersion> stale) {
    for (int end : List.of(ALICE, BOB)) {
      scene.world.host(end).answers = false;
      scene.world.host(end).keepers.watching = false;
    }
    Item claim = new Item.ClaimContract(scene.view(BOB, contract).terms(), stale);
    assertThat(scene.world.chain.submitNow(BOB, claim)).isNull();
  }

  private void assertEndsWith(Amounts stakes) {
    for (int i = 0; i < 3 * LEASE; i++) {
      ContractView view = scene.view(ALICE, contract);
      assertThat(view.payout() == 0 || view.leases().isEmpty()).isTrue();
      scene.world.run(1);
    }
    for (int end : List.of(ALICE, BOB)) {
      ContractView view = scene.view(end, contract);
      assertThat(view.phase()).isEqualTo(ContractView.Phase.ENDED);
      assertThat(view.stakes()).isEqualTo(stakes);
      assertThat(view.payout()).isEqualTo(stakes.of(view.side()));
    }
  }
}
