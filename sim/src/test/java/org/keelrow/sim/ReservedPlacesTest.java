package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.PortfolioScene.PRICE;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.SPARE_HUB;
import static org.keelrow.sim.Scene.STAKE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.party.core.Allowances;
import org.keelrow.protocol.rules.Refusal;

/** What a cheat can have of the room that is kept for protective work. */
class ReservedPlacesTest {
  private static final int HUB = PATH.getFirst();
  private static final int LEASE = 100 * WINDOW;

  private final Scene scene = new Scene(1, 40, false, LEASE);
  private final World world = scene.world;

  /** A $20,000 lease earns 40 fees in a term, and one of $1,000 earns two. */
  @ParameterizedTest
  @CsvSource({"1000000, 9", "50000, 3", "20000, 0"})
  void successorsThatNeverArmAreRationedByWhatTheContractBorrows(long stake, int most) {
    var route = new Route(PATH, 0, 0, true);
    Hash contract =
        scene.done(scene.askToOpen(ALICE, route, new Amounts(stake, stake), 2 * LEASE)).contract();
    world.host(HUB).overQuota = true;

    int taken = 0;
    for (int block = 0; block <= LEASE / 2 + 1; block++) {
      taken += takes(ALICE, contract, stake, block) ? 1 : 0;
    }

    assertThat(taken).isEqualTo(most);
  }

  @Test
  void onlyTheContractsOwnWayToTheHubAndTwiceItsStakesHaveThePlace() {
    Hash contract = scene.open(LEASE);
    world.host(HUB).overQuota = true;

    assertThat(takes(ALICE, Hash.ZERO, STAKE, 0)).isFalse();
    assertThat(takes(SPARE_HUB, contract, STAKE, 1)).isFalse();
    assertThat(takes(ALICE, contract, 2 * STAKE + 1, 2)).isFalse();
    assertThat(takes(ALICE, contract, 2 * STAKE, 3)).isTrue();
    assertThat(takes(ALICE, contract, STAKE, 4)).as("a second at a time").isFalse();
  }

  @Test
  void successorsThatArmDoNotUseThePlaceUp() {
    Hash contract = scene.open(LEASE);
    scene.lend(HUB, false, In.MAX_CENTS, 0);

    for (int i = 0; i < 12; i++) {
      scene.done(scene.clients.ask(ALICE, new Command.Reroute(contract, Route.via(PATH))));
      world.run(2);
    }
  }

  @Test
  void aNeighbourWhoseLeaseHasFailedLeavesAHubOverHalfOfItsBudget() {
    scene.lend(HUB, false, 60 * STAKE, 20_000);
    assertThat(takes(ALICE, Hash.ZERO, STAKE, 9)).isTrue();
    world.run(2 * WINDOW);

    long taken = IntStream.range(0, 5).filter(n -> takes(ALICE, Hash.ZERO, 5 * STAKE, n)).count();

    assertThat(taken).isEqualTo(2);
  }

  @Test
  void anyOtherMayFillItAtOnce() {
    scene.lend(HUB, false, 120 * STAKE, 20_000);

    var opens = IntStream.range(0, 60).mapToObj(_ -> scene.askToOpen(LEASE)).toList();

    assertThat(opens).allMatch(open -> scene.ended(open).isDone());
  }

  @Test
  void dueStepsThatAreAskedAndWithdrawnAreRationed() {
    PortfolioScene p = new PortfolioScene(Scene.withCheats(List.of(ALICE)), PortfolioScene.DAY);
    p.trade(30, PRICE);
    p.world.host(BOB).allowed = new Allowances(16, 0, 1);
    p.scene.restart(BOB);
    List<ContractMessage.Request> due = new ArrayList<>();
    p.world.wires.gates.add(
        letter -> !(letter.message() instanceof ContractMessage.Request it && due.add(it)));
    Set<Long> granted = new HashSet<>();
    p.world.wires.readers.add(
        letter -> {
          if (letter.message() instanceof ContractMessage.Grant grant) {
            granted.add(grant.id());
          }
        });
    p.curve(PRICE * 92 / 100);
    p.world.runUntil(WINDOW, () -> !due.isEmpty());
    p.world.host(ALICE).retire();

    Ask model = due.getFirst().ask();
    for (long id = 1; id <= 100; id++) {
      var step = new Step(Side.FIRST, id, Step.Kind.MOVE, model.step().operation(), 0, Hash.ZERO);
      var ask = new Ask(step, Route.ANY, model.expiry(), model.stage(), model.basis());
      p.world.wires.deliver(
          new Wires.Letter(ALICE, BOB, new ContractMessage.Request(p.view(BOB).terms(), "", ask)));
      p.world.wires.deliver(
          new Wires.Letter(
              ALICE, BOB, new ContractMessage.Deny(p.address, Side.FIRST, id, Refusal.REJECTED)));
    }
    p.world.run(2);

    // Four for the live contract, and four in its place.
    assertThat(granted).hasSize(8);
  }

  /** Whether the hub takes an offer from a neighbour that then sends no proxy. */
  private boolean takes(int from, Hash contract, long stake, int nonce) {
    long now = world.height() - 1;
    int next = PATH.getLast();
    List<Integer> channels =
        List.of(
            scene.channel(from, HUB).id(),
            scene.channel(HUB, next).id(),
            scene.channel(next, BOB).id());
    var terms =
        new LeaseTerms(
            contract,
            List.of(from, HUB, next, BOB),
            channels,
            new Amounts(stake, stake),
            now + WINDOW,
            1000 + nonce);
    var loan = new LeaseVersion.Loan(0, 200_000);
    LeaseVersion draft = new LeaseVersion.Active(1, now, now + 4 * WINDOW, List.of(loan, loan));
    world.wires.gates.add(letter -> letter.from() != HUB);
    world.wires.deliver(new Wires.Letter(from, HUB, new LeaseMessage.Offer(0, terms, draft, 0)));
    world.run(1);
    world.wires.gates.removeLast();
    return world.host(HUB).views().lease(terms.address()) != null;
  }
}
