package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.message.ChannelMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.rules.StandardRules;

/**
 * Attacks with fast hand-offs that random cheats seldom time right. Everyone cheats but the first
 * hub, unless a test says otherwise. {@code sim/mutate} runs each with the rule that stops it
 * broken.
 */
class FastPlotsTest {
  private static final int HUB = PATH.getFirst();
  private static final int NEXT = PATH.getLast();
  private static final int DEADLINE = 40;

  private Scene scene = Scene.withCheats(List.of(ALICE, BOB, NEXT));
  private World world = scene.world;
  private final List<Wires.Letter> withheld = new ArrayList<>();

  @Test
  void aVersionThatComesInTheLastBlockOfAClaimRepaysNothing() {
    withholdFromTheHub(1);
    askToOpen();
    world.run(3);
    passArmBy();
    handOff(NEXT, 1);
    retireTheCheats();
    world.runUntil(WINDOW, () -> status().window() != null);
    until(requireNonNull(status().window()).end() - 1);
    answerNothing(true);
    world.wires.deliver(withheld.getFirst());
    assertNothingIsRepaidWhileUnjudged();
    assertThat(status().verdict()).isInstanceOf(Verdict.Voided.class);
    scene.audit();
  }

  /** The hub would not propose so soon itself, so the cheats have a removal ready. */
  @Test
  void norDoesTheHubAcceptARemovalThatComesWithThatVersion() {
    withholdFromTheHub(1);
    askToOpen();
    world.run(3);
    Wires.Letter term = withheld.getFirst();
    world.wires.deliver(new Wires.Letter(ALICE, NEXT, term.message()));
    List<Wires.Letter> removals = new ArrayList<>();
    world.wires.gates.add(
        letter ->
            !(letter.from() == NEXT
                && letter.to() == HUB
                && letter.message() instanceof ChannelMessage.Propose propose
                && propose.proposal().changes().stream().anyMatch(change -> change.pays() != null)
                && removals.add(letter)));
    passArmBy();
    handOff(BOB, 2);
    assertThat(world.runUntil(2, () -> !removals.isEmpty())).isTrue();
    retireTheCheats();
    world.runUntil(WINDOW, () -> status().window() != null);
    until(requireNonNull(status().window()).end() - 1);
    answerNothing(true);
    world.wires.deliver(term);
    world.clock.after(Clock.BLOCK / 2, () -> world.wires.deliver(removals.getFirst()));
    world.wires.gates.add(
        letter -> {
          if (letter.from() == HUB && status().unjudged() != null) {
            assertThat(letter.message()).isNotInstanceOf(ChannelMessage.Accept.class);
          }
          return true;
        });
    assertNothingIsRepaidWhileUnjudged();
    assertThat(status().verdict()).isInstanceOf(Verdict.Voided.class);
    scene.audit();
  }

  @Test
  void aLatePotRepaysNothingGoesBackAndCannotBeSentAgain() {
    open();
    retireTheCheats();
    world.host(HUB).kill();
    until(DEADLINE);
    handOff(NEXT, 1);
    world.host(HUB).start();
    assertNothingIsRepaidWhileUnjudged();
    assertThat(status().potReturned()).isTrue();
    assertThat(world.chain.submitNow(ALICE, new Item.FastHandOff(terms(), 0)))
        .isEqualTo(Refusal.WRONG_STATE);
    scene.audit();
  }

  @Test
  void aHalfSignedRenewalAtAnotherRateDelaysRepaymentByAClaim() {
    withholdFromTheHub(2);
    open();
    scene.reprice(HUB, 200_000);
    world.runUntil(LEASE, () -> !withheld.isEmpty());
    SignedLease renewal = termOf(ALICE);
    retireTheCheats();
    handOff(NEXT, 1);
    world.clock.after(WINDOW * Clock.BLOCK, () -> answer(renewal));
    assertNothingIsRepaidWhileUnjudged();
    assertThat(status().shown()).isEqualTo(renewal.version());
    scene.audit();
  }

  @Test
  void noCloseIsSignedOnceAPotHasBeenSeen() {
    Hash contract = open();
    passArmBy();
    for (int cheat : world.plan.cheats()) {
      world.host(cheat).blinkers = FastPlotsTest::withoutLeases;
    }
    handOff(BOB, 2);
    world.run(1);
    scene.done(scene.clients.ask(ALICE, new Command.Settle(contract, 5L)));
    world.run(WINDOW);
    Hash lease = terms().address();
    assertThat(world.archive.versionsOfLease(lease))
        .filteredOn(LeaseVersion.Closed.class::isInstance)
        .isNotEmpty()
        .noneMatch(closed -> world.archive.hasSigned(HUB, lease, closed));
    retireTheCheats();
    scene.audit();
  }

