package org.keelrow.deploy.whole;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.nio.file.Files;
import java.time.Duration;
import java.time.LocalDate;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.v1.AccessToken;
import org.keelrow.api.v1.AuditQuery;
import org.keelrow.api.v1.BlotterQuery;
import org.keelrow.api.v1.BlotterUpload;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.CurveQuery;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.ObjectQuery;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.api.v1.Result.Outcome;
import org.keelrow.api.v1.TokenId;
import org.keelrow.api.v1.WaitingProposal;
import org.keelrow.rules.BalancePayment;

/** Alice's policy names Ann and Ben, and lets nothing pass alone unless a test says so. */
class SecondApprovalOnNetworkTest extends ApiOnNetworkTestBase {
  private static final String PAY = "transfer { to: 'bob' amount: %d }";
  private static final String OFF = "set_policy { second_approval {} }";

  private AccessToken ann;
  private AccessToken ben;
  private AccessToken clerk;

  @BeforeEach
  void issue() {
    ann = admin("Ann");
    ben = admin("Ben");
    clerk = admin("clerk");
  }

  @AfterEach
  void endTheGuard() throws Exception {
    if (summary("alice").getPolicy().hasSecondApproval()) {
      for (WaitingProposal left : proposals()) {
        assertThat(decide(ann, left, false).getOutcome()).isEqualTo(Outcome.DONE);
      }
      approveAndFinish(request("alice", OFF));
    }
  }

  @Test
  void paymentsBeyondTheAmountWaitForAnotherNamedTokenAlsoAfterTheDiskIsLost() throws Exception {
    guard(100_00);
    long before = summary("alice").getLedger().getFree();
    assertThat(finish(clerk, request("alice", PAY.formatted(60_00))).getOutcome())
        .isEqualTo(Outcome.DONE);
    Request second = request("alice", PAY.formatted(50_00));
    WaitingProposal shown = held(ann, second);
    assertThat(shown.getText()).contains("to: \"bob\"", "amount: 5000");
    assertThat(shown.getAtRisk()).isEqualTo(50_00);
    assertThat(shown.getLabel()).isEqualTo("Ann");

    restart("alice", true);
    assertThat(held(ann, second)).isEqualTo(shown);
    assertThat(held(ben, second)).as("under another token").isEqualTo(shown);
    Request.Builder other = second.toBuilder();
    other.getTransferBuilder().setAmount(50_01);
    assertThat(finish(ann, other.build()).getCode()).isEqualTo(ErrorCode.REQUEST_REUSED);
    assertThat(decide(ann, shown, true).getDetail()).contains("that asked cannot approve");
    assertThat(decide(clerk, shown, true).getCode()).isEqualTo(ErrorCode.FORBIDDEN);
    assertThat(calls("alice").execute(decision(shown, true)).getCode())
        .isEqualTo(ErrorCode.FORBIDDEN);
    assertThat(summary("alice").getLedger().getFree()).isEqualTo(before - 60_01);

    assertThat(decide(ben, shown, true).getOutcome()).isEqualTo(Outcome.DONE);
    OneJvmNetwork.await(
        "the payment, with no repeat",
        () -> summary("alice").getLedger().getFree() == before - 110_02);
    assertThat(finish(ann, second).getOutcome()).isEqualTo(Outcome.DONE);
    assertThat(decide(ben, shown, true).getCode()).isEqualTo(ErrorCode.NOT_FOUND);
    var ofBen = AuditQuery.newBuilder().setToken(ben.getId()).build();
    assertThat(calls("alice").listAudit(ofBen).getEntriesList())
        .filteredOn(entry -> entry.getAction().equals("approved"))
        .singleElement()
        .satisfies(entry -> assertThat(entry.getDetail()).contains(ann.getId(), "Ann", "5000"));

    Request third = request("alice", PAY.formatted(50_00));
    assertThat(decide(ben, held(clerk, third), false).getOutcome()).isEqualTo(Outcome.DONE);
    assertThat(finish(clerk, third).getCode()).isEqualTo(ErrorCode.REJECTED);
    assertThat(summary("alice").getLedger().getFree()).isEqualTo(before - 110_02);
  }

