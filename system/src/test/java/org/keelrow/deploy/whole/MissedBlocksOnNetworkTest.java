package org.keelrow.deploy.whole;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.keelrow.deploy.whole.OneJvmNetwork.ALICE;
import static org.keelrow.deploy.whole.OneJvmNetwork.BOB;
import static org.keelrow.deploy.whole.OneJvmNetwork.await;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.node.Node;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Event;

@Timeout(240)
class MissedBlocksOnNetworkTest {
  @Test
  void transfersToANodeThatIsOffAreBookedInTheBlocksThatThePayerBooked(@TempDir Path folder)
      throws Exception {
    try (OneJvmNetwork network = new OneJvmNetwork(folder)) {
      network.start();
      await("the opening balance", () -> balances(network.node("bob"), BOB).size() == 1);
      network.stop("bob");
      network.run("alice", ALICE, "first", new Command.Transfer(BOB, 500));
      network.run("alice", ALICE, "second", new Command.Transfer(BOB, 70));
      List<Event> paid = balances(network.node("alice"), ALICE);
      network.start("bob");
      await("the money", () -> balances(network.node("bob"), BOB).size() > 1);

      assertThat(balances(network.node("bob"), BOB).stream().skip(1))
          .map(Event::height, Event::change)
          .containsExactly(tuple(paid.get(1).height(), 500L), tuple(paid.get(2).height(), 70L));
    }
  }

  private static List<Event> balances(Node node, int account) {
    List<Event> events = new ArrayList<>();
    node.views(account).events(0, events::add);
    return events.stream().filter(event -> event.kind() == Event.Kind.LEDGER_BALANCE).toList();
  }
}
