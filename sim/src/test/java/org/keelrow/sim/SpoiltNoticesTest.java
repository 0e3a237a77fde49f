package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.STAKE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.message.LeaseMessage;

/** A notice stops the interest even if it can hand nothing off. */
class SpoiltNoticesTest {
  private static final int HUB = 2;
  private static final int LEASE = 40 * WINDOW;
  private static final Params PARAMS =
      new Params(Plan.BLOCK_MS, 40, WINDOW, LEASE, Params.AS_MANY_AS_FIT, 1, 500);

  @Test
  void anEmptiedChannelEarnsItsHubNothing() {
    var plot = new Plot(HUB, List.of(HUB), 5);
    long ended = plot.spoilByEmptying();
    plot.handOffByAnExtension();
    plot.assertPaysUntil(ended);
    assertThat(plot.world.chain.balance(ALICE).feesPaid()).isEqualTo(1);
  }

  @Test
  void theFourthEditionStillPaysUntilTheHandOff() {
    var plot = new Plot(HUB, List.of(HUB), 4);
    plot.spoilByEmptying();
    plot.refill();
    plot.handOffByAnExtension();
    assertThat(plot.status().stoppedAt()).isZero();
    plot.assertPaysUntil(requireNonNull(plot.status().pot()).height());
  }

  @Test
  void theNoticeHandsOffOnceTheMoneyIsBack() {
    var plot = new Plot(HUB, List.of(HUB), 5);
    long ended = plot.spoilByEmptying();
    plot.refill();
    plot.world.run(WINDOW + 2);
    plot.assertPaysUntil(ended);
  }

  @Test
  void anExtensionThatIsKeptBackEarnsNothingAfterTheNotice() {
    var plot = new Plot(HUB, List.of(HUB), 5, true);
    plot.settleAndSwitchOff();
    long ended = plot.awaitNotice();
    plot.handOffByAnExtension();
    plot.assertPaysUntil(ended);
  }

  @Test
  void aLatePotThatKeepsTheNoticeOutStopsTheInterestItself() {
    var plot = new Plot(HUB, List.of(HUB), 5, true);
    plot.settleAndSwitchOff();
    plot.world.run(plot.term.deadline() - plot.world.height());
    plot.submit(HUB, new Item.FastHandOff(plot.terms, 1));
    plot.world.run(LEASE);
    plot.submit(HUB, new Item.ClaimPot(plot.terms.address(), null));
    plot.handOffByAnExtension();
    plot.assertPaysUntil(plot.term.deadline() + 1);
  }

  @Test
  void theOtherEndsChainOfNoticesStopsTheInterestWithItsFirst() {
    var plot = new Plot(HUB, List.of(HUB), 5);
    plot.settleAndSwitchOff();
    plot.scene.park(HUB, BOB, 1);
    long ended = plot.world.height() + 1 + WINDOW;
    for (int block = 0; block < 7 * WINDOW; block++) {
      plot.world.chain.submitNow(BOB, plot.notice());
      plot.world.run(1);
    }
    plot.assertPaysUntil(ended);
  }

  @Test
  void hubsLeaveAtOnceIfAnEndStopsTheirInterest() {
    var plot = new Plot(ALICE, Scene.PATH, 5);
    plot.world.host(ALICE).retire();
    plot.submit(ALICE, plot.notice());
    long ended = plot.awaitNotice();
    // The first hub would leave anyway, on seeing its channel emptied.
    plot.world.host(HUB).kill();
    plot.scene.park(ALICE, HUB, 1);
    plot.world.run(WINDOW + 4);
    assertThat(plot.status().pot()).isNotNull();
    plot.world.host(HUB).start();
    plot.world.run(WINDOW);
    plot.assertPaysUntil(ended);
    plot.world.run(6 * LEASE);
    plot.scene.audit();
  }