  @Test
  void anApprovalAndItsRepeatHaveOneOutcomeAndCodeThoughThePaymentFails() throws Exception {
    guard(0);
    Request tooMuch = request("alice", PAY.formatted(2 * summary("alice").getLedger().getFree()));
    Request approval = decision(held(clerk, tooMuch), true);
    for (Result each : List.of(finish(ben, approval), finish(ben, approval))) {
      assertThat(each.getOutcome()).isEqualTo(Outcome.DONE);
      assertThat(each.getCode()).isEqualTo(ErrorCode.NO_ERROR);
    }
    assertThat(finish(clerk, tooMuch).getOutcome()).isEqualTo(Outcome.FAILED);
  }

  @Test
  void theOtherEndHearsOfNoDealBeforeItsApproval() throws Exception {
    guard(0);
    String forward = "open { peer: '%s' confirm: true reference: '%s' %s }";
    Request open = request("alice", forward.formatted("bob", "G1", FORWARD.formatted("X")));
    WaitingProposal shown = held(clerk, open);
    assertThat(shown.getAtRisk()).isGreaterThanOrEqualTo(100_000_00);
    assertThatThrownBy(() -> contract("bob", "G1")).hasMessageContaining("NOT_FOUND");
    approveAndFinish(open);
    approveAndFinish(request("alice", "settle { contract: 'G1' gain: -500 }"), "index: \"X\"");

    approveAndFinish(request("alice", "set_policy { trust_anyone: false }"));
    calls("bob").execute(request("bob", forward.formatted("alice", "G2", FORWARD.formatted("Y"))));
    long ask = contract("alice", "G2").getAsks(0).getId();
    approveAndFinish(
        request("alice", "decide { contract: 'G2' approve: true ask: %d }".formatted(ask)),
        "index: \"Y\"",
        "asks {");
  }

  @Test
  void aRunningBalancePaysNothingAloneInAnyForm() throws Exception {
    String id =
        done(
                "alice",
                "open { peer: 'bob' terms { balance { stakes { first: 90000 second: 90000 } maturity: 500000 } } }")
            .getId();
    guard(0);
    Request pay =
        request("alice", "update { contract: '%s' operation { pay: 700 } }".formatted(id));
    assertThat(held(clerk, pay).getAtRisk()).isEqualTo(700);
    Request.Builder raw = pay.toBuilder().setRequestId("raw");
    raw.getUpdateBuilder()
        .getOperationBuilder()
        .setRaw(ByteString.copyFrom(new BalancePayment(900).toBlob().bytes()));
    assertThat(held(clerk, raw.build()).getAtRisk()).isEqualTo(900);
    assertThat(contract("bob", id).getState().getBalance()).isZero();
    approveAndFinish(pay);
    assertThat(contract("alice", id).getState().getBalance()).isEqualTo(-700);
  }

