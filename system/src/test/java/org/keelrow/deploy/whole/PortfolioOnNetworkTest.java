package org.keelrow.deploy.whole;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.deploy.whole.OneJvmNetwork.await;

import de.siegmar.fastcsv.reader.NamedCsvRecord;
import java.time.Duration;
import java.time.LocalDate;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.v1.AccessToken;
import org.keelrow.api.v1.BookQuery;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ContractAsk;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.EventQuery;
import org.keelrow.api.v1.Lease;
import org.keelrow.api.v1.ObjectQuery;
import org.keelrow.api.v1.PartyEvent;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.api.v1.Result.Outcome;
import org.keelrow.api.v1.StatementQuery;

/**
 * Portfolios through the API. Alice buys 10 lots at $20,000 in each, so both ends stake $60,000,
 * and Bob is short from $21,667.
 */
@Timeout(400)
class PortfolioOnNetworkTest extends ApiOnNetworkTestBase {
  private static final long DAY = 240;
  private static final long LIMIT = 1_000_000_00;

  private final LocalDate today = LocalDate.now(ZoneOffset.UTC);
  private final YearMonth month = YearMonth.from(today).plusMonths(6);
  private String index = "";
  private String id = "";

  @Test
  void aHandedOffPortfolioTradesOnAndItsPotPaysWhenACallTakesItBackToHubs() throws Exception {
    openWithTenLots("HANDED");
    String first = contract("alice").getState().getLease();
    done("bob", "hand_off { id: '%s' }", id);
    await("the pot", () -> lease(first).getVerdict() == Lease.Verdict.HANDED_OFF);

    // This leaves Bob less than a sixth below his target.
    postCurve(20_200);
    approved(trade("MORE", 1, 20_200));
    assertThat(contract("alice").getState().getLease()).isEqualTo(first);
    assertThat(contract("alice").getMargin().getPaid()).isZero();

    postCurve(23_000);
    long gain = 10 * 3_000_00 + 2_800_00;
    awaitAPayment();
    assertThat(lease(first).getPot().getPaid().getFirst()).isEqualTo(60_000_00 + gain);
    assertThat(lease(contract("alice").getState().getLease()).hasPot()).isFalse();
    assertThat(amounts("bob", PartyEvent.Kind.MARGIN_PAID)).containsExactly(-gain);

    postCurve(23_100);
    long version = contract("alice").getState().getVersion();
    approved(
        request(
            "alice",
            "seen_version: %d settle { contract: '%s' gain: %d }"
                .formatted(version, id, 11 * 100_00)));
    assertThatAllAgreeOn(gain + 11 * 100_00);
  }

  @Test
  void aFrozenPortfolioMeetsNoCallAndItsPotPaysAnAbsentWinnerAtTheClosingCurve() throws Exception {
    openWithTenLots("FROZEN");
    postCurve(21_200);
    awaitAPayment();
    done("bob", "freeze { contract: '%s' }", id);
    await("the freeze", () -> contract("alice").getPhase() == Contract.Phase.FROZEN);
    assertThat(calls("alice").execute(trade("LATE", 1, 21_200)).getCode())
        .isEqualTo(ErrorCode.DISPUTED);

    postCurve(24_000);
    await("the call", () -> !amounts("alice", PartyEvent.Kind.MARGIN_CALL).isEmpty());
    assertThat(contract("alice").getMargin().getBlocked()).contains("must thaw");
    long meetBy = contract("alice").getMargin().getCall().getMeetBy();
    stop("alice");
    try {
      await("the end of the grace", () -> summary("bob").getHeight() >= meetBy);
      postCurve(25_000);
      await("the payout", () -> contract("bob").getPhase() == Contract.Phase.ENDED);
      postCurve(19_000);
    } finally {
      start("alice");
    }

    assertThatAllAgreeOn(10 * 5_000_00);
    assertThat(amounts("alice", PartyEvent.Kind.MARGIN_PAID)).containsExactly(10 * 1_200_00L);
    assertThat(amounts("alice", PartyEvent.Kind.CLOSED_OUT)).containsExactly(10 * 3_800_00L);
  }

  @Test
  void aTradingTokenMovesAPortfolioButCannotRaiseItsHubsPrice() throws Exception {
    openWithTenLots("TOKEN");
    var wanted =
        AccessToken.newBuilder().setParty("alice").setRole(AccessToken.Role.TRADING).build();
    var token = new KeelrowClient(address("alice"), calls("alice").createToken(wanted).getSecret());
    long accepted = contract("alice").getAcceptedRatePpm();
    String accept = "accept_rate { contract: '%s' rate_ppm: %d }";

    for (String dearer : List.of(accept, "reroute { contract: '%s' accept_rate_ppm: %d }")) {
      Request request = request("alice", dearer.formatted(id, accepted + 1));
      assertThat(token.calls().execute(request).getCode()).isEqualTo(ErrorCode.FORBIDDEN);
    }
    Request move =
        request("alice", "reroute { contract: '%s' route { via: ['near', 'far'] } }".formatted(id));
    Result moved = token.execute(move, Duration.ofMinutes(1));
    assertThat(moved.getOutcome()).as(moved.toString()).isEqualTo(Outcome.DONE);
    assertThat(contract("alice").getAcceptedRatePpm()).isEqualTo(accepted);
  }

