package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.rules.StandardRules;

/** An honest party closes its channel with a dead neighbour, and hands off all of its leases. */
class FastExitTest {
  private static final int NEAR = PATH.getFirst();
  private static final int DEAD = PATH.getLast();
  private static final List<Integer> PARTIES = List.of(ALICE, NEAR, DEAD, BOB);
  private static final int LEASE = 96;
  private static final long BOND = 500;

  private final List<Tx> sent = new ArrayList<>();
  private Scene scene = scene(Params.AS_MANY_AS_FIT, StandardRules.BOOK.latest());

  @ParameterizedTest
  @CsvSource({
    "0, 1, 49, true",
    "1, 2, 49, true",
    "2, 1, 90, true",
    "3, 2, 49, true",
    "1, 2, 48, false"
  })
  void manyGoFastAndAllStand(int position, int dead, int leases, boolean fast) {
    int sender = PARTIES.get(position);
    openOld(leases);
    // The far side would hand off too, and leave the sender nothing to do.
    PARTIES.stream().filter(party -> party != sender).map(scene.world::host).forEach(Host::kill);
    close(sender, PARTIES.get(dead));
    scene.world.run(4L * WINDOW);

    assertThat(items(Item.FastHandOff.class)).hasSize(fast ? leases : 0);
    assertThat(items(Item.HandOff.class)).hasSize(fast ? 0 : leases);
    assertThat(items(Item.HandOff.class)).map(item -> item.due(0)).isSorted();
    assertThat(statuses()).hasSize(leases).allMatch(FastExitTest::stands);
    PARTIES.stream().filter(party -> party != sender).map(scene.world::host).forEach(Host::start);
    scene.audit();
  }

  @Test
  void theHubIsRepaidBeforeAnyClaimAndTheContractsGoOn() {
    Hash contract = openOld(60).getFirst();
    leaveTheDeadHub();
    scene.world.run(3);
    assertThat(scene.world.host(NEAR).leases()).hasSize(60).allMatch(lease -> lease.left() == null);
    scene.done(scene.pay(ALICE, contract, 7));
    assertThat(statuses()).allMatch(lease -> lease.unjudged() != null && lease.window() == null);
    assertThat(scene.summary(NEAR).potBonds()).isEqualTo(60 * BOND);
    assertThat(scene.summary(NEAR).feeReserve()).isGreaterThan(60 * BOND);
    assertThat(scene.summary(BOB).unjudgedPots()).isEqualTo(60);
    List<Event> events = new ArrayList<>();
    scene.world.host(BOB).views().events(0, events::add);
    assertThat(events)
        .filteredOn(event -> event.kind() == Event.Kind.HANDED_OFF)
        .hasSize(60)
        .allMatch(event -> event.text().endsWith(Event.UNJUDGED));
    finish();
  }

  @Test
  void theSenderClaimsInFullTransactionsInATenthOfThePlacesDespiteARestart() {
    openOld(600);
    List<Integer> windowsOpened = new ArrayList<>();
    scene.world.chain.watchers.add(
        block ->
            windowsOpened.add(
                (int)
                    statuses().stream()
                        .filter(l -> l.window() != null && l.window().opened() == block.height())
                        .count()));
    leaveTheDeadHub();
    scene.world.run(WINDOW - 1L);
    scene.restart(NEAR);
    scene.world.run(3L * WINDOW);
    assertThat(statuses()).allMatch(FastExitTest::stands);
    assertThat(items(Item.ClaimPot.class)).hasSize(600);
    assertThat(sent)
        .filteredOn(tx -> tx.items().getFirst() instanceof Item.ClaimPot)
        .hasSizeLessThanOrEqualTo(600 / 48)
        .allMatch(tx -> tx.sender() == NEAR);
    assertThat(windowsOpened).allMatch(claims -> claims <= 4 * 55);
    assertThat(scene.world.chain.balance(NEAR).bonded()).isZero();
  }

  @Test
  void anEndThatHasSettledHasItsPotJudgedAtOnce() {
    Hash contract = openOld(60).getFirst();
    leaveTheDeadHub();
    scene.world.run(3);
    scene.world.host(NEAR).kill();
    scene.done(scene.clients.ask(ALICE, new Command.Settle(contract, 5L)));
    scene.world.run(WINDOW + 5L);
    assertThat(statuses()).filteredOn(lease -> lease.potPaid() != null).hasSize(1);
    assertThat(statuses()).filteredOn(lease -> lease.unjudged() != null).hasSize(59);
    assertThat(scene.view(ALICE, contract).phase()).isEqualTo(ContractView.Phase.ENDED);

    scene.world.run(8L * WINDOW);
    assertThat(statuses()).as("by the ends, with the sender gone").allMatch(FastExitTest::stands);
    scene.world.host(NEAR).start();
    finish();
  }

  @Test
  void aHubWithOnlyItsReserveGoesFastAndHasEveryPotJudged() {
    openOld(60);
    long spare = scene.world.chain.balance(NEAR).free() - scene.summary(NEAR).feeReserve();
    scene.done(scene.clients.ask(NEAR, new Command.Transfer(BOB, spare - 10)));
    scene.world.host(ALICE).kill();
    scene.world.host(BOB).kill();
    leaveTheDeadHub();
    scene.world.run(3L * WINDOW);
    assertThat(items(Item.FastHandOff.class)).hasSize(60);
    assertThat(statuses()).allMatch(FastExitTest::stands);
  }

