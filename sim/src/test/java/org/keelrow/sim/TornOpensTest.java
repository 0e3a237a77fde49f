package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.SPARE_HUB;
import static org.keelrow.sim.Scene.STAKE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.command.ChannelView;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.rules.Refusal;

/** Promise 11: what leases that never arm, or never pay, can take from a hub. */
class TornOpensTest {
  private static final int HUB = PATH.getFirst();
  private static final int NEXT_HUB = PATH.getLast();
  private static final int LEASE = 100 * WINDOW;

  private final Scene scene = new Scene(1, 40, false, LEASE);
  private final World world = scene.world;

  @Test
  void anOfferWithNoProxyLocksNothing() {
    world.run(1);
    ChannelView before = onward();

    offerWithNoProxy(new Amounts(STAKE, STAKE), 0);
    world.run(2);

    assertThat(world.host(HUB).leases()).hasSize(1);
    assertThat(onward().free()).isEqualTo(before.free());
    assertThat(world.host(NEXT_HUB).leases()).isEmpty();
  }

  @Test
  void aNeighbourNeedNotLockFirstForAsMuchAsItBorrowsAlready() {
    scene.open(LEASE);
    world.wires.gates.add(letter -> letter.to() != BOB);
    long before = onward().free();

    for (int nonce = 0; nonce < 5; nonce++) {
      offerWithNoProxy(new Amounts(STAKE, 0), nonce);
    }
    world.run(2);

    assertThat(before - onward().free()).isBetween(2 * STAKE, 3 * STAKE - 1);
  }