  @Test
  void aRunningEndHandsOffASpareLeaseBeforeItsTermRunsOut() {
    var plot = new Plot(HUB, List.of(HUB), 5, true);
    plot.settleAndSwitchOff();
    plot.world.run(plot.term.deadline() - 4 - plot.world.height());
    plot.world.host(BOB).start();
    plot.world.run(4);
    assertThat(plot.world.chain.ledger.lease(plot.terms.address()))
        .isNotNull()
        .matches(status -> status.pot() != null);
  }

  /** One lease, and one cheat that does only what a test does for it. */
  private static final class Plot {
    final Scene scene;
    final World world;
    final Hash contract;
    final LeaseTerms terms;
    final LeaseVersion.Active term;
    private final Loot loot;

    Plot(int cheat, List<Integer> path, int edition) {
      this(cheat, path, edition, false);
    }

    Plot(int cheat, List<Integer> path, int edition, boolean shortens) {
      scene = new Scene(1, false, PARAMS, List.of(cheat), Chain.BOOK.latest().numbered(edition));
      world = scene.world;
      loot = new Loot(world);
      world.wires.readers.add(letter -> loot.note(letter.message()));
      if (shortens) {
        world.wires.gates.add(this::passesUnlessLong);
      }
      Amounts stakes = new Amounts(10 * STAKE, 10 * STAKE);
      contract =
          scene
              .done(scene.askToOpen(ALICE, new Route(path, 0, 0, true), stakes, 6 * LEASE))
              .contract();
      world.run(WINDOW + 1);
      var lease = world.host(ALICE).leases().getFirst();
      terms = lease.terms();
      term = (LeaseVersion.Active) requireNonNull(lease.term()).version();
      world.host(cheat).keepers.watching = false;
    }

    long spoilByEmptying() {
      settleAndSwitchOff();
      long ends = awaitNotice();
      scene.park(HUB, ALICE, 1);
      world.run(2 * WINDOW);
      return ends;
    }

    /** The hub's own party gets the offer with a deadline four windows off. */
    private boolean passesUnlessLong(Wires.Letter letter) {
      if (letter.message() instanceof LeaseMessage.Offer offer
          && offer.draft() instanceof LeaseVersion.Active draft
          && letter.to() == HUB
          && draft.number() == 1) {
        var shorter = draft.endingAt(offer.terms().armBy() + 3 * WINDOW);
        world.clock.after(
            1,
            () ->
                world
                    .host(HUB)
                    .receive(
                        ALICE, new LeaseMessage.Offer(world.height(), offer.terms(), shorter, 0)));
        return false;
      }
      return true;
    }

    void settleAndSwitchOff() {
      world.host(HUB).retire();
      scene.done(scene.clients.ask(ALICE, new Command.Settle(contract, 0L)));
      world.run(1);
      world.host(BOB).keepers.watching = false;
      List.of(ALICE, BOB).forEach(end -> world.host(end).kill());
    }

    /** Returns the end of its window. */
    long awaitNotice() {
      world.runUntil(6 * WINDOW, () -> world.chain.ledger.lease(terms.address()) != null);
      return requireNonNull(status().window()).end();
    }

    void refill() {
      List.copyOf(world.chain.fastPots.keySet())
          .forEach(invented -> submit(HUB, new Item.ClaimPot(invented, null)));
      world.run(WINDOW + 2);
    }

    void handOffByAnExtension() {
      world.run(2 * LEASE);
      var extension = loot.sign(terms, term.endingAt(world.height() + LEASE), 0).orElseThrow();
      submit(HUB, new Item.HandOff(terms, 1, extension, null));
      world.run(WINDOW + 2);
    }

    void assertPaysUntil(long height) {
      assertThat(status().verdict()).isNotNull();
      assertThat(requireNonNull(status().verdict()).interest())
          .isEqualTo(term.endingAt(height).earnedBy(height, terms.total(), Plan.BLOCK_MS));
    }

    Item notice() {
      return new Item.LeaseNotice(terms, 0, new Item.Notice.Due(world.height(), List.of()));
    }

    void submit(int sender, Item item) {
      assertThat(world.chain.submitNow(sender, item)).isNull();
    }

    Status.Lease status() {
      return requireNonNull(world.chain.ledger.lease(terms.address()));
    }
  }
}