  @Test
  void handOffsThatAreHeldUpPastTheDeadlineCostNoBond() {
    Stream.generate(this::askToOpen).limit(60).toList().forEach(scene::done);
    retireTheCheats();
    world.host(HUB).kill();
    until(DEADLINE - 2);
    world.host(HUB).savesStalledUntil = world.clock.now() + 3 * Clock.BLOCK;
    world.host(HUB).start();
    scene.audit();
  }

  @Test
  void aTimelyPotOfAClosedLeaseIsAnsweredHoweverLateItIsClaimed() {
    SignedLease stale = openAndClose();
    until(DEADLINE - 2);
    handOff(NEXT, 1);
    until(DEADLINE + WINDOW + 3);
    claim(stale);
    assertThat(status().verdict()).isInstanceOf(Verdict.Closed.class);
    scene.audit();
  }

  @Test
  void aKeeperHasAWindowInWhichToShowClosed() {
    SignedLease stale = openAndClose();
    world.host(HUB).kill();
    passArmBy();
    handOff(NEXT, 1);
    claim(stale);
    assertThat(status().verdict()).isInstanceOf(Verdict.Closed.class);
    world.host(HUB).start();
    scene.audit();
  }

  @Test
  void aPotOfAForgottenLeaseGoesBackWhateverTermIsShown() {
    SignedLease stale = openAndClose();
    until(DEADLINE + WINDOW + 3);
    assertThat(world.host(HUB).leases()).isEmpty();
    handOff(NEXT, 1);
    world.run(3);
    answer(stale);
    world.run(WINDOW);
    assertThat(status().potReturned()).isTrue();
    scene.audit();
  }

  @Test
  void aRepaidSenderKeepsItsLeaseUntilThePotIsJudged() {
    Stream.generate(this::askToOpen).limit(60).toList().forEach(scene::done);
    world.run(WINDOW + 1L);
    for (LeaseView lease : world.host(HUB).leases()) {
      scene.clients.ask(HUB, new Command.HandOff(lease.address()));
    }
    world.run(4);
    assertThat(world.chain.fastPots).isNotEmpty();
    retireTheCheats();
    world.chain.lossPercent = 100;
    until(DEADLINE + WINDOW + 3);
    for (Hash lease : world.chain.fastPots.keySet()) {
      assertThat(world.chain.submitNow(ALICE, new Item.ClaimPot(lease, null))).isNull();
    }
    world.run(WINDOW + 1L);
    world.chain.lossPercent = 0;
    scene.audit();
  }

  @Test
  void aHubThatIsRepaidOnBothSidesStillAnswersAStaleClaim() {
    SignedLease stale = renewAndOutliveTheFirstTerm();
    handOffAndRepay();
    claim(stale);
    assertThat(status().verdict()).isInstanceOf(Verdict.HandedOff.class);
    scene.audit();
  }

  @Test
  void aWindowFromBeforeTheHandOffLeavesItsPotUnjudged() {
    SignedLease stale = renewAndOutliveTheFirstTerm();
    retireTheCheats();
    answerNothing(true);
    world.chain.submitNow(ALICE, new Item.ClaimLease(terms(), stale));
    world.run(WINDOW - 1L);
    handOff(BOB, 2);
    until(requireNonNull(status().window()).end());
    assertThat(status().unjudged()).isNotNull();
    answerNothing(false);
    scene.audit();
  }

  @Test
  void anEndJoinsNoLeaseThatMayHaveAPotUnknownToIt() {
    Params params = new Params(Plan.BLOCK_MS, 40, 12, LEASE, Params.AS_MANY_AS_FIT, 1, 500);
    scene = new Scene(1, false, params, List.of(ALICE, HUB, NEXT), StandardRules.BOOK.latest());
    world = scene.world;
    world.wires.gates.add(
        letter ->
            !(letter.to() == BOB
                && letter.message() instanceof LeaseMessage.Offer
                && withheld.add(letter)));
    askToOpen();
    world.run(3);
    LeaseTerms terms = ((LeaseMessage.Offer) withheld.getFirst().message()).terms();
    retireTheCheats();
    until(params.lastJoin(terms.armBy()));
    assertThat(world.chain.submitNow(ALICE, new Item.FastHandOff(terms, 0))).isNull();
    world.run(2);
    assertThat(world.height()).isLessThan(terms.armBy() - 1);
    world.wires.gates.clear();
    world.wires.deliver(withheld.getFirst());
    world.run(1);
    assertThat(world.host(BOB).leases()).isEmpty();
  }

  @Test
  void noHandOffDisplacesAPotThatHasBeenRepaid() {
    open();
    SignedLease term = termOf(ALICE);
    passArmBy();
    handOffAndRepay();
    world.chain.submitNow(NEXT, new Item.HandOff(terms(), 1, term, null));
    world.run(WINDOW + 1L);
    assertThat(requireNonNull(status().pot()).hop()).isEqualTo(2);
    scene.audit();
  }

