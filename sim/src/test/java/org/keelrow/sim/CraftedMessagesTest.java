package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.SPARE_HUB;
import static org.keelrow.sim.Scene.STAKE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.message.ChannelMessage;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.message.Message;
import org.keelrow.protocol.message.Objection;
import org.keelrow.protocol.message.Proposal;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.store.Records;
import org.keelrow.rules.BalancePayment;
import org.keelrow.rules.BalanceState;

/** Well-formed messages that no honest party sends, each of which once did harm. */
class CraftedMessagesTest {
  private static final int HUB = PATH.getFirst();
  private static final int NEXT_HUB = PATH.getLast();
  private static final Amounts STAKES = new Amounts(STAKE, STAKE);

  private final Scene scene = new Scene(1);
  private final World world = scene.world;

  /** The ledger gives such a lease no verdict, so a proxy in a closed channel would never pay. */
  @Test
  void aHubLocksNothingForAPathThatNamesNoAccount() {
    world.run(1);
    long now = world.height();
    LeaseTerms terms =
        new LeaseTerms(
            Hash.ZERO,
            List.of(ALICE, HUB, NEXT_HUB, 9999),
            List.of(scene.channel(ALICE, HUB).id(), scene.channel(HUB, NEXT_HUB).id(), 0),
            new Amounts(0, STAKE),
            now + WINDOW - 1,
            0);
    LeaseVersion.Loan loan = new LeaseVersion.Loan(0, 200_000);
    offer(terms, new LeaseVersion.Active(1, now - 1, now + LEASE - 1, List.of(loan, loan)));
    assertThat(world.host(HUB).leases()).isEmpty();
  }

  @Test
  void aRemovalRefusedForCapacityDoesNotStopTheSecondEnd() {
    scene.open(3 * LEASE);
    scene.declineRenewals(NEXT_HUB);
    List<Message> refused = new ArrayList<>();
    world.wires.gates.add(
        letter -> {
          if (letter.from() == BOB && letter.message() instanceof ChannelMessage.Propose propose) {
            long number = propose.proposal().version().number();
            List<Objection> noRoom = List.of(new Objection(0, Refusal.NO_CAPACITY));
            Message refusal = new ChannelMessage.Refuse(propose.channel(), number, noRoom);
            refused.add(refusal);
            world.clock.after(1, () -> deliver(NEXT_HUB, BOB, refusal));
          }
          return letter.from() != BOB;
        });
    world.run(LEASE);
    assertThat(refused).isNotEmpty();
    assertThat(lease(BOB).stage()).isEqualTo(LeaseView.Stage.RECOVERING);
  }

  @Test
  void aCloseThatSkipsAHubClosesNoChannelBetweenHubs() {
    Hash contract = scene.open(3 * LEASE);
    world.wires.gates.add(
        letter -> {
          if (letter.from() == ALICE && letter.message() instanceof LeaseMessage.Complete) {
            world.clock.after(1, () -> deliver(ALICE, NEXT_HUB, letter.message()));
            return false;
          }
          return true;
        });
    scene.done(scene.clients.ask(BOB, new Command.Settle(contract, null)));
    world.run(LEASE);
    scene.assertEveryChannelIsOpen();
    assertThat(scene.transactions()).isZero();
    scene.audit();
  }

  @Test
  void aWithdrawnApprovalIsNotSignedByStandingPolicy() {
    Hash contract = scene.open(3 * LEASE);
    Step payment =
        new Step(Side.FIRST, 7, Step.Kind.APPLY, new BalancePayment(5).toBlob(), 0, Hash.ZERO);
    world.wires.gates.add(letter -> letter.from() != BOB);
    Ask ask = new Ask(payment, Route.ANY, world.height() + WINDOW, Ask.Stage.SENT);
    deliver(
        ALICE,
        BOB,
        new ContractMessage.Request(
            requireNonNull(world.archive.contracts.get(contract)), "", ask));
    scene.done(scene.clients.ask(BOB, new Command.WithdrawAsk(contract, payment.id())));
    ContractVersion held = scene.view(BOB, contract).version();
    ContractVersion next =
        new ContractVersion(
            contract,
            held.number() + 2,
            held.number(),
            held.lease(),
            false,
            0,
            new BalanceState(-5).toBlob());
    Signature signature = Stamps.keyOf(ALICE).sign(next.digest(world.network.id()));
    deliver(
        ALICE,
        BOB,
        new ContractMessage.Propose(0, new Proposal<>(next, List.of(payment), signature)));
    world.run(1);
    assertThat(scene.view(BOB, contract).version()).isEqualTo(held);
  }

