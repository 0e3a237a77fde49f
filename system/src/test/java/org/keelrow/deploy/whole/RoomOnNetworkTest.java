package org.keelrow.deploy.whole;

import static org.keelrow.deploy.whole.OneJvmNetwork.ALICE;
import static org.keelrow.deploy.whole.OneJvmNetwork.BOB;
import static org.keelrow.deploy.whole.OneJvmNetwork.await;

import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Rewiring;
import org.keelrow.deploy.Site;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceTerms;

/** What a node's keepers say of its quota reaches its parties. */
class RoomOnNetworkTest extends ApiOnNetworkTestBase {
  @Test
  void aStrangersRequestsToOpenAreRefusedBeforeTheNodeIsOverItsQuota() throws Exception {
    done("bob", "set_policy { trust_anyone: false }");
    Home bob = network.home("bob");
    new Rewiring(new Site(folder)).serve(bob.asServed().withQuota(2));

    var terms = new BalanceTerms(new Amounts(50_000, 70_000), 1_000_000);
    var open = new Command.Open(BOB, BalanceRules.NAME, terms.toBlob(), "", Route.ANY);
    var noRoom = new Reply.Failed(Refusal.NO_CAPACITY, "the other end refused it");
    await(
        "a refusal",
        () ->
            network
                .submit("alice", ALICE, UUID.randomUUID().toString(), open)
                .get()
                .equals(noRoom));

    // A node that is over its quota opens nothing.
    done("bob", "open { peer: 'alice' confirm: true %s }", FORWARD.formatted("TC"));
  }
}
