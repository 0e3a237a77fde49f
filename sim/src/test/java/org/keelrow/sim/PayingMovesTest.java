package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.PortfolioScene.PRICE;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.message.Message;
import org.keelrow.protocol.message.Proposal;
import org.keelrow.protocol.rules.RuleBook;
import org.keelrow.rules.PortfolioOrder;
import org.keelrow.rules.StandardRules;

/** Bob is owed a payment, and Alice, who drafts every lease and close, tries not to make it. */
class PayingMovesTest {
  private static final long GAIN = 30 * PRICE * 8 / 100;

  private final PortfolioScene p =
      new PortfolioScene(Scene.withCheats(List.of(ALICE)), PortfolioScene.DAY);
  private final Scene scene = p.scene;
  private final World world = p.world;
  private final Hash payer;
  private boolean closes = true;

  PayingMovesTest() {
    p.trade(30, PRICE);
    payer = p.view(BOB).version().lease();
    world.wires.gates.add(
        letter ->
            closes
                || !(letter.message() instanceof LeaseMessage.Releasing
                    || (letter.message() instanceof LeaseMessage.Offer offer
                        && offer.draft() instanceof LeaseVersion.Closed)));
  }

  @Test
  void theLedgerPaysWhatIsNeverClosedOrReleased() {
    moveWithNoClose();
    world.host(ALICE).retire();
    world.run(2 * Scene.LEASE);
    assertThat(p.paidTo(BOB)).isEqualTo(GAIN);
    p.audit();
  }

  @Test
  void itDoesSoUnderASettledVersionToo() {
    moveWithNoClose();
    Clients.Request settle = scene.clients.ask(ALICE, new Command.Settle(p.address, 7L));
    p.approve(BOB, 0);
    scene.done(settle);
    world.host(ALICE).retire();
    p.audit();
    assertThat(p.paidTo(BOB)).isEqualTo(GAIN);
  }

  @Test
  void theOldLeaseIsNotClosedAtItsStakes() {
    moveWithNoClose();
    world.host(ALICE).retire();
    closes = true;
    LeaseTerms terms = world.archive.terms(payer);
    var term =
        (LeaseVersion.Active)
            requireNonNull(requireNonNull(world.host(BOB).views().lease(payer)).term()).version();
    var par =
        new LeaseVersion.Closed(
            terms.stakes().first(),
            world.height(),
            term.earnedBy(world.height(), terms.total(), Plan.BLOCK_MS));
    send(Scene.PATH.getFirst(), new LeaseMessage.Offer(world.height(), terms, par, 0));
    world.run(2);

    assertThat(world.archive.hasSigned(BOB, payer, par)).isFalse();
    p.audit();
  }

  @Test
  void itDoesNotMoveBackOntoTheLeaseThatPays() {
    moveWithNoClose();
    world.host(ALICE).retire();
    ContractVersion held = p.view(BOB).version();
    assertRefused(new Step(Side.FIRST, 7, Step.Kind.MOVE, Blob.EMPTY, 0, payer), held.state());
  }

  @Test
  void aSecondPaymentWaitsForTheFirst() {
    moveWithNoClose();
    p.curve(PRICE * 84 / 100);
    world.run(WINDOW);
    assertThat(p.state().paid()).isEqualTo(-GAIN);
    assertThat(p.view(BOB).leases()).hasSize(2);

    closes = true;
    world.run(2 * WINDOW);
    assertThat(p.paidTo(BOB)).isEqualTo(2 * GAIN);
    p.audit();
  }

  @Test
  void aPaymentIsNotMadeInPlace() {
    Blob operation = askForAStep(payer, Step.Kind.MOVE);
    assertRefused(new Step(Side.FIRST, 7, Step.Kind.MOVE, operation, 0, payer), after(operation));
  }

  @Test
  void aPaymentIsNotMadeByAnUpdate() {
    Blob operation = askForAStep(payer, Step.Kind.APPLY);
    assertRefused(
        new Step(Side.FIRST, 7, Step.Kind.APPLY, operation, 0, Hash.ZERO), after(operation));
  }

