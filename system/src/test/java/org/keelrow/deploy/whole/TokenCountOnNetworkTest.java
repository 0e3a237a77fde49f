package org.keelrow.deploy.whole;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.keelrow.deploy.whole.OneJvmNetwork.await;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.v1.AccessToken;
import org.keelrow.api.v1.AuditQuery;
import org.keelrow.api.v1.BlotterQuery;
import org.keelrow.api.v1.BlotterRow;
import org.keelrow.api.v1.BlotterUpload;
import org.keelrow.api.v1.Choices;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ContractAsk;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.NodeQuery;
import org.keelrow.api.v1.ObjectQuery;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.api.v1.Result.Outcome;
import org.keelrow.deploy.Folders;
import org.keelrow.protocol.store.Records;

/** Every try that a party takes is counted once, and saved with its deal. Bob approves by hand. */
class TokenCountOnNetworkTest extends ApiOnNetworkTestBase {
  private static final String OPEN = "open { peer: 'bob' confirm: true reference: '%s' %s }";
  private static final String UNWIND =
      "update { contract: '%s' operation { unwind { lots: %d price: %d } } }";
  private static final String REROUTE =
      "reroute { contract: '%s' route { via: 'near' via: 'far' } }";

  private AccessToken token;

  @BeforeEach
  void issue() throws Exception {
    done("bob", "set_policy { trust_anyone: false }");
    var wanted = AccessToken.newBuilder().setRole(AccessToken.Role.TRADING);
    token = calls("alice").createToken(wanted.setDailyLimit(150_000_00).build());
  }