  /** The version that was signed to replace it could still stand, and it names the lease. */
  @Test
  void aSettlementThatWasRefusedIsNotAcceptedLate() {
    Hash contract = scene.open(3 * LEASE);
    List<ContractVersion> proposed = new ArrayList<>();
    world.wires.gates.add(
        letter ->
            !(letter.message() instanceof ContractMessage.Propose propose
                && proposed.add(propose.proposal().version())));
    scene.clients.ask(ALICE, new Command.Settle(contract, 5L));
    world.run(1);
    ContractVersion settled = proposed.getFirst();
    List<Objection> no = List.of(new Objection(0, Refusal.REJECTED));
    deliver(BOB, ALICE, new ContractMessage.Refuse(contract, settled.number(), no));
    world.run(1);
    assertThat(proposed).map(ContractVersion::settled).startsWith(true).endsWith(false);

    Signature late = Stamps.keyOf(BOB).sign(settled.digest(world.network.id()));
    deliver(BOB, ALICE, new ContractMessage.Accept(settled, late));
    world.run(2);

    assertThat(scene.view(ALICE, contract).version().settled()).isFalse();
    assertThat(world.archive.versionsOfLease(settled.lease()))
        .noneMatch(LeaseVersion.Closed.class::isInstance);
  }

  /** Version 3 owes the next hub nothing, so what version 2 owes it must not have been paid. */
  @Test
  void aHubPaysNoInterestThatAHigherSignedVersionTakesBack() {
    scene.open(3 * LEASE);
    world.run(LEASE / 3);
    world.wires.gates.add(letter -> !(letter.message() instanceof LeaseMessage));
    LeaseTerms terms = lease(HUB).terms();
    LeaseVersion.Active first = term();
    LeaseVersion.Active second = continuation(terms, first);
    List<LeaseVersion.Loan> free = List.of(second.loans().getFirst(), new LeaseVersion.Loan(0, 0));
    LeaseVersion.Active third =
        new LeaseVersion.Active(3, first.from(), first.deadline(), free, true);
    for (LeaseVersion version : List.of(second, third)) {
      offer(terms, version);
      deliver(NEXT_HUB, HUB, new LeaseMessage.Signatures(terms, scene.signed(terms, version, 2)));
      world.run(1);
      assertThat(requireNonNull(lease(HUB).halfSigned()).version()).isEqualTo(version);
    }
    deliver(ALICE, HUB, new LeaseMessage.Complete(terms, scene.signed(terms, second, 0)));
    world.run(2);
    assertThat(term()).isEqualTo(second);
    assertThat(requireNonNull(lease(HUB).right()).paid()).isZero();
  }

  @Test
  void aRenewalPromisedForTheLastBlockClosesNoChannel() {
    long deadline = world.height() + LEASE - 1;
    scene.done(scene.askToOpen(ALICE, new Route(PATH, deadline, deadline, true), STAKES, 200));
    world.wires.gates.add(letter -> !(letter.message() instanceof LeaseMessage));
    world.run(LEASE + 3 * WINDOW);
    scene.assertEveryChannelIsOpen();
  }

  /** Each would put off the hand-off again, until it was too late for one. */
  @Test
  void aHubTakesNoRenewalThatLeavesNoTimeToHandOff() {
    long deadline = world.height() + LEASE - 1;
    scene.done(scene.askToOpen(ALICE, new Route(PATH, deadline, deadline, true), STAKES, 200));
    world.run(deadline - world.height() - 2 * WINDOW + 2);
    List<Message> passedOn = new ArrayList<>();
    world.wires.gates.add(letter -> letter.from() != HUB || passedOn.add(letter.message()));
    offer(lease(HUB).terms(), continuation(lease(HUB).terms(), term()));
    assertThat(passedOn).isEmpty();
  }

  @Test
  void theSecondEndCannotChooseTheHubsThatTheFirstPays() {
    Hash contract = scene.open(LEASE);
    scene.done(scene.clients.ask(ALICE, new Command.SetPolicy(Policy.DEFAULT)));
    Clients.Request move =
        scene.clients.ask(BOB, new Command.Reroute(contract, Route.via(List.of(SPARE_HUB))));
    world.run(3);
    Ask ask = scene.view(ALICE, contract).asks().getFirst();
    assertThat(ask.stage()).isEqualTo(Ask.Stage.WAITING);
    scene.done(scene.clients.ask(ALICE, new Command.Decide(contract, ask.step().id(), true)));
    scene.done(move);
  }

