package org.keelrow.sim;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.keelrow.sim.PortfolioScene.PRICE;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.party.core.Allowances;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceTerms;
import org.opentest4j.AssertionFailedError;

/** Limits on other work must not keep out a step that meets a margin call. */
class KeptOutStepsTest {
  @Test
  void aStepIsMadeBesideFifteenTradesThatWait() {
    assertTrue(isPaidBeside(15));
  }

  @Test
  void andBesideSixteen() {
    assertTrue(isPaidBeside(16));
  }

  @Test
  void alsoIfTheOtherEndHasNoPlaceMoreThanSixteen() {
    PortfolioScene p = offering(16);
    // As a node of 0.9.0 does, which reads its mail in order.
    Set<Long> open = new HashSet<>();
    p.world.wires.gates.add(
        letter -> {
          if (letter.message() instanceof ContractMessage.Deny deny
              && deny.code() != Refusal.NEEDS_APPROVAL) {
            open.remove(deny.id());
          }
          return !(letter.message() instanceof ContractMessage.Request request)
              || open.contains(request.ask().step().id())
              || (open.size() < 16 && open.add(request.ask().step().id()));
        });
    p.day(PRICE * 92 / 100);
    assertTrue(p.paidTo(BOB) > 0);
  }

  @Test
  void aContractLeavesAHubThatDeclinesBesideSixteenTrades() {
    PortfolioScene p = offering(16);
    Hash lease = p.view(ALICE).version().lease();
    p.world.run(2);
    p.scene.declineRenewals(Scene.PATH.getFirst());

    assertTrue(p.world.runUntil(Scene.LEASE, () -> !p.view(ALICE).version().lease().equals(lease)));
    assertNull(p.world.chain.ledger.lease(lease));
  }

  @Test
  void tradesThatAreSignedDoNotCountAgainstTheirMaker() {
    PortfolioScene p = new PortfolioScene();
    p.world.host(BOB).allowed = new Allowances(16, 0, 1);
    p.scene.restart(BOB);
    for (int i = 0; i < 8; i++) {
      p.trade(30, PRICE);
    }
    assertEquals(List.of(240L), List.copyOf(p.state().lots().bySlot().values()));
  }

  @Test
  void aStepIsMadeAfterAHundredAsks() {
    assertTrue(isPaidAfter(100));
  }

  @Test
  void andAfterTwentyThousand() {
    assertTrue(isPaidAfter(20_100));
  }

  @Test
  void aLeaseMayTakeOverHalfOfAChannel() {
    assertTrue(opensALargeLease(false));
  }

  @Test
  void evenBesideAStrangersSmallOnesThatNeverArm() {
    assertTrue(opensALargeLease(true));
  }

  @Test
  void aStepKeepsItsHubsThoughAStrangerHasUsedUpTheirAllowance() {
    assertTrue(isPaidAfterAStrangersFailures(false));
  }

  @Test
  @ExpectedToFail(
      value = "room-3: a hub keeps no place for a contract that it does not lend to",
      withExceptions = AssertionFailedError.class)
  void andReturnsToThemAfterAHandOff() {
    assertTrue(isPaidAfterAStrangersFailures(true));
  }

  /**
   * The only path has two hubs, and trader 2's larger opens along it never arm. For speed, each
   * counts as 65,536 do.
   */
  private static boolean isPaidAfterAStrangersFailures(boolean handedOff) {
    int day = 16 * Scene.WINDOW;
    var params =
        new Params(Plan.BLOCK_MS, 40, Scene.WINDOW, 2 * day, Params.AS_MANY_AS_FIT, 1, 500);
    var plan = new Plan(1, Plan.Weather.CALM, params, 4, 2, false, 0, 0, List.of(), List.of());
    var schedule = new Schedule(plan, null);
    var scene = new Scene(schedule);
    scene.clients.ask(ALICE, new Command.CloseChannel(scene.channel(ALICE, 5).id(), ""));
    scene.clients.ask(BOB, new Command.CloseChannel(scene.channel(BOB, 4).id(), ""));
    var p = new PortfolioScene(scene, day, 1, plan.hubAccounts(), PortfolioDesks.AMPLE);
    p.trade(30, PRICE);
    if (handedOff) {
      scene.done(scene.clients.ask(ALICE, new Command.HandOff(p.address)));
    }
    p.world.host(5).allowed = new Allowances(16, 20_000, 1 << 16);
    scene.restart(5);
    p.world.wires.gates.add(
        letter -> letter.to() != 3 || !(letter.message() instanceof LeaseMessage));
    for (int i = 0; i < 3; i++) {
      scene.ended(open(schedule, 2, 3, 200_000_00));
    }
    p.day(PRICE * 84 / 100);
    return p.paidTo(BOB) > 0;
  }

