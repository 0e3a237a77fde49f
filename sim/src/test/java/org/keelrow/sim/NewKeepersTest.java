package org.keelrow.sim;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.keelrow.sim.Scene.ALICE;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.store.Notices;

/** Only the keepers that a notice names may send it, and the node may go off at any time. */
class NewKeepersTest {
  private static final int WINDOW = 30;
  private static final List<Hash> NEW =
      List.of(new Hash(1, 0, 0, 1), new Hash(1, 0, 0, 2), new Hash(1, 0, 0, 3));

  private final Scene scene =
      new Scene(
          1,
          false,
          new Params(Plan.BLOCK_MS, 40, WINDOW, 240 * WINDOW, Params.AS_MANY_AS_FIT, 1, 500));

  @Test
  void aNoticeNamesThemByTheNextBlock() {
    assertEquals(List.of(NEW), namedAfter(1));
  }

  private List<List<Hash>> namedAfter(int blocks) {
    Hash contract = scene.open(60 * WINDOW);
    scene.world.wires.gates.add(letter -> !(letter.message() instanceof ContractMessage.Propose));
    scene.pay(ALICE, contract, 500);
    scene.world.run(1);
    Host alice = scene.world.host(ALICE);
    // This finds the block in which the contract wakes.
    alice.keeperList = NEW.reversed();
    scene.world.runUntil(WINDOW, () -> namedBy(alice).contains(NEW.reversed()));
    alice.keeperList = NEW;
    scene.world.run(blocks);
    return namedBy(alice);
  }

  private static List<List<Hash>> namedBy(Host alice) {
    return alice.keepers.notices.saved().stream()
        .flatMap(value -> Notices.in(value).stream())
        .flatMap(tx -> tx.items().stream())
        .map(item -> ((Item.Notice) item).due().keepers())
        .distinct()
        .toList();
  }
}
