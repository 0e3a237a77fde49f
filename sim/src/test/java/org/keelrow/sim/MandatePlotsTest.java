package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.WINDOW;
import static org.keelrow.sim.SleepTest.DAY;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.message.ChannelMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.rules.StandardRules;

/** Everyone else on the path against a last end, whose mandates let them choose any term. */
class MandatePlotsTest {
  private static final List<Integer> CHEATS = List.of(ALICE, 2, 3);

  /** An open contract, and all that the cheats have seen of it. */
  private static final class Plot {
    final Scene scene;
    final World world;
    final Loot loot;
    final Hash contract;
    final LeaseTerms terms;

    Plot(Edition edition, int days) {
      scene = new Scene(1, false, SleepTest.PARAMS, CHEATS, edition);
      world = scene.world;
      loot = new Loot(world);
      world.wires.gates.add(
          letter -> {
            loot.note(letter.message());
            return true;
          });
      contract = scene.open((long) days * DAY);
      terms = atBob().terms();
    }

    LeaseView atBob() {
      return world.host(BOB).leases().getFirst();
    }

    LeaseVersion.Active heldByBob() {
      return (LeaseVersion.Active) requireNonNull(atBob().term()).version();
    }

    SignedLease complete(LeaseVersion.Active term) {
      return loot.sign(terms, term, 0, true).orElseThrow();
    }

    void takeOver() {
      for (int cheat : CHEATS) {
        world.host(cheat).keepers.watching = false;
        world.host(cheat).retire();
      }
    }

    /** Closes the lease now, and hands it off from Bob's channel on a later day. */
    void closeAndHandOffOn(double day) {
      LeaseVersion.Active term = heldByBob();
      scene.done(scene.clients.ask(ALICE, new Command.Settle(contract, 0L)));
      world.run(WINDOW);
      takeOver();
      world.run((long) (day * DAY) - world.height());
      world.chain.submitNow(
          3, new Item.HandOff(terms, 2, complete(term.endingAt(world.height() + 2)), null));
      world.run(3 * WINDOW);
      scene.audit();
    }

    /** Has Bob repay a fast hand-off, and then shows a higher number that had run out before it. */
    void undoAHandOffBy(long deadline) {
      LeaseVersion.Active held = heldByBob();
      world.chain.submitNow(ALICE, new Item.FastHandOff(terms, 0));
      assertThat(
              world.runUntil(
                  3, () -> atBob().left() == null || requireNonNull(atBob().left()).isStub()))
          .isTrue();
      takeOver();
      var withheld = new LeaseVersion.Active(held.number() + 5, 0, deadline, held.loans(), true);
      world.chain.submitNow(ALICE, new Item.ClaimPot(terms.address(), complete(withheld)));
      world.run(2);
      world.chain.submitNow(ALICE, new Item.ClaimPot(terms.address(), null));
      world.run(WINDOW + 2);
      Check.END_PAID.that(
          requireNonNull(world.chain.ledger.lease(terms.address())).verdict()
              instanceof Verdict.HandedOff,
          "Bob has paid his stake for a pot that went back");
    }
  }

  @Test
  void theLedgerTakesNoDeadlinePastAMandate() {
    new Plot(StandardRules.BOOK.latest(), 30).closeAndHandOffOn(18);
  }

  @Test
  void anEndKeepsClosedForAsLongAsItsMandate() {
    new Plot(StandardRules.BOOK.latest(), 30).closeAndHandOffOn(16);
  }

  @Test
  void anEndKeepsClosedForAMandateThatNoTermHas() {
    Plot plot = new Plot(StandardRules.BOOK.latest(), 30);
    plot.world.run(DAY + 2);
    plot.closeAndHandOffOn(17.5);
  }

  @Test
  void aWithheldNumberDoesNotUndoALaterDeadline() {
    Plot plot = new Plot(StandardRules.BOOK.latest(), 30);
    long first = plot.heldByBob().deadline();
    plot.world.run(2 * DAY + WINDOW);
    plot.undoAHandOffBy(first);
  }

  @Test
  void aFirstMandateDoesNotUndoATermOfTheSecondEdition() {
    Plot plot = new Plot(SleepTest.SECOND_EDITION, 30);
    plot.world.run(DAY + WINDOW);
    plot.world.chain.ledger.adopt(StandardRules.BOOK.latest());
    plot.world.wires.gates.add(
        letter -> !(letter.from() == BOB && letter.message() instanceof LeaseMessage.Signatures));
    assertThat(plot.world.runUntil(DAY, () -> plot.atBob().halfSigned() != null)).isTrue();
    plot.undoAHandOffBy(plot.world.height() - 1);
  }

  @Test
  void anEndRepaysNoHandOffThatOnlyItsMandateCovers() {
    Plot plot = new Plot(StandardRules.BOOK.latest(), 6);
    plot.takeOver();
    plot.world.host(BOB).kill();
    plot.world.run(4 * DAY);
    assertThat(plot.world.chain.submitNow(ALICE, new Item.FastHandOff(plot.terms, 0))).isNull();
    plot.world.wires.gates.add(
        letter -> {
          Check.END_PAID.that(
              !(letter.message() instanceof ChannelMessage.Propose),
              "Bob pays for a pot that will go back");
          return true;
        });

    plot.world.host(BOB).start();
    plot.scene.audit();
  }

  @Test
  void theSecondEditionTakesNoMandates() {
    Scene scene =
        new Scene(1, false, SleepTest.PARAMS, List.of(ALICE, BOB, 2, 3), SleepTest.SECOND_EDITION);
    scene.open(DAY);
    LeaseView lease = scene.world.host(BOB).leases().getFirst();
    var held = (LeaseVersion.Active) requireNonNull(lease.term()).version();
    var term = new LeaseVersion.Active(2, 0, held.deadline(), held.loans(), true);
    Item item =
        new Item.HandOff(
            lease.terms(),
            0,
            new Loot(scene.world).sign(lease.terms(), term, 0).orElseThrow(),
            null);

    assertThat(scene.world.chain.submitNow(ALICE, item)).isNotNull();
    scene.world.chain.ledger.adopt(StandardRules.BOOK.latest());
    scene.world.run(1);
    assertThat(scene.world.chain.submitNow(ALICE, item)).isNull();
  }

  @Test
  void hubsCannotFillAnEndsBooksWithExtensions() {
    Plot plot = new Plot(StandardRules.BOOK.latest(), 30);
    LeaseVersion.Active held = plot.heldByBob();
    for (int more = 1; more < 300; more++) {
      plot.world
          .host(BOB)
          .receive(
              3,
              new LeaseMessage.Complete(
                  plot.terms, plot.complete(held.endingAt(held.deadline() + more))));
    }
    plot.world.run(2);

    assertThat(plot.world.host(BOB).events())
        .filteredOn(event -> event.kind() == Event.Kind.LEASE_RENEWED)
        .hasSizeBetween(1, 2);
  }
}
