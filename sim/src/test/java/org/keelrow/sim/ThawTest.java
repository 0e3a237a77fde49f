package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.SPARE_HUB;
import static org.keelrow.sim.Scene.STAKE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Former;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.doc.Thaw;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.message.Proposal;
import org.keelrow.protocol.party.Views;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.rules.BalanceState;

/** Under edition 3, a contract that froze because an end was away goes on once it is back. */
class ThawTest {
  private static final int MATURITY = 3 * LEASE;

  private final Scene scene =
      new Scene(
          1,
          false,
          new Params(Plan.BLOCK_MS, 40, WINDOW, LEASE, Params.AS_MANY_AS_FIT, 1, 500),
          List.of(),
          Chain.BOOK.latest());
  private final World world = scene.world;
  private final Hash contract = scene.open(MATURITY);
  private final ContractTerms terms = scene.view(ALICE, contract).terms();
  private final Hash lease = scene.view(ALICE, contract).version().lease();
  private Predicate<Wires.Letter> isLost = _ -> false;

  ThawTest() {
    world.wires.gates.add(letter -> !isLost.test(letter));
    scene.done(scene.pay(ALICE, contract, 100));
    world.run(1);
  }

  @Test
  void itGoesOnOverOtherHubsAndTheStepThatFrozeItStaysFailed() {
    Clients.Request unanswered = freezeWhileBobIsAway();
    world.host(BOB).start();
    awaitTheThaw();

    scene.done(scene.pay(BOB, contract, 7));
    scene.done(
        scene.clients.ask(ALICE, new Command.Reroute(contract, Route.via(List.of(SPARE_HUB)))));
    assertThat(unanswered.outcome).isInstanceOf(Reply.Failed.class);
    assertThat(scene.gain(BOB, contract)).isEqualTo(7 - 100);
    for (int end : List.of(ALICE, BOB)) {
      assertThat(world.host(end).events())
          .filteredOn(event -> event.kind() == Event.Kind.CONTRACT_THAWED)
          .extracting(Event::amount)
          .containsExactly(status().shown().number());
    }
    scene.audit();
  }

  @Test
  void aRejectedSettlementDoesNotKeepItFrozen() {
    scene.done(scene.clients.ask(BOB, new Command.SetPolicy(Policy.DEFAULT)));
    freezeWhileBobIsAway();
    Clients.Request settlement = scene.clients.ask(ALICE, new Command.Settle(contract, 1L));
    world.run(1);
    world.host(BOB).start();
    assertThat(world.runUntil(WINDOW, () -> !scene.view(BOB, contract).asks().isEmpty())).isTrue();
    long ask = scene.view(BOB, contract).asks().getFirst().step().id();

    scene.done(scene.clients.ask(BOB, new Command.Decide(contract, ask, false)));
    awaitTheThaw();

    assertThat(scene.view(BOB, contract).asks()).as("it has not expired").hasSize(1);
    assertThat(settlement.outcome).isInstanceOf(Reply.Failed.class);
    scene.done(scene.pay(BOB, contract, 7));
    scene.audit();
  }

  @Test
  void oneThatFrozeBeforeTheUpgradeThawsAfterIt() {
    Scene old =
        new Scene(1, false, world.plan.params(), List.of(), Chain.BOOK.latest().numbered(2));
    Hash frozen = old.open(MATURITY);
    ContractView held = old.view(BOB, frozen);
    old.world.chain.submitNow(BOB, new Item.ClaimContract(held.terms(), held.signed()));
    old.world.run(LEASE);
    assertThat(old.view(ALICE, frozen).phase()).isEqualTo(ContractView.Phase.FROZEN);

    old.world.chain.ledger.adopt(Chain.BOOK.latest());
    old.world.run(4 * WINDOW);
    old.done(old.pay(ALICE, frozen, 5));
    old.audit();
  }

