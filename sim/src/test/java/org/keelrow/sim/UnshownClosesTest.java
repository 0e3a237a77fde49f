package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PRICE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.party.core.Margins;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Unshown;
import org.keelrow.rules.ForwardOperation;

/** A first end that is paused as it signs a close loses only a close that has never counted. */
class UnshownClosesTest {
  private static final int AWAY = 10 * WINDOW;
  private static final int TICKS_TO_SHOW = 24;

  private enum Outcome {
    NEVER_SIGNED,
    /** The lease is handed off, and the first end wakes with a complete close. */
    SIGNED_AND_LOST,
    CLOSED
  }

  @ParameterizedTest(name = "the hubs hear from it: {0}")
  @ValueSource(booleans = {true, false})
  void aCloseLosesToAHandOffOnlyIfNeitherAHubNorAKeeperHasIt(boolean hubsHear) {
    Set<Outcome> seen = EnumSet.noneOf(Outcome.class);
    for (int ticks = 0; ticks < TICKS_TO_SHOW; ticks++) {
      seen.add(pauseAfter(ticks, hubsHear));
    }
    assertThat(seen).containsExactly(Outcome.values());
  }

  @ParameterizedTest(name = "after a re-route: {0}")
  @ValueSource(booleans = {true, false})
  void aLostCloseDoesNotKeepAnEndFromClaimingItsPot(boolean moves) {
    Scene scene = new Scene(1, 40, false, 40 * LEASE);
    World world = scene.world;
    Host alice = world.host(ALICE);
    Hash contract = scene.openForward(30 * LEASE);
    Hash lease = scene.view(ALICE, contract).version().lease();
    AtomicBoolean struck = new AtomicBoolean();
    alice.keepers.watchers.add(
        _ -> {
          if (requireNonNull(alice.views().lease(lease)).closed() != null
              && !struck.getAndSet(true)) {
            alice.pause(AWAY * Clock.BLOCK);
            world.host(Scene.BOB).kill();
          }
        });
    scene.clients.ask(
        ALICE,
        moves
            ? new Command.Reroute(contract, Route.via(List.of(Scene.SPARE_HUB)))
            : new Command.Settle(contract, 0L));
    world.run(AWAY - 1);

    assertThat(requireNonNull(world.chain.ledger.lease(lease)).verdict())
        .isInstanceOf(Verdict.HandedOff.class);

    world.run(new Margins(world.plan.params()).stakeWait() + 2 * WINDOW);

    assertThat(requireNonNull(world.chain.ledger.lease(lease)).potPaid()).isNotNull();
    world.host(Scene.BOB).start();
    scene.audit();
  }

  /** The ticks count from when the others' signatures on the close arrive. */
  private static Outcome pauseAfter(int ticks, boolean hubsHear) {
    Scene scene = new Scene(1, 40, false, 4 * LEASE);
    World world = scene.world;
    Host alice = world.host(ALICE);
    Hash contract = scene.openForward(3 * LEASE);
    Hash lease = scene.view(ALICE, contract).version().lease();
    world.run(1);
    AtomicBoolean struck = new AtomicBoolean();
    world.wires.readers.add(
        letter -> {
          if (letter.to() == ALICE
              && letter.message() instanceof LeaseMessage.Signatures(_, var signed)
              && signed.version() instanceof LeaseVersion.Closed
              && !struck.getAndSet(true)) {
            world.clock.after(ticks, () -> alice.pause(AWAY * Clock.BLOCK));
          }
        });
    long back = world.clock.now() + AWAY * Clock.BLOCK;
    world.wires.gates.add(
        letter ->
            hubsHear
                || world.clock.now() >= back
                || !(letter.message() instanceof LeaseMessage.Complete complete
                    && complete.lease().equals(lease)));
    scene.clients.ask(
        ALICE, new Command.Update(contract, new ForwardOperation.Unwind(5, PRICE).toBlob()));
    world.run(AWAY - 1);

    boolean defended =
        keepersCanReadTheClose(alice, lease)
            || keepersCanReadTheClose(world.host(Scene.PATH.getFirst()), lease);
    world.run(AWAY);
    LeaseView woken =
        alice.leases().stream().filter(one -> one.address().equals(lease)).findAny().orElseThrow();
    scene.assertEveryChannelIsOpen();
    scene.audit();

    assertThat(woken.verdict())
        .as("after %d ticks", ticks)
        .isInstanceOf(defended ? Verdict.Closed.class : Verdict.HandedOff.class);
    if (defended) {
      return Outcome.CLOSED;
    }
    return woken.closed() == null ? Outcome.NEVER_SIGNED : Outcome.SIGNED_AND_LOST;
  }

  private static boolean keepersCanReadTheClose(Host host, Hash lease) {
    byte[] key = Records.key(host.account, Records.Kind.LEASE, lease);
    byte[] saved = requireNonNull(host.keepers.disk.peek(key));
    return Unshown.rankOf(Records.answer(key, saved)) == LeaseVersion.CLOSED_RANK;
  }
}
