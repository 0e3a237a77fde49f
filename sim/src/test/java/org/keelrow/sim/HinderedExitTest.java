package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.message.ContractMessage;

/** Neither a neighbour's pots nor a second failure keeps a party's money for long. */
class HinderedExitTest {
  private static final int NEAR = PATH.getFirst();
  private static final int FAR = PATH.getLast();
  private static final int LEASE = 240 * WINDOW;
  private static final int LEASES = 60;

  private final Scene scene =
      new Scene(
          1, false, new Params(Plan.BLOCK_MS, 40, WINDOW, LEASE, Params.AS_MANY_AS_FIT, 1, 500));
  private final World world = scene.world;

  @Test
  void aTraderWithOnlyItsReserveHasEveryParkedPotBackInAWindow() {
    scene.open(LEASE);
    long spare = world.chain.balance(ALICE).free() - scene.summary(ALICE).feeReserve();
    scene.done(scene.clients.ask(ALICE, new Command.Transfer(BOB, spare - 2)));
    world.host(NEAR).retire();
    scene.park(NEAR, ALICE, 30);
    world.run(2);
    assertThat(scene.channel(NEAR, ALICE).unjudged()).isEqualTo(30);
    world.run(WINDOW + 2L);
    assertThat(world.chain.balance(NEAR).bondsLost()).isEqualTo(30 * 500);
  }

  @Test
  void aHubWaitsForAParkedDepositAndIsRepaidByItsLiveNeighbour() {
    openOld();
    world.host(FAR).retire();
    scene.park(FAR, NEAR, 1);
    world.run(2L * WINDOW);
    assertThat(statuses())
        .as("repaid with no claim, since the ration would make a large hub wait")
        .hasSize(LEASES)
        .allMatch(lease -> lease.unjudged() != null && lease.window() == null);
    assertThat(scene.summary(NEAR).recovering()).isZero();
    assertThat(world.host(NEAR).leases()).allMatch(lease -> lease.left() == null);
  }

  @Test
  void aHubWithBothChannelsClosingGetsItsVerdictsWithoutTheRation() {
    openOld();
    Stream.of(ALICE, FAR, BOB).map(world::host).forEach(Host::kill);
    world.host(NEAR).kill();
    for (int peer : List.of(ALICE, FAR)) {
      int channel = scene.channel(NEAR, peer).id();
      var latest = requireNonNull(world.host(peer).views().channel(channel)).signed();
      world.chain.submitNow(peer, new Item.ClaimChannel(channel, latest));
    }
    world.run(1);
    world.host(NEAR).start();
    world.run(WINDOW + 3L);
    assertThat(world.chain.fastPots).isEmpty();
    assertThat(statuses()).hasSize(LEASES).allMatch(lease -> lease.verdict() != null);
  }

  @Test
  void anEndThatWasAwayFreesAnUnnamedLeaseThatWentFastMeanwhile() {
    Hash contract = scene.open(LEASE);
    Hash backing = scene.view(BOB, contract).version().lease();
    world.wires.gates.add(
        letter -> letter.to() != BOB || !(letter.message() instanceof ContractMessage.Propose));
    scene.clients.ask(ALICE, new Command.Reroute(contract, Route.via(List.of(Scene.SPARE_HUB))));
    world.run(2);
    assertThat(scene.view(BOB, contract).leases()).hasSize(2);
    Stream.of(ALICE, BOB, Scene.SPARE_HUB).map(world::host).forEach(Host::kill);
    world.run(2L * WINDOW + 2);
    LeaseTerms spare =
        world.archive.leases.values().stream()
            .filter(terms -> !terms.address().equals(backing))
            .findAny()
            .orElseThrow();
    assertThat(world.chain.submitNow(ALICE, new Item.FastHandOff(spare, 0))).isNull();
    world.run(1);
    world.host(BOB).start();
    world.run(15L * WINDOW);
    assertThat(requireNonNull(world.chain.ledger.lease(spare.address())).potPaid()).isNotNull();
  }

  private void openOld() {
    Route route = new Route(PATH, 0, 0, true);
    Stream.generate(() -> scene.askToOpen(ALICE, route, new Amounts(100_00, 50_00), LEASE))
        .limit(LEASES)
        .toList()
        .forEach(scene::done);
    world.run(WINDOW + 1L);
  }

  private List<Status.Lease> statuses() {
    return world.archive.leases.values().stream()
        .filter(terms -> !terms.contract().isZero())
        .flatMap(terms -> Stream.ofNullable(world.chain.ledger.lease(terms.address())))
        .toList();
  }
}
