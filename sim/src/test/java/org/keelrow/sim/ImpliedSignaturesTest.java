package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.message.ChannelMessage;
import org.keelrow.protocol.message.LeaseMessage;

/** A party restarts with a lease's proxies saved, and cannot tell whether it has signed. */
class ImpliedSignaturesTest {
  private static final int HUB = PATH.getLast();

  private final Scene scene = new Scene(1);
  private final World world = scene.world;

  @ParameterizedTest
  @ValueSource(ints = {ALICE, 2, 3})
  void oneThatHadNotSignedStillDoes(int party) {
    world.wires.gates.add(
        letter -> !(letter.to() == party && letter.message() instanceof LeaseMessage.Signatures));
    Clients.Request open = scene.askToOpen(LEASE);
    world.run(1);
    scene.restart(party);
    world.wires.gates.clear();

    scene.done(open);
    scene.audit();
  }

  @Test
  void aHubThatHadSignedTakesNoRefundAndLearnsThatTheLeaseHasArmed() {
    world.wires.gates.add(
        letter -> {
          if (letter.from() == HUB && letter.message() instanceof LeaseMessage.Signatures) {
            world.clock.after(0, world.host(HUB)::kill);
          }
          return true;
        });
    Hash lease = scene.view(ALICE, scene.open(LEASE)).version().lease();
    assertThat(view(lease).halfSigned()).isNull();
    world.run(WINDOW + 1);

    List<Wires.Letter> proposals = new ArrayList<>();
    world.wires.gates.clear();
    world.wires.gates.add(
        letter -> !(letter.message() instanceof ChannelMessage.Propose) || proposals.add(letter));
    world.host(HUB).start();
    world.run(3);

    assertThat(proposals).isEmpty();
    assertThat(view(lease).term()).isNotNull();
    scene.audit();
  }

  @Test
  void aHubThatCannotSignAShortenedTermHasTheOpenTriedAgain() {
    shortenTheTerm();
    world.wires.gates.add(
        letter -> !(letter.from() == HUB && letter.message() instanceof LeaseMessage.Signatures));
    long asked = world.height();
    Clients.Request open = scene.askToOpen(LEASE);
    world.run(1);
    scene.restart(PATH.getFirst());
    world.wires.gates.clear();

    scene.done(open);
    assertThat(world.height() - asked).isLessThan(WINDOW);
    assertThat(world.host(HUB).leases()).hasSize(2);
    scene.audit();
  }

  @Test
  void aShortenedTermIsSavedBeforeKeepersSeeIt() {
    shortenTheTerm();
    scene.open(LEASE);

    world.host(ALICE).keepers.early.check();
  }

  private void shortenTheTerm() {
    world.wires.gates.add(
        letter -> {
          if (letter.to() == HUB
              && letter.message() instanceof LeaseMessage.Offer offer
              && offer.draft() instanceof LeaseVersion.Active draft) {
            var shorter =
                new LeaseMessage.Offer(
                    offer.height(), offer.terms(), draft.endingAt(draft.deadline() - 1), 0);
            world.wires.deliver(new Wires.Letter(letter.from(), HUB, shorter));
            return false;
          }
          return true;
        });
  }

  private LeaseView view(Hash lease) {
    return requireNonNull(world.host(HUB).views().lease(lease));
  }
}