  @Test
  void leasesYoungerThanAWindowGoInFullAtOnce() {
    openOld(50);
    open(10);
    leaveTheDeadHub();
    scene.world.run(2);
    assertThat(statuses()).hasSize(60).allMatch(lease -> lease.pot() != null);
    assertThat(items(Item.HandOff.class)).hasSize(10).noneMatch(Item.HandOff::isBrief);
    finish();
  }

  @Test
  void atOneItemATransactionEachLeaseTakesOne() {
    scene = scene(1, StandardRules.BOOK.latest());
    openOld(50);
    leaveTheDeadHub();
    scene.world.run(3L * WINDOW);
    assertThat(statuses()).hasSize(50).allMatch(FastExitTest::stands);
    assertThat(items(Item.FastHandOff.class)).isEmpty();
    assertThat(items(Item.ClaimPot.class)).isEmpty();
  }

  @Test
  void onTheFirstEditionTheyGoInFullEvenFromAClosedChannel() {
    scene = scene(Params.AS_MANY_AS_FIT, Edition.FIRST);
    openOld(50);
    PARTIES.stream().map(scene.world::host).forEach(Host::kill);
    Status.Channel channel = scene.channel(NEAR, DEAD);
    var latest = requireNonNull(scene.world.host(DEAD).views().channel(channel.id())).signed();
    scene.world.chain.submitNow(DEAD, new Item.ClaimChannel(channel.id(), latest));
    scene.world.run(WINDOW + 2L);
    scene.world.host(NEAR).start();
    scene.world.run(WINDOW + 3L);
    assertThat(statuses()).hasSize(50).allMatch(FastExitTest::stands);
    assertThat(items(Item.HandOff.class).stream().distinct())
        .hasSize(50)
        .allMatch(item -> item.proxy() != null);
  }

  @Test
  void aParkedDepositIsClaimedLargestFirstAndItsChannelClosed() {
    Status.Channel channel = scene.channel(NEAR, DEAD);
    List<LeaseTerms> invented =
        LongStream.of(3, 9, 1, 7)
            .mapToObj(
                share ->
                    new LeaseTerms(
                        Hash.ZERO,
                        List.of(NEAR, DEAD, BOB),
                        List.of(channel.id(), channel.id()),
                        new Amounts(channel.holds() / 20 * share, 0),
                        0,
                        share))
            .toList();
    scene.world.host(DEAD).retire();
    invented.forEach(terms -> scene.world.chain.submitNow(DEAD, new Item.FastHandOff(terms, 0)));
    scene.world.run(3L * WINDOW);
    assertThat(items(Item.ClaimPot.class))
        .map(claim -> scene.world.archive.terms(claim.lease()).nonce())
        .containsExactly(9L, 7L, 3L, 1L);
    assertThat(scene.world.chain.balance(DEAD).bondsLost()).isEqualTo(4 * BOND);
    Status.Channel after = scene.channel(NEAR, DEAD);
    assertThat(after.closed()).isTrue();
    assertThat(after.owed()).isEqualTo(Amounts.NONE);
    List<Event> events = new ArrayList<>();
    scene.world.host(NEAR).views().events(0, events::add);
    assertThat(events).noneMatch(event -> event.text().equals(Event.UNPAID));
  }

  private Scene scene(int itemsPerTx, Edition edition) {
    Scene made =
        new Scene(
            1,
            false,
            new Params(Plan.BLOCK_MS, 40, WINDOW, LEASE, itemsPerTx, 1, BOND),
            List.of(),
            edition);
    made.world.chain.readers.add(
        submission -> {
          if (submission instanceof Tx tx) {
            sent.add(tx);
          }
        });
    return made;
  }

  private List<Hash> open(int leases) {
    Route route = new Route(PATH, 0, 0, true);
    return Stream.generate(() -> scene.askToOpen(ALICE, route, new Amounts(100_00, 50_00), LEASE))
        .limit(leases)
        .toList()
        .stream()
        .map(request -> scene.done(request).contract())
        .toList();
  }

  private List<Hash> openOld(int leases) {
    List<Hash> contracts = open(leases);
    scene.world.run(WINDOW + 1L);
    return contracts;
  }

  private void leaveTheDeadHub() {
    scene.world.host(DEAD).kill();
    close(NEAR, DEAD);
  }

  private void close(int sender, int peer) {
    scene.clients.ask(sender, new Command.CloseChannel(scene.channel(sender, peer).id(), "gone"));
  }

  private void finish() {
    scene.world.host(DEAD).start();
    scene.audit();
  }

  private <I> List<I> items(Class<I> kind) {
    return sent.stream()
        .flatMap(tx -> tx.items().stream())
        .filter(kind::isInstance)
        .map(kind::cast)
        .toList();
  }

  private List<Status.Lease> statuses() {
    return scene.world.archive.leases.keySet().stream()
        .flatMap(lease -> Stream.ofNullable(scene.world.chain.ledger.lease(lease)))
        .toList();
  }

  private static boolean stands(Status.Lease lease) {
    return lease.verdict() instanceof Verdict.HandedOff;
  }
}
