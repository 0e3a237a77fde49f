package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.PRICE;
import static org.keelrow.sim.Scene.SPARE_HUB;
import static org.keelrow.sim.Scene.STAKE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.message.Message;
import org.keelrow.protocol.message.Objection;
import org.keelrow.protocol.message.Proposal;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.rules.BalancePayment;
import org.keelrow.rules.ForwardOperation;

/** The other end holds neither an option nor a second stake for more than a few windows. */
class OptionsTest {
  /** Long enough that no lease is renewed, and no patience runs out, within a test's bounds. */
  private static final int LONG_LEASE = 240 * WINDOW;

  private static final int LIFE = 30 * WINDOW;
  private static final int OPTION = 4 * WINDOW;
  private static final int SPARE_STAKE = 12 * WINDOW;
  private static final Route SPARE_PATH = Route.via(List.of(SPARE_HUB));

  private final Scene scene = new Scene(1, 40, false, LONG_LEASE);
  private final World world = scene.world;

  @ParameterizedTest
  @ValueSource(strings = {"settlement", "unwind", "top-up", "payment"})
  void aWithheldStepIsDecidedWithinFiveWindows(String kind) {
    Hash contract = kind.equals("payment") ? scene.open(LIFE) : scene.openForward(LIFE);
    withholdFromBob(ContractMessage.Propose.class);
    Command command =
        switch (kind) {
          case "settlement" -> new Command.Settle(contract, 0L);
          case "unwind" -> update(contract, new ForwardOperation.Unwind(5, PRICE));
          case "top-up" -> update(contract, new ForwardOperation.Collateral(2 * STAKE, STAKE));
          default -> new Command.Update(contract, new BalancePayment(500_00).toBlob());
        };
    Clients.Request request = scene.clients.ask(ALICE, command);
    world.run(OPTION - 1);
    assertThat(phase(contract)).isEqualTo(ContractView.Phase.LIVE);
    assertThat(
            world.runUntil(
                WINDOW + 5,
                () -> phase(contract) == ContractView.Phase.FROZEN && request.hasEnded()))
        .isTrue();
    assertThat(request.outcome).isInstanceOf(Reply.Failed.class);
    scene.audit();
  }

  @Test
  void aPaymentToAnEndThatHasJustGoneAwayFreezesNothing() {
    Hash contract = scene.open(LIFE);
    scene.done(scene.pay(ALICE, contract, 1));
    world.host(BOB).kill();
    Clients.Request payment = scene.pay(ALICE, contract, 1);
    world.run(OPTION + 2 * WINDOW);
    world.host(BOB).start();
    world.run(WINDOW);
    assertThat(phase(contract)).isEqualTo(ContractView.Phase.LIVE);
    scene.done(payment);
  }

  @Test
  void mailThatWaitedThroughAPauseGetsNoPaymentSigned() {
    Hash contract = scene.open(LIFE);
    world.host(ALICE).feedFrozenUntil = world.clock.now() + 2L * WINDOW * Clock.BLOCK;
    world.run(WINDOW);
    sendAsBob(new ContractMessage.Ping(contract, true));
    world.host(BOB).kill();
    Clients.Request payment = scene.pay(ALICE, contract, 1);
    world.run(OPTION + 3 * WINDOW);
    world.host(BOB).start();
    world.run(WINDOW);
    assertThat(phase(contract)).isEqualTo(ContractView.Phase.LIVE);
    scene.done(payment);
  }

