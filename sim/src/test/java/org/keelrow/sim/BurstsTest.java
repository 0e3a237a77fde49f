package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.PATH;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.message.Message;

/** Work that falls due for a whole book at once goes as fast as the slowest party takes it. */
class BurstsTest {
  private static final int CONTRACTS = 600;

  private Scene scene = Scene.withNoFees(1, Scene.LEASE);
  private long stake = 1_00;
  private final List<Hash> contracts = new ArrayList<>();

  @Test
  void maturedContractsSettleAtTheOtherEndsPaceAndNoneGoesToTheLedger() {
    open(CONTRACTS, 18);
    int before = scene.transactions();
    scene.world.host(BOB).workTicks = 2;
    int[] proposed = countFromAlice(ContractMessage.Propose.class);
    scene.world.runUntil(Scene.LEASE, () -> proposed[0] > 0);
    assertThat(proposed[0]).isBetween(100, 300);
    scene.world.run(3 * Scene.WINDOW);
    assertThat(proposed[0]).isLessThanOrEqualTo(CONTRACTS);
    scene.world.host(BOB).workTicks = 0;
    assertThat(count(ContractView.Phase.ENDED)).isEqualTo(CONTRACTS);
    assertThat(scene.transactions()).isEqualTo(before);
    scene.audit();
  }

  @Test
  void maturedContractsSettleAtASlowHubsPace() {
    scene = Scene.withNoFees(1, 400);
    open(CONTRACTS, 18);
    scene.world.host(PATH.getLast()).workTicks = 3;
    int[] offered = countFromAlice(LeaseMessage.Offer.class);
    scene.world.runUntil(3 * Scene.LEASE, () -> count(ContractView.Phase.ENDED) == CONTRACTS);
    assertThat(count(ContractView.Phase.ENDED)).isEqualTo(CONTRACTS);
    assertThat(offered[0]).isBetween(CONTRACTS, CONTRACTS * 11 / 10);
    scene.audit();
  }

  @Test
  void extensionsBeginAtASlowHubsPace() {
    int lease = 400;
    scene = Scene.withNoFees(1, lease);
    open(CONTRACTS, lease, new Route(PATH, lease - 50, 20, true));
    int before = scene.transactions();
    scene.world.host(ALICE).kill();
    scene.world.host(PATH.getLast()).workTicks = 3;
    int[] offered = {0};
    scene.world.wires.readers.add(
        letter -> offered[0] += letter.message() instanceof LeaseMessage.Offer ? 1 : 0);

    assertThat(scene.world.runUntil(lease, () -> offered[0] > 0)).isTrue();
    assertThat(offered[0]).isLessThan(CONTRACTS);
    scene.world.run(2 * Scene.WINDOW);

    assertThat(offered[0]).isBetween(CONTRACTS, CONTRACTS * 5 / 4);
    assertThat(scene.summary(PATH.getFirst()).renewals()).isEqualTo(CONTRACTS);
    assertThat(scene.transactions()).isEqualTo(before);

    scene.world.host(ALICE).start();
    scene.world.run(Scene.WINDOW);
    assertThat(scene.transactions()).isEqualTo(before);
    scene.audit();
  }

  @Test
  void renewalsThatFellDueInAnOutageBeginAtASlowHubsPaceAndNoneGoesToTheLedger() {
    int lease = 400;
    scene = Scene.withNoFees(1, lease);
    long due = scene.world.height() + 20;
    open(CONTRACTS, lease, new Route(PATH, 0, due, true));
    int before = scene.transactions();
    scene.world.host(ALICE).kill();
    scene.world.host(PATH.getFirst()).kill();
    scene.world.runUntil(lease, () -> scene.world.height() > due + 40);
    scene.world.host(PATH.getFirst()).start();
    scene.world.host(PATH.getLast()).workTicks = 3;
    int[] offered = countFromAlice(LeaseMessage.Offer.class);
    scene.world.host(ALICE).start();
    scene.world.run(1);
    assertThat(offered[0]).isBetween(100, 450);
    scene.world.run(Scene.WINDOW);
    assertThat(offered[0]).isBetween(CONTRACTS, CONTRACTS * 5 / 4);
    assertThat(renewed()).isEqualTo(CONTRACTS);
    assertThat(scene.transactions()).isEqualTo(before);
  }

