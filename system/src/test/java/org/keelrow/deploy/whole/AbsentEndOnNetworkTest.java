package org.keelrow.deploy.whole;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.deploy.whole.OneJvmNetwork.ALICE;
import static org.keelrow.deploy.whole.OneJvmNetwork.BOB;
import static org.keelrow.deploy.whole.OneJvmNetwork.FAR_HUB;
import static org.keelrow.deploy.whole.OneJvmNetwork.NEAR_HUB;
import static org.keelrow.deploy.whole.OneJvmNetwork.await;

import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.v1.Lock;
import org.keelrow.api.v1.MoneyQuery;
import org.keelrow.node.Node;
import org.keelrow.node.api.ApiServer;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceTerms;

@Timeout(240)
class AbsentEndOnNetworkTest {
  /** The other end is waited for during 300 blocks, which is five windows. */
  private static final Params PARAMS =
      new Params(100, 300, 60, 2400, Params.AS_MANY_AS_FIT, 1, 500);

  @Test
  void aHandedOffStakeIsBackByTheFirstPromiseThoughTheOtherEndHasGone(@TempDir Path folder)
      throws Exception {
    try (OneJvmNetwork network = new OneJvmNetwork(folder, PARAMS)) {
      network.start();
      Node alice = network.node("alice");
      network.run("alice", ALICE, "ready", new Command.Transfer(BOB, 1));
      var terms =
          new BalanceTerms(new Amounts(60_000_00, 60_000_00), alice.health().height() + 200);
      var open =
          new Command.Open(
              BOB, BalanceRules.NAME, terms.toBlob(), "", Route.via(List.of(NEAR_HUB, FAR_HUB)));
      Hash contract = network.run("alice", ALICE, "open", open).subject();
      network.run("alice", ALICE, "leave", new Command.HandOff(contract));

      List<Long> promises = new ArrayList<>();
      try (ApiServer server = ApiServer.start(alice)) {
        var client =
            new KeelrowClient(
                URI.create("http://127.0.0.1:" + server.port()),
                network.home("alice").operatorToken());
        await("the pot", () -> promises.addAll(promisedForPots(client)));
        network.stop("bob");
        await("the payout", () -> !promises.addAll(promisedForPots(client)));
      }

      await("its event", () -> !payouts(alice).isEmpty());
      assertThat(payouts(alice).getFirst().height()).isLessThanOrEqualTo(promises.getFirst());
      assertThat(promises.stream().distinct()).allMatch(later -> later <= promises.getFirst());
    }
  }

  private static List<Long> promisedForPots(KeelrowClient client) {
    return client.calls().listMoney(MoneyQuery.getDefaultInstance()).getLocksList().stream()
        .filter(lock -> lock.getKind() == Lock.Kind.POT)
        .map(Lock::getBackBy)
        .toList();
  }

  private static List<Event> payouts(Node node) {
    List<Event> events = new ArrayList<>();
    node.views(ALICE).events(0, events::add);
    return events.stream().filter(event -> event.kind() == Event.Kind.POT_PAID).toList();
  }
}
