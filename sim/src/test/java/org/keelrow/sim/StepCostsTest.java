package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PRICE;
import static org.keelrow.sim.Scene.STAKE;
import static org.keelrow.sim.Scene.WINDOW;

import java.time.Instant;
import java.time.YearMonth;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.keelrow.protocol.chain.FixingBook;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.AskEffect;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.TokenLimit;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Interest;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.party.contract.StepCost;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.rules.ForwardOperation;
import org.keelrow.rules.ForwardTerms;
import org.keelrow.rules.LotUnit;
import org.keelrow.rules.PricingDates;
import org.keelrow.rules.StandardRules;
import org.keelrow.rules.Waits;

/** What a party really pays for a step never passes what was counted or shown for it. */
class StepCostsTest {
  private static final long LIFE = 2000L * LEASE;
  private static final long PLENTY = 1000 * STAKE;

  private final Scene scene = new Scene(1, 40, false, 4 * LEASE);
  private final World world = scene.world;
  private final Hash contract = open();

  /** By request, since the party forgets a count after a day. */
  private final Map<String, Long> counted = new HashMap<>();

  private long shown;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("costs.seeds", 40));
  }

  /** The cost is read from the leases, and not from the function under test. */
  @ParameterizedTest
  @MethodSource("seeds")
  void noRiseInStakeOrInterestPassesWhatWasSaid(long seed) {
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    for (int round = 0; round < 8; round++) {
      trust(random.nextBoolean() ? PLENTY : scene.summary(ALICE).trustUsed() + STAKE / 20);
      long saidBefore = said();
      long least = commitment();
      ask(random);
      world.run(random.nextInt(3));
      switch (random.nextInt(4)) {
        case 0, 1 -> scene.clients.ask(random.nextInt(2), new Command.HandOff(contract));
        case 2 -> byToken(new Command.AcceptRate(contract, random.nextLong(400_000)));
        default -> {}
      }
      world.run(3);
      least = Math.min(least, commitment());
      approveAll(ALICE);
      approveAll(BOB);
      world.run(3 * WINDOW);
      assertThat(commitment() - least)
          .as("round %d", round)
          .isLessThanOrEqualTo(said() - saidBefore);
    }
  }

  @Test
  void anUnwindThatRestartsTheInterestWaitsForAPersonWhoIsShownThat() {
    handOff();
    trust(100);
    scene.clients.ask(BOB, unwind());
    world.run(WINDOW);
    assertThat(interestToCome()).isZero();
    approveAll(ALICE);
    world.run(WINDOW);
    // What is shown also covers a sleeper's spare lease for 17 days, and four past the maturity.
    long whileAwake = shown * LIFE / (LIFE + 21L * world.plan.params().lease() / 2);
    assertThat(interestToCome()).isPositive().isBetween(whileAwake * 99 / 100, whileAwake);
  }

  @Test
  void soDoesTheSecondEndsRerouteUnlessTrustHasRoomForIt() {
    handOff();
    trust(100);
    scene.clients.ask(BOB, new Command.Reroute(contract, Route.ANY));
    world.run(WINDOW);
    assertThat(scene.view(ALICE, contract).asks())
        .map(Ask::stage)
        .containsExactly(Ask.Stage.WAITING);
    trust(PLENTY);
    scene.done(scene.clients.ask(BOB, new Command.Reroute(contract, Route.ANY)));
    assertThat(interestToCome()).isBetween(1L, scene.summary(ALICE).trustUsed());
  }

  @Test
  void theSecondEndMovesALiveLeaseOnlyAsOftenAsTrustHasRoomFor() {
    trust(PLENTY);
    scene.done(scene.clients.ask(BOB, new Command.Reroute(contract, Route.ANY)));
    world.run(WINDOW);
    trust(scene.summary(ALICE).trustUsed());
    Hash lease = scene.view(ALICE, contract).version().lease();
    scene.clients.ask(BOB, new Command.Reroute(contract, Route.ANY));
    world.run(WINDOW);
    assertThat(scene.view(ALICE, contract).leases()).containsExactly(lease);
    assertThat(scene.view(ALICE, contract).asks())
        .map(Ask::stage)
        .containsExactly(Ask.Stage.WAITING);
  }

  @Test
  void anUnwindCountsTheSecondLeaseThatItCauses() {
    trust(PLENTY);
    long twoLeases = interestToCome() * WINDOW / LIFE;
    Clients.Request own = byToken(unwind());
    world.run(2);
    approveAll(BOB);
    scene.done(own);
    assertThat(countedByToken()).isGreaterThan(twoLeases);
    world.run(WINDOW);
    long used = scene.summary(ALICE).trustUsed();
    scene.done(scene.clients.ask(BOB, unwind()));
    assertThat(scene.summary(ALICE).trustUsed() - used).isGreaterThan(twoLeases);
  }

  @Test
  void evenThenItTiesUpOnlyOneMoreStake() {
    trust(PLENTY);
    world.wires.gates.add(letter -> !(letter.message() instanceof LeaseMessage.Releasing));
    handOff();
    scene.done(scene.clients.ask(BOB, new Command.Reroute(contract, Route.ANY)));
    handOff();
    Clients.Request again = scene.clients.ask(BOB, new Command.Reroute(contract, Route.ANY));
    assertThat(scene.ended(again).outcome).isInstanceOf(Reply.Failed.class);
  }

  @Test
  void anUnwindThatWaitsAcrossAHandOffLeavesTheCollateralOnTheLedger() {
    Clients.Request unwind = waiting(byToken(unwind()));
    handOff();
    approveAll(BOB);
    scene.done(unwind);
    world.run(3 * WINDOW);
    assertThat(interestToCome()).isZero();
  }

  @Test
  void aTokensTopUpThatWaitsAcrossAHandOffAndARestartIsNotSigned() {
    Clients.Request topUp = waiting(byToken(topUp(100)));
    handOff();
    scene.restart(ALICE);
    approveAll(BOB);
    assertStale(topUp);
    assertThat(said()).isZero();
  }

  @Test
  void norIsOneThatAPersonWasShownBeforeTheHandOff() {
    Clients.Request topUp = waiting(scene.clients.ask(BOB, topUp(100)));
    handOff();
    approveAll(ALICE);
    assertStale(topUp);
    assertThat(((Reply.Failed) requireNonNull(topUp.outcome)).detail()).contains("cost");
  }

  @Test
  void aTokensUnwindIsNotSignedOnceTheIndexHasMovedAgainstIt() {
    Clients.Request unwind = waiting(byToken(unwind()));
    world.chain.submitNow(
        world.plan.outsider(),
        new Item.PostFixing(Workload.INDEX, 1, 1, PRICE * 6 / 5, "day", false));
    world.run(2 + Waits.usual(world.height(), LEASE).correction());
    approveAll(BOB);
    assertStale(unwind);
  }

  @Test
  void anUnwindIsNotSignedOnceItCanAddMoreInterestThanItsApproverWasShown() {
    trust(0);
    Clients.Request unwind = waiting(scene.clients.ask(BOB, unwind()));
    long before = requireNonNull(scene.view(ALICE, contract).price()).acceptedPpm();
    scene.done(byToken(new Command.AcceptRate(contract, 5 * before)));
    approveAll(ALICE);
    world.run(2);

    assertThat(unwind.hasEnded()).isTrue();
    assertStale(unwind);
  }

  @Test
  void aTokensHigherPriceCountsOnTheOwnersWaitingTopUpToo() {
    Clients.Request topUp = waiting(scene.clients.ask(ALICE, topUp(STAKE)));
    long before = requireNonNull(scene.view(ALICE, contract).price()).acceptedPpm();
    scene.done(byToken(new Command.AcceptRate(contract, 2 * before)));
    long said = said();
    approveAll(BOB);
    scene.done(topUp);
    assertThat(interestToCome() / 2).isBetween(said * 99 / 100, said);
  }

  private Hash open() {
    world.chain.epochMs = Instant.parse("1970-01-02T00:00:00Z").toEpochMilli();
    world.run(2);
    long cutOff = world.height() + LIFE;
    ForwardTerms terms =
        new ForwardTerms(
                Side.FIRST,
                Workload.INDEX,
                world.plan.outsider(),
                PricingDates.weekdaysOf(YearMonth.of(1970, 1)),
                cutOff,
                10,
                LotUnit.DAY,
                PRICE,
                1,
                STAKE,
                STAKE)
            .with(Waits.usual(cutOff, LEASE));
    var open = new Command.Open(BOB, terms.rules(), terms.toBlob(), "", Route.via(Scene.PATH));
    Hash opened = scene.done(scene.clients.ask(ALICE, open)).contract();
    for (int end : List.of(ALICE, BOB)) {
      scene.done(scene.clients.ask(end, new Command.SetPolicy(Policy.DEFAULT)));
    }
    return opened;
  }

  private void ask(Random random) {
    Command.Once step =
        switch (random.nextInt(3)) {
          case 0 -> unwind();
          case 1 -> topUp(random.nextLong(1, STAKE / 10));
          default -> new Command.Reroute(contract, Route.ANY);
        };
    if (random.nextBoolean()) {
      byToken(step);
    } else {
      scene.clients.ask(BOB, step);
    }
  }

  private Command.Update unwind() {
    return new Command.Update(contract, new ForwardOperation.Unwind(1, PRICE).toBlob());
  }

  private Command.Update topUp(long more) {
    long each = scene.view(ALICE, contract).stakes().first() + more;
    return new Command.Update(contract, new ForwardOperation.Collateral(each, each).toBlob());
  }

  private Clients.Request byToken(Command.Once command) {
    var limit =
        new TokenLimit("desk", PLENTY, deal -> StepCost.of(deal, world.plan.params()).total());
    return scene.clients.ask(ALICE, new Command.Limited(command, limit));
  }

  private Clients.Request waiting(Clients.Request request) {
    world.run(2);
    assertThat(request.hasEnded()).isFalse();
    return request;
  }

  private void handOff() {
    scene.done(scene.clients.ask(BOB, new Command.HandOff(contract)));
    world.run(2);
  }

  private void trust(long limit) {
    Policy usual = Policy.DEFAULT;
    var trading = new Policy.Trading(true, List.of(), 100_000, 250_000, true);
    var limits = new Policy.TrustLimits(limit, List.of(), 400, false);
    scene.done(
        scene.clients.ask(
            ALICE,
            new Command.SetPolicy(
                new Policy(trading, usual.lending(), usual.rebalancing(), limits))));
  }

  private void approveAll(int end) {
    ContractView view = scene.view(end, contract);
    for (Ask ask : view.asks()) {
      if (ask.stage() == Ask.Stage.WAITING && ask.step().by() != view.side()) {
        if (end == ALICE) {
          AskEffect effect =
              AskEffect.of(
                  StandardRules.BOOK.named(view.terms().rules()),
                  view.terms().params(),
                  view.version(),
                  ask.step(),
                  new FixingBook());
          shown += effect.staked(Side.FIRST) + view.askInterest().getOrDefault(ask.step().id(), 0L);
        }
        scene.clients.ask(end, new Command.Decide(contract, ask.step().id(), true));
      }
    }
  }

  /** All that Alice's trust and token have counted, and that she was shown when she approved. */
  private long said() {
    return shown + scene.summary(ALICE).trustUsed() + countedByToken();
  }

  private long countedByToken() {
    for (Clients.Request request : scene.clients.requests) {
      counted.merge(request.id, world.host(ALICE).views().tokenUse("desk", request.id), Math::max);
    }
    return counted.values().stream().mapToLong(Long::longValue).sum();
  }

  private long commitment() {
    return scene.view(ALICE, contract).stakes().first() + interestToCome();
  }

  /** With no further step, the hubs can raise their rates to the accepted price. */
  private long interestToCome() {
    Hash backing = scene.view(ALICE, contract).version().lease();
    LeaseView lease = requireNonNull(world.host(ALICE).views().lease(backing));
    if (lease.stage() != LeaseView.Stage.ACTIVE && lease.stage() != LeaseView.Stage.LEAVING) {
      return 0;
    }
    var term = (LeaseVersion.Active) requireNonNull(lease.term()).version();
    long ratePpm = term.loans().stream().mapToLong(LeaseVersion.Loan::ratePpm).sum();
    ratePpm = Math.max(ratePpm, requireNonNull(scene.view(ALICE, contract).price()).acceptedPpm());
    return Interest.cents(lease.terms().total(), ratePpm, LIFE - world.height(), Plan.BLOCK_MS);
  }

  private void assertStale(Clients.Request request) {
    assertThat(requireNonNull(scene.ended(request).outcome))
        .isInstanceOfSatisfying(
            Reply.Failed.class, failed -> assertThat(failed.code()).isEqualTo(Refusal.STALE));
  }
}