  @Test
  void theStepThatFrozeItCannotBeClaimedAfterTheThaw() {
    freezeWhileBobIsAway();
    Cosigned<ContractVersion> withheld = requireNonNull(scene.view(BOB, contract).signed());
    assertThat(withheld.body().number()).isGreaterThan(status().shown().number());
    // Bob offers the next number, and sends whatever Alice will sign instead.
    offerToAlice(status().shown().number() + 1);
    world.run(2);
    world.chain.submitNow(
        BOB, new Item.ThawContract(cosigned(List.copyOf(world.archive.thaws).getLast())));
    world.run(1);

    assertThat(status().thawed()).isTrue();
    assertThat(world.chain.submitNow(BOB, new Item.ClaimContract(terms, withheld)))
        .isEqualTo(Refusal.EXPIRED);
  }

  @Test
  void aRepeatOfAStepThatTheFreezeLeftOutStillFails() {
    // Alice gets Bob's signature, but saves it only after his claim on the version before.
    Cosigned<ContractVersion> base = requireNonNull(scene.view(ALICE, contract).signed());
    world.host(BOB).keepers.watching = false;
    world.host(BOB).answers = false;
    world.wires.readers.add(
        letter -> {
          if (letter.message() instanceof ContractMessage.Accept) {
            world.host(ALICE).savesStalledUntil = world.clock.now() + 2L * WINDOW * Clock.BLOCK;
            world.chain.submitNow(BOB, new Item.ClaimContract(terms, base));
          }
        });
    Clients.Request payment = scene.ended(scene.pay(ALICE, contract, 500));
    awaitTheThaw();
    scene.restart(ALICE);
    List<Reply> replies = new ArrayList<>(List.of(requireNonNull(payment.outcome)));
    world.host(ALICE).onReply = (_, reply) -> replies.add(reply);
    world.host(ALICE).command(1, payment.id, payment.command);
    world.run(1);
    long digest = Views.digestOf((Command.Once) payment.command);
    replies.add(requireNonNull(world.host(ALICE).views().outcome(payment.id, digest, contract)));

    assertThat(replies).hasSize(3).allMatch(Reply.Failed.class::isInstance);
  }

  @Test
  void theLedgerTakesOnlyATimelyThawOfThisFreezeByBothEnds() {
    isLost = letter -> letter.message() instanceof ContractMessage.Thawing;
    claimTheLatest();
    world.run(1);
    assertThat(submit(new Thaw(contract, 0, 99, 999))).isEqualTo(Refusal.WRONG_STATE);
    world.run(WINDOW + 1);
    long at = status().claimedAt();
    Thaw good = new Thaw(contract, at, 99, 999);

    assertThat(submit(new Thaw(contract, at + 1, 99, 999))).isEqualTo(Refusal.WRONG_STATE);
    assertThat(submit(new Thaw(contract, at, 99, world.height()))).isEqualTo(Refusal.EXPIRED);
    assertThat(submit(new Thaw(contract, at, status().shown().number(), 999)))
        .isEqualTo(Refusal.INVALID);
    Item byOne = new Item.ThawContract(new Cosigned<>(good, sign(BOB, good), sign(BOB, good)));
    assertThat(world.chain.submitNow(BOB, byOne)).isEqualTo(Refusal.BAD_SIGNATURE);
    assertThat(submit(good)).isNull();
  }

  @Test
  void aContractWhosePotHasPaidCannotThaw() {
    scene.done(scene.clients.ask(ALICE, new Command.Freeze(contract)));
    scene.awaitTheEnd();
    assertThat(submit(new Thaw(contract, status().claimedAt(), 99, 999)))
        .isEqualTo(Refusal.WRONG_STATE);
  }

  @Test
  void aThawedContractsPotCannotBeCollected() {
    claimTheLatest();
    awaitTheThaw();
    world.hosts.forEach(Host::kill);
    world.run(MATURITY);
    assertThat(world.chain.submitNow(BOB, new Item.CollectPot(lease))).isEqualTo(Refusal.NOT_READY);
  }

