package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.message.LeaseMessage;

/** A lease that never armed leaves no proxy, whatever its first end remembers. */
class ForgottenLeasesTest {
  @Test
  void aFirstEndOffersNoLeaseThatItCouldForget() {
    Scene scene = new Scene(1);
    World world = scene.world;
    scene.open(Scene.LEASE);
    world.run(1);
    world.host(ALICE).savesStalledUntil = world.clock.now() + 2 * Clock.BLOCK;

    Clients.Request open = scene.askToOpen(Scene.LEASE);
    world.run(1);

    assertThat(world.hosts).allMatch(host -> host.leases().size() <= 1);
    scene.restart(ALICE);
    scene.done(open);
    scene.assertEveryChannelIsOpen();
    scene.audit();
  }

  @ParameterizedTest
  @CsvSource({"1,0", "2,0", "3,0", "1,4", "2,4", "3,4", "1,14", "2,14", "3,14"})
  void theOthersRemoveItsProxiesThoughOneIsAwayFromAnyLetterOn(int party, int blocks) {
    int letter = 0;
    while (forgetALease(party, letter, blocks)) {
      letter++;
    }
    assertThat(letter).isGreaterThan(6);
  }

  /** The hubs go on by the first end's credit. Says whether they sent that many letters. */
  private static boolean forgetALease(int away, int letter, int blocks) {
    Scene scene = new Scene(letter, 40, false, 10 * Scene.LEASE);
    World world = scene.world;
    scene.open(10 * Scene.LEASE);
    world.run(1);
    List<Amounts> before = locked(world);
    AtomicInteger sinceTheOffer = new AtomicInteger(-1);
    world.wires.gates.add(
        sent -> {
          if (sinceTheOffer.get() < 0) {
            if (sent.message() instanceof LeaseMessage.Offer) {
              sinceTheOffer.set(0);
              world.clock.after(0, world.host(ALICE)::kill);
            }
            return true;
          }
          if (sent.from() != ALICE && sinceTheOffer.getAndIncrement() == letter) {
            world.clock.after(0, world.host(away)::kill);
          }
          return sent.from() != ALICE;
        });
    scene.askToOpen(Scene.LEASE);
    long armBy = world.height() + Scene.WINDOW;
    world.run(2);
    boolean interrupted = sinceTheOffer.getAndAdd(letter + 1) > letter;
    assertThat(interrupted || !locked(world).equals(before)).as("proxies were added").isTrue();
    world.run(blocks);
    world.host(away).start();

    world.run(Math.max(0, armBy - world.height()) + 2 * Scene.WINDOW);

    assertThat(locked(world)).as("at letter %d", letter).isEqualTo(before);
    scene.assertEveryChannelIsOpen();
    return interrupted;
  }

  private static List<Amounts> locked(World world) {
    List<Amounts> all = new ArrayList<>();
    for (Host host : world.hosts) {
      if (host.account != ALICE) {
        host.views()
            .channels(
                0,
                channel ->
                    all.add(new Amounts(channel.version().locked().total(), channel.halfSigned())));
      }
    }
    return all;
  }
}
