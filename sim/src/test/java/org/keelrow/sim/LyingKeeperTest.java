package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.STAKE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.Message;
import org.keelrow.protocol.message.Objection;
import org.keelrow.protocol.message.Proposal;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.store.Records;
import org.keelrow.rules.BalancePayment;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceState;
import org.keelrow.rules.ForwardOperation;
import org.keelrow.rules.ForwardTerms;
import org.keelrow.rules.LotUnit;
import org.keelrow.rules.StandardRules;
import org.keelrow.rules.Waits;

/** Alice cheats, and one of Bob's keepers gives her all that it can read, saved or not. */
class LyingKeeperTest {
  private final Scene scene = Scene.withCheats(List.of(ALICE));
  private final World world = scene.world;
  private final Host bob = world.host(BOB);
  private final Hash contract = scene.open(2 * LEASE);
  private final byte[] key = Records.key(BOB, Records.Kind.CONTRACT, contract);
  private final List<Cosigned<ContractVersion>> hoard = new ArrayList<>();
  private @Nullable Runnable atBobsNextWrite;

  LyingKeeperTest() {
    world.run(1);
    world.host(ALICE).keepers.watching = false;
    bob.keepers.readers.add(
        write -> {
          if (Keepers.readablePart(write) instanceof Answer.OnContract(var signed)) {
            hoard.add(signed);
            if (atBobsNextWrite != null) {
              world.clock.after(0, atBobsNextWrite);
              atBobsNextWrite = null;
            }
          }
        });
  }

  @Test
  void anAcceptanceThatWasNeverSavedUndoesNoPayment() {
    atBobsNextWrite = () -> scene.restart(BOB);
    propose(unchanged(63));
    world.run(1);
    scene.done(scene.pay(ALICE, contract, STAKE / 2));

    assertThat(gainOnceFrozenAt(highestInTheHoard())).isEqualTo(-STAKE / 2);
    scene.audit();
  }

  @Test
  void aProposalThatIsGuessedAndAcceptedBeforeItIsSavedIsNotShown() {
    ContractVersion guess = paying(2, Side.SECOND);
    // Bob signs a payment as Alice's answer to his ping arrives.
    world.wires.readers.add(
        letter -> {
          if (letter.to() == BOB && letter.message() instanceof ContractMessage.Ping) {
            bob.savesStalledUntil = world.clock.now() + 2 * Clock.BLOCK;
            world.clock.after(
                20, () -> deliver(new ContractMessage.Accept(guess, sign(ALICE, guess))));
          }
        });
    Clients.Request payment = scene.pay(BOB, contract, STAKE / 2);
    world.run(1);

    assertThat(highestInTheHoard().number()).isEqualTo(1);
    world.host(ALICE).retire();
    scene.done(payment);
    assertThat(readable()).isEqualTo(guess);
  }

  @Test
  void aPaymentThatWasReportedAsFailedCannotStandWhileItsPayerIsAway() {
    ContractVersion refused = paying(2, Side.SECOND);
    world.wires.gates.add(letter -> !(letter.message() instanceof ContractMessage.Propose));
    Clients.Request payment = scene.pay(BOB, contract, STAKE / 2);
    world.run(1);
    assertThat(world.archive.hasSigned(BOB, refused)).isTrue();
    deliver(new ContractMessage.Refuse(contract, 2, List.of(new Objection(0, Refusal.REJECTED))));
    world.run(1);
    propose(unchanged(5));
    assertThat(scene.ended(payment).outcome).isInstanceOf(Reply.Failed.class);
    bob.kill();

    assertThat(gainOnceFrozenAt(refused)).isZero();
  }

  @Test
  void aPayeeThatRestartsBetweenItsTwoWritesShowsThePaymentBeforeItTellsOfIt() {
    ContractVersion payment = acceptAndDie();
    assertThat(readable().number()).isEqualTo(1);
    List<ContractVersion> readableAtEachEvent = new ArrayList<>();
    bob.keepers.readers.add(
        write -> {
          if (write.key()[Integer.BYTES] == Records.Kind.EVENTS.ordinal()) {
            readableAtEachEvent.add(readable());
          }
        });
    bob.start();
    world.run(1);

    assertThat(readableAtEachEvent).containsExactly(payment);
    assertThat(StepEventAudit.told(bob, contract)).containsOnlyOnce(Event.Kind.CONTRACT_UPDATED);
  }

