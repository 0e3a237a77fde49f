package org.keelrow.cli;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.keelrow.cli.Operators.Member;
import org.keelrow.deploy.Home;

/**
 * The operator's procedures in an order that a seed gives, each with a crash somewhere. For more,
 * give {@code -Dprocedures.first=2 -Dprocedures.seeds=10}.
 */
class RandomProceduresTest {
  private enum Procedure {
    JOIN,
    MOVE_A_KEEPER,
    RESTORE_A_KEEPER,
    REPLACE_A_KEEPER,
    REPLAN,
    CHANGE_A_GUESTS_KEEPERS,
    CHANGE_THE_FOUNDERS_KEEPERS,
    CHANGE_A_REPLICA,
    CHANGE_AN_IDENTITY,
    ADD_A_STANDBY,
    RESTORE_A_NODE
  }

  static LongStream seeds() {
    return LongStream.iterate(Long.getLong("procedures.first", 1), seed -> seed + 1)
        .limit(Long.getLong("procedures.seeds", 1));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void afterThemAndAStopOfEverythingEachMemberIsDefendedAndPays(long seed, @TempDir Path folder)
      throws Exception {
    RandomGenerator random = new SplittableRandom(seed);
    try (Operators network = new Operators(folder)) {
      network.start();
      Member guest = network.join("acme", network.keepers);
      network.backUp(guest);
      network.addKeepers(2);

      for (Procedure procedure : shuffled(List.of(Procedure.values()), random)) {
        System.out.printf("%tT seed %d: %s%n", System.currentTimeMillis(), seed, procedure);
        carryOut(procedure, network, guest, random);
        network.awaitRest();
        network.checkThatAllPay();
        network.checkThatEachStandbyTakesOver();
      }

      network.stopEverything();
      network.startAllButTheMembers();
      network.awaitRest();
      network.startTheMembers();
      network.awaitRest();
      network.checkThatAllPay();
      network.checkThatEachStandbyTakesOver();
    }
  }

  private static void carryOut(
      Procedure procedure, Operators network, Member guest, RandomGenerator random)
      throws Exception {
    List<Home> keepers = shuffled(network.keepers, random).subList(0, 4);
    Home own = shuffled(guest.keepers, random).getFirst();
    Runnable crash = () -> network.hosts.crash(random.nextInt(1000));
    switch (procedure) {
      case JOIN -> network.join("zenith", keepers);
      case MOVE_A_KEEPER, RESTORE_A_KEEPER -> {
        if (random.nextBoolean()) {
          network.switchOff(guest);
        }
        if (procedure == Procedure.MOVE_A_KEEPER) {
          network.move(own);
        } else {
          network.restore(own);
        }
        crash.run();
        network.awaitRest();
        network.switchOn(guest);
      }
      case REPLACE_A_KEEPER -> network.replace(own, crash);
      case REPLAN -> {
        crash.run();
        network.replanWithout(shuffled(network.founder.keepers, random).getFirst());
      }
      case CHANGE_A_GUESTS_KEEPERS -> network.changeKeepers(guest, keepers, crash);
      case CHANGE_THE_FOUNDERS_KEEPERS -> network.changeKeepers(network.founder, keepers, crash);
      case CHANGE_A_REPLICA -> network.changeAReplica(crash);
      case CHANGE_AN_IDENTITY -> {
        network.changeIdentity(guest);
        crash.run();
      }
      case ADD_A_STANDBY -> {
        network.addStandby(network.founder);
        crash.run();
      }
      case RESTORE_A_NODE -> {
        crash.run();
        network.restore(guest);
        network.switchOn(guest);
      }
    }
  }

  private static <T> List<T> shuffled(List<T> items, RandomGenerator random) {
    List<T> all = new ArrayList<>(items);
    Collections.shuffle(all, random);
    return all;
  }
}
