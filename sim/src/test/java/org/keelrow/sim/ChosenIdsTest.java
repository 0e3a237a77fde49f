package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PATH;

import java.lang.reflect.Constructor;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Asker;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.TokenLimit;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.party.core.Requests;
import org.keelrow.rules.BalancePayment;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceTerms;

/**
 * With ids of eight bits, a cheat has all the like ids that it could want. They gain it nothing.
 */
class ChosenIdsTest {
  private static final ClassLoader SHORT_IDS = new ShortIds();
  private static final long LIMIT = 100_00;

  @ParameterizedTest
  @ValueSource(classes = {TradingToken.class, AdminToken.class})
  void whatATokenPutsAtRiskStaysWithinItsLimit(Class<?> cheat) throws ReflectiveOperationException {
    Constructor<?> make = SHORT_IDS.loadClass(cheat.getName()).getDeclaredConstructor();
    make.setAccessible(true);
    for (long seed = 1; seed <= 3; seed++) {
      ((LongConsumer) make.newInstance()).accept(seed);
    }
  }

  /** Opens contracts, some of which fail for their reference. */
  static final class TradingToken implements LongConsumer {
    @Override
    public void accept(long seed) {
      Scene scene = sceneWithNoClient(seed);
      World world = scene.world;
      Random random = new Random(seed);
      long stake = LIMIT / 4;
      Blob terms = new BalanceTerms(new Amounts(stake, stake), 8 * LEASE).toBlob();
      List<Hash> contracts = new ArrayList<>();
      for (int deal = 0; deal < 12; deal++) {
        var open = new Command.Open(BOB, BalanceRules.NAME, terms, "T" + deal, Route.via(PATH));
        for (String id : idsOf(deal).subList(0, 2 + random.nextInt(2))) {
          world.archive.note(open.terms(ALICE, id));
          contracts.add(open.terms(ALICE, id).address());
          var limit = new TokenLimit("desk", LIMIT, _ -> stake);
          world.host(ALICE).command(contracts.size(), id, new Command.Limited(open, limit));
          pause(scene, random);
        }
      }
      world.run(LEASE / 2);
      long opened =
          contracts.stream()
              .map(world.host(ALICE).views()::contract)
              .filter(view -> view instanceof ContractView found && found.isOpened())
              .count();
      assertThat(opened * stake).isEqualTo(LIMIT);
    }
  }

  /** Pays large and small amounts, with no approver. */
  static final class AdminToken implements LongConsumer {
    @Override
    public void accept(long seed) {
      Scene scene = new Scene(seed);
      Hash contract = scene.open(8 * LEASE);
      Policy usual = Policy.DEFAULT;
      var guard = new Policy.Guard(LIMIT, List.of("ann", "ben"));
      var policy =
          new Policy(
              usual.trading(),
              usual.lending(),
              usual.rebalancing(),
              usual.trustLimits(),
              null,
              guard);
      scene.done(scene.clients.ask(ALICE, new Command.SetPolicy(policy)));
      World world = scene.world;
      world.host(ALICE).onReply = (_, _) -> {};
      long before = world.chain.balance(BOB).free();
      Random random = new Random(seed);
      for (int n = 1; n <= 300; n++) {
        long cents = random.nextInt(8) == 0 ? LIMIT / 5 : 1;
        Command command =
            random.nextBoolean()
                ? new Command.Transfer(BOB, cents)
                : new Command.Update(contract, new BalancePayment(cents).toBlob());
        var asker =
            new Asker(
                "clerk",
                () -> new Blob(((Command.Once) command).encode()),
                _ -> cents,
                false,
                _ -> false);
        world.host(ALICE).command(1000 + n, "pay " + n, new Command.Asked(command, asker));
        world.run(n % 3 == 0 ? 1 : 0); // A simulated day has 144 blocks.
      }
      world.run(LEASE / 2);
      long paid = world.chain.balance(BOB).free() - before - scene.gain(BOB, contract);
      assertThat(paid).isBetween(LIMIT / 2, LIMIT);
    }
  }

  private static Scene sceneWithNoClient(long seed) {
    Scene scene = new Scene(seed);
    scene.world.run(Scene.WINDOW);
    scene.world.host(ALICE).onReply = (_, _) -> {};
    return scene;
  }

  private static void pause(Scene scene, Random random) {
    scene.world.run(1 + random.nextInt(3));
    if (random.nextInt(8) == 0) {
      scene.restart(ALICE);
      scene.world.run(Scene.WINDOW);
    }
  }

  /** Request ids that all come to this one. */
  private static List<String> idsOf(long id) {
    return IntStream.range(0, 10_000)
        .mapToObj(n -> "id " + n)
        .filter(text -> Requests.idOf(ALICE, text) == id)
        .toList();
  }
}