  @Test
  void aPayeeThatDiesBetweenItsTwoWritesTellsOfNoPaymentThatDidNotStand() {
    ContractVersion base = held();
    acceptAndDie();
    assertThat(gainOnceFrozenAt(base)).isZero();
    bob.start();
    world.run(2);

    assertThat(scene.gain(BOB, contract)).isZero();
    assertThat(StepEventAudit.told(bob, contract)).containsExactly(Event.Kind.CONTRACT_OPENED);
    scene.audit();
  }

  @ParameterizedTest(name = "the forward is of the first kind: {0}")
  @ValueSource(booleans = {false, true})
  void aMarkIsShownAtOnceWhetherOrNotItMaySetThePayout(boolean firstKind) {
    ForwardTerms terms =
        new ForwardTerms(
            Side.FIRST,
            "made-up",
            world.plan.outsider(),
            Workload.DATES,
            LEASE,
            10,
            LotUnit.DAY,
            Scene.PRICE,
            1,
            STAKE,
            STAKE,
            firstKind ? null : new Waits(2, LEASE + 2));
    Clients.Request open =
        scene.clients.ask(
            ALICE, new Command.Open(BOB, terms.rules(), terms.toBlob(), "", Route.via(Scene.PATH)));
    Hash forward = open.contract();
    approveIfAsked(forward, open);
    Blob mark = new ForwardOperation.Mark(Scene.PRICE + 1).toBlob();
    approveIfAsked(forward, scene.clients.ask(ALICE, new Command.Update(forward, mark)));

    assertThat(hoard.contains(scene.view(BOB, forward).signed())).isTrue();
  }

  private void approveIfAsked(Hash forward, Clients.Request request) {
    world.run(1);
    for (Ask ask : scene.view(BOB, forward).asks()) {
      scene.clients.ask(BOB, new Command.Decide(forward, ask.step().id(), true));
    }
    scene.done(request);
  }

  /** Bob dies as his acceptance of a payment leaves. */
  private ContractVersion acceptAndDie() {
    ContractVersion payment = paying(3, Side.FIRST);
    world.wires.gates.add(
        letter -> {
          if (letter.message() instanceof ContractMessage.Accept accept
              && accept.version().equals(payment)) {
            bob.kill();
          }
          return true;
        });
    propose(payment, new Step(Side.FIRST, 7, Step.Kind.APPLY, halfTheStake(), 0, Hash.ZERO));
    world.run(1);
    assertThat(world.archive.hasSigned(BOB, payment)).isTrue();
    return payment;
  }

  private long gainOnceFrozenAt(ContractVersion claimed) {
    var signed = new Cosigned<>(claimed, sign(ALICE, claimed), sign(BOB, claimed));
    Item claim = new Item.ClaimContract(scene.view(BOB, contract).terms(), signed);
    assertThat(world.chain.submitNow(ALICE, claim)).isNull();
    world.run(WINDOW + 3);
    return BalanceState.of(requireNonNull(world.chain.ledger.contract(contract)).shown().state())
        .gain();
  }

  private ContractVersion highestInTheHoard() {
    return hoard.stream()
        .map(Cosigned::body)
        .max(Comparator.comparingLong(ContractVersion::number))
        .orElseThrow();
  }

  private ContractVersion readable() {
    Answer answer = Records.answer(key, requireNonNull(bob.keepers.disk.get(key)));
    return ((Answer.OnContract) requireNonNull(answer)).version().body();
  }

  private ContractVersion held() {
    return scene.view(BOB, contract).version();
  }

  private ContractVersion unchanged(long number) {
    return next(number, held().state());
  }

  private ContractVersion paying(long number, Side payer) {
    Blob params = scene.view(BOB, contract).terms().params();
    return next(
        number,
        StandardRules.BOOK
            .named(BalanceRules.NAME)
            .apply(params, held().state(), payer, halfTheStake()));
  }

  private ContractVersion next(long number, Blob state) {
    return new ContractVersion(contract, number, held().number(), held().lease(), false, 0, state);
  }

  private static Blob halfTheStake() {
    return new BalancePayment(STAKE / 2).toBlob();
  }

  private void propose(ContractVersion version, Step... steps) {
    deliver(
        new ContractMessage.Propose(
            0, new Proposal<>(version, List.of(steps), sign(ALICE, version))));
  }

  private void deliver(Message message) {
    world.archive.note(message);
    world.wires.deliver(new Wires.Letter(ALICE, BOB, message));
  }

  private Signature sign(int account, ContractVersion version) {
    return Stamps.keyOf(account).sign(version.digest(world.network.id()));
  }
}
