package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.STAKE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.ChannelView;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.LedgerCharges;
import org.keelrow.protocol.command.Reply;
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
  void moneyThatArrivesWhileANodeIsOffIsDatedByItsOwnBlock() {
    world.run(1);
    long after = scene.summary(ALICE).lastEvent();
    world.host(ALICE).kill();
    long first = landed(new Item.Transfer(0, ALICE, 500));
    world.run(WINDOW);
    long second = landed(new Item.Transfer(1, ALICE, 70));
    world.run(WINDOW);
    world.host(ALICE).start();
    world.run(WINDOW);
    scene.restart(ALICE);
    world.run(WINDOW);

    assertThat(ledgerEvents(after))
        .map(Event::height, Event::change)
        .containsExactly(tuple(first, 500L), tuple(second, 70L));
  }

  @ParameterizedTest(name = "it is killed: {0}, and gets every block: {1}")
  @CsvSource({"true,false", "false,false", "false,true"})
  void aPotThatPaysAnAbsentEndIsBookedInTheSameBlockAsAtTheOther(boolean killed, boolean every) {
    world.host(ALICE).getsEveryBlock = every;
    Hash contract = scene.open(LEASE);
    scene.done(scene.pay(BOB, contract, 25));
    scene.done(scene.clients.ask(ALICE, new Command.Freeze(contract)));
    world.run(3 * WINDOW);
    if (killed) {
      world.host(ALICE).kill();
    } else {
      world.host(ALICE).feedFrozenUntil = world.clock.now() + (LEASE + 2L * WINDOW) * Clock.BLOCK;
    }
    world.run(LEASE + 2 * WINDOW);
    Event theirs = events(BOB, Event.Kind.POT_PAID).getFirst();
    world.host(ALICE).start();
    world.run(WINDOW);

    assertThat(events(ALICE, Event.Kind.POT_PAID))
        .map(Event::height, Event::amount)
        .containsExactly(tuple(theirs.height(), STAKE + 25));
    assertThat(ledgerEvents(0))
        .filteredOn(row -> row.text().equals(Event.FROM_POT))
        .map(Event::height)
        .containsExactly(theirs.height());
  }

  @Test
  void aChannelThatClosesWhileANodeIsOffIsBookedInItsOwnBlocks() {
    scene.open(LEASE);
    world.host(ALICE).kill();
    scene.done(scene.clients.ask(HUB, new Command.CloseChannel(channel, "")));
    world.run(8 * WINDOW);
    world.host(ALICE).start();
    world.run(WINDOW);

    for (Event.Kind kind : List.of(Event.Kind.CHANNEL_CLOSED, Event.Kind.PROXY_PAID)) {
      assertThat(events(ALICE, kind))
          .map(Event::height)
          .as("%s", kind)
          .containsExactly(events(HUB, kind).getFirst().height());
    }
  }

  @Test
  void aPausedHubBooksAClosedChannelsInterestInTheBlockThatPaidIt() {
    scene.open(LEASE);
    world.run(WINDOW);
    world.host(HUB).getsEveryBlock = true;
    world.host(HUB).feedFrozenUntil = world.clock.now() + (LEASE + 8L * WINDOW) * Clock.BLOCK;
    scene.done(scene.clients.ask(ALICE, new Command.CloseChannel(channel, "")));
    world.run(LEASE + 9 * WINDOW);

    assertThat(events(HUB, Event.Kind.PROXY_PAID))
        .filteredOn(event -> event.channel() == channel && event.interest() > 0)
        .map(Event::height)
        .containsExactly(events(ALICE, Event.Kind.PROXY_PAID).getFirst().height());
  }

  @ParameterizedTest
  @CsvSource({"1,false", "4,true"})
  void aHubListsAChannelThatWasOpenedAndClaimedWhileItWasAway(int halfWindows, boolean closed) {
    int hub = Scene.SPARE_HUB;
    Command close = new Command.CloseChannel(scene.channel(ALICE, hub).id(), "");
    scene.done(scene.clients.ask(ALICE, close));
    world.run(2 * WINDOW);
    long after = scene.summary(hub).lastEvent();
    world.host(hub).kill();
    Command open = new Command.OpenChannel(hub, 500_00);
    Reply reply = requireNonNull(scene.done(scene.clients.ask(ALICE, open)).outcome);
    int opened = (int) ((Reply.Done) reply).number();
    scene.done(scene.clients.ask(ALICE, new Command.CloseChannel(opened, "")));
    world.run(halfWindows * WINDOW / 2);
    world.host(hub).start();
    world.run(1);

    assertThat(world.host(hub).views().channel(opened))
        .extracting(view -> view.status().closed())
        .isEqualTo(closed);
    world.run(2 * WINDOW);
    scene.restart(hub);
    world.run(2);
    List<Event> told = new ArrayList<>();
    world.host(hub).views().events(after, told::add);
    assertThat(told)
        .filteredOn(event -> event.channel() == opened)
        .allMatch(event -> event.change() == 0)
        .map(Event::kind)
        .endsWith(Event.Kind.CHANNEL_DISPUTED, Event.Kind.CHANNEL_CLOSED)
        .doesNotHaveDuplicates();
  }

  @Test
  void onlyMoneyWhoseBlockIsNotKnownSaysThatItMayBeEarlier() {
    world.run(1);
    long after = scene.summary(ALICE).lastEvent();
    world.host(ALICE).kill();
    landed(new Item.Transfer(0, ALICE, 500));
    world.chain.postings.restore(Collections.emptyIterator());
    world.run(1);
    long merged = landed(new Item.Transfer(1, ALICE, 70));
    long exact = landed(new Item.Transfer(2, ALICE, 9));
    world.host(ALICE).start();
    world.run(2);
    long live = landed(new Item.Transfer(3, ALICE, 4));
    world.run(1);
    world.host(ALICE).kill();
    landed(new Item.Transfer(4, ALICE, 1));
    world.chain.postings.restore(Collections.emptyIterator());
    world.run(WINDOW);
    long back = world.height();
    world.host(ALICE).start();
    world.run(WINDOW);

    assertThat(ledgerEvents(after))
        .map(Event::height, Event::change, Event::orEarlier)
        .containsExactly(
            tuple(merged, 70L, false),
            tuple(merged, 500L, true),
            tuple(exact, 9L, false),
            tuple(live, 4L, false),
            tuple(back, 1L, true));
  }

  @Test
  void aProxyThatBooksNothingAtAStartDoesNotSayThatItMayBeEarlier() {
    Hash lease = scene.view(ALICE, scene.open(LEASE)).version().lease();
    int bobs = scene.channel(BOB, PATH.getLast()).id();
    scene.done(scene.clients.ask(BOB, new Command.CloseChannel(bobs, "")));
    assertThat(world.runUntil(LEASE, () -> !events(BOB, Event.Kind.CHANNEL_CLOSED).isEmpty()))
        .isTrue();
    // With both of its parties away, nobody has the ledger pay the proxy.
    world.host(BOB).kill();
    world.host(PATH.getLast()).kill();
    scene.done(scene.clients.ask(ALICE, new Command.HandOff(lease)));
    world.run(4 * WINDOW);
    long back = world.height();
    world.host(BOB).start();
    world.run(WINDOW);

    assertThat(events(BOB, Event.Kind.PROXY_PAID))
        .map(Event::height, Event::amount, Event::interest, Event::orEarlier)
        .containsExactly(tuple(back, 0L, 0L, false));
  }

  @Test
  void theReserveOfALeaseThatIsBeingRecoveredStaysInTheTotals() {
    Hash lease = scene.view(ALICE, scene.open(LEASE)).version().lease();
    world.run(WINDOW);
    world.host(HUB).kill();
    scene.done(scene.clients.ask(ALICE, new Command.HandOff(lease)));
    world.run(2);

    for (int account : List.of(ALICE, PATH.getLast())) {
      LeaseView view = requireNonNull(world.host(account).views().lease(lease));
      Summary totals = scene.summary(account);
      assertThat(view.stage()).isEqualTo(LeaseView.Stage.RECOVERING);
      assertThat(totals.reserved()).isPositive();
      assertThat(totals.recovering() + totals.reserved()).isEqualTo(view.locked());
    }
  }

  @Test
  void aHubIsPromisedNoEarlierBlockWhileALeaseIsInstalledThanOnceItIsArmed() {
    world.run(1);
    world.host(PATH.getLast()).savesStalledUntil = world.clock.now() + 2 * Clock.BLOCK;
    Clients.Request open = scene.askToOpen(LEASE);
    world.run(1);
    LeaseView installing = world.host(HUB).leases().getFirst();
    scene.done(open);
    LeaseView armed = requireNonNull(world.host(HUB).views().lease(installing.address()));

    assertThat(installing.stage()).isEqualTo(LeaseView.Stage.INSTALLING);
    assertThat(armed.stage()).isEqualTo(LeaseView.Stage.ACTIVE);
    assertThat(installing.backBy()).isGreaterThanOrEqualTo(armed.backBy());
  }

  /** Gives the block that took an item of Bob's. */
  private long landed(Item item) {
    world.chain.submitNow(BOB, item);
    world.run(1);
    return world.height();
  }

  private List<Event> events(int account, Event.Kind kind) {
    List<Event> events = new ArrayList<>();
    world.host(account).views().events(0, events::add);
    return events.stream().filter(event -> event.kind() == kind).toList();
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
