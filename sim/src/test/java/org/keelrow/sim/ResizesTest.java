package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PRICE;
import static org.keelrow.sim.Scene.STAKE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.party.contract.OlderContracts;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;
import org.keelrow.rules.ForwardOperation;

/** A contract gets to a lease of the size that it needs, whatever became of the first try. */
class ResizesTest {
  private final Scene scene = new Scene(1, 40, false, 4 * LEASE);
  private final World world = scene.world;
  private final Hash contract = scene.openForward(8 * LEASE);
  private boolean leasesArm = true;

  ResizesTest() {
    world.wires.gates.add(letter -> leasesArm || !(letter.message() instanceof LeaseMessage.Offer));
  }

  @Test
  void anUnwindWhileTheLastOnesMoveIsUnderWayFreesItsCollateralToo() {
    boolean[] armed = {false};
    world.wires.gates.add(
        letter ->
            armed[0]
                || letter.to() != ALICE
                || !(letter.message() instanceof LeaseMessage.Signatures));
    unwind(1);
    world.run(1);
    unwind(8);
    armed[0] = true;
    assertLocksSoon(STAKE / 10);
    scene.audit();
  }

  @Test
  void aMoveThatFailsIsTriedAgainAfterARestartAndItsOwnerIsToldOnce() {
    failToShrink();
    world.run(LEASE / 2);
    scene.restart(ALICE);
    leasesArm = true;
    assertLocksSoon(STAKE / 2);
    assertThat(delays()).containsExactly(STAKE / 2);
  }

  @Test
  void aLeaseThatAnEarlierReleaseLeftTooLargeShrinksAtTheNextStart() {
    failToShrink();
    world.host(ALICE).kill();
    Disk disk = world.host(ALICE).keepers.disk;
    byte[] key = Records.key(ALICE, Records.Kind.CONTRACT, contract);
    disk.apply(List.of(new Write(key, OlderContracts.beforeResizes(disk, ALICE, contract))));
    leasesArm = true;
    world.host(ALICE).start();
    assertLocksSoon(STAKE / 2);
  }

  @Test
  void aHandOffEndsTheSearchButALaterUnwindStillBringsItsCash() {
    failToShrink();
    scene.done(scene.clients.ask(ALICE, new Command.HandOff(contract)));
    leasesArm = true;
    world.run(LEASE);
    assertThat(locked()).isEqualTo(STAKE);
    unwind(4);
    assertLocksSoon(STAKE / 10);
  }

  private void failToShrink() {
    leasesArm = false;
    unwind(5);
    assertThat(world.runUntil(LEASE, () -> !delays().isEmpty())).isTrue();
    assertThat(locked()).isEqualTo(STAKE);
  }

  private void unwind(int lots) {
    var unwind = new Command.Update(contract, new ForwardOperation.Unwind(lots, PRICE).toBlob());
    scene.done(scene.clients.ask(ALICE, unwind));
  }

  private void assertLocksSoon(long stake) {
    world.runUntil(6 * WINDOW, () -> locked() == stake);
    assertThat(locked()).isEqualTo(stake);
  }

  private long locked() {
    return scene.view(ALICE, contract).stakes().first();
  }

  private List<Long> delays() {
    List<Event> events = new ArrayList<>();
    world.host(ALICE).views().events(0, events::add);
    return events.stream()
        .filter(event -> event.kind() == Event.Kind.RESIZE_DELAYED)
        .map(Event::amount)
        .toList();
  }
}