  @Test
  void keepersAnswerALaterClaimAndItsLostBondEndsTheThaws() {
    claimTheLatest();
    awaitTheThaw();
    scene.done(scene.pay(ALICE, contract, 7));
    world.run(1);
    world.host(ALICE).kill();
    world.chain.submitNow(BOB, claimOfTheFloor());
    world.run(WINDOW + 2);
    world.host(ALICE).start();
    world.run(LEASE);

    assertThat(BalanceState.of(status().shown().state()).gain()).isEqualTo(-107);
    assertThat(status().thawed()).isFalse();
  }

  @Test
  void anEndSignsNoVersionUntilItsThawIsInABlock() {
    isLost = letter -> letter.message() instanceof ContractMessage.Thawing;
    claimTheLatest();
    world.run(WINDOW + 3);
    ContractVersion floor = world.archive.thaws.iterator().next().floorFrom(status().shown());
    ContractVersion next =
        new ContractVersion(
            contract, floor.number() + 1, floor.number(), lease, false, 0, floor.state());
    assertThat(Side.proposerOf(next.number())).isEqualTo(Side.SECOND);
    var proposal = new Proposal<ContractVersion, Step>(next, List.of(), sign(BOB, next));
    world.wires.deliver(new Wires.Letter(BOB, ALICE, new ContractMessage.Propose(0, proposal)));
    world.run(1);

    assertThat(world.archive.hasSigned(ALICE, next)).isFalse();
  }

  @Test
  void itWaitsUntilItsOtherLeaseHasBeenRefunded() {
    isLost =
        letter ->
            letter.message() instanceof LeaseMessage.Offer offer && offer.lease().equals(lease);
    scene.done(
        scene.clients.ask(ALICE, new Command.Reroute(contract, Route.via(List.of(SPARE_HUB)))));
    claimTheLatest();
    awaitTheThaw();

    assertThat(scene.view(BOB, contract).leases()).doesNotContain(lease);
    scene.audit();
  }

  @Test
  void itThawsAtMostOnceADay() {
    claimTheLatest();
    awaitTheThaw();
    long first = world.height();
    world.chain.submitNow(BOB, claimOfTheFloor());
    world.run(2);
    awaitTheThaw();

    assertThat(world.height() - first).isGreaterThanOrEqualTo(LEASE / 2);
    assertThat(scene.gain(ALICE, contract)).isEqualTo(-100);
  }

  @Test
  void anEndThatSettlesAloneWhileItsThawIsOutClaimsAgain() {
    isLost = letter -> letter.message() instanceof ContractMessage.Thawing;
    claimTheLatest();
    world.run(WINDOW + 3);
    long first = status().claimedAt();
    Clients.Request alone = scene.clients.ask(ALICE, new Command.Freeze(contract));
    world.run(1);
    assertThat(alone.hasEnded()).as("while the thaw can land").isFalse();
    assertThat(submit(List.copyOf(world.archive.thaws).getLast())).isNull();
    scene.done(alone);
    assertThat(status().thawed()).isFalse();
    world.run(LEASE);

    assertThat(status().claimedAt()).isGreaterThan(first);
    assertThat(scene.view(ALICE, contract).phase()).isEqualTo(ContractView.Phase.FROZEN);
    scene.audit();
  }

  @Test
  void itIsDoneOnceThatThawHasRunOutAlsoAfterARestart() {
    isLost = letter -> letter.message() instanceof ContractMessage.Thawing;
    claimTheLatest();
    world.run(WINDOW + 3);
    Clients.Request alone = scene.clients.ask(ALICE, new Command.Freeze(contract));
    world.run(1);
    scene.restart(ALICE);
    assertThat(world.runUntil(5 * WINDOW, alone::isDone)).isTrue();

    assertThat(world.archive.thaws)
        .filteredOn(thaw -> world.archive.hasSigned(ALICE, thaw))
        .isNotEmpty()
        .allMatch(thaw -> thaw.expiry() < world.height());
    scene.audit();
  }

