package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PATH;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.SignedLease;

/**
 * Past a term's deadline the parties forget what would answer it, so a hand-off of that term could
 * take their money for a lease that has ended.
 */
class LateHandOffsTest {
  private static final int HUB = PATH.getFirst();

  private final Scene scene = new Scene(1);
  private final World world = scene.world;

  @Test
  void anOpenChannelTakesOneInItsLastBlock() {
    LeaseView lease = abandonedUntil(-1);
    handOff(lease);
    assertThat(hasPot(lease)).isTrue();
  }

  @Test
  void anOpenChannelTakesNone() {
    LeaseView lease = abandonedUntil(0);
    handOff(lease);
    assertThat(hasPot(lease)).isFalse();
  }

  @Test
  void aChannelThatIsClosingTakesNone() {
    LeaseView lease = abandonedUntil(0);
    int channel = scene.channel(ALICE, HUB).id();
    var latest = requireNonNull(world.host(HUB).views().channel(channel)).signed();
    world.chain.submitNow(HUB, new Item.ClaimChannel(channel, latest));
    world.run(1);
    assertThat(scene.channel(ALICE, HUB).window()).isNotNull();
    handOff(lease);
    assertThat(hasPot(lease)).isFalse();
  }

  /** Opens a lease, stops its whole path, and runs to so many blocks after its deadline. */
  private LeaseView abandonedUntil(long blocks) {
    scene.open(3 * LEASE);
    world.run(2);
    LeaseView lease = world.host(HUB).leases().getFirst();
    Stream.concat(Stream.of(ALICE, BOB), PATH.stream()).map(world::host).forEach(Host::kill);
    SignedLease term = requireNonNull(lease.term());
    world.run(((LeaseVersion.Active) term.version()).deadline() + blocks - world.height());
    return lease;
  }

  private void handOff(LeaseView lease) {
    world.chain.submitNow(HUB, new Item.HandOff(lease.terms(), 0, lease.term(), null));
    world.run(Scene.WINDOW + 2L);
  }

  private boolean hasPot(LeaseView lease) {
    var status = world.chain.ledger.lease(lease.address());
    return status != null && status.pot() != null;
  }
}
