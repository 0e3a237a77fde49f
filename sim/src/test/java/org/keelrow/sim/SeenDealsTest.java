package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PRICE;
import static org.keelrow.sim.Scene.SPARE_HUB;
import static org.keelrow.sim.Scene.STAKE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.rules.ForwardOperation;
import org.keelrow.rules.ForwardState;

/** What an owner asks for or approves is signed on the state that it saw, or not at all. */
class SeenDealsTest {
  private final Scene scene = new Scene(1);
  private final World world = scene.world;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOlderSettlementDoesNotUndoAPayment(boolean restart) {
    Hash contract = careful(scene.open(3 * LEASE));
    Clients.Request settle = scene.clients.ask(BOB, new Command.Settle(contract, null));
    long ask = awaited(ALICE, contract);
    scene.done(scene.pay(ALICE, contract, 5_000_00));
    if (restart) {
      scene.restart(ALICE);
      scene.restart(BOB);
    }
    assertThat(outcomeOf(approve(ALICE, contract, ask))).isEqualTo("STALE");
    assertThat(outcomeOf(settle)).isEqualTo("STALE");
    scene.awaitTheEnd();
    assertThat(scene.view(BOB, contract).payout()).isEqualTo(STAKE + 5_000_00);
    scene.audit();
  }

  @ParameterizedTest
  @ValueSource(ints = {ALICE, BOB})
  void aSettlementThatCrossesAPaymentNeverKeepsBoth(int asker) {
    Hash contract = scene.open(3 * LEASE);
    int payer = ALICE + BOB - asker;
    world.wires.gates.add(letter -> !(letter.message() instanceof ContractMessage.Propose));
    Clients.Request settle = scene.clients.ask(asker, new Command.Settle(contract, 0L));
    Clients.Request pay = scene.pay(payer, contract, 5_000_00);
    world.run(1);
    world.wires.gates.clear();
    assertThat(List.of(outcomeOf(settle), outcomeOf(pay)))
        .isIn(List.of("STALE", "DONE"), List.of("DONE", "CONTRACT_ENDED"));
    scene.audit();
  }

  @Test
  void aSettlementThatWasPricedBeforeAnUnwindFails() {
    Hash contract = careful(scene.openForward(3 * LEASE));
    Clients.Request unwind = update(ALICE, contract, new ForwardOperation.Unwind(6, PRICE));
    long unwinding = awaited(BOB, contract);
    Clients.Request settle = scene.clients.ask(ALICE, new Command.Settle(contract, -1_000_00L));
    long settling = awaited(BOB, contract);
    scene.done(approve(BOB, contract, unwinding));
    scene.done(unwind);
    assertThat(outcomeOf(approve(BOB, contract, settling))).isEqualTo("STALE");
    assertThat(outcomeOf(settle)).isEqualTo("STALE");
    scene.audit();
  }

  @Test
  void aTopUpDoesNotPutBackTheOtherEndsOlderCollateral() {
    Hash contract = careful(scene.openForward(3 * LEASE));
    Clients.Request alices =
        update(ALICE, contract, new ForwardOperation.Collateral(2 * STAKE, STAKE));
    Clients.Request bobs = update(BOB, contract, new ForwardOperation.Collateral(STAKE, 3 * STAKE));
    long older = awaited(BOB, contract);
    scene.done(approve(ALICE, contract, awaited(ALICE, contract)));
    scene.done(bobs);
    assertThat(outcomeOf(approve(BOB, contract, older))).isEqualTo("STALE");
    assertThat(outcomeOf(alices)).isEqualTo("STALE");
    assertThat(ForwardState.of(scene.view(ALICE, contract).version().state()).sellerCollateral())
        .isEqualTo(3 * STAKE);
    scene.audit();
  }