  @Test
  void aClaimAfterASettlementDoesNotMoveItsHeight() {
    isLost = letter -> letter.message() instanceof LeaseMessage;
    scene.done(scene.clients.ask(ALICE, new Command.Settle(contract, 0L)));
    world.run(2);
    long settledAt = scene.view(BOB, contract).progressedAt();
    scene.done(scene.clients.ask(ALICE, new Command.Freeze(contract)));
    world.run(WINDOW + 2);
    scene.restart(BOB);

    assertThat(status().window()).isNull();
    assertThat(List.of(ALICE, BOB))
        .allMatch(end -> scene.view(end, contract).progressedAt() == settledAt);

    isLost = _ -> false;
    world.run(2 * LEASE);
    List<Event> events = new ArrayList<>();
    world.host(BOB).views().events(0, events::add);
    assertThat(events)
        .filteredOn(event -> event.kind() == Event.Kind.CONTRACT_ENDED)
        .map(event -> ((Former.Contract) requireNonNull(event.former())).closedAt())
        .containsExactly(settledAt);
  }

  @Test
  void anEndNeverHasAThawAndAReleaseOutTogether() {
    isLost =
        letter ->
            letter.message() instanceof ContractMessage.Thawing
                || letter.message() instanceof LeaseMessage.Releasing;
    claimTheLatest();
    world.run(WINDOW + 3);
    Clients.Request settlement = scene.clients.ask(ALICE, new Command.Settle(contract, -STAKE / 2));
    for (int block = 0; block < 2 * LEASE; block++) {
      world.run(1);
      boolean thaw =
          world.archive.thaws.stream()
              .anyMatch(
                  one -> one.expiry() > world.height() && world.archive.hasSigned(ALICE, one));
      boolean release =
          world.archive.releases.stream()
              .anyMatch(
                  one -> one.expiry() > world.height() && world.archive.hasSigned(ALICE, one));
      assertThat(thaw && release).isFalse();
      if (release) {
        offerToAlice(999);
      }
    }

    assertThat(settlement.hasEnded()).isTrue();
    assertThat(world.archive.thaws).anyMatch(thaw -> world.archive.hasSigned(ALICE, thaw));
    assertThat(world.archive.releases).anyMatch(one -> world.archive.hasSigned(ALICE, one));
  }

  /** Bob dies as his acceptance of a payment leaves, and that is lost. */
  private Clients.Request freezeWhileBobIsAway() {
    isLost =
        letter -> {
          boolean accepts = letter.message() instanceof ContractMessage.Accept;
          if (accepts) {
            world.host(BOB).kill();
          }
          return accepts;
        };
    Clients.Request payment = scene.ended(scene.pay(ALICE, contract, 500));
    isLost = _ -> false;
    assertThat(scene.view(ALICE, contract).phase()).isEqualTo(ContractView.Phase.FROZEN);
    return payment;
  }

  private void offerToAlice(long number) {
    Thaw thaw = new Thaw(contract, status().claimedAt(), number, world.height() + 9);
    world.wires.deliver(
        new Wires.Letter(BOB, ALICE, new ContractMessage.Thawing(0, thaw, sign(BOB, thaw))));
  }

  private Item claimOfTheFloor() {
    return new Item.ClaimContract(terms, null, status().shown().number());
  }

  private void claimTheLatest() {
    world.chain.submitNow(BOB, new Item.ClaimContract(terms, scene.view(BOB, contract).signed()));
  }

  private void awaitTheThaw() {
    world.run(1);
    assertThat(world.runUntil(LEASE, () -> status().thawed())).isTrue();
    world.run(1);
    assertThat(List.of(ALICE, BOB))
        .allMatch(end -> scene.view(end, contract).phase() == ContractView.Phase.LIVE);
  }

  private Status.Contract status() {
    return requireNonNull(world.chain.ledger.contract(contract));
  }

  private @Nullable Refusal submit(Thaw thaw) {
    return world.chain.submitNow(BOB, new Item.ThawContract(cosigned(thaw)));
  }

  private Cosigned<Thaw> cosigned(Thaw thaw) {
    return new Cosigned<>(thaw, sign(ALICE, thaw), sign(BOB, thaw));
  }

  private Signature sign(int end, Cosigned.Document document) {
    return Stamps.keyOf(end).sign(document.digest(world.network.id()));
  }
}
