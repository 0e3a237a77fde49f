package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.STAKE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.LeaseMessage;

/** A contract settles just before its lease is due to be renewed. */
class SettledLeasesTest {
  private static final int FIRST_HUB = PATH.getFirst();

  private final Scene scene = new Scene(1);
  private final World world = scene.world;
  private final Host alice = world.host(ALICE);
  private final List<Integer> offeredATerm = new ArrayList<>();
  private Predicate<Wires.Letter> losesTheClose = _ -> false;
  private Hash contract = Hash.ZERO;

  @BeforeEach
  void openAndWait() {
    long renewAt = world.height() + LEASE / 2;
    Route route = new Route(PATH, 0, renewAt, true);
    Amounts stakes = new Amounts(STAKE, STAKE);
    contract = scene.done(scene.askToOpen(ALICE, route, stakes, 2 * LEASE)).contract();
    world.run(renewAt - 2 - world.height());
    world.wires.gates.add(this::passes);
  }

  @Test
  void theFirstEndOffersNoRenewalWhileItsSettlementIsUnsaved() {
    long until = world.clock.now() + 4 * Clock.BLOCK;
    world.wires.gates.add(
        letter -> {
          if (letter.message() instanceof ContractMessage.Accept) {
            alice.savesStalledUntil = until;
            alice.receiptsStalledUntil = until;
          }
          return true;
        });
    settleAndWait();
    assertThat(offeredATerm).doesNotContain(ALICE);
    scene.audit();
  }

  @Test
  void aHubThatTheCloseHasReachedExtendsNothing() {
    losesTheClose = letter -> letter.from() == FIRST_HUB;
    settleAndWait();
    assertThat(offeredATerm).isEmpty();
    losesTheClose = _ -> false;
    scene.audit();
  }

  @Test
  void aHubThatItHasNotReachedExtendsTheLeaseAndThenClosesIt() {
    losesTheClose = letter -> letter.to() == FIRST_HUB;
    settleAndWait();
    assertThat(offeredATerm).contains(FIRST_HUB).doesNotContain(ALICE);
    assertThat(alice.events()).anyMatch(event -> event.kind() == Event.Kind.LEASE_RENEWED);
    losesTheClose = _ -> false;
    world.run(2 * WINDOW);
    assertThat(alice.events())
        .anyMatch(event -> event.kind() == Event.Kind.CONTRACT_ENDED)
        .noneMatch(event -> event.kind() == Event.Kind.HANDED_OFF);
    scene.audit();
  }

  private boolean passes(Wires.Letter letter) {
    if (letter.message() instanceof LeaseMessage.Offer offer) {
      if (offer.draft() instanceof LeaseVersion.Closed) {
        return !losesTheClose.test(letter);
      }
      offeredATerm.add(letter.from());
    }
    return true;
  }

  private void settleAndWait() {
    scene.done(scene.clients.ask(ALICE, new Command.Settle(contract, 0L)));
    world.run(2 * WINDOW);
  }
}