  @ParameterizedTest
  @ValueSource(strings = {"settlement", "unwind"})
  void anApprovalThatWaitedThroughAPauseGetsNothingSigned(String kind) {
    Hash contract = scene.openForward(LIFE);
    List<Message> grants = new ArrayList<>();
    world.wires.gates.add(
        letter -> {
          boolean first = letter.message() instanceof ContractMessage.Grant && grants.isEmpty();
          return !(first && grants.add(letter.message()));
        });
    scene.clients.ask(
        ALICE,
        kind.equals("unwind")
            ? update(contract, new ForwardOperation.Unwind(5, PRICE))
            : new Command.Settle(contract, 0L));
    world.host(ALICE).feedFrozenUntil = world.clock.now() + 2L * WINDOW * Clock.BLOCK;
    world.run(1);
    world.host(BOB).kill();
    world.run(WINDOW);
    sendAsBob(grants.getFirst());
    world.run(OPTION + 3 * WINDOW);
    world.host(BOB).start();
    world.run(WINDOW);
    assertThat(phase(contract)).isNotEqualTo(ContractView.Phase.FROZEN);
    scene.audit();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void aLeaseThatArmedLateGetsNoTopUpSignedForAnEndThatHasGone(int blocksLate) {
    Hash contract = scene.openForward(LIFE);
    List<Wires.Letter> held = new ArrayList<>();
    world.wires.gates.add(
        letter ->
            !(letter.to() == ALICE
                && letter.message() instanceof LeaseMessage.Signatures
                && held.add(letter)));
    Clients.Request topUp =
        scene.clients.ask(
            ALICE, update(contract, new ForwardOperation.Collateral(2 * STAKE, STAKE)));
    assertThat(world.runUntil(2, () -> !held.isEmpty())).isTrue();
    world.host(BOB).kill();
    world.run(blocksLate);
    world.wires.gates.clear();
    world.wires.deliver(held.getFirst());
    world.run(1);
    assertThat(world.host(ALICE).leases()).hasSize(2).allMatch(lease -> lease.term() != null);

    world.run(OPTION + 2 * WINDOW);
    world.host(BOB).start();
    world.run(SPARE_STAKE + OPTION);

    assertThat(phase(contract)).isEqualTo(ContractView.Phase.LIVE);
    assertThat(topUp.outcome).isInstanceOf(Reply.Failed.class);
    assertThat(scene.view(ALICE, contract).leases()).hasSize(1);
    scene.audit();
  }

  @Test
  void aTopUpWhoseLeaseArmedLateIsSignedOnceTheOtherEndAnswers() {
    Hash contract = scene.openForward(LIFE);
    long from = world.height() + 3;
    world.wires.gates.add(
        letter ->
            letter.to() != ALICE
                || !(letter.message() instanceof LeaseMessage.Signatures)
                || world.height() >= from);
    scene.done(
        scene.clients.ask(
            ALICE, update(contract, new ForwardOperation.Collateral(2 * STAKE, STAKE))));
    assertThat(world.height()).isLessThanOrEqualTo(from + WINDOW);
    assertThat(scene.transactions()).isZero();
    scene.audit();
  }

  @Test
  void theVersionThatReplacesARefusedMarkCarriesNoStepOnOldMail() {
    Hash contract = scene.openForward(LIFE);
    List<Message> held = new ArrayList<>();
    world.wires.gates.add(
        letter ->
            switch (letter.message()) {
              case ContractMessage.Grant grant -> !held.add(grant);
              case ContractMessage.Propose(_, var proposal) when held.size() < 2 ->
                  !held.add(
                      new ContractMessage.Refuse(
                          contract,
                          proposal.version().number(),
                          List.of(new Objection(0, Refusal.NEEDS_APPROVAL))));
              default -> true;
            });
    scene.clients.ask(ALICE, update(contract, new ForwardOperation.Unwind(5, PRICE)));
    scene.clients.ask(ALICE, update(contract, new ForwardOperation.Mark(PRICE)));
    assertThat(world.runUntil(2, () -> held.size() >= 2)).isTrue();
    world.host(ALICE).feedFrozenUntil = world.clock.now() + 2L * WINDOW * Clock.BLOCK;
    world.host(BOB).kill();
    world.run(WINDOW);
    held.forEach(this::sendAsBob);
    world.run(OPTION + 3 * WINDOW);
    assertThat(phase(contract)).isEqualTo(ContractView.Phase.LIVE);
  }

  @Test
  void aContractGoesOnAfterAnHonestEndWasAwayAsAPaymentWasSigned() {
    Hash contract = scene.open(LIFE);
    signAPaymentAsBobDies(contract);
    world.run(OPTION + 2 * WINDOW);
    world.host(BOB).start();
    world.run(WINDOW);
    assertThat(phase(contract)).isEqualTo(ContractView.Phase.LIVE);
  }

  @Test
  void aWithheldOpenIsDecidedAndRefunded() {
    withholdFromBob(ContractMessage.Propose.class);
    Clients.Request open = scene.askToOpen(LIFE);
    world.run(OPTION + 2 * WINDOW);
    assertThat(open.outcome).isInstanceOf(Reply.Failed.class);
    assertThat(locked(ALICE)).isZero();
    scene.audit();
  }

  @Test
  void marksThatOvertakeASettlementDoNotProlongTheOption() {
    Hash contract = scene.openForward(LIFE);
    world.wires.gates.add(
        letter ->
            !(letter.message() instanceof ContractMessage.Propose(_, var proposal)
                && proposal.version().settled()));
    scene.clients.ask(ALICE, new Command.Settle(contract, 0L));
    for (int i = 0; i < 4; i++) {
      world.run(WINDOW);
      overtakeWithAMark(contract, 100 + i);
    }
    world.run(3);
    assertThat(scene.view(ALICE, contract).version().number()).isGreaterThan(4);
    assertThat(phase(contract)).isEqualTo(ContractView.Phase.DISPUTED);
  }

  @Test
  void aMoveThatOvertakesAPaymentOnceItsLeaseCountsDoesNotProlongTheOption() {
    Hash contract = scene.open(LIFE);
    world.wires.gates.add(
        letter -> letter.from() != BOB || !(letter.message() instanceof ContractMessage.Propose));
    scene.pay(BOB, contract, 500_00);
    world.run(2 * WINDOW);
    // The move's proposal reaches Bob a block before its lease does.
    world.wires.gates.add(
        letter -> letter.to() != BOB || !(letter.message() instanceof LeaseMessage.Complete));
    Clients.Request move = scene.clients.ask(ALICE, new Command.Reroute(contract, SPARE_PATH));
    world.run(1);
    world.wires.gates.removeLast();
    scene.done(move);
    world.run(2 * WINDOW + 1);
    assertThat(phase(contract)).isNotEqualTo(ContractView.Phase.LIVE);
  }

  @Test
  void aRestartDoesNotProlongTheOption() {
    Hash contract = scene.open(LIFE);
    withholdFromBob(ContractMessage.Propose.class);
    scene.clients.ask(ALICE, new Command.Settle(contract, 0L));
    world.run(2 * WINDOW);
    scene.restart(ALICE);
    world.run(2 * WINDOW + 3);
    assertThat(phase(contract)).isEqualTo(ContractView.Phase.DISPUTED);
  }

  @Test
  void anEndThatIsAwayForThreeWindowsFreezesNothing() {
    Hash contract = scene.open(LIFE);
    Clients.Request payment = signAPaymentAsBobDies(contract);
    world.run(3 * WINDOW - 1);
    assertThat(scene.view(ALICE, contract).pending()).isTrue();
    world.host(BOB).start();
    scene.done(payment);
    world.run(SPARE_STAKE);
    assertThat(scene.transactions()).isZero();
  }

  @Test
  void marksAndNewPaymentsToAnEndThatIsLongAwayFreezeNothing() {
    Hash forward = scene.openForward(LIFE);
    Hash balance = scene.open(LIFE);
    world.run(WINDOW);
    world.host(BOB).kill();
    Clients.Request mark =
        scene.clients.ask(ALICE, update(forward, new ForwardOperation.Mark(PRICE)));
    Clients.Request payment = scene.pay(ALICE, balance, 500_00);
    world.run(SPARE_STAKE + OPTION);
    assertThat(scene.view(ALICE, balance).pending()).isFalse();
    world.host(BOB).start();
    scene.done(mark);
    scene.done(payment);
    assertThat(scene.transactions()).isZero();
  }

  @Test
  void anEndThatWasItselfStalledAsksAgainBeforeItClaims() {
    Hash contract = scene.open(LIFE);
    withholdFromBob(ContractMessage.Propose.class);
    Clients.Request payment = scene.pay(ALICE, contract, 500_00);
    world.run(1);
    world.host(ALICE).keepers.watching = false; // Or they would decide the step meanwhile.
    world.host(ALICE).feedFrozenUntil = world.clock.now() + 2L * OPTION * Clock.BLOCK;
    world.run(2 * OPTION - 1);
    world.wires.gates.clear();
    scene.done(payment);
    world.run(OPTION);
    assertThat(scene.transactions()).isZero();
  }

  @Test
  void theKeepersOfAStalledEndDecideItsStepAndItClaimsNothingMore() {
    for (int stall = OPTION + 3; stall <= 2 * OPTION; stall++) {
      for (boolean accepted : List.of(false, true)) {
        new OptionsTest().stallWithKeepersOn(stall, accepted);
      }
    }
  }

  private void stallWithKeepersOn(int blocks, boolean accepted) {
    Hash contract = scene.open(LIFE);
    Class<?> lost = accepted ? ContractMessage.Accept.class : ContractMessage.Propose.class;
    world.wires.gates.add(letter -> !lost.isInstance(letter.message()));
    world.chain.readers.add(
        sent ->
            assertThat(sent instanceof Tx tx ? tx.items() : List.<Item>of())
                .as("after a stall of %d blocks", blocks)
                .noneMatch(Item.ClaimContract.class::isInstance));
    Clients.Request payment = scene.pay(ALICE, contract, 500_00);
    world.run(1);
    world.host(ALICE).getsEveryBlock = true;
    world.host(ALICE).feedFrozenUntil = world.clock.now() + blocks * Clock.BLOCK;
    world.runUntil(
        OPTION + WINDOW + 3,
        () ->
            world.chain.ledger.contract(contract) instanceof Status.Contract status
                && status.window() == null);
    assertThat(world.chain.ledger.contract(contract))
        .matches(status -> status.window() == null && status.isFrozen() != accepted);
    assertThat(scene.ended(payment).outcome instanceof Reply.Done).isEqualTo(accepted);
    world.wires.gates.clear();
    world.run(OPTION);
    assertThat(phase(contract)).isEqualTo(ContractView.Phase.LIVE);
    assertThat(scene.gain(BOB, contract)).isEqualTo(accepted ? -500_00 : 0);
  }

  @Test
  void aWithheldReRouteFreesTheSecondStake() {
    Hash contract = scene.open(LIFE);
    withholdFromBob(ContractMessage.Propose.class);
    scene.clients.ask(ALICE, new Command.Reroute(contract, SPARE_PATH));
    world.run(SPARE_STAKE - 1);
    assertThat(phase(contract)).isEqualTo(ContractView.Phase.LIVE);
    assertThat(scene.view(ALICE, contract).leases()).hasSize(2);
    world.run(4 * WINDOW);
    assertThat(scene.view(ALICE, contract).leases()).hasSize(1);
    scene.audit();
  }

  @Test
  void aMarkUnderAMovesIdLeavesNoLeaseBehind() {
    Hash contract = scene.openForward(LIFE);
    world.wires.gates.add(
        letter -> letter.to() != BOB || !(letter.message() instanceof ContractMessage.Propose));
    askForAMove(contract, 7);
    world.run(1);
    assertThat(scene.view(ALICE, contract).leases()).hasSize(2);
    overtakeWithAMark(contract, 7);
    world.run(WINDOW);
    assertThat(scene.view(ALICE, contract).leases()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMoveThatIsWithheldAndThenFailsGivesNoSecondWait(boolean handedOff) {
    Hash contract = scene.openForward(2 * LIFE);
    withholdFromBob(ContractMessage.Propose.class);
    world.wires.gates.add(letter -> !isAboutEndingALease(letter.message()));
    askForAMove(contract, 7);
    world.run(WINDOW);
    Hash spare =
        scene.view(ALICE, contract).leases().stream()
            .filter(lease -> !lease.equals(scene.view(ALICE, contract).version().lease()))
            .findAny()
            .orElseThrow();
    if (handedOff) {
      scene.clients.ask(BOB, new Command.HandOff(spare));
      world.run(1);
    }
    world.host(BOB).kill();
    world.run(SPARE_STAKE - WINDOW - 3);
    overtakeWithAMark(contract, 7);
    world.run(OPTION - 1);
    assertThat(phase(contract)).isEqualTo(ContractView.Phase.LIVE);
    assertThat(scene.view(ALICE, contract).leases()).contains(spare);

    world.run(4 * WINDOW + 1);

    assertThat(scene.view(ALICE, contract).leases()).doesNotContain(spare);
  }

  @Test
  void theSecondEndsMovesLockOneMoreStakeAndNotForLong() {
    Hash contract = scene.open(LIFE);
    world.wires.gates.add(letter -> !isAboutEndingALease(letter.message()));
    for (int id = 0; id < 5; id++) {
      askForAMove(contract, id);
      world.run(1);
      assertThat(scene.view(ALICE, contract).leases()).hasSize(2);
    }
    world.run(SPARE_STAKE + 2 * WINDOW);
    assertThat(scene.view(ALICE, contract).leases()).hasSize(1);
  }

  @Test
  void theFirstEndsLeasesLockTwoMoreStakesAndNotForLong() {
    Hash contract = scene.open(LIFE);
    world.wires.gates.add(letter -> !isAboutEndingALease(letter.message()));
    for (int i = 0; i < 5; i++) {
      scene.clients.ask(ALICE, new Command.Reroute(contract, SPARE_PATH));
      world.run(1);
    }
    assertThat(scene.view(BOB, contract).leases()).hasSize(3);
    world.host(ALICE).kill();
    world.run(SPARE_STAKE + 3 * WINDOW);
    assertThat(scene.view(BOB, contract).leases()).hasSize(1);
  }

  @Test
  void anOldLeaseWithADeadHubIsReleasedAndTheContractGoesOn() {
    Hash contract = scene.open(LIFE);
    world.host(PATH.getLast()).kill();
    scene.done(scene.clients.ask(ALICE, new Command.Reroute(contract, SPARE_PATH)));
    world.run(OPTION + 2 * WINDOW);
    assertThat(scene.view(ALICE, contract).leases()).hasSize(1);
    world.run(SPARE_STAKE);
    scene.done(scene.pay(BOB, contract, 1));
  }

  @ParameterizedTest
  @ValueSource(ints = {ALICE, BOB})
  void anEndCollectsAnAgreedSettlementThoughTheOtherVanishes(int end) {
    Hash contract = scene.open(LIFE);
    world.wires.gates.add(letter -> !isAboutEndingALease(letter.message()));
    scene.done(scene.clients.ask(end, new Command.Settle(contract, 0L)));
    world.host(ALICE + BOB - end).kill();
    world.run(2 * OPTION + 4 * WINDOW);
    assertThat(scene.view(end, contract).payout()).isEqualTo(STAKE);
  }

  @ParameterizedTest
  @ValueSource(ints = {ALICE, BOB})
  void anEndCollectsAtMaturityThoughTheOtherIsSilent(int end) {
    Hash contract = scene.open(WINDOW);
    world.host(ALICE + BOB - end).kill();
    world.run(SPARE_STAKE);
    assertThat(scene.transactions()).isZero();
    world.run(SPARE_STAKE + 5 * WINDOW);
    assertThat(scene.view(end, contract).payout()).isEqualTo(STAKE);
  }

  @ParameterizedTest
  @ValueSource(ints = {ALICE, BOB})
  void anEndCollectsAtMaturityThoughTheOtherSettlesAndThenVanishes(int end) {
    Hash contract = scene.open(WINDOW);
    world.wires.gates.add(letter -> !isAboutEndingALease(letter.message()));
    world.run(WINDOW + 2);
    assertThat(phase(contract)).isEqualTo(ContractView.Phase.SETTLED);
    world.host(ALICE + BOB - end).kill();
    world.run(SPARE_STAKE - WINDOW);
    assertThat(scene.transactions()).isZero();
    world.run(3 * SPARE_STAKE + 5 * WINDOW);
    assertThat(scene.view(end, contract).payout()).isEqualTo(STAKE);
  }

  @Test
  void aRenewalThatArrivesLateDoesNotProlongASpareLease() {
    Route renewedSoon = new Route(PATH, 0, world.height() + 2, true);
    Hash contract =
        scene.done(scene.askToOpen(ALICE, renewedSoon, new Amounts(STAKE, STAKE), LIFE)).contract();
    Hash old = scene.view(BOB, contract).version().lease();
    List<Wires.Letter> held = new ArrayList<>();
    world.wires.gates.add(
        letter ->
            !(letter.to() == BOB
                && letter.message() instanceof LeaseMessage.Complete complete
                && complete.terms().address().equals(old)
                && held.add(letter)));
    world.wires.gates.add(letter -> !isAboutEndingALease(letter.message()));
    world.run(3);
    scene.done(scene.clients.ask(ALICE, new Command.Reroute(contract, SPARE_PATH)));
    world.host(ALICE).kill();
    world.run(OPTION - 1);
    world.wires.gates.clear();
    world.wires.deliver(held.getFirst());
    world.run(WINDOW);
    LeaseView spare = requireNonNull(world.host(BOB).views().lease(old));
    assertThat(((LeaseVersion.Active) requireNonNull(spare.term()).version()).number())
        .isEqualTo(2);
    assertThat(world.chain.ledger.lease(old)).isNotNull();
  }

  private static boolean isAboutEndingALease(Message message) {
    return message instanceof LeaseMessage.Releasing
        || (message instanceof LeaseMessage.Offer offer
            && offer.draft() instanceof LeaseVersion.Closed);
  }

  @Test
  void theNextMoveDoesNotTakeOverTheLeaseOfOneThatEnded() {
    Hash contract = scene.openForward(LIFE);
    List<Integer> chosen = List.of(PATH.getLast(), Scene.SPARE_HUB, PATH.getFirst());
    withholdFromBob(ContractMessage.Propose.class);
    askForAMove(contract, 7);
    world.run(1);
    scene.clients.ask(ALICE, new Command.Reroute(contract, Route.via(chosen)));
    world.run(1);

    overtakeWithAMark(contract, 7);
    world.run(2);

    assertThat(world.host(ALICE).leases())
        .anyMatch(lease -> lease.terms().parties().containsAll(chosen));
  }

  private Clients.Request signAPaymentAsBobDies(Hash contract) {
    withholdFromBob(ContractMessage.Propose.class);
    Clients.Request payment = scene.pay(ALICE, contract, 500_00);
    world.run(1);
    world.host(BOB).kill();
    world.wires.gates.removeLast();
    return payment;
  }

  private void withholdFromBob(Class<? extends Message> kind) {
    world.wires.gates.add(letter -> letter.to() != BOB || !kind.isInstance(letter.message()));
  }

  private void askForAMove(Hash contract, long id) {
    Step move = new Step(Side.SECOND, id, Step.Kind.MOVE, Blob.EMPTY, 0, Hash.ZERO);
    Ask ask = new Ask(move, Route.ANY, world.height() + OPTION, Ask.Stage.SENT);
    sendAsBob(new ContractMessage.Request(scene.view(BOB, contract).terms(), "", ask));
  }

  /** Crosses Alice's proposal with a higher one that marks at the contract's own price. */
  private void overtakeWithAMark(Hash contract, long id) {
    ContractVersion held = scene.view(ALICE, contract).version();
    Blob operation = new ForwardOperation.Mark(PRICE).toBlob();
    Step mark = new Step(Side.SECOND, id, Step.Kind.APPLY, operation, 0, Hash.ZERO);
    long number = (held.number() + 8) / 2 * 2;
    ContractVersion next =
        new ContractVersion(contract, number, held.number(), held.lease(), false, 0, held.state());
    Signature signature = Stamps.keyOf(BOB).sign(next.digest(world.network.id()));
    sendAsBob(new ContractMessage.Propose(0, new Proposal<>(next, List.of(mark), signature)));
  }

  private void sendAsBob(Message message) {
    world.wires.deliver(new Wires.Letter(BOB, ALICE, message));
  }

  private static Command update(Hash contract, ForwardOperation operation) {
    return new Command.Update(contract, operation.toBlob());
  }

  private ContractView.Phase phase(Hash contract) {
    return scene.view(ALICE, contract).phase();
  }

  private long locked(int end) {
    return world.host(end).leases().stream().mapToLong(LeaseView::locked).sum();
  }
}