  @Test
  void marksAndANewPathLeaveAnAskStanding() {
    Hash contract = scene.openForward(3 * LEASE);
    scene.done(scene.clients.ask(BOB, new Command.SetPolicy(Policy.DEFAULT)));
    Clients.Request settle = scene.clients.ask(ALICE, new Command.Settle(contract, 700L));
    long ask = awaited(BOB, contract);
    scene.done(update(BOB, contract, new ForwardOperation.Mark(PRICE + 1)));
    scene.done(
        scene.clients.ask(ALICE, new Command.Reroute(contract, Route.via(List.of(SPARE_HUB)))));
    scene.done(approve(BOB, contract, ask));
    scene.done(settle);
    assertThat(scene.view(BOB, contract).version().gain()).isEqualTo(700);
    scene.audit();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAskThatIsReplacedUnderItsIdIsNotApproved(boolean restart) {
    Hash contract = careful(scene.open(3 * LEASE));
    forgeSettlement(contract, -1_500_00);
    long read = awaited(ALICE, contract);
    world.wires.deliver(
        new Wires.Letter(
            BOB, ALICE, new ContractMessage.Deny(contract, Side.SECOND, read, Refusal.EXPIRED)));
    world.run(1);
    if (restart) {
      scene.restart(ALICE);
    }
    forgeSettlement(contract, -STAKE);
    world.run(1);
    assertThat(outcomeOf(approve(ALICE, contract, read))).isEqualTo("EXPIRED");
    assertThat(scene.view(ALICE, contract).asks()).isEmpty();
  }

  @Test
  void aSecondApprovalOfAnOpenDoesNotApproveALaterAskUnderItsId() {
    scene.done(scene.clients.ask(BOB, new Command.SetPolicy(Policy.DEFAULT)));
    Clients.Request open = scene.askToOpen(3 * LEASE);
    Hash contract = open.contract();
    long read = awaited(BOB, contract);
    scene.done(approve(BOB, contract, read));
    scene.done(open);
    for (int i = 0; i < 8; i++) {
      scene.done(scene.pay(BOB, contract, 1));
    }
    long version = scene.view(BOB, contract).version().number();
    Step step = new Step(Side.FIRST, read, Step.Kind.SETTLE, Blob.EMPTY, STAKE, Hash.ZERO);
    Ask ask = new Ask(step, Route.ANY, world.height() + 2 * WINDOW, Ask.Stage.SENT, version);
    var request = new ContractMessage.Request(scene.view(BOB, contract).terms(), "", ask);
    world.wires.deliver(new Wires.Letter(ALICE, BOB, request));
    world.run(1);
    assertThat(outcomeOf(approve(BOB, contract, read))).isEqualTo("ALREADY_DONE");
    assertThat(scene.view(BOB, contract).asks()).isEmpty();
  }

  @Test
  void aWithdrawnApprovalIsNotSignedAtMaturityEither() {
    Hash contract = careful(scene.open(LEASE));
    world.wires.gates.add(
        letter -> letter.to() != BOB || !(letter.message() instanceof ContractMessage.Propose));
    Ask.Scope brief = new Ask.Scope(0, 2L * Plan.BLOCK_MS);
    Clients.Request settle = scene.clients.ask(ALICE, new Command.Settle(contract, 0L, brief));
    long ask = awaited(BOB, contract);
    scene.done(approve(BOB, contract, ask));
    world.run(1);
    world.host(ALICE).kill();
    scene.done(scene.clients.ask(BOB, new Command.WithdrawAsk(contract, ask)));
    world.wires.gates.add(letter -> letter.from() != BOB || letter.to() != ALICE);
    world.run(LEASE - world.height());
    world.wires.gates.removeFirst();
    world.run(2);
    world.host(ALICE).start();
    world.run(2);
    world.wires.gates.clear();
    assertThat(outcomeOf(settle)).isNotEqualTo("DONE");
    scene.audit();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void trustDoesNotGiveAWithdrawnApprovalAgain(boolean restart) {
    Scene slow = new Scene(1, false, Params.DEFAULT);
    Hash contract = slow.open(3000);
    slow.world.wires.gates.add(letter -> letter.from() != ALICE || letter.to() != BOB);
    Clients.Request settle =
        slow.clients.ask(BOB, new Command.Settle(contract, 1L, Ask.Scope.LONGEST));
    slow.world.run(1);
    Ask approved = slow.view(ALICE, contract).asks().getFirst();
    slow.done(slow.clients.withdraw(ALICE, contract, approved.step()));
    // The approval would have lapsed by now, but the ask stands and is repeated.
    slow.world.run(approved.expiry() + 2L * Params.DEFAULT.window() - slow.world.height());
    if (restart) {
      slow.restart(ALICE);
    }
    slow.world.wires.gates.clear();
    slow.restart(BOB);
    assertThat(slow.ended(settle).outcome)
        .isInstanceOfSatisfying(
            Reply.Failed.class, failed -> assertThat(failed.code()).isEqualTo(Refusal.REJECTED));
    assertThat(slow.view(ALICE, contract).version().settled()).isFalse();
    new ReplyAudit(slow.world, slow.clients, ALICE).run();
  }

  @Test
  void aForwardIsNotSettledAtAMark() {
    Hash contract = scene.openForward(3 * LEASE);
    scene.done(update(BOB, contract, new ForwardOperation.Mark(PRICE * 91 / 100)));
    Clients.Request settle = scene.clients.ask(ALICE, new Command.Settle(contract, null));
    assertThat(outcomeOf(settle)).isEqualTo("INVALID");
    assertThat(String.valueOf(settle.outcome)).contains("name the price");
    assertThat(scene.view(ALICE, contract).version().settled()).isFalse();
  }

  @Test
  void anAskStandsForTenMinutesByDefault() {
    Scene slow = new Scene(1, false, Params.DEFAULT);
    Hash contract = slow.open(3000);
    slow.done(slow.clients.ask(BOB, new Command.SetPolicy(Policy.DEFAULT)));
    Clients.Request settle = slow.clients.ask(ALICE, new Command.Settle(contract, 1L));
    slow.world.run(600_000 / Params.DEFAULT.blockMs() - 1);
    assertThat(settle.hasEnded()).isFalse();
    slow.world.run(WINDOW);
    assertThat(settle.outcome)
        .isInstanceOfSatisfying(
            Reply.Failed.class, failed -> assertThat(failed.code()).isEqualTo(Refusal.EXPIRED));
  }

  private void forgeSettlement(Hash contract, long gain) {
    Step step = new Step(Side.SECOND, 7, Step.Kind.SETTLE, Blob.EMPTY, gain, Hash.ZERO);
    Ask ask = new Ask(step, Route.ANY, world.height() + 2 * WINDOW, Ask.Stage.SENT);
    var request = new ContractMessage.Request(scene.view(BOB, contract).terms(), "", ask);
    world.wires.deliver(new Wires.Letter(BOB, ALICE, request));
  }

  private Hash careful(Hash contract) {
    for (int end : List.of(ALICE, BOB)) {
      scene.done(scene.clients.ask(end, new Command.SetPolicy(Policy.DEFAULT)));
    }
    return contract;
  }

  /** The id of the latest ask that waits for this end's owner. */
  private long awaited(int end, Hash contract) {
    world.run(1);
    Side side = scene.view(end, contract).side();
    return scene.view(end, contract).asks().stream()
        .filter(ask -> ask.step().by() != side && ask.stage() == Ask.Stage.WAITING)
        .toList()
        .getLast()
        .step()
        .id();
  }

  private Clients.Request approve(int end, Hash contract, long ask) {
    return scene.clients.ask(end, new Command.Decide(contract, ask, true));
  }

  private Clients.Request update(int end, Hash contract, ForwardOperation operation) {
    return scene.clients.ask(end, new Command.Update(contract, operation.toBlob()));
  }

  private String outcomeOf(Clients.Request request) {
    return requireNonNull(scene.ended(request).outcome) instanceof Reply.Failed failed
        ? failed.code().name()
        : "DONE";
  }
}