  @Test
  void anEndDefendsItsPotAfterItsProxyIsGone() {
    scene = Scene.withCheats(List.of(BOB, HUB, NEXT));
    world = scene.world;
    open();
    passArmBy();
    handOffAndRepay();
    claim(null);
    assertThat(status().verdict()).isInstanceOf(Verdict.HandedOff.class);
    scene.audit();
  }

  @Test
  void aDepositCanBeParkedOnlyUntilTheFirstVerdict() {
    open();
    retireTheCheats();
    assertThat(park(1)).isNull();
    world.run(WINDOW + 3L);
    assertThat(world.chain.balance(NEXT).bondsLost()).isPositive();
    assertThat(park(2)).isEqualTo(Refusal.WRONG_STATE);
    scene.audit();
  }

  private @Nullable Refusal park(long nonce) {
    Status.Channel channel = scene.channel(HUB, NEXT);
    LeaseTerms invented =
        new LeaseTerms(
            Hash.ZERO,
            List.of(HUB, NEXT, BOB),
            List.of(channel.id(), channel.id()),
            new Amounts(channel.holds(), 0),
            0,
            nonce);
    return world.chain.submitNow(NEXT, new Item.FastHandOff(invented, 0));
  }

  private Clients.Request askToOpen() {
    Route route = new Route(PATH, DEADLINE, 0, true);
    return scene.askToOpen(ALICE, route, new Amounts(10_000_00, 10_000_00), 2L * LEASE);
  }

  private Hash open() {
    Hash contract = scene.done(askToOpen()).contract();
    world.run(1);
    return contract;
  }

  /** Returns the term that the cheats have kept. */
  private SignedLease openAndClose() {
    Hash contract = open();
    SignedLease term = termOf(ALICE);
    scene.done(scene.clients.ask(ALICE, new Command.Settle(contract, 5L)));
    world.run(2);
    retireTheCheats();
    return term;
  }

  private SignedLease renewAndOutliveTheFirstTerm() {
    open();
    SignedLease first = termOf(ALICE);
    until(DEADLINE + 1);
    return first;
  }

  private void withholdFromTheHub(int number) {
    world.wires.gates.add(
        letter ->
            !(letter.to() == HUB
                && letter.message() instanceof LeaseMessage.Complete complete
                && complete.signed().version() instanceof LeaseVersion.Active term
                && term.number() == number
                && withheld.add(letter)));
  }

  private void handOff(int sender, int hop) {
    assertThat(world.chain.submitNow(sender, new Item.FastHandOff(terms(), hop))).isNull();
    world.run(1);
  }

  private void handOffAndRepay() {
    handOff(BOB, 2);
    world.run(3);
    assertThat(world.honest().stream().flatMap(host -> host.leases().stream()))
        .allMatch(lease -> lease.left() == null && lease.right() == null);
    retireTheCheats();
  }

  private void claim(@Nullable SignedLease version) {
    world.chain.submitNow(BOB, new Item.ClaimPot(terms().address(), version));
    world.run(WINDOW + 1L);
  }

  private void answer(SignedLease version) {
    Answer answer = new Answer.OnLease(terms().address(), version, List.of());
    assertThat(world.chain.submitNow("cheats", answer)).isNull();
  }

  private void assertNothingIsRepaidWhileUnjudged() {
    world.wires.gates.add(
        letter -> {
          if (letter.from() == HUB
              && status().unjudged() != null
              && status().shownRank() < 2
              && letter.message() instanceof ChannelMessage.Propose propose) {
            assertThat(propose.proposal().changes()).allMatch(change -> change.pays() == null);
          }
          return true;
        });
    assertThat(world.runUntil(3L * WINDOW, () -> status().unjudged() == null)).isTrue();
  }

  /** For a window in which an answer is not sure to land. */
  private void answerNothing(boolean silent) {
    world.host(HUB).answers = !silent;
    world.host(HUB).keepers.watching = !silent;
  }

  private void retireTheCheats() {
    for (int cheat : world.plan.cheats()) {
      world.host(cheat).retire();
      world.host(cheat).keepers.watching = false;
    }
  }

  private void passArmBy() {
    until(terms().armBy());
  }

  private void until(long height) {
    world.run(height - world.height());
  }

  private LeaseTerms terms() {
    return world.archive.leases.values().iterator().next();
  }

  private SignedLease termOf(int party) {
    return requireNonNull(world.host(party).leases().getFirst().term());
  }

  private Status.Lease status() {
    return requireNonNull(world.chain.ledger.lease(terms().address()));
  }

  private static Block withoutLeases(Block block) {
    List<Status> rest =
        block.statuses().stream().filter(s -> !(s instanceof Status.Lease)).toList();
    return new Block(block.height(), block.snapshot(), block.byLane(), rest);
  }
}
