package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.STAKE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.message.ContractMessage;

/** An end tells of a step only once its version counts, and then exactly once. */
class UncountedEventsTest {
  private final Scene scene = new Scene(1);
  private final World world = scene.world;
  private final List<Hash> proposed = new ArrayList<>();

  @ParameterizedTest(name = "it is a settlement: {0}")
  @ValueSource(booleans = {false, true})
  void aStepThatWasSavedOnlyAfterAFreezeHasNoEvent(boolean settles) {
    Hash contract = scene.open(2 * LEASE);
    world.run(1);
    stallBobAtTheNextProposal();
    Clients.Request step =
        settles
            ? scene.clients.ask(ALICE, new Command.Settle(contract, -STAKE / 2))
            : scene.pay(ALICE, contract, 500);
    freezeWithoutBob();

    assertThat(scene.ended(step).outcome).isInstanceOf(Reply.Failed.class);
    assertThat(kinds(BOB, contract))
        .contains(Event.Kind.CONTRACT_OPENED, Event.Kind.CONTRACT_DISPUTED)
        .doesNotContain(Event.Kind.CONTRACT_UPDATED, Event.Kind.CONTRACT_SETTLED);
  }

  @Test
  void anOpenThatWasSavedOnlyAfterAFreezeFailsAtBothEnds() {
    // Bob signs an open only once he has saved its lease, so he gets it when it is repeated.
    boolean[] lost = {false};
    world.wires.gates.add(
        letter -> lost[0] || !(letter.message() instanceof ContractMessage.Propose));
    scene.askToOpen(2 * LEASE);
    world.run(1);
    lost[0] = true;
    stallBobAtTheNextProposal();
    Hash contract = freezeWithoutBob();

    for (int end : List.of(ALICE, BOB)) {
      assertThat(scene.view(end, contract).phase()).isEqualTo(ContractView.Phase.FAILED);
      assertThat(kinds(end, contract))
          .containsOnlyOnce(Event.Kind.CONTRACT_FAILED)
          .doesNotContain(Event.Kind.CONTRACT_OPENED, Event.Kind.CONTRACT_ENDED);
    }
    scene.audit();
  }

  @Test
  void anEndThatDiesAsItsAcceptanceLeavesTellsOfTheStepOnce() {
    Hash contract = scene.open(2 * LEASE);
    world.run(1);
    world.wires.gates.add(
        letter -> {
          if (letter.message() instanceof ContractMessage.Accept && proposed.isEmpty()) {
            proposed.add(contract);
            world.clock.after(0, world.host(BOB)::kill);
          }
          return true;
        });
    scene.done(scene.pay(ALICE, contract, 500));
    assertThat(kinds(ALICE, contract)).containsOnlyOnce(Event.Kind.CONTRACT_UPDATED);
    for (int start = 0; start < 2; start++) {
      scene.restart(BOB);
      world.run(2);
      assertThat(kinds(BOB, contract)).containsOnlyOnce(Event.Kind.CONTRACT_UPDATED);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {ALICE, BOB})
  void anEndThatDiesAtAnyPointOfAContractsLifeTellsOfEachStepOnce(int end) {
    for (int effects = 0; ; effects++) {
      Scene life = new Scene(1);
      life.world.host(end).crashAfter(effects, Clock.BLOCK);
      Hash contract = life.open(2 * LEASE);
      life.done(life.pay(ALICE, contract, 500));
      life.done(life.clients.ask(ALICE, new Command.Settle(contract, -500L)));
      life.world.run(2);
      if (life.world.host(end).spare()) {
        assertThat(effects).isGreaterThan(10);
        return;
      }
      life.audit();
    }
  }

  private void stallBobAtTheNextProposal() {
    world.wires.gates.add(
        letter -> {
          if (letter.message() instanceof ContractMessage.Propose propose && proposed.isEmpty()) {
            proposed.add(propose.contract());
            long until = world.clock.now() + 3L * WINDOW * Clock.BLOCK;
            world.host(BOB).savesStalledUntil = until;
            world.host(BOB).receiptsStalledUntil = until;
          }
          return true;
        });
  }

  private Hash freezeWithoutBob() {
    assertThat(world.runUntil(WINDOW, () -> !proposed.isEmpty())).isTrue();
    world.run(1);
    scene.done(scene.clients.ask(ALICE, new Command.Freeze(proposed.getFirst())));
    world.run(8 * WINDOW);
    return proposed.getFirst();
  }

  private List<Event.Kind> kinds(int end, Hash contract) {
    List<Event> events = new ArrayList<>();
    world.host(end).views().events(0, events::add);
    return events.stream().filter(one -> one.subject().equals(contract)).map(Event::kind).toList();
  }
}
