package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.PATH;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;

/** Many contracts mature in one block. */
class MonthEndTest {
  private static final int CONTRACTS = 600;

  private final Scene scene = new Scene(1);
  private final List<Hash> contracts = new ArrayList<>();

  @Test
  void theySettleAFewHundredAtATimeAndNoneGoesToTheLedger() {
    long maturity = scene.world.height() + 18;
    List<Clients.Request> opens = new ArrayList<>();
    for (int i = 0; i < CONTRACTS; i++) {
      opens.add(scene.askToOpen(ALICE, new Route(PATH, 0, 0, true), new Amounts(100, 100), 18));
    }
    opens.forEach(open -> contracts.add(scene.done(open).contract()));
    int before = scene.transactions();

    scene.world.runUntil(Scene.LEASE, () -> scene.world.height() > maturity);
    assertThat(CONTRACTS - count(ContractView.Phase.LIVE)).isBetween(100L, 300L);

    scene.world.run(2 * Scene.WINDOW);
    assertThat(count(ContractView.Phase.ENDED)).isEqualTo(CONTRACTS);
    assertThat(scene.transactions()).isEqualTo(before);
    scene.audit();
  }

  private long count(ContractView.Phase phase) {
    return contracts.stream().filter(each -> scene.view(ALICE, each).phase() == phase).count();
  }
}
