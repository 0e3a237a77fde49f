package org.keelrow.cli;

import static java.util.Objects.requireNonNull;

import org.junit.jupiter.api.Test;
import org.keelrow.node.NodeData;

/** Before a node's first start, {@code keeper use} has written its config but not its note. */
class InterruptedKeeperUseTest extends OnOneNodeTestBase {
  @Override
  void beforeTheFirstStart() {
    var data = new NodeData(node().data());
    byte[] planned = requireNonNull(data.lastSave());
    addKeepers(4, 5, 6, 7);
    keelrow("keeper use alice --keepers " + cards(4, 5, 6, 7)).done();
    data.replaceLastSave(planned);
  }

  @Test
  void theNodeBeginsItsLogAtTheNewKeepersUnasked() throws Exception {
    takeAway(keepers(0, 1, 2, 3));
    awaitWholeWith(save());
  }
}