  /** The stake may be the hub's to lock, or the next hub's. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void opensThatNeverArmSeldomHoldOverHalfOfAChannel(boolean first) {
    world.run(1);
    ChannelView before = onward();
    long most = first ? before.free() : before.peerFree();
    Amounts stakes = first ? new Amounts(most * 55 / 100, 0) : new Amounts(0, most * 55 / 100);
    world.wires.gates.add(
        letter -> letter.to() != BOB || !(letter.message() instanceof LeaseMessage));

    int held = 0;
    for (int block = 0; block < 500; block++) {
      scene.askToOpen(ALICE, new Route(PATH, 0, 0, true), stakes, LEASE);
      world.run(1);
      held += (first ? onward().free() : onward().peerFree()) < most / 2 ? 1 : 0;
    }

    assertThat(held).isBetween(WINDOW, 500 / 10 + 4 * WINDOW);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 1_000_00})
  void tornOpensCostAHubAFewFees(long stake) {
    world.wires.gates.add(
        letter -> letter.to() != ALICE || !(letter.message() instanceof LeaseMessage.Signatures));

    for (int block = 0; block < 200; block++) {
      scene.askToOpen(ALICE, Route.via(List.of(HUB)), new Amounts(stake, 0), LEASE);
      world.run(1);
    }

    assertThat(world.chain.balance(HUB).feesPaid()).isBetween(1L, 64L + 2 + WINDOW + 2);
    scene.done(scene.askToOpen(BOB, Route.via(List.of(HUB)), new Amounts(1, 0), LEASE));
    world.wires.gates.clear();
    scene.done(scene.askToOpen(ALICE, Route.via(List.of(HUB)), new Amounts(STAKE, 0), LEASE));
  }

  @Test
  void opensThatNeverArmDoNotKeepANewcomerOut() {
    world.run(1);
    long twentieth = onward().free() / 20;
    world.wires.gates.add(
        letter ->
            !(letter.message() instanceof LeaseMessage.Offer offer
                && letter.to() == BOB
                && offer.terms().parties().getFirst() == ALICE));
    Route route = new Route(PATH, 0, 0, true);
    // Failures of more than half put the channel to rest, and small ones then fill that half.
    for (int block = 0; block < 5 * WINDOW; block++) {
      scene.askToOpen(ALICE, route, new Amounts(11 * twentieth, 0), LEASE);
      world.run(1);
    }
    for (long tick = 0; tick < 10 * WINDOW * Clock.BLOCK; tick += Clock.BLOCK / 4) {
      world.clock.after(
          tick, () -> scene.askToOpen(ALICE, route, new Amounts(twentieth, 0), LEASE));
    }
    world.run(3 * WINDOW);
    Clients.Request newcomer = scene.askToOpen(BOB, route, new Amounts(5 * twentieth, 0), LEASE);
    world.run(5 * WINDOW);
    assertThat(newcomer.outcome).isInstanceOf(Reply.Done.class);
  }

  @Test
  void aRestartDoesNotRenewWhatTornOpensMayCostAHub() {
    world.wires.gates.add(
        letter -> letter.to() != ALICE || !(letter.message() instanceof LeaseMessage.Signatures));

    for (int block = 0; block < 300; block++) {
      scene.askToOpen(ALICE, Route.via(List.of(HUB)), new Amounts(1, 0), LEASE);
      world.run(1);
      if (block == 150) {
        scene.restart(HUB);
      }
    }

    assertThat(world.chain.balance(HUB).feesPaid()).isBetween(1L, 64L + 2 + WINDOW + 2);
  }

  @Test
  void aNeighbourHasOnlyAsManySmallLeasesAsItsChannelCouldHoldOfAHundredDollars() {
    Scene tight = new Scene(1, 40, true, LEASE);
    long most = 256 + tight.channel(ALICE, HUB).holds() / 100_00;

    assertThat(openSmall(tight, most + 10)).isEqualTo(most);
    tight.open(LEASE);
  }

  @Test
  void smallLeasesLeaveAHubHalfOfItsSpareReserve() {
    long amount = world.chain.balance(HUB).free() - 4 * 501 - 20 * 506 - 1;
    assertThat(world.chain.submitNow(HUB, new Item.Transfer(0, SPARE_HUB, amount))).isNull();
    world.run(2);

    assertThat(openSmall(scene, 30)).isEqualTo(10);
    scene.open(LEASE);
  }

  @Test
  void aNeighbourCannotFillAHubsDiskWithOffersThatItTakesBack() {
    world.run(1);
    world.wires.gates.add(_ -> false);

    for (int nonce = 0; nonce < 20_000; nonce++) {
      Hash lease = offerWithNoProxy(new Amounts(100_00, 0), nonce);
      deliver(new LeaseMessage.Decline(lease, 1, 0, Refusal.DECLINED));
    }
    world.run(2);

    assertThat(world.host(HUB).leases().size()).isBetween(1, 16 * 1024);
  }

  private static long openSmall(Scene scene, long count) {
    List<Clients.Request> opens = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      opens.add(scene.askToOpen(ALICE, Route.via(List.of(HUB)), new Amounts(10_00, 10_00), LEASE));
    }
    return opens.stream().filter(open -> scene.ended(open).isDone()).count();
  }

  private Hash offerWithNoProxy(Amounts stakes, int nonce) {
    long now = world.height() - 1;
    List<Integer> channels =
        List.of(
            scene.channel(ALICE, HUB).id(),
            scene.channel(HUB, NEXT_HUB).id(),
            scene.channel(NEXT_HUB, BOB).id());
    LeaseTerms terms =
        new LeaseTerms(
            Hash.ZERO, List.of(ALICE, HUB, NEXT_HUB, BOB), channels, stakes, now + WINDOW, nonce);
    LeaseVersion.Loan loan = new LeaseVersion.Loan(0, 200_000);
    LeaseVersion draft = new LeaseVersion.Active(1, now, now + 4 * WINDOW, List.of(loan, loan));
    deliver(new LeaseMessage.Offer(0, terms, draft, 0));
    return terms.address();
  }

  private void deliver(LeaseMessage message) {
    world.wires.deliver(new Wires.Letter(ALICE, HUB, message));
  }

  private ChannelView onward() {
    return requireNonNull(world.host(HUB).views().channel(scene.channel(HUB, NEXT_HUB).id()));
  }
}
