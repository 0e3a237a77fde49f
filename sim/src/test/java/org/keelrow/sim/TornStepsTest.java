package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PRICE;
import static org.keelrow.sim.Scene.SPARE_HUB;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.store.Records;
import org.keelrow.rules.BalancePayment;
import org.keelrow.rules.ForwardOperation;

/** Wherever a step is torn, saved states alone bring all parties to the same versions. */
class TornStepsTest {
  enum Kind {
    MARK,
    JOINT_MARK,
    PAYMENT,
    UNWIND,
    REROUTE,
    SETTLEMENT
  }

  static Stream<Arguments> steps() {
    return Stream.of(Kind.values())
        .flatMap(kind -> Stream.of(Arguments.of(kind, ALICE), Arguments.of(kind, BOB)));
  }

  @ParameterizedTest
  @MethodSource("steps")
  void anyOneMessageMayBeLost(Kind kind, int asker) {
    atEachChance(kind, asker, trial -> trial.world.wires.gates.add(_ -> !trial.strikes()));
  }

  @ParameterizedTest
  @MethodSource("steps")
  void bothEndsMayStopAtAnyWrite(Kind kind, int asker) {
    stopAtEachWrite(kind, asker, List.of(ALICE, BOB));
  }

  @ParameterizedTest
  @MethodSource("steps")
  void everyoneMayStopAtAnyWrite(Kind kind, int asker) {
    stopAtEachWrite(kind, asker, IntStream.rangeClosed(ALICE, SPARE_HUB).boxed().toList());
  }

  private static void stopAtEachWrite(Kind kind, int asker, List<Integer> stopping) {
    atEachChance(kind, asker, trial -> trial.stopOnceSaved(stopping));
    atEachChance(kind, asker, trial -> trial.stopWhileOnItsWay(stopping));
  }

  private static void atEachChance(Kind kind, int asker, Consumer<Trial> fault) {
    int chance = 0;
    Trial trial;
    do {
      trial = new Trial(kind, chance++);
      fault.accept(trial);
      trial.run(asker);
    } while (trial.hasStruck());
    assertThat(chance).isGreaterThan(2);
  }

  /** One step, whose client never repeats it, and a fault that takes one of its chances. */
  private static final class Trial {
    private final Scene scene = new Scene(1, 40, false, 20 * LEASE);
    private final World world = scene.world;
    private final Kind kind;
    private final Hash contract;
    private final int taken;
    private int chances;

    Trial(Kind kind, int taken) {
      this.kind = kind;
      this.taken = taken;
      contract = kind == Kind.PAYMENT ? scene.open(10 * LEASE) : scene.openForward(10 * LEASE);
      world.run(1);
      for (Host host : world.hosts) {
        host.keepersAreFar = kind == Kind.JOINT_MARK;
        host.saveTicks = 60; // Slower than mail, so that each message has a write of its own.
      }
    }

    boolean strikes() {
      return chances++ == taken;
    }

    boolean hasStruck() {
      return chances > taken;
    }

    void stopOnceSaved(List<Integer> stopping) {
      for (Host host : world.hosts) {
        host.keepers.watchers.add(
            _ -> {
              if (strikes()) {
                stop(stopping);
              }
            });
      }
    }

    /** The others get as far as they can without that write. */
    void stopWhileOnItsWay(List<Integer> stopping) {
      for (Host host : world.hosts) {
        host.keepers.readers.add(
            write -> {
              if (Records.mayHoldAnswer(write.key()) && strikes()) {
                host.receiptsStalledUntil = world.clock.now() + Clock.BLOCK;
                world.clock.after(Clock.BLOCK / 2, () -> stop(stopping));
              }
            });
      }
    }

    private void stop(List<Integer> accounts) {
      for (int account : accounts) {
        world.host(account).kill();
        world.clock.after(Clock.BLOCK, world.host(account)::start);
      }
    }

    void run(int asker) {
      world.host(asker).onReply = (_, _) -> {};
      world.host(asker).command(1, "once", command());
      world.run(16 * WINDOW);

      String which = "at chance " + taken;
      ContractView first = scene.view(ALICE, contract);
      for (int end : List.of(ALICE, BOB)) {
        ContractView view = scene.view(end, contract);
        assertThat(view.version()).as(which).isEqualTo(first.version());
        assertThat(view.pending()).as(which).isFalse();
        assertThat(view.asks()).as(which).isEmpty();
        assertThat(view.phase()).as(which).isIn(ContractView.Phase.LIVE, ContractView.Phase.ENDED);
      }
      for (Host host : world.hosts) {
        assertThat(host.leases())
            .as(which)
            .filteredOn(lease -> lease.locked() > 0)
            .extracting(LeaseView::address)
            .isSubsetOf(first.leases());
      }
      for (Status.Channel channel : world.chain.channels()) {
        assertThat(
                channel.accounts().stream()
                    .map(
                        side ->
                            requireNonNull(world.host(side).views().channel(channel.id()))
                                .version())
                    .distinct())
            .as(which)
            .hasSize(1);
      }
      assertThat(world.chain.ledger.contract(contract)).as(which).isNull();
      scene.assertEveryChannelIsOpen();
    }

    private Command command() {
      return switch (kind) {
        case MARK, JOINT_MARK ->
            new Command.Update(contract, new ForwardOperation.Mark(PRICE + 1).toBlob());
        case PAYMENT -> new Command.Update(contract, new BalancePayment(7).toBlob());
        case UNWIND -> new Command.Update(contract, new ForwardOperation.Unwind(5, PRICE).toBlob());
        case REROUTE -> new Command.Reroute(contract, Route.via(List.of(SPARE_HUB)));
        case SETTLEMENT -> new Command.Settle(contract, 0L);
      };
    }
  }
}