  @Test
  void aPortfolioAndItsLimitWaitWhateverTheAmount() throws Exception {
    LocalDate today = LocalDate.now(ZoneOffset.UTC);
    YearMonth month = YearMonth.from(today).plusMonths(2);
    long posted =
        done(
                "far",
                "post_curve { date: '%s' confirm: true prices { index: 'P' month: '%s' price: 1500000 unit: DAY } }",
                today,
                month)
            .getNumber();
    var ofFar = CurveQuery.newBuilder().setPublisher("far").build();
    OneJvmNetwork.await("a sixth of its day", () -> summary("alice").getHeight() > posted + 30);
    guard(1_000_000_00);
    String open =
        """
        open { peer: 'bob' reference: 'N1' confirm: true limit: 5000000 terms { portfolio {
          publisher: 'far' indexes { name: 'P' unit: DAY } first_month: '%s' months: 1
          first_cut_off: 500000 day_blocks: 120 least_stake: 100000 curve_height: %d } } }
        """
            .formatted(month, calls("alice").getCurves(ofFar).getCurves(0).getHeight());
    WaitingProposal shown = held(clerk, request("alice", open));
    assertThat(shown.getText()).contains("limit: 5000000");
    assertThat(shown.hasAtRisk()).isFalse();
    assertThat(decide(ben, shown, true).getOutcome()).isEqualTo(Outcome.DONE);
    approveAndFinish(request("alice", "set_limit { contract: 'N1' limit: 6000000 }"), "6000000");

    long ask = contract("bob", "N1").getAsks(0).getId();
    done("bob", "decide { contract: 'N1' ask: %d approve: true limit: 5000000 }", ask);
    OneJvmNetwork.await("the open", () -> contract("alice", "N1").getState().getVersion() == 1);

    // Its stakes can grow with no person, so a dearer path has no measure.
    approveAndFinish(request("alice", "accept_rate { contract: 'N1' rate_ppm: 160001 }"), "160001");

    // A portfolio reads the bytes of this mark as an order to go on at the latest curve.
    Request mark = request("alice", "update { contract: 'N1' operation { mark: 0 } }");
    assertThat(as(clerk).calls().execute(mark).getCode()).isEqualTo(ErrorCode.INVALID);
    assertThat(contract("alice", "N1").getAsksList()).isEmpty();

    Request early = request("alice", "decide { contract: 'N1' ask: 7 approve: true limit: 1 }");
    assertThat(as(clerk).calls().execute(early).getCode()).isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(proposals()).isEmpty();
  }

  @Test
  void theOperatorAloneChangesNoPolicyListingTokenOrBlotter() throws Exception {
    guard(0);
    for (String change : List.of(OFF, "publish { offer { rate_ppm: 1 } }")) {
      assertThat(calls("alice").execute(request("alice", change)).getDetail()).contains("second");
    }
    var renewal = AccessToken.newBuilder().setId(clerk.getId()).setLifetimeMs(0).build();
    String rows =
        """
        trade_id,counterparty,side,index,month,lots,unit,price,own_collateral,their_collateral
        R1,bob,sell,X,2027-03,1,day,15000,1000,1000
        """;
    var upload =
        BlotterUpload.newBuilder().setPublisher("far").setCsv(ByteString.copyFromUtf8(rows));
    for (Runnable call :
        List.<Runnable>of(
            () -> admin("mallory"),
            () -> calls("alice").updateToken(renewal),
            () -> calls("alice").importBlotter(upload.build()))) {
      assertThatThrownBy(call::run).hasMessageContaining("NEEDS_APPROVAL");
      assertThat(calls("alice").listBlotter(BlotterQuery.getDefaultInstance()).getRowsList())
          .noneMatch(row -> row.getTradeId().equals("R1"));
      WaitingProposal asked =
          proposals().stream().filter(one -> one.getRequestId().isEmpty()).findAny().orElseThrow();
      assertThat(decide(ann, asked, true).getOutcome()).isEqualTo(Outcome.DONE);
      call.run();
    }
    assertThatThrownBy(() -> admin("mallory")).hasMessageContaining("NEEDS_APPROVAL");
  }

  @Test
  void aBulkUpdateWaitsLikeAnyOther() throws Exception {
    String id = open("B");
    guard(0);
    String unwind =
        "bulk: true update { contract: '%s' operation { unwind { lots: 1 price: 1 } } }";
    approveAndFinish(request("alice", unwind.formatted(id)), "lots: 1");
  }

  @Test
  void aSettlementThatComesToCostMoreThanWasShownWaitsAgain() throws Exception {
    String terms = FORWARD.formatted("RISING").replace("far", "near");
    String id = done("alice", "open { peer: 'bob' confirm: true %s }", terms).getId();
    guard(0);
    Request settle = request("alice", "settle { contract: '%s' gain: -500 }".formatted(id));
    WaitingProposal shown = held(clerk, settle);
    assertThat(shown.getAtRisk()).isEqualTo(500);
    String post =
        "post_fixings { confirm: true values { index: 'RISING' date: '%s' value: 1510000 unit: DAY } }";
    long posted = done("near", post, LocalDate.now(ZoneOffset.UTC)).getNumber();
    OneJvmNetwork.await("the value", () -> summary("alice").getHeight() > posted);

    assertThat(decide(ben, shown, true).getOutcome()).isEqualTo(Outcome.DONE);
    WaitingProposal dearer = held(clerk, settle);
    assertThat(dearer.getAtRisk()).isEqualTo(500 + 30 * 100_00);
    assertThat(dearer.getApprovedBy()).isEmpty();
    assertThat(decide(ben, shown, true).getCode()).isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(contract("bob", id).getAsksList()).isEmpty();
    assertThat(contract("bob", id).getState().getSettled()).isFalse();
    approveAndFinish(settle);
  }

