package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.PATH;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;

/** Work that falls due for a whole book at once is spread over blocks. */
class BurstsTest {
  private static final int CONTRACTS = 600;

  private Scene scene = new Scene(1);
  private final List<Hash> contracts = new ArrayList<>();

  @Test
  void maturedContractsSettleAFewHundredAtATimeAndNoneGoesToTheLedger() {
    long maturity = scene.world.height() + 18;
    open(CONTRACTS, 18);
    int before = scene.transactions();

    scene.world.runUntil(Scene.LEASE, () -> scene.world.height() > maturity);
    assertThat(CONTRACTS - count(ContractView.Phase.LIVE)).isBetween(100L, 300L);

    scene.world.run(2 * Scene.WINDOW);
    assertThat(count(ContractView.Phase.ENDED)).isEqualTo(CONTRACTS);
    assertThat(scene.transactions()).isEqualTo(before);
    scene.audit();
  }

  @Test
  void renewalsThatFellDueInAnOutageBeginAFewHundredAtATimeAndNoneGoesToTheLedger() {
    int lease = 400;
    scene = new Scene(1, 40, false, lease);
    long due = scene.world.height() + 20;
    open(CONTRACTS, lease, new Route(PATH, 0, due, true));
    int before = scene.transactions();
    scene.world.host(ALICE).kill();
    scene.world.runUntil(lease, () -> scene.world.height() > due + 40);
    scene.world.host(ALICE).start();

    scene.world.runUntil(Scene.WINDOW, () -> renewed() > 0);
    scene.world.run(1);
    assertThat(renewed()).isBetween(100, 450);
    scene.world.run(Scene.WINDOW);
    assertThat(renewed()).isEqualTo(CONTRACTS);
    assertThat(scene.transactions()).isEqualTo(before);
  }

  @Test
  void renewalsWithLittleTimeDoNotWait() {
    long due = scene.world.height() + 10;
    open(CONTRACTS, Scene.LEASE, new Route(PATH, 0, due, true));

    scene.world.runUntil(Scene.LEASE, () -> scene.world.height() > due);
    assertThat(renewed()).isEqualTo(CONTRACTS);
  }

  @Test
  void aDrainingHubDeclinesAboutAThousandLeasesABlockUntilAllAreDeclined() {
    open(3000, 3 * Scene.LEASE);
    int hub = PATH.getFirst();
    Policy.Lending leaving =
        new Policy.Lending(false, true, In.MAX_CENTS, In.MAX_CENTS, List.of(), 100);
    Policy policy = new Policy(Policy.DEFAULT.trading(), leaving, Policy.DEFAULT.rebalancing());
    scene.clients.ask(hub, new Command.SetPolicy(policy));
    scene.world.run(1);
    assertThat(declined(hub)).isBetween(500, 2500);
    scene.world.run(4);
    assertThat(declined(hub)).isEqualTo(3000);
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
      opens.add(scene.askToOpen(ALICE, route, new Amounts(100, 100), blocks));
    }
    opens.forEach(open -> contracts.add(scene.done(open).contract()));
  }

  private long count(ContractView.Phase phase) {
    return contracts.stream().filter(each -> scene.view(ALICE, each).phase() == phase).count();
  }
}
