package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.PATH;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.SignedLease;
import org.opentest4j.AssertionFailedError;

/** A lease's hubs are dead, and its ends come back shortly before its deadline. */
class LateWakingTest {
  private static final int WINDOW = 12;
  private static final int LEASE = 40 * WINDOW;

  private final Scene scene =
      new Scene(
          1, false, new Params(Plan.BLOCK_MS, 40, WINDOW, LEASE, Params.AS_MANY_AS_FIT, 1, 500));
  private final World world = scene.world;

  @Test
  void theyHandItOffWithFourWindowsLeft() {
    assertTrue(isHandedOffInTime(4 * WINDOW));
  }

  @Test
  @ExpectedToFail(
      value = "laggard-2: a waking end first waits a window for news of an extension",
      withExceptions = AssertionFailedError.class)
  void andWithOne() {
    assertTrue(isHandedOffInTime(WINDOW));
  }

  private boolean isHandedOffInTime(int blocksLeft) {
    scene.open(10 * LEASE);
    world.run(WINDOW);
    SignedLease term = requireNonNull(world.host(ALICE).leases().getFirst().term());
    long deadline = ((LeaseVersion.Active) term.version()).deadline();
    PATH.forEach(hub -> world.host(hub).kill());
    List.of(ALICE, BOB).forEach(end -> world.host(end).kill());
    world.run(deadline - blocksLeft - world.height());
    List.of(ALICE, BOB).forEach(end -> world.host(end).start());
    world.run(blocksLeft);
    var status = world.host(ALICE).leases().getFirst().status();
    return status != null && status.pot() != null;
  }
}
