package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.STAKE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Edition;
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
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.rules.StandardRules;
import org.opentest4j.MultipleFailuresError;

/** A first end that is off pays for each block the rate that was agreed for it. */
class SleepersRatesTest {
  private static final int HUB = 2;
  private static final int LEASE = 40 * WINDOW;
  private static final Params PARAMS =
      new Params(Plan.BLOCK_MS, 40, WINDOW, LEASE, Params.AS_MANY_AS_FIT, 1, 500);
  private static final long DEAR = 200_000;
  private static final long CHEAP = 20_000;

  private Scene scene = new Scene(1, false, PARAMS);
  private Predicate<Wires.Letter> isLost = _ -> false;

  @ParameterizedTest
  @CsvSource({"80000, 120000", "80000, 70000"})
  void aRenewalOnWakingStartsAfterTheChangeOfRateThoughTheHubIsSlow(long before, long after) {
    Hash contract = open(before);
    scene.done(scene.clients.ask(ALICE, new Command.AcceptRate(contract, DEAR)));
    scene.world.host(ALICE).kill();
    scene.world.run(LEASE);
    scene.world.runUntil(LEASE, () -> term(HUB).deadline() > height() + LEASE * 3 / 4);
    long changed = height();
    scene.reprice(HUB, after);
    isLost = letter -> letter.to() == HUB;
    scene.world.host(ALICE).start();
    scene.world.run(3 * WINDOW);
    isLost = _ -> false;
    scene.world.run(3 * WINDOW);

    assertThat(term(ALICE).loans().getFirst().ratePpm()).isEqualTo(after);
    assertThat(term(ALICE).from()).isGreaterThan(changed);
    audit();
  }

  enum Exit {
    HAND_OFF,
    FAST_HAND_OFF,
    LAST_ANSWER,
    AFTER_A_CLAIM,
    FIRST_ANSWER
  }

  @Test
  void keepersHoldAHubToTheLowerRateThatItSigned() {
    for (Exit exit : Exit.values()) {
      assertPaysTheLowerRate(exit, true);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aRunningEndTakesNoExtensionOfTheDearerTerm(Exit exit) {
    assertPaysTheLowerRate(exit, false);
  }

  /** Otherwise the ledger could change the interest after the hub had repaid a hop. */
  @Test
  void aHubExtendsNoTermPastARenewalAtAnotherPriceThatItHasSigned() {
    open(DEAR);
    LeaseVersion.Active first = term(HUB);
    scene.reprice(HUB, CHEAP);
    isLost = letter -> letter.from() == ALICE && letter.message() instanceof LeaseMessage.Complete;
    scene.world.runUntil(LEASE, () -> term(ALICE).number() == 2);
    scene.world.host(ALICE).kill();
    scene.world.run(first.deadline() - height());

    assertThat(lease(HUB).status()).isNotNull();
    isLost = _ -> false;
    scene.world.host(ALICE).start();
    audit();
  }

  @Test
  @ExpectedToFail(
      value = "caveat-11: at edition 3 the term that stands sets the price",
      withExceptions = MultipleFailuresError.class)
  void keepersHoldAHubToTheLowerRateAtTheThirdEdition() {
    assertPaysTheLowerRate(Exit.HAND_OFF, true, StandardRules.BOOK.latest().numbered(3));
  }

  private void assertPaysTheLowerRate(Exit exit, boolean asleep) {
    assertPaysTheLowerRate(exit, asleep, StandardRules.BOOK.latest());
  }

  private void assertPaysTheLowerRate(Exit exit, boolean asleep, Edition edition) {
    scene = new Scene(1, false, PARAMS, List.of(HUB), edition);
    World world = scene.world;
    Loot loot = new Loot(world);
    world.wires.gates.add(
        letter -> {
          loot.note(letter.message());
          return true;
        });
    open(DEAR);
    LeaseVersion.Active dear = term(ALICE);
    LeaseTerms terms = lease(ALICE).terms();
    scene.reprice(HUB, CHEAP);
    world.runUntil(LEASE, () -> term(HUB).number() == 2);
    LeaseVersion.Active cheap = term(ALICE);
    world.host(HUB).keepers.watching = false;
    world.host(HUB).retire();
    world.host(BOB).keepers.watching = false;
    world.host(BOB).kill();
    if (asleep) {
      world.host(ALICE).kill();
    }
    world.run(asleep ? 2 * LEASE : LEASE / 4);

    SignedLease extension = loot.sign(terms, dear.endingAt(height() + LEASE), 0).orElseThrow();
    if (!asleep) {
      world.host(ALICE).receive(HUB, new LeaseMessage.Complete(terms, extension));
    }
    if (exit == Exit.AFTER_A_CLAIM) {
      world.chain.submitNow(HUB, new Item.ClaimLease(terms, extension));
      world.run(WINDOW + 2);
    }
    SignedLease shown =
        exit == Exit.LAST_ANSWER
            ? loot.sign(terms, cheap.endingAt(height() + LEASE - 1), 0).orElseThrow()
            : extension;
    world.chain.submitNow(
        HUB,
        exit == Exit.FAST_HAND_OFF || exit == Exit.FIRST_ANSWER
            ? new Item.FastHandOff(terms, 1)
            : new Item.HandOff(terms, 1, shown, null));
    world.run(1);
    Verdict fair = cheap.endingAt(height()).handedOff(1, height(), terms.total(), Plan.BLOCK_MS);
    world.chain.submitNow(
        HUB, new Item.ClaimPot(terms.address(), exit == Exit.FIRST_ANSWER ? null : extension));
    world.run(1);
    if (exit == Exit.FIRST_ANSWER) {
      world.chain.submitNow("cheat", new Answer.OnLease(terms.address(), extension, List.of()));
      // One answer in time must be enough.
      world.clock.after(Clock.BLOCK, () -> world.host(ALICE).keepers.watching = false);
    }
    world.run(WINDOW - 2);
    world.chain.submitNow("cheat", new Answer.OnLease(terms.address(), extension, List.of()));
    world.run(3);

    Status.Lease status = requireNonNull(world.chain.ledger.lease(terms.address()));
    assertThat(status.shown()).isEqualTo(extension.version());
    assertAll(() -> assertThat(status.verdict()).isEqualTo(fair));
  }

  private Hash open(long ratePpm) {
    scene.world.wires.gates.add(letter -> !isLost.test(letter));
    scene.reprice(HUB, ratePpm);
    scene.world.run(2);
    Route route = new Route(List.of(HUB), 0, 0, true);
    return scene
        .done(scene.askToOpen(ALICE, route, new Amounts(10 * STAKE, 10 * STAKE), 6 * LEASE))
        .contract();
  }

  private void audit() {
    scene.world.run(6 * LEASE - height());
    scene.audit();
  }

  private long height() {
    return scene.world.height();
  }

  private LeaseVersion.Active term(int party) {
    return (LeaseVersion.Active) requireNonNull(lease(party).term()).version();
  }

  private LeaseView lease(int party) {
    return scene.world.host(party).leases().getFirst();
  }
}
