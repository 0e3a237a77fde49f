package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.STAKE;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView.Phase;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.Message;
import org.keelrow.protocol.party.core.Margins;

/** A party that cannot save sends nothing, and so blames nobody for not answering. */
class UnsavedWaitsTest {
  private static final int HUB = Scene.PATH.getFirst();
  private static final int WINDOW = 12;
  private static final Params PARAMS =
      new Params(Plan.BLOCK_MS, 40, WINDOW, 160 * WINDOW, Params.AS_MANY_AS_FIT, 1, 500);
  private static final Margins MARGINS = new Margins(PARAMS);

  private final Scene scene = new Scene(1, false, PARAMS);
  private final World world = scene.world;
  private Hash contract = Hash.ZERO;

  @BeforeEach
  void open() {
    Route route = new Route(List.of(HUB), 0, 0, true);
    scene.done(scene.askToOpen(ALICE, route, new Amounts(STAKE, STAKE), 2L * PARAMS.lease()));
    world.run(WINDOW);
    contract = world.host(ALICE).contracts().getFirst().address();
  }

  @Test
  void aPaymentThatNeverLeftFreezesNothing() {
    Clients.Request payment = payWithNoKeepers();
    world.run(3 * WINDOW);
    scene.done(payment);
    assertThat(scene.view(ALICE, contract).phase()).isEqualTo(Phase.LIVE);
    scene.done(scene.pay(ALICE, contract, 1));
  }

  @Test
  void anEndThatIsStillSilentAWindowAfterTheSaveIsClaimed() {
    payWithNoKeepers();
    world.host(BOB).kill();
    world.run(2 * WINDOW + 6);
    assertThat(scene.view(ALICE, contract).phase()).isEqualTo(Phase.FROZEN);
  }

  @Test
  void aPaymentToAnEndThatCannotSaveWaitsUnsigned() {
    long stall = stall(BOB, MARGINS.optionWait() + 2 * WINDOW);
    world.host(BOB).each(process -> process.give(engine -> engine.onKeepers(false)));
    Clients.Request payment = scene.pay(ALICE, contract, 100);
    world.run(stall - 1);
    assertThat(scene.view(ALICE, contract).phase()).isEqualTo(Phase.LIVE);
    assertThat(scene.view(ALICE, contract).pending()).isFalse();
    world.host(BOB).each(process -> process.give(engine -> engine.onKeepers(true)));
    scene.done(payment);
  }

  @Test
  void aHubThatCannotSaveHoldsUpSettlementsNoLongerThanADeadOne() {
    Route route = new Route(List.of(HUB), 0, 0, true);
    List<Clients.Request> opens =
        Stream.generate(
                () -> scene.askToOpen(ALICE, route, new Amounts(1000, 1000), PARAMS.lease()))
            .limit(60)
            .toList();
    opens.forEach(scene::done);
    world.run(WINDOW);
    stall(HUB, 20 * WINDOW);
    world.host(HUB).each(process -> process.give(engine -> engine.onKeepers(false)));
    List<Clients.Request> settlements =
        opens.stream()
            .map(open -> scene.clients.ask(ALICE, new Command.Settle(open.contract(), 0L)))
            .toList();
    world.run(4 * WINDOW);
    assertThat(settlements).allMatch(Clients.Request::isDone);
  }