  @Test
  void anImportsApprovalCoversNoOtherLifetimeOrStatus() throws Exception {
    guard(0);
    assertThatThrownBy(() -> enter("", "cancelled", 60_000)).hasMessageContaining("NEEDS_APPROVAL");
    WaitingProposal shown = proposals().getFirst();
    assertThat(shown.getText())
        .contains("60000", "enter a sale: trade_id: \"A\"", "cancel a sale: trade_id: \"B\"");
    assertThat(decide(ben, shown, true).getOutcome()).isEqualTo(Outcome.DONE);

    assertThatThrownBy(() -> enter("cancelled", "", 60_000)).hasMessageContaining("NEEDS_APPROVAL");
    assertThatThrownBy(() -> enter("", "cancelled", 60_001)).hasMessageContaining("NEEDS_APPROVAL");
    enter("", "cancelled", 60_000);
  }

  private void enter(String statusOfA, String statusOfB, long lifetimeMs) {
    String rows =
        """
        trade_id,counterparty,side,index,month,lots,unit,price,own_collateral,their_collateral,status
        A,bob,sell,X,2027-03,1,day,15000,1000,1000,%s
        B,bob,sell,X,2027-03,1,day,9000,1000,1000,%s
        """
            .formatted(statusOfA, statusOfB);
    var upload = BlotterUpload.newBuilder().setPublisher("far").setLifetimeMs(lifetimeMs);
    upload.addConfirmTrades("A").addConfirmTrades("B");
    as(clerk).calls().importBlotter(upload.setCsv(ByteString.copyFromUtf8(rows)).build());
  }

  @Test
  void anApprovalIsDoneAndRecordedOnceAndOutlastsARestartWhileThePayeeIsOff() throws Exception {
    String terms = "terms { balance { stakes { first: 90000 second: 1 } maturity: 500000 } }";
    String id = done("alice", "open { peer: 'bob' %s }", terms).getId();
    guard(0);
    Request pay =
        request("alice", "update { contract: '%s' operation { pay: 700 } }".formatted(id));
    WaitingProposal shown = held(clerk, pay);
    stop("bob");
    Request approval = decision(shown, true).toBuilder().setWaitMs(2000).build();
    try {
      for (KeelrowClient by : List.of(as(ben), as(clerk), client("alice"))) {
        Result result = by.calls().execute(approval);
        for (int n = 0; n < 10 && result.getOutcome() == Outcome.PENDING; n++) {
          result = by.calls().execute(approval);
        }
        assertThat(result.getOutcome()).isEqualTo(Outcome.DONE);
      }
      assertThat(
              calls("alice")
                  .listAudit(AuditQuery.newBuilder().setPageSize(1000).build())
                  .getEntriesList())
          .filteredOn(entry -> entry.getDetail().contains("proposal " + shown.getId() + " of"))
          .singleElement()
          .satisfies(entry -> assertThat(entry.getToken()).isEqualTo(ben.getId()));
      restart("alice", false);
    } finally {
      start("bob");
    }
    OneJvmNetwork.await(
        "the payment, with no repeat", () -> contract("alice", id).getState().getBalance() == -700);
    assertThat(proposals()).isEmpty();
  }

