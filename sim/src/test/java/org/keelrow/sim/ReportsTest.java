package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.STAKE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.ChannelView;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.LedgerCharges;
import org.keelrow.protocol.command.Summary;
import org.keelrow.protocol.crypto.Hash;

/** What a party tells its owner about its money. */
class ReportsTest {
  private static final int HUB = PATH.getFirst();

  private final Scene scene = new Scene(1);
  private final World world = scene.world;
  private final int channel = scene.channel(ALICE, HUB).id();

  @Test
  void eachMovementOfOneBlockHasItsOwnEvent() {
    Hash contract = scene.open(LEASE);
    scene.done(scene.clients.ask(ALICE, new Command.Freeze(contract)));
    world.run(3 * WINDOW);
    world.chain.heldUp = _ -> true;
    world.run(LEASE);
    long after = scene.summary(ALICE).lastEvent();

    // The node's own submissions are lost, so that these can be put in one block.
    scene.clients.ask(ALICE, new Command.Transfer(BOB, 500));
    scene.clients.ask(ALICE, new Command.Deposit(channel, 70));
    world.run(2);
    Status.Channel funded = scene.channel(ALICE, HUB);
    long total = funded.deposited().of(funded.sideOf(ALICE)) + 70;
    world.chain.submitNow(ALICE, new Item.Transfer(0, BOB, 500));
    world.chain.submitNow(ALICE, new Item.Deposit(channel, total));
    world.chain.submitNow(BOB, new Item.Transfer(0, ALICE, 9));
    world.chain.submitNow(BOB, new Item.CollectPot(scene.view(ALICE, contract).version().lease()));
    world.run(2);
    world.chain.heldUp = _ -> false;
    world.run(WINDOW);
    scene.restart(ALICE);
    world.run(WINDOW);

    List<Event> rows = ledgerEvents(after);
    assertThat(rows).map(ReportsTest::moved).containsExactly(STAKE, 9L, -500L, -70L);
    assertThat(rows.getFirst().text()).isEqualTo(Event.FROM_POT);
    assertThat(rows).allMatch(row -> row.height() == rows.getFirst().height());
    assertThat(rows.getLast().amount()).isEqualTo(world.chain.balance(ALICE).free());
  }

  @Test
  void theTotalsStayWholeWhileANeighbourIsAway() {
    world.run(1);
    world.host(HUB).kill();
    long before = total();
    scene.askToOpen(LEASE);
    world.run(1);
    assertThat(scene.summary(ALICE).installingLeases()).isOne();
    assertThat(total()).isEqualTo(before);

    scene.clients.ask(ALICE, new Command.Withdraw(channel, 1000));
    world.run(1);
    assertThat(total()).isEqualTo(before);
    assertThat(scene.summary(ALICE).closing()).isEqualTo(1000);
    ChannelView view = requireNonNull(world.host(ALICE).views().channel(channel));
    assertThat(view.withdrawing()).isEqualTo(1000);
    assertThat(view.withdrawalExpiry()).isGreaterThan(world.height());
  }

  @Test
  @ExpectedToFail(
      value = "The ledger keeps no history from which a node could date what it missed",
      withExceptions = AssertionError.class)
  void moneyThatArrivesWhileANodeIsOffIsDatedByItsOwnBlock() {
    world.run(1);
    long after = scene.summary(ALICE).lastEvent();
    world.host(ALICE).kill();
    world.chain.submitNow(BOB, new Item.Transfer(0, ALICE, 500));
    world.run(2);
    long paidBy = world.height();
    world.run(WINDOW);
    world.host(ALICE).start();
    world.run(WINDOW);

    assertThat(ledgerEvents(after).getFirst().height()).isLessThanOrEqualTo(paidBy);
  }

  private long total() {
    Summary totals = scene.summary(ALICE);
    return totals.free() + totals.installing() + totals.lent() + totals.reserved();
  }

  private static long moved(Event event) {
    LedgerCharges charges = LedgerCharges.of(event);
    return event.change() + charges.fees() - charges.bonds();
  }

  private List<Event> ledgerEvents(long after) {
    List<Event> events = new ArrayList<>();
    world.host(ALICE).views().events(after, events::add);
    return events.stream().filter(event -> event.kind() == Event.Kind.LEDGER_BALANCE).toList();
  }
}
