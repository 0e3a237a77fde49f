package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.STAKE;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.message.ChannelMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.message.Message;

/** Promise 11: what the others on a path cannot cheaply do to a hub as it leaves a lease. */
class CheapHarmTest {
  private static final int HUB = PATH.getFirst();
  private static final int NEXT_HUB = PATH.getLast();
  private static final int WINDOW = 30;
  private static final int LEASE = 100 * WINDOW;

  private final Scene scene =
      new Scene(1, false, new Params(Plan.BLOCK_MS, 40, WINDOW, LEASE, 100, 1, 500));
  private final World world = scene.world;

  /** The hub has four channels, so the least that it needs is 4 x 501 + 506 cents. */
  @ParameterizedTest
  @ValueSource(longs = {501, 2509, 2510})
  void aHubTakesALeaseOnlyIfItsAccountCanPayForLeavingAlone(long balance) {
    setBalance(HUB, balance);
    Route route = new Route(List.of(HUB), world.height() + 4 * WINDOW, 0, true);
    Clients.Request open = scene.askToOpen(ALICE, route, new Amounts(STAKE, STAKE), LEASE);
    assertThat(scene.ended(open).isDone()).isEqualTo(balance == 2510);
    scene.declineRenewals(HUB);

    world.host(ALICE).retire();
    world.host(BOB).retire();
    world.run(LEASE / 3);

    // A proxy stays in its channel after its payout has been withdrawn alone.
    assertThat(world.host(HUB).leases())
        .allMatch(
            lease -> lease.locked() == 0 || lease.waitingFor().equals(LeaseView.WITHDRAWN_ALONE))
        .allMatch(lease -> world.chain.balance(HUB).free() > Math.max(lease.locked(), 2 * STAKE));
  }

  @Test
  void aTransferOnItsWayIsNotCountedInTheReserve() {
    setBalance(HUB, 10_000);
    world.chain.lossPercent = 100;
    scene.clients.ask(HUB, new Command.Transfer(BOB, 10_000 - 4 * 501 - 1));
    world.run(1);

    assertThat(scene.ended(scene.askToOpen(LEASE)).isDone()).isFalse();
  }

  @Test
  void aFalseOfferToCloseDoesNotDateALaterClose() {
    var contract = scene.open(LEASE);
    LeaseTerms terms = leaseAt(ALICE).terms();
    LeaseVersion.Active term = termAt(ALICE);
    LeaseVersion stale = new LeaseVersion.Closed(STAKE, term.from(), List.of(0L, 0L));
    Deque<SignedLease> withheld = withholdFromAlice();
    world.wires.gates.add(
        letter -> letter.from() != ALICE || !(letter.message() instanceof LeaseMessage.Offer));
    world.run(2);
    offer(terms, new LeaseVersion.Closed(0, term.from(), List.of(0L, 0L)));
    world.run(10 * WINDOW);

    scene.done(scene.clients.ask(ALICE, new Command.Settle(contract, 0L)));
    long settledAt = world.height();
    offer(terms, stale);
    world.run(1);
    withheld.forEach(signed -> deliver(ALICE, HUB, new LeaseMessage.Complete(terms, signed)));

    assertThat(world.runUntil(LEASE, () -> leaseAt(HUB).verdict() != null)).isTrue();
    assertThat(requireNonNull(leaseAt(HUB).verdict()).interest().getFirst())
        .isGreaterThanOrEqualTo(term.earnedBy(settledAt, terms.total(), Plan.BLOCK_MS).getFirst());
  }

  /** Whenever it is shown, that CLOSED pays no interest after its date. */
  @Test
  void aHubSoonLeavesALeaseWhoseCloseIsWithheld() {
    var contract = scene.open(LEASE);
    Deque<SignedLease> withheld = withholdFromAlice();
    scene.done(scene.clients.ask(ALICE, new Command.Settle(contract, 0L)));

    world.run(5 * WINDOW + 3);

    assertThat(withheld).isNotEmpty();
    assertThat(world.chain.ledger.lease(leaseAt(HUB).address())).isNotNull();
    scene.assertEveryChannelIsOpen();
  }

  @Test
  void aHubHandsOffAtOnceIfTheOnlyCloseThatCanBeSignedIsOld() {
    var contract = scene.open(LEASE);
    List<Wires.Letter> late = new ArrayList<>();
    world.wires.gates.add(
        letter -> !(letter.message() instanceof LeaseMessage.Signatures && late.add(letter)));
    scene.done(scene.clients.ask(ALICE, new Command.Settle(contract, 0L)));
    world.run(4 * WINDOW);
    world.wires.gates.clear();
    world.wires.deliver(late.getFirst());

    world.run(3);

    assertThat(requireNonNull(world.chain.ledger.lease(leaseAt(HUB).address())).pot()).isNotNull();
    scene.audit();
  }

