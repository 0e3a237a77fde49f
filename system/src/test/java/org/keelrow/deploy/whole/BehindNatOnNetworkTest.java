package org.keelrow.deploy.whole;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.deploy.whole.OneJvmNetwork.ALICE;
import static org.keelrow.deploy.whole.OneJvmNetwork.BOB;
import static org.keelrow.deploy.whole.OneJvmNetwork.FAR_HUB;
import static org.keelrow.deploy.whole.OneJvmNetwork.NEAR_HUB;
import static org.keelrow.deploy.whole.OneJvmNetwork.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.net.Problem;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.rules.BalancePayment;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceState;
import org.keelrow.rules.BalanceTerms;

/** {@code system/nat-check} does the like behind real routers, for which it needs to be root. */
@Timeout(240)
class BehindNatOnNetworkTest {
  @Test
  void twoMembersThatNobodyCanDialTradeWithEachOther(@TempDir Path folder) throws Exception {
    try (var network = new OneJvmNetwork(folder)) {
      // Alice says that she takes no calls. Bob does not know that his address leads nowhere.
      listenOnNoFixedPort(network, "alice", "");
      listenOnNoFixedPort(
          network, "bob", "node.address = '%s'\n".formatted(network.home("bob").config().listen()));
      network.start();
      await(
          "Alice's new listing",
          () ->
              Objects.requireNonNull(network.node("bob").directory().listing(ALICE))
                  .profile()
                  .address()
                  .endsWith(":0"));

      var terms = new BalanceTerms(new Amounts(50_000, 70_000), 1_000_000);
      Route route = Route.via(List.of(NEAR_HUB, FAR_HUB));
      var open = new Command.Open(BOB, BalanceRules.NAME, terms.toBlob(), "nat", route);
      Hash contract = network.run("alice", ALICE, "open", open).subject();
      network.run("alice", ALICE, "pay", pay(contract, 3));
      network.stop("alice");
      network.start("alice");
      network.run("bob", BOB, "pay", pay(contract, 10));

      var atBob = Objects.requireNonNull(network.node("bob").views(BOB).contract(contract));
      assertThat(BalanceState.of(atBob.version().state()).gain()).isEqualTo(7);
      await("Alice to be well", () -> causes(network, "alice").isEmpty());

      network.stop("hubs");
      await("Alice to miss her relay", () -> causes(network, "alice").contains("relays"));
    }
  }

  private static void listenOnNoFixedPort(OneJvmNetwork network, String node, String more)
      throws Exception {
    Path file = network.home(node).configFile();
    String listen = network.home(node).config().listen().toString();
    Files.writeString(file, more + Files.readString(file).replace(listen, "127.0.0.1:0"));
  }

  private static List<String> causes(OneJvmNetwork network, String node) {
    return network.node(node).problems().now().stream()
        .map(Problem::cause)
        .filter(List.of("relays", "address")::contains)
        .toList();
  }

  private static Command pay(Hash contract, long cents) {
    return new Command.Update(contract, new BalancePayment(cents).toBlob());
  }
}
