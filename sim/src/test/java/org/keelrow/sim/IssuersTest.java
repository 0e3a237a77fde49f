package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.chain.Banked;
import org.keelrow.protocol.chain.IssuerOrder;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Payment;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.rules.Refusal;

/** Money that enters the ledger, leaves it, or moves between its accounts. */
class IssuersTest {
  private final Scene scene = new Scene(1);
  private final World world = scene.world;
  private final Banking banking = new Banking(world, scene.clients);
  private final int bank = banking.issuer.account();

  IssuersTest() {
    banking.name(banking.issuer);
    world.run(2);
  }

  @Test
  void transfersOfOneBlockAreEachAnEventAtANodeThatWasOff() {
    world.host(ALICE).kill();
    world.chain.submitNow(bank, new Item.Transfer(0, ALICE, 5, "one"));
    world.chain.submitNow(bank, new Item.Transfer(1, ALICE, 5, "one"));
    world.chain.submitNow(BOB, new Item.Transfer(0, ALICE, 7, "fees $1.00"));
    long block = world.height() + 1;
    world.run(2 * LEASE);
    world.host(ALICE).start();
    world.run(WINDOW);
    scene.restart(ALICE);
    world.run(WINDOW);

    assertThat(payments(ALICE))
        .map(Event::height, Event::change, Event::payment)
        .containsExactlyInAnyOrder(
            tuple(block, 5L, new Payment(Payment.Kind.TRANSFER, bank, ALICE, 1, 5, "one", "")),
            tuple(block, 5L, new Payment(Payment.Kind.TRANSFER, bank, ALICE, 2, 5, "one", "")),
            tuple(block, 7L, payments(BOB).getFirst().payment()));
    assertThat(payments(BOB)).map(Event::change).containsExactly(-8L);
  }

  @Test
  void aSignerAloneIssuesNothing() {
    IssuerOrder order = IssuerOrder.issue(bank, ALICE, 100, "IN-1");
    banking.cheat(order);
    world.run(2);
    banking.cheat(order);
    sign(ALICE, IssuerOrder.issue(bank, ALICE, 101, "IN-1"));
    assertThat(payments(ALICE)).isEmpty();

    sign(ALICE, order);
    assertThat(payments(ALICE))
        .map(Event::kind, Event::change)
        .containsExactly(tuple(Event.Kind.ISSUED, 100L));
    scene.audit();
  }

  @Test
  void aBankReferenceActsOnce() {
    for (String reference : List.of("in 1", "IN1")) {
      IssuerOrder order = IssuerOrder.issue(bank, ALICE, 100, reference);
      banking.cheat(order);
      sign(BOB, order);
    }
    assertThat(payments(ALICE)).hasSize(1);
    scene.audit();
  }