  @Test
  void aTryThatWasOverloadedIsWeighedWhenItIsTaken() throws Exception {
    String id = opened("");
    for (int i = 0; i < 16; i++) {
      run(request("alice", UNWIND.formatted(id, 1, 1_500_000)));
    }
    Request dear = request("alice", UNWIND.formatted(id, 10, 1_400_000));
    assertThat(run(dear).getCode()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(atRisk()).isEqualTo(16 * spareLeaseInterest(id, 290_000_00));

    limit(9_999_99);
    long ask = contract("alice", id).getAsks(0).getId();
    done("alice", "withdraw_ask { contract: '%s' ask: %d }", id, ask);
    assertThat(run(dear).getCode()).isEqualTo(ErrorCode.FORBIDDEN);
  }

  @Test
  void aRefusalIsFinal() throws Exception {
    String id = run(offer("")).getId();
    Request early = request("alice", UNWIND.formatted(id, 1, 1_500_000));
    assertThat(run(early).getCode()).isEqualTo(ErrorCode.WRONG_STATE);
    approveOpen(id);
    assertThat(run(early).getCode()).isEqualTo(ErrorCode.WRONG_STATE);

    Request second = offer("");
    assertThat(run(second).getCode()).isEqualTo(ErrorCode.FORBIDDEN);
    limit(1_000_000_00);
    assertThat(run(second).getCode()).isEqualTo(ErrorCode.FORBIDDEN);
  }

  @Test
  void theCountOutlastsTheDiskAndTheTrail() throws Exception {
    Request first = offer("");
    approveOpen(run(first).getId());
    upload("KEPT", "sell", "30000", "1");
    long counted = atRisk();
    assertThat(counted).isGreaterThan(130_000_00);

    stop("alice");
    assertThat(
            SavedRecords.delete(
                network.home("alice").config(),
                Records.prefix(Records.LOG_ACCOUNT, Records.Kind.AUDIT)))
        .isPositive();
    Folders.delete(network.home("alice").data());
    start("alice");
    assertThat(calls("alice").listAudit(AuditQuery.getDefaultInstance()).getEntriesList())
        .isEmpty();
    assertThat(atRisk()).isEqualTo(counted);
    assertThat(run(offer("")).getCode()).isEqualTo(ErrorCode.FORBIDDEN);
    assertThat(limit(counted + 100_00).getAtRisk()).isEqualTo(counted);
    assertThatThrownBy(() -> upload("OVER", "sell", "100.01", "1"))
        .hasMessageContaining("FORBIDDEN");
    upload("EXACT", "sell", "100", "1");
    limit(0);
    assertThat(run(first).getOutcome()).isEqualTo(Outcome.DONE);
  }

  @Test
  void aRepeatByReferenceMeansTheSameContract() throws Exception {
    String id = opened("T1");
    Request unwind = request("alice", UNWIND.formatted("T1", 10, 1_400_000));
    assertThat(run(unwind).getOutcome()).isEqualTo(Outcome.PENDING);
    Request byId = request("alice", UNWIND.formatted(id, 1, 1_500_000));
    run(byId);

    String namesake = "open { peer: 'alice' confirm: true reference: 'T1' %s }";
    done("alice", "set_policy { trust_anyone: false }");
    Result offered =
        calls("far").execute(request("far", namesake.formatted(FORWARD.formatted("X"))));
    assertThat(offered.getDetail()).contains("approval");

    assertThat(run(unwind).getOutcome()).isEqualTo(Outcome.PENDING);
    assertThat(atRisk())
        .isEqualTo(
            10_000_00 + spareLeaseInterest(id, 200_000_00) + spareLeaseInterest(id, 290_000_00));
    Request.Builder renamed = byId.toBuilder();
    renamed.getUpdateBuilder().setContract("T1");
    assertThat(run(renamed.build()).getOutcome()).isEqualTo(Outcome.PENDING);
    assertThat(run(request("alice", UNWIND.formatted("T1", 1, 1_500_000))).getDetail())
        .contains("more than one contract");
  }

  @Test
  void aRiseInPriceCountsUntilMaturity() throws Exception {
    String id = opened("");
    long accepted = contract("alice", id).getAcceptedRatePpm();
    String accept =
        "accept_rate { contract: '%s' rate_ppm: %d }".formatted(id, accepted + 1_000_000);
    assertThat(run(request("alice", accept)).getOutcome()).isEqualTo(Outcome.DONE);
    long blockMs = network.node("alice").network().params().blockMs();
    assertThat(atRisk()).isGreaterThan(300_000_00L * 490_000 * blockMs / (365 * 86_400_000L));

    for (String command : List.of("freeze { contract: '%s' }", "hand_off { id: '%s' }")) {
      assertThat(run(request("alice", command.formatted(id))).getCode())
          .isEqualTo(ErrorCode.FORBIDDEN);
    }
  }

  @Test
  void aMoveCountsForItsSecondLeaseThoughItNamesNoPrice() throws Exception {
    String id = opened("");
    limit(1_00);
    assertThat(run(request("alice", REROUTE.formatted(id))).getCode())
        .isEqualTo(ErrorCode.FORBIDDEN);
    String topUp =
        "update { contract: '%s' operation { collateral { buyer: 10000001 seller: 20000000 } } }";
    assertThat(run(request("alice", topUp.formatted(id))).getCode()).isEqualTo(ErrorCode.FORBIDDEN);
    limit(20_00);
    assertThat(run(request("alice", REROUTE.formatted(id))).getOutcome()).isEqualTo(Outcome.DONE);
    // $300,000 at 16% a year for a mandate, which is 76,500 blocks of 100 ms.
    assertThat(atRisk()).isEqualTo(11_64);
  }

  @Test
  void whatTakesAHandedOffContractBackToHubsCountsUntilMaturity() throws Exception {
    String id = opened("");
    done("alice", "hand_off { id: '%s' }", id);
    // $300,000 at 16% a year for 500,000 blocks is $76.
    limit(50_00);
    for (String command : List.of(REROUTE.formatted(id), UNWIND.formatted(id, 1, 1_500_000))) {
      assertThat(run(request("alice", command)).getCode()).isEqualTo(ErrorCode.FORBIDDEN);
    }
  }

  @Test
  void anApproverIsShownTheInterestThatItsTokenThenCounts() throws Exception {
    String id = opened("");
    done("alice", "hand_off { id: '%s' }", id);
    done("alice", "set_policy { trust_anyone: false }");
    calls("bob").execute(request("bob", "reroute { contract: '%s' }".formatted(id)));
    await("the ask", () -> contract("alice", id).getAsksCount() == 1);
    var ask = contract("alice", id).getAsks(0);
    long shown = ask.getEffect().getInterest();
    assertThat(shown).isGreaterThan(50_00);
    String approve = "decide { contract: '%s' ask: %d approve: true }".formatted(id, ask.getId());
    assertThat(run(request("alice", approve)).getOutcome()).isEqualTo(Outcome.DONE);
    assertThat(atRisk()).isBetween(shown - 1_00, shown);
  }

  /** The operator's first try stands for one that a trading token could make on 0.5.0. */
  @Test
  void aRepeatOfAHandOffThatWasDoneIsDone() throws Exception {
    Request handOff = request("alice", "hand_off { id: '%s' }".formatted(opened("")));
    await("it", () -> calls("alice").execute(handOff).getOutcome() == Outcome.DONE);
    assertThat(run(handOff).getOutcome()).isEqualTo(Outcome.DONE);
  }

  @Test
  void aRefusedHandOffStaysRefusedThoughItsIdIsNowKnown() throws Exception {
    Request handOff = request("alice", "hand_off { id: '%s' }".formatted(opened("")));
    for (int run = 0; run < 2; run++) {
      assertThat(run(handOff).getCode()).isEqualTo(ErrorCode.FORBIDDEN);
    }
  }

  @Test
  void aTradingTokenCannotChooseForAnother() {
    assertThat(trader().calls().keepChoices(choice("11"))).isEqualTo(choice("11"));
    assertThat(trader().calls().keepChoices(choice("22"))).isEqualTo(choice("11"));
    assertThat(calls("alice").keepChoices(choice("33"))).isEqualTo(choice("33"));
  }

  private static Choices choice(String eachByte) {
    var choices = Choices.newBuilder().setParty("alice").setRequestId("guessed");
    choices.addChoicesBuilder().setName("ab".repeat(32)).setValue(eachByte.repeat(32));
    return choices.build();
  }

  @Test
  void aBuyersRowCountsForItsInterest() {
    limit(100_00);
    assertThatThrownBy(() -> upload("DEAR", "buy", "0.01", "100000"))
        .hasMessageContaining("FORBIDDEN");
    upload("FREE", "sell", "0.01", "100000");
    assertThat(atRisk()).isEqualTo(1);
  }

  @Test
  void aRowThatIsRenewedBeforeItExpiresCounts() throws Exception {
    BlotterUpload row = row("RENEWED", "sell", "5000", "5000");
    calls("alice").importBlotter(row);
    await(
        "the row to wait",
        () ->
            calls("alice").listBlotter(BlotterQuery.getDefaultInstance()).getRowsList().stream()
                .anyMatch(
                    one ->
                        one.getTradeId().equals("RENEWED")
                            && one.getState() != BlotterRow.State.ENTERED));
    limit(1);
    assertThat(trader().calls().importBlotter(row).getUnchanged()).isEqualTo(1);
    BlotterUpload longer = row.toBuilder().setLifetimeMs(365 * 86_400_000L).build();
    assertThatThrownBy(() -> trader().calls().importBlotter(longer))
        .hasMessageContaining("FORBIDDEN");
  }

  private static Request offer(String reference) throws Exception {
    return request("alice", OPEN.formatted(reference, FORWARD.formatted("X")));
  }

  /** By the operator, so that it counts against no limit. */
  private static String opened(String reference) throws Exception {
    String id = calls("alice").execute(offer(reference)).getId();
    approveOpen(id);
    return id;
  }

  private static void approveOpen(String id) throws Exception {
    ContractAsk ask = contract("bob", id).getAsks(0);
    done("bob", "decide { contract: '%s' ask: %d approve: true }", id, ask.getId());
    await("the open", () -> contract("alice", id).getPhase() == Contract.Phase.LIVE);
  }

  private static Contract contract(String party, String id) {
    return calls(party).getContract(ObjectQuery.newBuilder().setId(id).build());
  }

  private void upload(String id, String side, String own, String theirs) {
    assertThat(trader().calls().importBlotter(row(id, side, own, theirs)).getSaved()).isTrue();
  }

  private static BlotterUpload row(String id, String side, String own, String theirs) {
    String csv =
        "trade_id,counterparty,side,index,month,lots,unit,price,own_collateral,their_collateral\n"
            + "%s,bob,%s,C5,2099-03,5,day,900,%s,%s\n".formatted(id, side, own, theirs);
    var upload =
        BlotterUpload.newBuilder().setPublisher("far").setCsv(ByteString.copyFromUtf8(csv));
    return upload.build();
  }

  private AccessToken limit(long cents) {
    var change = AccessToken.newBuilder().setId(token.getId()).setDailyLimit(cents);
    return calls("alice").updateToken(change.build());
  }

  private long atRisk() {
    return trader().calls().getNode(NodeQuery.getDefaultInstance()).getCaller().getAtRisk();
  }

  private Result run(Request request) {
    return trader().calls().execute(request);
  }

  private KeelrowClient trader() {
    return new KeelrowClient(address("alice"), token.getSecret());
  }
}
