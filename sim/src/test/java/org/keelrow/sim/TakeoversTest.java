package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.message.LeaseMessage;

/** A standby takes over at each step of a renewal and of a dispute. */
class TakeoversTest {
  private static final int HUB = PATH.getFirst();
  private static final int NEXT_HUB = PATH.getLast();
  private static final List<Integer> PARTIES = List.of(ALICE, HUB, NEXT_HUB, BOB);

  @ParameterizedTest
  @EnumSource
  void aRenewalIsFinished(WarmCopy.Age age) {
    atEachStep(
        age,
        (scene, doom) -> {
          AtomicBoolean offered = new AtomicBoolean();
          scene.world.wires.gates.add(
              letter -> {
                if (letter.message() instanceof LeaseMessage.Offer && !offered.getAndSet(true)) {
                  doom.run();
                }
                return true;
              });
          assertThat(scene.world.runUntil(LEASE, offered::get)).isTrue();
          return () ->
              scene.channel(HUB, NEXT_HUB).isUsable()
                  && PARTIES.stream()
                      .map(party -> scene.world.host(party).leases().getFirst().term())
                      .allMatch(
                          term ->
                              requireNonNull(term).version() instanceof LeaseVersion.Active active
                                  && active.number() > 1);
        });
  }

  @ParameterizedTest
  @EnumSource
  void aClaimedChannelsLeaseIsHandedOffAndJudged(WarmCopy.Age age) {
    atEachStep(
        age,
        (scene, doom) -> {
          int channel = scene.channel(HUB, NEXT_HUB).id();
          doom.run();
          scene.clients.ask(NEXT_HUB, new Command.CloseChannel(channel, ""));
          return () ->
              scene.world.host(ALICE).leases().stream()
                  .anyMatch(lease -> lease.status() != null && lease.status().verdict() != null);
        });
  }

  /**
   * @param begin starts the count of steps with its second argument, and gives the test of whether
   *     what it began is done
   */
  private static void atEachStep(
      WarmCopy.Age age, BiFunction<Scene, Runnable, BooleanSupplier> begin) {
    for (int victim : PARTIES) {
      int step = 0;
      while (isTakenOver(victim, step, age, begin)) {
        step++;
      }
      assertThat(step).as("the steps of party %d", victim).isPositive();
    }
  }

  private static boolean isTakenOver(
      int victim, int step, WarmCopy.Age age, BiFunction<Scene, Runnable, BooleanSupplier> begin) {
    Scene scene = new Scene(1);
    Hash contract = scene.open(2 * LEASE);
    Host host = scene.world.host(victim);
    WarmCopy standby = new WarmCopy(scene.world, host, host.keepers.disk, age);
    host.keepers.disk.standby = standby;
    scene.done(scene.pay(ALICE, contract, 7_00));
    BooleanSupplier isDone = begin.apply(scene, () -> host.crashAfter(step, 2 * Clock.BLOCK));

    assertThat(scene.world.runUntil(4 * WINDOW, isDone))
        .as("party %d, step %d", victim, step)
        .isTrue();
    if (host.spare()) {
      return false;
    }
    scene.world.run(3);
    assertThat(host.keepers.disk.standby).isNotSameAs(standby);
    scene.audit();
    return true;
  }
}