  @Test
  void withheldRenewalsDoNotPutOffAHandOff() {
    long deadline = openUntil(7 * WINDOW);
    LeaseTerms terms = leaseAt(ALICE).terms();
    LeaseVersion.Active term = termAt(ALICE);
    Deque<SignedLease> withheld = withholdFromAlice();
    world.host(ALICE).retire();
    for (int number = 2; number <= 17; number++) {
      offer(terms, new LeaseVersion.Active(number, term.from(), deadline, term.loans(), true));
      world.run(1);
    }
    world.host(BOB).retire();
    assertThat(withheld).hasSize(16);
    List<Long> sentAt = new ArrayList<>();
    world.chain.readers.add(
        submission -> {
          if (submission instanceof Tx tx && tx.items().getFirst() instanceof Item.HandOff) {
            sentAt.add(world.height());
          }
        });

    world.run(deadline - WINDOW + 4 - world.height());
    while (!withheld.isEmpty()) {
      deliver(ALICE, HUB, new LeaseMessage.Complete(terms, withheld.remove()));
      world.run(2);
    }

    assertThat(sentAt).isNotEmpty();
    assertThat(deadline - sentAt.getFirst()).isGreaterThanOrEqualTo(WINDOW / 2);
  }

  @Test
  void aMissedDeadlineClosesNoChannelBetweenHubs() {
    long deadline = openUntil(4 * WINDOW);
    world.host(ALICE).retire();
    world.host(BOB).retire();
    List.of(HUB, NEXT_HUB).forEach(scene::declineRenewals);
    // Neither is silent, so neither is known to be the trouble.
    world.clock.every(
        Clock.BLOCK,
        () -> {
          deliver(ALICE, HUB, ping(ALICE, HUB));
          deliver(BOB, NEXT_HUB, ping(BOB, NEXT_HUB));
          return true;
        });
    world.chain.lossPercent = 100;
    world.run(deadline + 1 - world.height());
    world.chain.lossPercent = 0;

    world.run(5 * WINDOW);

    assertThat(scene.channel(HUB, NEXT_HUB).isUsable()).isTrue();
    assertThat(List.of(HUB, NEXT_HUB))
        .allMatch(hub -> world.host(hub).leases().stream().allMatch(lease -> lease.locked() == 0));
  }

  @Test
  void aLeaseIsNotRenewedOverAndOver() {
    long deadline = openUntil(LEASE / 2);
    LeaseTerms terms = leaseAt(ALICE).terms();
    LeaseVersion.Active term = termAt(ALICE);
    Deque<SignedLease> signed = withholdFromAlice();
    world.host(ALICE).retire();

    for (int number = 2; number < 200; number++) {
      offer(terms, new LeaseVersion.Active(number, term.from(), deadline, term.loans(), true));
      world.run(1);
      while (!signed.isEmpty()) {
        deliver(ALICE, HUB, new LeaseMessage.Complete(terms, signed.remove()));
      }
    }

    assertThat(termAt(HUB).number()).isBetween(17, 64 + 200 / WINDOW);
  }

  /** Opens a lease that is renewed as late as can be, and returns its deadline. */
  private long openUntil(long blocks) {
    long deadline = world.height() + blocks;
    Route route = new Route(PATH, deadline, deadline, true);
    scene.done(scene.askToOpen(ALICE, route, new Amounts(1, 1), 2 * LEASE));
    return deadline;
  }

  /** The versions that the first end could complete, each once. Its own party hears of none. */
  private Deque<SignedLease> withholdFromAlice() {
    Deque<SignedLease> complete = new ArrayDeque<>();
    world.wires.gates.add(
        letter -> {
          if (letter.to() != ALICE
              || !(letter.message() instanceof LeaseMessage.Signatures(var terms, var signed))) {
            return true;
          }
          SignedLease own = scene.signed(terms, signed.version(), 0);
          SignedLease version =
              signed.and(
                  own.signatures().getFirst(), own.mandates().stream().findFirst().orElse(null));
          if (!complete.contains(version)) {
            complete.add(version);
          }
          return false;
        });
    return complete;
  }

  private void setBalance(int account, long cents) {
    long amount = world.chain.balance(account).free() - cents - 1;
    assertThat(world.chain.submitNow(account, new Item.Transfer(0, BOB, amount))).isNull();
    world.run(2);
    assertThat(world.chain.balance(account).free()).isEqualTo(cents);
  }

  private Message ping(int from, int to) {
    return new ChannelMessage.Ping(scene.channel(from, to).id(), false);
  }

  private LeaseView leaseAt(int account) {
    return world.host(account).leases().getFirst();
  }

  private LeaseVersion.Active termAt(int account) {
    return (LeaseVersion.Active) requireNonNull(leaseAt(account).term()).version();
  }

  private void offer(LeaseTerms terms, LeaseVersion draft) {
    deliver(ALICE, HUB, new LeaseMessage.Offer(0, terms, draft, 0));
  }

  private void deliver(int from, int to, Message message) {
    world.wires.deliver(new Wires.Letter(from, to, message));
  }
}