  private void assertThatAllAgreeOn(long alicesGain) throws Exception {
    for (var end : Map.of("alice", alicesGain, "bob", -alicesGain).entrySet()) {
      String party = end.getKey();
      await("the end", () -> !amounts(party, PartyEvent.Kind.CONTRACT_ENDED).isEmpty());
      List<NamedCsvRecord> rows =
          statement(party, StatementQuery.newBuilder()).stream()
              .filter(row -> row.getField("contract").equals(id))
              .toList();
      assertThat(rows.stream().mapToLong(row -> cents(row, "principal")).sum()).isZero();
      assertThat(rows.stream().mapToLong(row -> cents(row, "gain")).sum())
          .isEqualTo(end.getValue());
      assertThat(contract(party).getValue()).isEqualTo(end.getValue());
      var sinceTheOpen = BookQuery.newBuilder().setFrom(today.minusDays(1).toString()).build();
      assertThat(calls(party).getBook(sinceTheOpen).getRowsList())
          .filteredOn(row -> row.getIndex().equals(index))
          .singleElement()
          .satisfies(row -> assertThat(row.getClosed()).isEqualTo(end.getValue()));
    }
  }

  private void openWithTenLots(String newIndex) throws Exception {
    index = newIndex;
    String open =
        """
        open { peer: 'bob' confirm: true limit: %d terms { portfolio { publisher: 'far'
          indexes { name: '%s' unit: DAY } first_month: '%s' months: 1 first_cut_off: 500000
          day_blocks: %d least_stake: 100000 curve_height: %d } } }
        """
            .formatted(LIMIT, index, month, DAY, postCurve(20_000));
    Request request = request("alice", open);
    id = calls("alice").execute(request).getId();
    await("the invitation", () -> summary("bob").getInvitations() > 0);
    approved(request);
    approved(trade("HEDGE", 10, 20_000));
    await("the first lease's end", () -> contract("alice").getLeasesCount() == 1);
    assertThat(contract("alice").getStakes().getSecond()).isEqualTo(60_000_00);
  }

  private Request trade(String name, int lots, long dollars) throws Exception {
    return request(
        "alice",
        """
        update { contract: '%s' operation { portfolio { trade {
          id: '%s' buyer: FIRST index: '%s' month: '%s' lots: %d price: %d } } } }
        """
            .formatted(id, name, index, month, lots, dollars * 100));
  }

  private void approved(Request request) throws Exception {
    assertThat(calls("alice").execute(request).getOutcome()).isEqualTo(Outcome.PENDING);
    await(
        "the ask",
        () -> contract("bob").getAsksList().stream().anyMatch(ContractAsk::getNeedsDecision));
    long ask = contract("bob").getAsksList().getLast().getId();
    done("bob", "decide { contract: '%s' ask: %d approve: true limit: %d }", id, ask, LIMIT);
    Result result = client("alice").execute(request, Duration.ofMinutes(1));
    assertThat(result.getOutcome()).as(result.toString()).isEqualTo(Outcome.DONE);
  }

  private void awaitAPayment() throws Exception {
    for (String party : List.of("alice", "bob")) {
      await("a payment", () -> !amounts(party, PartyEvent.Kind.MARGIN_PAID).isEmpty());
    }
  }

  /** Returns the height of its seal, once it counts. */
  private long postCurve(long dollars) throws Exception {
    long seal =
        done(
                "far",
                "post_curve { date: '%s' confirm: true prices { index: '%s' month: '%s' price: %d unit: DAY } }",
                today,
                index,
                month,
                dollars * 100)
            .getNumber();
    await("a sixth of its day", () -> summary("bob").getHeight() > seal + DAY / 6 + 10);
    return seal;
  }

  private Contract contract(String party) {
    return calls(party).getContract(ObjectQuery.newBuilder().setId(id).build());
  }

  private static Lease lease(String lease) {
    return calls("alice").getLease(ObjectQuery.newBuilder().setId(lease).build());
  }

  private List<Long> amounts(String party, PartyEvent.Kind kind) {
    return calls(party)
        .listEvents(EventQuery.newBuilder().setSubjectPrefix(id).setPageSize(1000).build())
        .getEventsList()
        .stream()
        .filter(event -> event.getKind() == kind)
        .map(PartyEvent::getAmount)
        .toList();
  }
}
