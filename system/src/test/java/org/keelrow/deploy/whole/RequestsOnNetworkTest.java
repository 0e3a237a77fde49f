package org.keelrow.deploy.whole;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.deploy.whole.OneJvmNetwork.await;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ContractQuery;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.ObjectQuery;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;

/** How a request ends, and what its repeat hears. */
class RequestsOnNetworkTest extends ApiOnNetworkTestBase {
  @Test
  void aNewMarkThatNamesNoPartyIsNotTakenForAnotherPartysForgottenOne() throws Exception {
    String open = "open { peer: 'far' confirm: true %s }";
    String id = done("alice", open, FORWARD.formatted("UNNAMED")).getId();
    String mark = "update { contract: '%s' operation { mark: 1500000 } }".formatted(id);
    for (int i = 0; i < 12; i++) {
      done("far", mark);
    }
    Request.Builder unnamed = request("", mark).toBuilder();
    assertThat(calls("far").execute(unnamed.setAgeMs(0).build()).getOutcome())
        .isEqualTo(Result.Outcome.FAILED);
    assertThat(calls("far").execute(unnamed.setAgeMs(3_600_000).build()).getOutcome())
        .isEqualTo(Result.Outcome.PENDING);
  }

  @Test
  void anOpenWaitsForApprovalUnderItsId() throws Exception {
    done("bob", "set_policy { trust_anyone: false }");
    Request open = request("alice", "open { peer: 'bob' " + FORWARD.formatted("ASK") + "}");
    Result pending = calls("alice").execute(open.toBuilder().setWaitMs(1).build());
    assertThat(pending.getOutcome()).isEqualTo(Result.Outcome.PENDING);

    ContractQuery waiting = ContractQuery.newBuilder().setNeedsDecision(true).build();
    await("the invitation", () -> calls("bob").listContracts(waiting).getContractsCount() == 1);
    Contract invited = calls("bob").listContracts(waiting).getContracts(0);
    assertThat(invited.getId()).isEqualTo(pending.getId());
    assertThat(invited.getTerms().getForward().getDatesCount()).isEqualTo(23);
    Request approve =
        request(
            "bob",
            "decide { contract: '%s' ask: %d approve: true }"
                .formatted(invited.getId(), invited.getAsks(0).getId()));
    Result approved = calls("bob").execute(approve);
    assertThat(approved.getOutcome()).isEqualTo(Result.Outcome.DONE);
    done("bob", "set_policy { trust_anyone: true }");
    assertThat(client("alice").execute(open, Duration.ofMinutes(1)).getState().getVersion())
        .isEqualTo(1);

    // Enough to push the open out of the contract's recent steps.
    for (int i = 0; i < 8; i++) {
      done("bob", "update { contract: '%s' operation { mark: 1500000 } }", invited.getId());
    }
    assertThat(calls("bob").execute(approve)).isEqualTo(approved);

    Request reused = open.toBuilder().setOpen(open.getOpen().toBuilder().setReference("x")).build();
    assertThat(calls("alice").execute(reused).getCode()).isEqualTo(ErrorCode.REQUEST_REUSED);
  }

  @Test
  void aBlottersNoticeIsListedOnlyByNameOrAmongTheFailed() throws Exception {
    done("bob", "set_policy { trust_anyone: false }");
    String notice = offer("notice at 7 of the sale T-1");
    String trade = offer("T-1");
    await(
        "both offers",
        () -> listed("bob").contains(trade) && notices("bob", Contract.Phase.INVITED) == 1);
    assertThat(listed("alice")).contains(trade).doesNotContain(notice);
    assertThat(listed("alice", Contract.Phase.OPENING)).contains(trade).doesNotContain(notice);
    assertThat(listed("bob", Contract.Phase.INVITED)).contains(trade).doesNotContain(notice);

    for (String id : List.of(notice, trade)) {
      Contract offered = calls("bob").getContract(ObjectQuery.newBuilder().setId(id).build());
      done("bob", "decide { contract: '%s' ask: %d }", id, offered.getAsks(0).getId());
    }
    done("bob", "set_policy { trust_anyone: true }");
    await(
        "both to fail",
        () -> listed("alice", Contract.Phase.FAILED).containsAll(List.of(notice, trade)));
    assertThat(listed("alice")).contains(trade).doesNotContain(notice);
  }

  private static int notices(String desk, Contract.Phase phase) {
    var query = ContractQuery.newBuilder().setParty(desk).setSearch("notice").addPhases(phase);
    return calls(desk).listContracts(query.build()).getContractsCount();
  }

  @Test
  void aMarkWithNoAgeIsAppliedOnce() throws Exception {
    String id = open("AGE");
    Request mark =
        request("alice", "update { contract: '" + id + "' operation { mark: 1400000 } }");
    long number = calls("alice").execute(mark).getNumber();
    for (int i = 0; i < 9; i++) {
      done("alice", "update { contract: '%s' operation { mark: 1500000 } }", id);
    }
    Result again = calls("alice").execute(mark);
    assertThat(again.getOutcome()).isEqualTo(Result.Outcome.DONE);
    assertThat(again.getNumber()).isEqualTo(number);
  }

  @Test
  void aFailureIsFinalForItsRequestId() throws Exception {
    String id =
        done(
                "alice",
                "open { peer: 'bob' terms { balance { stakes { first: 100 second: 100 } maturity: 500000 } } }")
            .getId();
    Request tooMuch = request("alice", "update { contract: '" + id + "' operation { pay: 150 } }");
    assertThat(calls("alice").execute(tooMuch).getCode()).isEqualTo(ErrorCode.INSUFFICIENT_FUNDS);
    done("bob", "update { contract: '%s' operation { pay: 100 } }", id);
    assertThat(calls("alice").execute(tooMuch).getCode()).isEqualTo(ErrorCode.INSUFFICIENT_FUNDS);
    done("alice", "update { contract: '%s' operation { pay: 150 } }", id);
  }

  @Test
  void anOpenThatAFullHubDeclinesEnds() throws Exception {
    int cap = summary("near").getPolicy().getUnarmedCap();
    done("near", "set_policy { unarmed_cap: 0 }");
    Request open =
        request(
            "alice",
            "open { peer: 'bob' route { via: ['near', 'far'] } " + FORWARD.formatted("FULL") + "}");
    Result result = client("alice").execute(open, Duration.ofMinutes(1));
    done("near", "set_policy { unarmed_cap: %d }", cap);
    assertThat(result.getOutcome()).isEqualTo(Result.Outcome.FAILED);
    assertThat(result.getCode()).isEqualTo(ErrorCode.NO_CAPACITY);
  }

  private static String offer(String reference) throws Exception {
    String open = "wait_ms: 1 open { peer: 'bob' reference: '%s' %s }";
    Request request = request("alice", open.formatted(reference, FORWARD.formatted("NOTE")));
    return calls("alice").execute(request).getId();
  }

  private static List<String> listed(String party, Contract.Phase... phases) {
    ContractQuery query = ContractQuery.newBuilder().addAllPhases(List.of(phases)).build();
    return calls(party).listContracts(query).getContractsList().stream()
        .map(Contract::getId)
        .toList();
  }
}
