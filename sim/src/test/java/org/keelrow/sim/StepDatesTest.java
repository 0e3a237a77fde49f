package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PRICE;
import static org.keelrow.sim.Scene.STAKE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Former;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.rules.ForwardOperation;
import org.keelrow.rules.StandardRules;

/** Both ends date a step by the block in which it was signed, however late either completes it. */
class StepDatesTest {
  private Scene scene = new Scene(1);
  private boolean losesAcceptances;
  private long acceptedAt;

  @Test
  void anOpen() {
    scene.world.run(2);
    Hash contract = goOffAfterSigning(() -> scene.askForForward(3 * LEASE, STAKE));
    comeBack();
    assertDated(contract, Event.Kind.CONTRACT_OPENED);
  }

  /** Only a simulated party can sign so early. */
  @Test
  void anOpenThatIsSignedInBlockZeroAndArrivesLate() {
    List<Wires.Letter> held = new ArrayList<>();
    scene.world.wires.gates.add(
        letter -> !(letter.message() instanceof ContractMessage.Propose && held.add(letter)));
    Clients.Request open = scene.askForForward(3 * LEASE, STAKE);
    scene.world.run(3);
    scene.world.wires.deliver(held.getFirst());
    Hash contract = scene.done(open).contract();
    scene.world.run(1);

    assertThat(List.of(ALICE, BOB))
        .map(end -> event(end, contract, Event.Kind.CONTRACT_OPENED).signedAt())
        .containsOnly(1L);
  }

  @Test
  void anUnwindWhichIsInDoubtUntilThen() {
    Hash contract = scene.openForward(3 * LEASE);
    ContractView before = scene.view(ALICE, contract);
    goOffAfterSigning(() -> unwind(contract));
    scene.world.host(ALICE).start();
    scene.world.run(1);
    assertThat(scene.view(ALICE, contract).unbooked())
        .isEqualTo(new ContractView.Unbooked(acceptedAt, before.version().state()));

    losesAcceptances = false;
    scene.world.run(4 * WINDOW);
    assertDated(contract, Event.Kind.CONTRACT_UPDATED);
    assertThat(scene.view(ALICE, contract).unbooked()).isNull();
  }

  @Test
  void aSettlement() {
    Hash contract = scene.openForward(3 * LEASE);
    goOffAfterSigning(() -> scene.clients.ask(ALICE, new Command.Settle(contract, 0L)));
    comeBack();
    assertClosedWhenSigned(contract);
  }

  @Test
  void aSettlementThatOnlyAClaimShows() {
    Hash contract = scene.openForward(3 * LEASE);
    goOffAfterSigning(() -> scene.clients.ask(ALICE, new Command.Settle(contract, 0L)));
    ContractView settled = scene.view(BOB, contract);
    scene.world.chain.submitNow(BOB, new Item.ClaimContract(settled.terms(), settled.signed()));
    scene.world.run(2);
    scene.world.host(ALICE).start();
    assertClosedWhenSigned(contract);
  }

  @Test
  void aStepThatIsAcceptedInALaterBlock() {
    Hash contract = scene.openForward(3 * LEASE);
    long signedAt = scene.world.height();
    scene.world.wires.gates.add(
        letter ->
            !(letter.message() instanceof ContractMessage.Propose)
                || scene.world.height() > signedAt + 1);
    scene.done(unwind(contract));
    scene.world.run(1);

    Event atBob = event(BOB, contract, Event.Kind.CONTRACT_UPDATED);
    assertThat(atBob.signedAt())
        .isLessThan(atBob.height())
        .isEqualTo(event(ALICE, contract, Event.Kind.CONTRACT_UPDATED).signedAt());
  }

  @Test
  void theFifthEditionKeepsOnlyThatItWasEarlier() {
    scene =
        new Scene(
            1,
            false,
            new Params(Plan.BLOCK_MS, 40, WINDOW, LEASE, Params.AS_MANY_AS_FIT, 1, 500),
            List.of(),
            new Edition(5, StandardRules.BOOK.latest().contracts()));
    Hash contract = scene.openForward(3 * LEASE);
    goOffAfterSigning(() -> unwind(contract));
    comeBack();

    Event late = event(ALICE, contract, Event.Kind.CONTRACT_UPDATED);
    assertThat(late.orEarlier()).isTrue();
    assertThat(late.delay()).isZero();
    assertThat(event(BOB, contract, Event.Kind.CONTRACT_UPDATED).orEarlier()).isFalse();
  }

  private Clients.Request unwind(Hash contract) {
    var unwind = new ForwardOperation.Unwind(5, PRICE);
    return scene.clients.ask(ALICE, new Command.Update(contract, unwind.toBlob()));
  }

  /** Bob completes Alice's step, and she is off for two windows without knowing that. */
  private Hash goOffAfterSigning(Supplier<Clients.Request> asking) {
    losesAcceptances = true;
    scene.world.wires.gates.add(
        letter -> {
          boolean lost = losesAcceptances && letter.message() instanceof ContractMessage.Accept;
          acceptedAt = lost && acceptedAt == 0 ? scene.world.height() : acceptedAt;
          return !lost;
        });
    Clients.Request request = asking.get();
    assertThat(scene.world.runUntil(WINDOW, () -> acceptedAt > 0)).isTrue();
    scene.world.host(ALICE).kill();
    scene.world.run(2 * WINDOW);
    return request.command instanceof Command.Open ? request.contract() : Hash.ZERO;
  }

  private void comeBack() {
    losesAcceptances = false;
    scene.world.host(ALICE).start();
    scene.world.run(4 * WINDOW);
  }

  private void assertDated(Hash contract, Event.Kind kind) {
    assertThat(event(ALICE, contract, kind).height()).isGreaterThan(acceptedAt + WINDOW);
    assertThat(List.of(ALICE, BOB))
        .map(end -> event(end, contract, kind).signedAt())
        .containsOnly(acceptedAt);
  }

  private void assertClosedWhenSigned(Hash contract) {
    scene.world.run(2 * LEASE);
    assertThat(List.of(ALICE, BOB))
        .map(end -> event(end, contract, Event.Kind.CONTRACT_ENDED))
        .map(event -> ((Former.Contract) requireNonNull(event.former())).closedAt())
        .containsOnly(acceptedAt);
  }

  private Event event(int end, Hash contract, Event.Kind kind) {
    return scene.world.host(end).events().stream()
        .filter(event -> event.kind() == kind && event.subject().equals(contract))
        .findFirst()
        .orElseThrow();
  }
}
