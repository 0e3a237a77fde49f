package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.SPARE_HUB;
import static org.keelrow.sim.Scene.STAKE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.command.ChannelView;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Release;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.party.core.Margins;

/** A lease has closed and paid its ends. Then a hub hands it off, and nobody answers. */
class LatePotTest {
  private static final List<Integer> ENDS = List.of(ALICE, BOB);
  private static final long GAIN = STAKE / 4;
  private static final Amounts SPLIT = new Amounts(STAKE + GAIN, STAKE - GAIN);

  private final Scene scene = new Scene(1);
  private final World world = scene.world;
  private final Margins margins = new Margins(world.plan.params());
  private final Hash contract = scene.open(20 * LEASE);
  private final ContractView opened;
  private final LeaseView lease;
  private final List<ChannelView> stale;

  LatePotTest() {
    world.run(1);
    opened = scene.view(ALICE, contract);
    lease = world.host(ALICE).leases().getFirst();
    stale = ENDS.stream().map(this::channel).toList();
  }

  @Test
  void endsThatLostTheirPayoutsReleaseThePotAtTheSplitOfTheClose() {
    settle();
    handOffUnanswered(ENDS);
    ENDS.forEach(end -> world.host(end).start());
    world.run(WINDOW);

    assertThat(paid()).isEqualTo(SPLIT);
    assertThat(scene.view(ALICE, contract).status()).isNull();
    ENDS.forEach(end -> assertBookedOnce(end, SPLIT));
  }

  @Test
  void anEndThatKeptItsPayoutIsShownNoStakeAndSignsTheRelease() {
    settle();
    handOffUnanswered(List.of(ALICE));
    world.host(BOB).start();
    world.run(WINDOW);
    assertThat(scene.summary(BOB).inPots()).isZero();
    assertThat(world.host(BOB).leases()).singleElement().matches(view -> view.inPot() == 0);

    world.host(ALICE).start();
    world.run(WINDOW);
    assertThat(paid()).isEqualTo(SPLIT);
    ENDS.forEach(end -> assertBookedOnce(end, SPLIT));
  }

  @ParameterizedTest
  @ValueSource(ints = {ALICE, BOB})
  void anEndCollectsAloneThoughItRestartsAndTheOtherBooksThatLater(int end) {
    settle();
    handOffUnanswered(ENDS);
    world.host(end).start();
    world.run(WINDOW);
    scene.restart(end);
    runUntilPaid(margins.optionWait() + 4 * WINDOW);
    world.host(ALICE + BOB - end).start();
    world.run(WINDOW);

    assertThat(paid()).isEqualTo(SPLIT);
    ENDS.forEach(one -> assertBookedOnce(one, SPLIT));
  }

  @Test
  void aCheatGetsNoOtherSplitByAReleaseOrByAStaleClaim() {
    settle();
    handOffUnanswered(ENDS);
    world.host(ALICE).start();
    world.run(2);
    Release greedy = new Release(lease.address(), 0, world.height() + WINDOW);
    world
        .host(ALICE)
        .receive(
            BOB,
            new LeaseMessage.Releasing(
                world.height(), greedy, Stamps.keyOf(BOB).sign(greedy.digest(world.network.id()))));
    world.run(2);
    claimAsOpened();
    runUntilPaid(4 * WINDOW);

    assertThat(paid()).isEqualTo(SPLIT);
    assertBookedOnce(ALICE, SPLIT);
  }

  @Test
  void aStaleContractThatStoodIsCollectedAtItsMaturity() {
    settle();
    handOffUnanswered(ENDS);
    claimAsOpened();
    world.run(2 * WINDOW);
    world.host(ALICE).start();
    runUntilPaid(21 * LEASE);

    assertBookedOnce(ALICE, new Amounts(STAKE, STAKE));
  }

  @Test
  void aLeaseThatAMoveLeftReturnsTheStakesAndTheContractGoesOn() {
    move();
    handOffUnanswered(ENDS);
    ENDS.forEach(end -> world.host(end).start());
    world.run(WINDOW);

    assertThat(paid()).isEqualTo(new Amounts(STAKE, STAKE));
    scene.done(scene.pay(ALICE, contract, 1));
  }

  @ParameterizedTest
  @ValueSource(ints = {ALICE, BOB})
  void onlyAnEndThatLostItsStakeFreezesAContractThatHasMoved(int end) {
    move();
    handOffUnanswered(List.of(ALICE));
    world.host(end).start();
    world.run(margins.stakeWait() + 4 * WINDOW);

    assertThat(paid()).isEqualTo(end == ALICE ? new Amounts(STAKE, STAKE) : null);
  }

  private void move() {
    Route route = Route.via(List.of(SPARE_HUB));
    scene.done(scene.clients.ask(ALICE, new Command.Reroute(contract, route)));
    world.run(2);
  }

  private void settle() {
    scene.done(scene.clients.ask(ALICE, new Command.Settle(contract, GAIN)));
    world.run(2);
    ENDS.forEach(
        end -> assertThat(scene.view(end, contract).phase()).isEqualTo(ContractView.Phase.ENDED));
  }

  /** Everyone on the path is away afterwards. */
  private void handOffUnanswered(List<Integer> losers) {
    for (int party : lease.terms().parties()) {
      world.host(party).keepers.watching = false;
      world.host(party).kill();
    }
    submit(PATH.getFirst(), new Item.HandOff(lease.terms(), 0, requireNonNull(lease.term()), null));
    for (int end : losers) {
      ChannelView channel = stale.get(end);
      submit(PATH.get(end), new Item.ClaimChannel(channel.status().id(), channel.signed()));
    }
    world.run(2 * WINDOW);
    assertThat(requireNonNull(world.chain.ledger.lease(lease.address())).verdict())
        .isInstanceOf(Verdict.HandedOff.class);
  }

  private void claimAsOpened() {
    submit(BOB, new Item.ClaimContract(opened.terms(), opened.signed()));
  }

  private void submit(int sender, Item item) {
    assertThat(world.chain.submitNow(sender, item)).isNull();
  }

  private void runUntilPaid(long blocks) {
    assertThat(world.runUntil(blocks, () -> paid() != null)).isTrue();
    world.run(2);
  }

  private @Nullable Amounts paid() {
    return requireNonNull(world.chain.ledger.lease(lease.address())).potPaid();
  }

  /** The pot's row names the trade, whose gain and end were booked at the close. */
  private void assertBookedOnce(int end, Amounts split) {
    scene.restart(end);
    world.run(2);
    List<Event> events = new ArrayList<>();
    world.host(end).views().events(0, events::add);
    assertThat(events)
        .filteredOn(event -> event.text().equals(Event.FROM_POT))
        .singleElement()
        .matches(row -> row.change() == (end == ALICE ? split.first() : split.second()))
        .matches(row -> requireNonNull(row.booking()).contract().equals(contract));
    assertThat(events.stream().mapToLong(e -> e.booking() == null ? 0 : e.booking().gain()).sum())
        .isEqualTo(end == ALICE ? GAIN : -GAIN);
    assertThat(events).filteredOn(event -> event.kind() == Event.Kind.CONTRACT_ENDED).hasSize(1);
    assertThat(
            events.stream().filter(e -> e.channel() == Event.LEDGER).mapToLong(Event::change).sum())
        .isEqualTo(world.chain.balance(end).free());
    assertThat(scene.summary(end).inPots()).isZero();
  }

  private ChannelView channel(int end) {
    return requireNonNull(world.host(end).views().channel(scene.channel(end, PATH.get(end)).id()));
  }
}