  private static boolean isPaidBeside(int trades) {
    PortfolioScene p = offering(trades);
    p.day(PRICE * 92 / 100);
    return p.paidTo(BOB) > 0;
  }

  /** Alice's program gives each trade again as soon as it has failed. */
  private static PortfolioScene offering(int trades) {
    PortfolioScene p = new PortfolioScene();
    p.trade(30, PRICE);
    var ids = new AtomicInteger();
    var forADay = new Ask.Scope(0, (long) PortfolioScene.DAY * Plan.BLOCK_MS);
    p.world.clock.every(
        Clock.BLOCK / 2,
        () -> {
          for (long n = p.view(ALICE).asks().size(); n < trades; n++) {
            Blob trade = PortfolioScene.buying("x" + ids.incrementAndGet(), 1, PRICE).toBlob();
            p.scene.clients.ask(ALICE, new Command.Update(p.address, trade, 0, forADay));
          }
          return true;
        });
    return p;
  }

  /** They are withdrawn, and so count against their maker. */
  private static boolean isPaidAfter(int asks) {
    PortfolioScene p =
        new PortfolioScene(new Scene(1, 40, false, 4 * Scene.LEASE), PortfolioScene.DAY);
    p.trade(30, PRICE);
    var view = p.view(BOB);
    for (long id = 1; id <= asks; id++) {
      var step = new Step(Side.FIRST, id, Step.Kind.SETTLE, Blob.EMPTY, 1, Hash.ZERO);
      long expiry = p.world.height() + 2 * Scene.WINDOW;
      var ask = new Ask(step, Route.ANY, expiry, Ask.Stage.SENT, view.version().number());
      p.world.wires.deliver(
          new Wires.Letter(ALICE, BOB, new ContractMessage.Request(view.terms(), "", ask)));
      p.world.wires.deliver(
          new Wires.Letter(
              ALICE, BOB, new ContractMessage.Deny(p.address, Side.FIRST, id, Refusal.REJECTED)));
      if (id % 2000 == 0) {
        p.world.run(1);
      }
    }
    p.day(PRICE * 92 / 100);
    return p.paidTo(BOB) > 0;
  }

  /** Traders 0 and 1 try for a day, while trader 2 opens with 3, which hears of no lease. */
  private static boolean opensALargeLease(boolean besideAStranger) {
    var params =
        new Params(Plan.BLOCK_MS, 40, Scene.WINDOW, Scene.LEASE, Params.AS_MANY_AS_FIT, 1, 500);
    var plan = new Plan(1, Plan.Weather.CALM, params, 4, 2, false, 200, 0, List.of(), List.of());
    var schedule = new Schedule(plan, null);
    World world = schedule.world;
    world.wires.gates.add(
        letter -> letter.to() != 3 || !(letter.message() instanceof LeaseMessage));
    long stake =
        world.chain.channels().stream()
            .filter(each -> each.joins(0, 4) || each.joins(4, 5) || each.joins(5, 1))
            .flatMapToLong(
                each -> LongStream.of(each.deposited().first(), each.deposited().second()))
            .min()
            .orElseThrow();
    world.clock.every(
        Clock.BLOCK,
        () -> {
          if (besideAStranger) {
            open(schedule, 2, 3, 1_000_00);
          }
          return true;
        });
    world.run(3);
    while (world.height() < PortfolioScene.DAY) {
      Clients.Request large = open(schedule, 0, 1, stake - 100_000_00);
      world.runUntil(PortfolioScene.DAY, large::hasEnded);
      if (large.isDone()) {
        return true;
      }
    }
    return false;
  }

  private static Clients.Request open(Schedule schedule, int first, int second, long stake) {
    Blob terms = new BalanceTerms(new Amounts(stake, stake), 200).toBlob();
    var route = new Route(List.of(4, 5), 0, 0, true);
    return schedule.clients.ask(
        first, new Command.Open(second, BalanceRules.NAME, terms, "", route));
  }
}