  /** Keepers whose disks have failed still seem well to a node that gives them nothing to write. */
  @Test
  void aPaymentToAnIdleEndThatDoesNotKnowThatItCannotSaveWaitsUnsigned() {
    long stall = stall(BOB, MARGINS.optionWait() + 2 * WINDOW);
    Clients.Request payment = scene.pay(ALICE, contract, 100);
    world.run(stall - 1);
    assertThat(scene.view(ALICE, contract).phase()).isEqualTo(Phase.LIVE);
    assertThat(scene.view(ALICE, contract).pending()).isFalse();
    scene.done(payment);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAskerThatCannotSaveSignsNothingOnAnApproval(boolean hasAWriteWaiting) {
    scene.done(scene.clients.ask(BOB, new Command.SetPolicy(Policy.DEFAULT)));
    scene.clients.ask(ALICE, new Command.Settle(contract, 1L));
    world.run(3);
    long ask = scene.view(BOB, contract).asks().getFirst().step().id();
    stall(ALICE, 2 * WINDOW);
    if (hasAWriteWaiting) {
      scene.done(scene.clients.ask(BOB, new Command.Transfer(ALICE, 1)));
      world.run(1);
    }
    scene.done(scene.clients.ask(BOB, new Command.Decide(contract, ask, true)));
    world.run(WINDOW);
    world.host(BOB).kill();
    world.run(MARGINS.optionWait() + 3 * WINDOW);
    assertThat(scene.view(ALICE, contract).phase()).isEqualTo(Phase.LIVE);
    assertThat(scene.view(ALICE, contract).pending()).isFalse();
  }

  @Test
  void anEndThatCannotSaveDoesNotRepeatItsApproval() {
    scene.done(scene.clients.ask(BOB, new Command.SetPolicy(Policy.DEFAULT)));
    scene.clients.ask(ALICE, new Command.Settle(contract, 1L));
    world.run(3);
    long ask = scene.view(BOB, contract).asks().getFirst().step().id();
    world.host(ALICE).kill();
    scene.done(scene.clients.ask(BOB, new Command.Decide(contract, ask, true)));
    world.run(3);
    long stall = stall(BOB, MARGINS.optionWait() + 4 * WINDOW);
    world.host(ALICE).start();
    // She keeps saving, so that nothing on her side holds the step back.
    for (int block = 0; block < 2 * WINDOW; block++) {
      scene.clients.ask(ALICE, new Command.SetPolicy(Policy.DEFAULT));
      world.run(1);
    }
    world.run(stall - 2 * WINDOW - 1);
    assertThat(scene.view(ALICE, contract).phase()).isEqualTo(Phase.LIVE);
    assertThat(scene.view(ALICE, contract).pending()).isFalse();
  }

  /** The payer would take the repeat as a sign of life, and sign its next payment. */
  @Test
  void anEndThatCannotSaveDoesNotRepeatItsAcceptance() {
    world.wires.gates.add(letter -> !(letter.message() instanceof ContractMessage.Accept));
    Clients.Request first = scene.pay(ALICE, contract, 100);
    assertThat(world.runUntil(WINDOW, () -> scene.gain(BOB, contract) != 0)).isTrue();
    world.wires.gates.add(letter -> letter.to() != BOB);
    world.run(3);
    long stall = stall(BOB, 2 * WINDOW);
    Clients.Request second = scene.pay(ALICE, contract, 10);
    world.wires.gates.removeLast();
    world.wires.gates.removeLast();
    List<Message> fromBob = new ArrayList<>();
    world.wires.readers.add(
        letter -> {
          if (letter.from() == BOB) {
            fromBob.add(letter.message());
          }
        });
    world.run(stall - 1);
    assertThat(fromBob).noneMatch(ContractMessage.Accept.class::isInstance);
    scene.done(first);
    scene.done(second);
  }

  @Test
  void aHubGivesANeighbourThatCameBackTimeToPay() {
    world.host(ALICE).kill();
    Hash lease = world.host(HUB).leases().getFirst().address();
    scene.done(scene.clients.ask(BOB, new Command.HandOff(lease)));
    world.run(2 * WINDOW);
    assertThat(scene.summary(HUB).recovering()).isPositive();
    long stall = stall(HUB, MARGINS.patience() + 4 * WINDOW);
    scene.clients.ask(HUB, new Command.Transfer(BOB, 1));
    world.run(stall - 2 * WINDOW);
    world.host(ALICE).start();
    world.run(5 * WINDOW);
    assertThat(scene.summary(HUB).recovering()).isZero();
    scene.assertEveryChannelIsOpen();
  }

  /** At some lags, each reply comes while the write for the next ping is unsaved. */
  @ParameterizedTest
  @ValueSource(longs = {400, 450, 500, 550, 600, 650})
  void aPaymentIsSignedThoughSavesAndMailEachTakeAboutHalfABlock(long lag) {
    for (long tick = 0; tick < 4L * WINDOW * Clock.BLOCK; tick += 10) {
      world.clock.after(
          tick,
          () ->
              List.of(ALICE, BOB)
                  .forEach(end -> world.host(end).savesStalledUntil = world.clock.now() + lag));
    }
    world.wires.gates.add(
        letter -> {
          world.clock.after(lag, () -> world.wires.deliver(letter));
          return false;
        });
    world.run(4);
    // Early in a block.
    world.clock.after(100, () -> scene.pay(ALICE, contract, 100));
    assertThat(world.runUntil(WINDOW, () -> scene.gain(BOB, contract) != 0)).isTrue();
  }

  /** The keepers stop just as the payment is signed, and are about to come back. */
  private Clients.Request payWithNoKeepers() {
    long stall = MARGINS.optionWait() + 2 * WINDOW;
    world.wires.gates.add(
        letter -> {
          if (letter.from() == BOB
              && letter.message() instanceof ContractMessage.Ping
              && world.host(ALICE).savesStalledUntil == 0) {
            stall(ALICE, stall);
          }
          return true;
        });
    Clients.Request payment = scene.pay(ALICE, contract, 100);
    world.run(stall - 1);
    return payment;
  }

  private long stall(int party, long blocks) {
    world.host(party).savesStalledUntil = world.clock.now() + blocks * Clock.BLOCK;
    return blocks;
  }
}