  @Test
  void withFeesABookRenewsAndSettlesAtASlowHubsPaceAndNoneGoesToTheLedger() {
    int lease = 400;
    scene = new Scene(1, 40, false, lease);
    stake = 250_00;
    long due = scene.world.height() + 20;
    open(CONTRACTS, 60, new Route(PATH, 0, due, true));
    int before = scene.transactions();
    scene.world.host(PATH.getLast()).workTicks = 3;
    scene.world.runUntil(lease, () -> count(ContractView.Phase.ENDED) == CONTRACTS);
    assertThat(count(ContractView.Phase.ENDED)).isEqualTo(CONTRACTS);
    assertThat(renewed()).isEqualTo(CONTRACTS);
    assertThat(scene.transactions()).isEqualTo(before);
    scene.audit();
  }

  @Test
  void renewalsWithLittleTimeDoNotWait() {
    long due = scene.world.height() + 10;
    open(CONTRACTS, Scene.LEASE, new Route(PATH, 0, due, true));

    scene.world.runUntil(Scene.LEASE, () -> scene.world.height() > due);
    assertThat(renewed()).isEqualTo(CONTRACTS);
  }

  @Test
  void aDrainingHubsContractsMoveAtTheNewHubsPaceAndNoneGoesToTheLedger() {
    int lease = 20_000;
    scene =
        new Scene(
            1, false, new Params(Plan.BLOCK_MS, 40, 30, lease, Params.AS_MANY_AS_FIT, 1, 500));
    int hub = PATH.getFirst();
    open(CONTRACTS, lease, new Route(List.of(hub), 0, 0, false));
    int before = scene.transactions();
    scene.world.host(PATH.getLast()).workTicks = 1;
    scene.world.host(Scene.SPARE_HUB).workTicks = 1;
    int[] offered = countFromAlice(LeaseMessage.Offer.class);
    Policy.Lending leaving =
        new Policy.Lending(false, true, In.MAX_CENTS, In.MAX_CENTS, List.of(), 100);
    Policy policy = new Policy(Policy.DEFAULT.trading(), leaving, Policy.DEFAULT.rebalancing());
    scene.clients.ask(hub, new Command.SetPolicy(policy));
    scene.world.run(1);
    assertThat(declined(hub)).isEqualTo(CONTRACTS);
    assertThat(offered[0]).isBetween(1, CONTRACTS - 1);
    scene.world.run(12);
    assertThat(scene.world.host(hub).leases())
        .noneMatch(each -> each.stage() == LeaseView.Stage.ACTIVE);
    assertThat(events(ALICE, Event.Kind.CONTRACT_MOVED)).isEqualTo(CONTRACTS);
    assertThat(offered[0]).as("one to open and one to close").isEqualTo(2 * CONTRACTS);
    assertThat(scene.transactions()).isEqualTo(before);
  }

  private int[] countFromAlice(Class<? extends Message> kind) {
    int[] count = {0};
    scene.world.wires.gates.add(
        letter -> {
          count[0] += letter.from() == ALICE && kind.isInstance(letter.message()) ? 1 : 0;
          return true;
        });
    return count;
  }

  private int declined(int hub) {
    return events(hub, Event.Kind.LEASE_DECLINED);
  }

  private int renewed() {
    return events(ALICE, Event.Kind.LEASE_RENEWED);
  }

  private int events(int party, Event.Kind kind) {
    int[] count = {0};
    scene
        .world
        .host(party)
        .views()
        .events(
            0,
            event -> {
              count[0] += event.kind() == kind ? 1 : 0;
              return true;
            });
    return count[0];
  }

  private void open(int count, long blocks) {
    open(count, blocks, new Route(PATH, 0, 0, true));
  }

  private void open(int count, long blocks, Route route) {
    List<Clients.Request> opens = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      opens.add(scene.askToOpen(ALICE, route, new Amounts(stake, stake), blocks));
    }
    opens.forEach(open -> contracts.add(scene.done(open).contract()));
  }

  private long count(ContractView.Phase phase) {
    return contracts.stream().filter(each -> scene.view(ALICE, each).phase() == phase).count();
  }
}
