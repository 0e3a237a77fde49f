package org.keelrow.deploy.whole;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.keelrow.deploy.whole.OneJvmNetwork.await;

import java.io.InputStream;
import java.net.URLConnection;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.NodeQuery;
import org.keelrow.api.v1.NodeStatus;
import org.keelrow.api.v1.PartyVitals;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;

class VitalsOnNetworkTest extends ApiOnNetworkTestBase {
  private static final String OPEN = "open { peer: 'bob' confirm: true %s }";

  @Test
  void aHubSeesWhatEarnsInEachChannelAndWhyItRefusesOpens() throws Exception {
    open("C5");
    await("the hub to have every lease armed", () -> summary("near").getInstallingLeases() == 0);
    long leases = summary("near").getLeases();
    assertThat(vitals("near").getChannelsList())
        .extracting(each -> each.getPeer().getName(), PartyVitals.Capital::getEarning)
        .containsExactly(tuple("far", leases * 10_000_000), tuple("alice", leases * 20_000_000));
    assertThat(vitals("near").getChannels(1).getEarningPpm()).isEqualTo(leases * 20_000);
    assertThat(vitals("alice").getChannelsList()).isEmpty();

    long budget = summary("near").getPolicy().getBudget();
    done("near", "set_policy { budget: 1 }");
    Result refused = client("alice").execute(anOpen("C3"), Duration.ofMinutes(1));
    done("near", "set_policy { budget: %d }", budget);

    assertThat(refused.getOutcome()).isEqualTo(Result.Outcome.FAILED);
    assertThat(vitals("near").getRefusedOpensList())
        .extracting(PartyVitals.RefusedOpens::getCode, PartyVitals.RefusedOpens::getReason)
        .contains(tuple(ErrorCode.NO_CAPACITY, "over the capital budget"));
    assertThat(metrics("hubs"))
        .contains(
            "keelrow_opens_refused_total{code=\"NO_CAPACITY\",reason=\"over the capital budget\"}",
            "keelrow_channel_earning_ratio{channel=\"0\",hub=\"near\",peer=\"alice\"} 0.0");
    assertThat(metrics("alice"))
        .contains("keelrow_opens_failed_total{code=\"" + refused.getCode())
        .containsPattern("keelrow_open_seconds_bucket\\{le=\"60.0\"} [1-9]");
  }

  @Test
  void aRequestNamesTheEndThatIsAwayWhichIsNoProblemForItsHub() throws Exception {
    String contract = open("C7");
    stop("bob");
    Request mark =
        request(
            "alice", "update { contract: '%s' operation { mark: 1500100 } }".formatted(contract));
    awaitDetail(mark, "waiting for bob to answer");
    assertThat(problem("near", "neighbour_silent")).isEmpty();

    start("bob");
    await("the mark", () -> waitedFor(mark).contains("bob to answer"));
    assertThat(metrics("alice"))
        .containsPattern("keelrow_update_seconds_count [1-9]")
        .containsPattern("keelrow_save_seconds_count [1-9]")
        .contains("keelrow_requests_slow_total{waited_for=\"peer\"}");
  }

  @Test
  void aSilentHubIsNamedByItsNeighbourUntilItIsBack() throws Exception {
    stop("hubs");
    await("the warning", () -> problem("alice", "neighbour_silent").contains("neighbour near for"));
    Request withdrawal = request("alice", "withdraw { channel: 0 amount: 1 }");
    awaitDetail(withdrawal, "waiting for near to answer");

    start("hubs");
    await("its end", () -> problem("alice", "neighbour_silent").isEmpty());
    client("alice").execute(withdrawal, Duration.ofMinutes(1));
  }

  private static Request anOpen(String index) throws Exception {
    return request("alice", OPEN.formatted(FORWARD.formatted(index)));
  }

  private static void awaitDetail(Request request, String words) throws Exception {
    var calls = calls(request.getParty());
    Request brief = request.toBuilder().setWaitMs(1500).build();
    await(words, () -> calls.execute(brief).getDetail().startsWith(words));
  }

  private static String waitedFor(Request request) {
    return vitals(request.getParty()).getSlowRequestsList().stream()
        .filter(slow -> slow.getRequestId().equals(request.getRequestId()))
        .map(PartyVitals.SlowRequest::getWaitedFor)
        .collect(joining("; "));
  }

  private static PartyVitals vitals(String party) {
    return calls(party).getVitals(party(party));
  }

  private static String problem(String party, String cause) {
    return calls(party).getNode(NodeQuery.getDefaultInstance()).getProblemsList().stream()
        .filter(problem -> problem.getCause().equals(cause))
        .map(NodeStatus.Problem::getDetail)
        .collect(joining());
  }

  private static String metrics(String node) throws Exception {
    URLConnection scrape = address(node).resolve("/metrics").toURL().openConnection();
    scrape.setRequestProperty("Authorization", "Bearer " + network.home(node).operatorToken());
    try (InputStream body = scrape.getInputStream()) {
      return new String(body.readAllBytes(), UTF_8);
    }
  }
}
