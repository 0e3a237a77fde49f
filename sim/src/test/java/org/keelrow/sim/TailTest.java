package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.STAKE;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceTerms;

/** The last leases of an exit under edition 3: those whose open or renewal was torn. */
class TailTest {
  private static final int WINDOW = 30;
  private static final int RENEWAL = 40;
  private static final int DEAD = PATH.getFirst();
  private static final int NEXT = PATH.getLast();

  private final Scene scene =
      new Scene(
          1,
          false,
          new Params(Plan.BLOCK_MS, 40, WINDOW, 600, Params.AS_MANY_AS_FIT, 1, 500),
          List.of(),
          Chain.BOOK.latest());
  private final World world = scene.world;

  @Test
  void aTornOpenComesBackAWindowAfterItsChannelIsClaimed() {
    lose(LeaseMessage.Signatures.class, DEAD);
    open();
    world.run(2);
    long left = leave();

    assertThat(world.runUntil(3 * WINDOW, () -> lease().locked() == 0)).isTrue();
    assertThat(world.height() - left).isBetween((long) WINDOW, WINDOW + 6L);
  }

  /** An armed lease gives the dead hub credit, so its next offer goes on ahead of its proxy. */
  @Test
  void soDoesOneWhoseProxyTheDeadHubNeverSent() {
    scene.done(open());
    world.run(1);
    long free = freeWithBob();
    world.wires.gates.add(
        letter -> letter.from() != DEAD || letter.message() instanceof LeaseMessage.Offer);
    open();
    world.run(1);
    assertThat(freeWithBob()).isLessThan(free);
    Hash torn =
        world.host(NEXT).leases().stream()
            .filter(lease -> lease.left() == null)
            .findFirst()
            .orElseThrow()
            .address();
    long left = leave();

    assertThat(world.runUntil(3 * WINDOW, () -> isRefunded(torn))).isTrue();
    assertThat(world.height() - left).isBetween((long) WINDOW, WINDOW + 6L);
  }

  @Test
  void nobodyJoinsALeaseOnceAnyOfItsChannelsIsClaimed() {
    assertThat(voidBeforeBobJoins(true).leases()).isEmpty();
  }

  @Test
  void withNoSuchClaimTheLedgerVoidsNoLeaseThatSomeoneMayStillJoin() {
    assertThat(voidBeforeBobJoins(false).leases()).hasSize(1);
  }

  @Test
  void aTornRenewalThatGivesTheSameInterestNeedsNoStub() {
    scene.done(open());
    lose(LeaseMessage.Signatures.class, DEAD);
    world.run(RENEWAL + 1);
    assertThat(lease().halfSigned()).isNotNull();

    leave();
    world.run(3);

    assertThat(requireNonNull(lease().status()).verdict()).isNull();
    assertThat(lease().right()).isNull();
    world.host(DEAD).start();
    scene.audit();
  }

  @Test
  void aTornRenewalRepaysThePrincipalAtOnceAndTheInterestByTheVerdict() {
    scene.done(open());
    scene.reprice(NEXT, 200_000);
    lose(LeaseMessage.Signatures.class, DEAD);
    world.run(RENEWAL + 1);
    assertThat(lease().halfSigned()).isNotNull();
    long free = freeWithBob();
    leave();
    world.run(3);

    assertThat(requireNonNull(lease().status()).verdict()).isNull();
    assertThat(requireNonNull(lease().right()).isStub()).isTrue();
    assertThat(freeWithBob() - free).isEqualTo(2 * STAKE);
    scene.restart(NEXT);
    world.run(WINDOW + 2);
    assertThat(lease().right()).isNull();
    world.host(DEAD).start();
    scene.audit();
  }

  @Test
  void aPartyThatHasSignedClosedWaitsForTheVerdict() {
    Hash contract = scene.done(open()).contract();
    lose(LeaseMessage.Signatures.class, DEAD);
    scene.done(scene.clients.ask(ALICE, new Command.Settle(contract, 0L)));
    world.run(1);
    long free = freeWithBob();
    leave();
    world.run(WINDOW - 1);

    assertThat(requireNonNull(lease().status()).pot()).isNotNull();
    assertThat(freeWithBob()).isEqualTo(free);
  }

  /** Alice and her hub have a lease voided where Bob cannot see it, and then open on it. */
  private static Host voidBeforeBobJoins(boolean claimsAChannel) {
    List<Integer> cheats = List.of(ALICE, DEAD);
    Scene scene = Scene.withCheats(cheats);
    World world = scene.world;

    for (int cheat : cheats) {
      world.host(cheat).keepers.watching = false;
      world.host(cheat).blinkers =
          block -> new Block(block.height(), false, block.byLane(), List.of());
    }
    Amounts stakes = new Amounts(STAKE, STAKE);
    Blob params = new BalanceTerms(stakes, 200).toBlob();
    var open = new Command.Open(BOB, BalanceRules.NAME, params, "", Route.via(List.of(DEAD)));
    Hash contract = open.terms(ALICE, "r0").address();
    List<Integer> channels =
        List.of(scene.channel(ALICE, DEAD).id(), scene.channel(DEAD, BOB).id());
    long offeredAt = world.window() + 3L;
    LeaseTerms lease =
        new LeaseTerms(
            contract, List.of(ALICE, DEAD, BOB), channels, stakes, offeredAt + world.window(), 0);
    if (claimsAChannel) {
      world.chain.submitNow(ALICE, new Item.ClaimChannel(channels.getFirst(), null));
    }
    world.run(1);
    world.chain.submitNow(ALICE, new Item.ClaimLease(lease, null));
    world.run(offeredAt - 1);
    scene.clients.ask(ALICE, open);
    world.run(2);
    Check.CONTRACT_OUTLIVES_LOCKS.that(
        !(scene.view(BOB, contract).isOpened()
            && world.chain.ledger.lease(lease.address()) != null),
        "Bob has opened a contract on a void lease");
    return world.host(BOB);
  }

  private Clients.Request open() {
    return scene.askToOpen(
        ALICE, new Route(PATH, 0, RENEWAL, true), new Amounts(STAKE, STAKE), 200);
  }

  private void lose(Class<? extends LeaseMessage> kind, int from) {
    world.wires.gates.add(letter -> !(letter.from() == from && kind.isInstance(letter.message())));
  }

  /** The first hub dies, and its neighbours are told to leave it at the height that this gives. */
  private long leave() {
    world.host(DEAD).kill();
    for (int neighbour : List.of(ALICE, NEXT)) {
      scene.clients.ask(
          neighbour, new Command.CloseChannel(scene.channel(neighbour, DEAD).id(), ""));
    }
    return world.height();
  }

  private boolean isRefunded(Hash address) {
    return world.host(NEXT).leases().stream()
        .noneMatch(lease -> lease.address().equals(address) && lease.right() != null);
  }

  private long freeWithBob() {
    return requireNonNull(world.host(NEXT).views().channel(scene.channel(NEXT, BOB).id())).free();
  }

  private LeaseView lease() {
    return world.host(NEXT).leases().getFirst();
  }
}