  @Test
  void anAbsentMemberSeesItsRedemptionsDoneReturnedAndTimedOut() {
    for (long amount : List.of(10L, 20L, 30L)) {
      scene.done(scene.clients.ask(ALICE, Command.ToIssuer.redeem(bank, amount, "home")));
    }
    world.host(ALICE).kill();
    for (IssuerOrder order :
        List.of(
            IssuerOrder.giveBack(bank, ALICE, 2, "closed"),
            IssuerOrder.redeem(bank, ALICE, 1, 10, "OUT-1"))) {
      banking.cheat(order);
      sign(BOB, order);
    }
    for (int blocks : List.of(WINDOW, 3 * LEASE)) {
      scene.restart(ALICE);
      world.run(blocks);
    }

    assertThat(payments(ALICE).stream().skip(3))
        .map(Event::kind, Event::change)
        .containsExactly(
            tuple(Event.Kind.REDEMPTION_RETURNED, 20L),
            tuple(Event.Kind.REDEEMED, 0L),
            tuple(Event.Kind.REDEMPTION_RETURNED, 30L));
    assertThat(world.chain.balance(ALICE).banked()).isEqualTo(new Banked(0, 0, 10));
    scene.audit();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSignatureThatLosesARaceFailsAtOnceWithTheLedgersCode(boolean restarts) {
    IssuerOrder first = IssuerOrder.issue(bank, ALICE, 100, "IN-1");
    banking.cheat(first);
    sign(BOB, first);
    long sent = world.height();
    Clients.Request late =
        scene.clients.ask(
            ALICE, Command.ToIssuer.endorse(IssuerOrder.issue(bank, ALICE, 101, "IN-1")));
    if (restarts) {
      world.clock.after(Clock.BLOCK / 2, world.host(ALICE)::kill);
      world.run(2);
      world.host(ALICE).start();
    }
    world.runUntil(3 * WINDOW, late::hasEnded);

    assertThat(late.outcome)
        .isInstanceOfSatisfying(
            Reply.Failed.class, failed -> assertThat(failed.code()).isEqualTo(Refusal.WRONG_STATE));
    assertThat(world.height() - sent).isLessThan(WINDOW);
    scene.done(scene.clients.ask(ALICE, new Command.Transfer(bank, 5)));
    assertThat(payments(ALICE)).map(Event::change).containsExactly(100L, -6L);
    scene.audit();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSignatureThatWasRefusedInAGapIsNotDone(boolean isPaidLater) {
    IssuerOrder first = IssuerOrder.issue(bank, ALICE, 100, "IN-1");
    banking.cheat(first);
    sign(BOB, first);
    Clients.Request late = signAndSleep(IssuerOrder.issue(bank, ALICE, 101, "IN-1"));
    world.chain.postings.restore(Collections.emptyIterator());
    if (isPaidLater) {
      world.chain.submitNow(BOB, new Item.Transfer(1, ALICE, 7, "later"));
    }
    wakeFor(late);

    assertThat(late.outcome)
        .isInstanceOfSatisfying(
            Reply.Failed.class, failed -> assertThat(failed.code()).isEqualTo(Refusal.TOO_OLD));
    sign(ALICE, IssuerOrder.issue(bank, ALICE, 5, "IN-2"));
    new ReplyAudit(world, scene.clients, ALICE).run();
  }

  @Test
  void theAuditTakesNoSignatureAsTooOldUnlessABlockWasMissed() {
    Clients.Request signed = signAndSleep(IssuerOrder.issue(bank, ALICE, 100, "IN-1"));
    wakeFor(signed);
    signed.outcome = new Reply.Failed(Refusal.TOO_OLD, "planted");

    assertThatThrownBy(new ReplyAudit(world, scene.clients, ALICE)::run)
        .hasMessageContaining("no block was missed");
  }

  @Test
  void aSignatureThatLandedWhileItsNodeWasOffIsDoneByThePostings() {
    Clients.Request signed = signAndSleep(IssuerOrder.issue(bank, ALICE, 100, "IN-1"));
    wakeFor(signed);

    assertThat(signed.outcome).isInstanceOf(Reply.Done.class);
    scene.audit();
  }

  private Clients.Request signAndSleep(IssuerOrder order) {
    Clients.Request request = scene.clients.ask(ALICE, Command.ToIssuer.endorse(order));
    world.clock.after(Clock.BLOCK / 2, world.host(ALICE)::kill);
    world.run(3);
    assertThat(world.chain.balance(ALICE).transfers()).isOne();
    assertThat(request.hasEnded()).isFalse();
    return request;
  }

  private void wakeFor(Clients.Request request) {
    world.run(2);
    world.host(ALICE).start();
    world.runUntil(3 * WINDOW, request::hasEnded);
  }

  private void sign(int signer, IssuerOrder order) {
    scene.done(scene.clients.ask(signer, Command.ToIssuer.endorse(order)));
    world.run(1);
  }

  private List<Event> payments(int account) {
    List<Event> events = new ArrayList<>();
    world.host(account).views().events(0, events::add);
    return events.stream().filter(event -> event.payment() != null).toList();
  }
}
