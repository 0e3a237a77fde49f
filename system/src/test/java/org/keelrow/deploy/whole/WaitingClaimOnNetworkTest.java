package org.keelrow.deploy.whole;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.keelrow.deploy.whole.OneJvmNetwork.ALICE;
import static org.keelrow.deploy.whole.OneJvmNetwork.await;

import java.net.URI;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.v1.Lock;
import org.keelrow.api.v1.MoneyPage;
import org.keelrow.api.v1.MoneyQuery;
import org.keelrow.node.api.ApiServer;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.command.Command;

@Timeout(240)
class WaitingClaimOnNetworkTest {
  /** So that a node's view stays fresh for long after the replicas stop. */
  private static final Params LONG_WINDOW =
      new Params(100, 300, 3000, 300_000, Params.AS_MANY_AS_FIT, 1, 500);

  @Test
  void theBalanceOfAChannelWhoseClaimIsInNoBlockYetIsListedAsLocked(@TempDir Path folder)
      throws Exception {
    try (OneJvmNetwork network = new OneJvmNetwork(folder, LONG_WINDOW)) {
      network.start();
      network.run("alice", ALICE, "warm", new Command.Deposit(0, 1));
      try (ApiServer server = ApiServer.start(network.node("alice"))) {
        var calls =
            new KeelrowClient(
                    URI.create("http://127.0.0.1:" + server.port()),
                    network.home("alice").operatorToken())
                .calls();
        MoneyQuery query = MoneyQuery.newBuilder().setParty("alice").build();
        network.stopReplicas();
        var _ = network.submit("alice", ALICE, "close", new Command.CloseChannel(0, ""));
        await("the decision", () -> calls.listMoney(query).getTotals().getClosing() > 0);

        MoneyPage money = calls.listMoney(query);
        assertThat(money.getLocksList())
            .map(Lock::getKind, Lock::getAmount)
            .containsExactly(tuple(Lock.Kind.CHANNEL, money.getTotals().getClosing()));
      }
    }
  }
}