  @Test
  void aRepeatOfARevokedApproversRequestIsNoApprovalInTheTrail() throws Exception {
    AccessToken cy = admin("cy");
    done(
        "alice",
        "set_policy { second_approval { above: 0 approvers: ['%s', '%s', '%s'] } }",
        ann.getId(),
        ben.getId(),
        cy.getId());
    assertThatThrownBy(() -> admin("wanted")).hasMessageContaining("NEEDS_APPROVAL");
    WaitingProposal shown = proposals().getFirst();
    Request approval = decision(shown, true);
    assertThat(finish(cy, approval).getOutcome()).isEqualTo(Outcome.DONE);
    revoke(cy);

    finish(clerk, approval);

    assertThat(
            calls("alice")
                .listAudit(AuditQuery.newBuilder().setPageSize(1000).build())
                .getEntriesList())
        .filteredOn(entry -> entry.getDetail().contains("proposal " + shown.getId() + " of"))
        .map(entry -> entry.getToken())
        .containsExactly(cy.getId());
  }

  @Test
  void aRevokedTokensRequestIsNotStartedAndTheNodesFilesEndALockOut() throws Exception {
    guard(0);
    WaitingProposal stolen = held(clerk, request("alice", PAY.formatted(1_00)));
    revoke(clerk);
    assertThat(decide(ben, stolen, true).getDetail()).contains("revoked");
    assertThat(proposals().getFirst().getApprovedBy()).as("after a failed approval").isEmpty();

    revoke(ann);
    revoke(ben);
    Request off = request("alice", OFF);
    calls("alice").execute(off);
    WaitingProposal shown = proposalFor(off);
    assertThat(calls("alice").execute(decision(shown, true)).getCode())
        .isEqualTo(ErrorCode.FORBIDDEN);
    Files.createFile(network.home("alice").folder().resolve("approve-" + shown.getId()));
    assertThat(calls("alice").execute(decision(shown, true)).getOutcome()).isEqualTo(Outcome.DONE);
    assertThat(summary("alice").getPolicy().hasSecondApproval()).isFalse();
    assertThat(proposals()).isEmpty();
  }

  private void guard(long above) throws Exception {
    done(
        "alice",
        "set_policy { second_approval { above: %d approvers: '%s' approvers: '%s' } }",
        above,
        ann.getId(),
        ben.getId());
  }

  private void approveAndFinish(Request request, String... shows) throws Exception {
    WaitingProposal shown = held(clerk, request);
    List.of(shows).forEach(text -> assertThat(shown.getText()).contains(text));
    assertThat(decide(ben, shown, true).getOutcome()).isEqualTo(Outcome.DONE);
    Result result = finish(clerk, request);
    assertThat(result.getOutcome()).as("%s", result).isEqualTo(Outcome.DONE);
  }

  private static WaitingProposal held(AccessToken by, Request request) {
    Result result = as(by).calls().execute(request);
    assertThat(result.getOutcome()).as("%s", result).isEqualTo(Outcome.PENDING);
    WaitingProposal shown = proposalFor(request);
    assertThat(result.getDetail()).contains(shown.getId());
    return shown;
  }

  private static WaitingProposal proposalFor(Request request) {
    return proposals().stream()
        .filter(one -> one.getRequestId().equals(request.getRequestId()))
        .findAny()
        .orElseThrow();
  }

  private static List<WaitingProposal> proposals() {
    return calls("alice").listProposals(party("alice")).getProposalsList();
  }

  private static Result decide(AccessToken by, WaitingProposal proposal, boolean approve)
      throws Exception {
    return finish(by, decision(proposal, approve));
  }

  private static Request decision(WaitingProposal proposal, boolean approve) throws Exception {
    return request(
        "alice", "countersign { proposal: '%s' approve: %b }".formatted(proposal.getId(), approve));
  }

  private static Result finish(AccessToken by, Request request) {
    return as(by).execute(request, Duration.ofMinutes(1));
  }

  private static Contract contract(String party, String name) {
    return calls(party).getContract(ObjectQuery.newBuilder().setId(name).build());
  }

  private static AccessToken admin(String label) {
    var wanted = AccessToken.newBuilder().setRole(AccessToken.Role.ADMIN).setLabel(label);
    return calls("alice").createToken(wanted.build());
  }

  private static void revoke(AccessToken token) {
    calls("alice").revokeToken(TokenId.newBuilder().setId(token.getId()).build());
  }

  private static KeelrowClient as(AccessToken token) {
    return new KeelrowClient(address("alice"), token.getSecret());
  }
}