  @Test
  void noOtherLeaseIsNamedToPay() {
    askForAStep(new Hash(1, 2, 3, 4), Step.Kind.MOVE);
    assertThat(p.view(BOB).asks()).isEmpty();
  }

  @Test
  void anApprovalDoesNotOutliveAChangeOfPath() {
    p.trade(-30, PRICE - 100_00);
    world.wires.gates.add(letter -> !(letter.message() instanceof ContractMessage.Grant));
    send(BOB, request(draft(payer), Step.Kind.MOVE));
    world.run(1);
    assertThat(p.view(BOB).asks())
        .filteredOn(ask -> ask.step().id() == 7)
        .extracting(Ask::stage)
        .containsExactly(Ask.Stage.GRANTED);

    scene.done(scene.clients.ask(ALICE, new Command.Reroute(p.address, Route.via(Scene.PATH))));
    assertThat(p.view(BOB).asks()).noneMatch(ask -> ask.step().id() == 7);
  }

  @Test
  void anEndThatLacksTheRulesClosesNothingAndIsPaidByTheLedger() {
    moveWithNoClose();
    world.host(BOB).rules = new RuleBook(List.of());
    scene.restart(BOB);
    closes = true;
    world.run(2 * Scene.LEASE);
    assertThat(requireNonNull(world.chain.ledger.lease(payer)).potPaid())
        .isEqualTo(world.archive.terms(payer).splitByGain(-GAIN));
    assertThat(world.archive.releases)
        .noneMatch(
            release -> release.lease().equals(payer) && world.archive.hasSigned(BOB, release));
  }

  private void moveWithNoClose() {
    closes = false;
    p.curve(PRICE * 92 / 100);
    assertThat(world.runUntil(WINDOW, () -> !p.view(BOB).version().lease().equals(payer))).isTrue();
    assertThat(p.view(BOB).leases()).contains(payer);
  }

  /** With the book flat, the old lease is large enough for the state after the step. */
  private Blob askForAStep(Hash lease, Step.Kind kind) {
    p.trade(-30, PRICE - 100_00);
    world.host(ALICE).retire();
    Blob operation = draft(lease);
    send(BOB, request(operation, kind));
    world.run(1);
    return operation;
  }

  private Blob draft(Hash lease) {
    return StandardRules.PORTFOLIO.draft(
        p.terms.toBlob(),
        p.view(BOB).version().state(),
        PortfolioOrder.MARGIN_STEP.toBlob(),
        lease,
        world.chain.fixings,
        world.height());
  }

  private Message request(Blob operation, Step.Kind kind) {
    Step step = new Step(Side.FIRST, 7, kind, operation, 0, Hash.ZERO);
    Ask ask =
        new Ask(
            step,
            Route.ANY,
            world.height() + 2 * WINDOW,
            Ask.Stage.SENT,
            p.view(BOB).version().number());
    return new ContractMessage.Request(p.view(BOB).terms(), "", ask);
  }

  private Blob after(Blob operation) {
    return StandardRules.PORTFOLIO.apply(
        p.terms.toBlob(), p.view(BOB).version().state(), Side.FIRST, operation);
  }

  private void assertRefused(Step step, Blob state) {
    ContractVersion held = p.view(BOB).version();
    var version =
        new ContractVersion(
            p.address,
            held.number() + 1 + held.number() % 2,
            held.number(),
            payer,
            false,
            0,
            state);
    var signature = Stamps.keyOf(ALICE).sign(version.digest(world.network.id()));
    send(BOB, new ContractMessage.Propose(0, new Proposal<>(version, List.of(step), signature)));
    world.run(2);
    assertThat(world.archive.hasSigned(BOB, version)).isFalse();
    p.audit();
  }

  private void send(int to, Message message) {
    world.archive.note(message);
    world.wires.deliver(new Wires.Letter(ALICE, to, message));
  }
}
