package org.keelrow.deploy.whole;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.deploy.whole.OneJvmNetwork.await;

import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.v1.AccessToken;
import org.keelrow.api.v1.AuditEntry;
import org.keelrow.api.v1.AuditQuery;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ContractQuery;
import org.keelrow.api.v1.NodeQuery;
import org.keelrow.api.v1.ObjectQuery;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.api.v1.Result.Outcome;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Interest;
import org.keelrow.rules.StandardRules;

/** The trail has the outcome of a command whose client heard "pending" and never asked again. */
class AuditOnNetworkTest extends ApiOnNetworkTestBase {
  private static final String OPEN =
      "open { peer: 'bob' confirm: true " + FORWARD.formatted("A") + " }";

  @BeforeAll
  static void trustNobody() throws Exception {
    done("bob", "set_policy { trust_anyone: false }");
  }

  @Test
  void anOpenAndASettlementThatAreApprovedLaterEndInTheTrail() throws Exception {
    Request open = request("alice", OPEN);
    String id = leavePending(client("alice"), open);
    assertThat(outcomesOf(open)).isEmpty();
    decide(id, true);
    assertThat(awaitOutcome(open, Outcome.DONE).getDetail()).isEqualTo(id);

    Request settle = request("alice", "settle { contract: '%s' gain: 5 }".formatted(id));
    leavePending(client("alice"), settle);
    restart("alice", false);
    assertThat(outcomesOf(settle)).isEmpty();
    decide(id, true);
    awaitOutcome(settle, Outcome.DONE);
    assertThat(outcomesOf(open)).hasSize(1);
  }

  @Test
  void oneThatIsRejectedLaterStopsCountingAgainstItsToken() throws Exception {
    var wanted =
        AccessToken.newBuilder()
            .setRole(AccessToken.Role.TRADING)
            .setDailyLimit(200_000_00)
            .build();
    AccessToken token = calls("alice").createToken(wanted);
    KeelrowClient trader = new KeelrowClient(address("alice"), token.getSecret());
    Request open = request("alice", OPEN);
    long before = network.node("alice").health().height();
    String id = leavePending(trader, open);
    assertThat(atRisk(trader))
        .isBetween(riskAt(id, network.node("alice").health().height() + 1), riskAt(id, before - 1));
    decide(id, false);
    await("the limit to be free", () -> atRisk(trader) == 0);
    AuditEntry end = awaitOutcome(open, Outcome.FAILED);
    assertThat(end.getToken()).isEqualTo(token.getId());
    assertThat(end.getDetail()).startsWith("REJECTED");
  }

  /**
   * Alice's $100,000, and 150% a year on both ends' $300,000 until the latest maturity and for a
   * mandate of 76,500 blocks more.
   */
  private static long riskAt(String id, long height) {
    var node = network.node("alice");
    var terms = requireNonNull(node.views(OneJvmNetwork.ALICE).contract(Hash.parse(id))).terms();
    long blocks = StandardRules.BOOK.named(terms.rules()).latestMaturity(terms.params()) - height;
    return 100_000_00
        + Interest.cents(300_000_00, 1_500_000, blocks, node.network().params().blockMs())
        + Interest.cents(300_000_00, 1_500_000, 76_500, node.network().params().blockMs());
  }

  private static long atRisk(KeelrowClient trader) {
    return trader.calls().getNode(NodeQuery.getDefaultInstance()).getCaller().getAtRisk();
  }

  private static String leavePending(KeelrowClient client, Request request) {
    Result result = client.calls().execute(request);
    assertThat(result.getDetail()).contains("approval");
    return result.getId();
  }

  private static void decide(String id, boolean approve) throws Exception {
    var waiting = ContractQuery.newBuilder().setNeedsDecision(true).build();
    await("the ask", () -> calls("bob").listContracts(waiting).getContractsCount() == 1);
    Contract asked = calls("bob").getContract(ObjectQuery.newBuilder().setId(id).build());
    done(
        "bob",
        "decide { contract: '%s' ask: %d approve: %b }",
        id,
        asked.getAsks(0).getId(),
        approve);
  }

  private static AuditEntry awaitOutcome(Request request, Outcome outcome) throws Exception {
    await("its outcome", () -> !outcomesOf(request).isEmpty());
    assertThat(outcomesOf(request)).map(AuditEntry::getOutcome).containsExactly(outcome);
    return outcomesOf(request).getFirst();
  }

  private static List<AuditEntry> outcomesOf(Request request) {
    return calls("alice").listAudit(AuditQuery.getDefaultInstance()).getEntriesList().stream()
        .filter(entry -> entry.getRequestId().equals(request.getRequestId()))
        .filter(entry -> entry.getOutcomeValue() != 0)
        .toList();
  }
}