  @Test
  void anUpdateHeldBackUntilAfterMaturityIsRefused() {
    Hash contract = scene.open(6);
    world.wires.gates.add(letter -> !(letter.message() instanceof ContractMessage));
    Clients.Request payment = scene.pay(ALICE, contract, 100);
    world.run(8);
    world.wires.gates.clear();
    assertThat(scene.ended(payment).isDone()).isFalse();
    assertThat(scene.gain(BOB, contract)).isZero();
    scene.audit();
  }

  /** The events of one flush share a record, and the keepers take a batch only up to a limit. */
  @Test
  void aRunOfFullVersionsIsSavedInSeveralBatches() {
    Hash contract = scene.open(LEASE);
    world.run(1);
    world.wires.gates.add(letter -> letter.to() != BOB);
    Blob cent = new BalancePayment(1).toBlob();
    List<Step> steps =
        Collections.nCopies(
            Proposal.MAX_CHANGES, new Step(Side.SECOND, 1, Step.Kind.APPLY, cent, 0, Hash.ZERO));
    ContractVersion version = scene.view(ALICE, contract).version();
    for (int i = 1; i <= 24; i++) {
      Blob state = new BalanceState((long) i * steps.size()).toBlob();
      version =
          new ContractVersion(contract, 2L * i, version.number(), version.lease(), false, 0, state);
      Signature signature = Stamps.keyOf(BOB).sign(version.digest(world.network.id()));
      deliver(
          BOB, ALICE, new ContractMessage.Propose(0, new Proposal<>(version, steps, signature)));
    }
    world.run(1);
    assertThat(scene.view(ALICE, contract).version()).isEqualTo(version);
    List<Integer> sizes = new ArrayList<>();
    byte[] events = Records.prefix(ALICE, Records.Kind.EVENTS);
    world.host(ALICE).keepers.disk.scan(events, events, (_, value) -> sizes.add(value.length));
    assertThat(Collections.max(sizes)).isLessThan(300_000);
  }

  @Test
  void aSettlementDoesNotFailWhileItsSignedReleaseCanLand() {
    Hash contract = scene.open(3 * LEASE);
    scene.done(scene.clients.ask(ALICE, new Command.Freeze(contract)));
    world.run(5 * WINDOW + 3); // Bob releases nothing until the thaw that he offers has expired.
    List<Message> held = new ArrayList<>();
    world.wires.gates.add(
        letter ->
            letter.from() == BOB
                ? !(letter.message() instanceof LeaseMessage.Releasing)
                : !(letter.message() instanceof LeaseMessage.Releasing
                    && held.add(letter.message())));
    Clients.Request settle = scene.clients.ask(ALICE, new Command.Settle(contract, 500L));
    world.run(2);
    long id = scene.view(ALICE, contract).asks().getFirst().step().id();
    deliver(BOB, ALICE, new ContractMessage.Deny(contract, Side.FIRST, id, Refusal.REJECTED));
    world.run(1);
    assertThat(settle.hasEnded()).isFalse();
    deliver(ALICE, BOB, held.getFirst());
    scene.done(settle);
  }

  private LeaseView lease(int account) {
    return world.host(account).leases().getFirst();
  }

  private LeaseVersion.Active term() {
    return (LeaseVersion.Active) requireNonNull(lease(HUB).term()).version();
  }

  /** The next version, from the last block to the same deadline at the same rates. */
  private LeaseVersion.Active continuation(LeaseTerms terms, LeaseVersion.Active term) {
    long from = world.height() - 1;
    List<LeaseVersion.Loan> loans = new ArrayList<>();
    for (int hub = 0; hub < terms.hubs(); hub++) {
      long earned = term.fineBy(hub, from, terms.total(), Plan.BLOCK_MS);
      loans.add(new LeaseVersion.Loan(earned, term.loans().get(hub).ratePpm()));
    }
    return new LeaseVersion.Active(term.number() + 1, from, term.deadline(), loans, true);
  }

  private void offer(LeaseTerms terms, LeaseVersion draft) {
    deliver(ALICE, HUB, new LeaseMessage.Offer(0, terms, draft, 0));
    world.run(1);
  }

  private void deliver(int from, int to, Message message) {
    world.wires.deliver(new Wires.Letter(from, to, message));
  }
}
