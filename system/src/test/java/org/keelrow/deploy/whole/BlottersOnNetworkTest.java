package org.keelrow.deploy.whole;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.deploy.whole.OneJvmNetwork.await;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.v1.AccessToken;
import org.keelrow.api.v1.BlotterQuery;
import org.keelrow.api.v1.BlotterReceipt;
import org.keelrow.api.v1.BlotterRow;
import org.keelrow.api.v1.BlotterRow.State;
import org.keelrow.api.v1.BlotterRowId;
import org.keelrow.api.v1.BlotterUpload;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.Contract.Phase;
import org.keelrow.api.v1.ContractQuery;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result.Outcome;
import org.keelrow.api.v1.Terms;
import org.keelrow.api.v1.TokenId;

/** A row opens only as its owner last left it, whichever node is away. */
class BlottersOnNetworkTest extends ApiOnNetworkTestBase {
  private static final String HEADER =
      "trade_id,counterparty,side,index,month,lots,unit,price,own_collateral,their_collateral\n";

  @BeforeEach
  void trustNobody() throws Exception {
    done("alice", "set_policy { trust_anyone: false }");
    done("bob", "set_policy { trust_anyone: false }");
  }

  @Test
  void aRowThatExpiresWhileItsNodeIsOffDoesNotOpen() throws Exception {
    enter("alice", "LATE", "buy", 2000, 0);
    await("the offer", () -> contracts("bob", "LATE", Phase.INVITED).size() == 1);
    enter("alice", "LATE", "buy", 2000, 2000);
    long expiry = height("alice") + 20;
    await(
        "the shorter offer",
        () ->
            (contracts("bob", "LATE", Phase.INVITED).size() == 1
                    && contracts("bob", "LATE", Phase.FAILED).size() == 1)
                || height("alice") > expiry);
    assertThat(contracts("alice", "LATE", Phase.OPENING))
        .flatMap(Contract::getAsksList)
        .map(ask -> ask.getExpiry())
        .allMatch(height -> height <= expiry);
    stop("alice");
    await("the expiry", () -> height("bob") > expiry);
    enter("bob", "LATE", "sell", 2000, 0);
    await("the seller's answer", () -> row("bob", "LATE").getState() != State.ENTERED);
    start("alice");
    await(
        "the row's end",
        () -> List.of(State.EXPIRED, State.OPENED).contains(state("alice", "LATE")));
    assertThat(state("alice", "LATE")).isEqualTo(State.EXPIRED);
  }

  @Test
  void anApprovalEndsWithItsRowAndCanBeCancelledUntilItIsSigned() throws Exception {
    for (String id : List.of("BRIEF", "STOPPED")) {
      enter("alice", id, "buy", 2000, 0);
      await("the offer", () -> contracts("bob", id, Phase.INVITED).size() == 1);
    }
    stop("alice");
    try {
      enter("bob", "STOPPED", "sell", 2000, 0);
      await("the approval", () -> state("bob", "STOPPED") == State.OPENING);
      assertThat(cancel("bob", "STOPPED").getState()).isEqualTo(State.CANCELLED);
      assertThat(contracts("bob", "STOPPED", Phase.OPENING)).isEmpty();

      enter("bob", "BRIEF", "sell", 2000, 240_000);
      long expiry = height("bob") + 2400;
      await("the approval", () -> contracts("bob", "BRIEF", Phase.OPENING).size() == 1);
      assertThat(contracts("bob", "BRIEF", Phase.OPENING).getFirst().getAsks(0).getExpiry())
          .isLessThan(expiry);
    } finally {
      start("alice");
    }
    await("the row that stands", () -> state("bob", "BRIEF") == State.OPENED);
    assertThat(contracts("bob", "STOPPED", Phase.LIVE)).isEmpty();
  }

  @Test
  void anOfferIsWithdrawnBeforeItsRowsChangeIsConfirmed() throws Exception {
    enter("alice", "BACK", "buy", 2000, 0);
    await("the offer", () -> contracts("bob", "BACK", Phase.INVITED).size() == 1);
    Contract first = contracts("alice", "BACK", Phase.OPENING).getFirst();
    enter("alice", "BACK", "buy", 1900, 0);
    assertThat(contracts("alice", "BACK", Phase.FAILED))
        .map(Contract::getId)
        .contains(first.getId());
    await("the next offer", () -> contracts("alice", "BACK", Phase.OPENING).size() == 1);
    cancel("alice", "BACK");
    assertThat(contracts("alice", "BACK", Phase.OPENING)).isEmpty();
  }

  @Test
  void aRevocationIsConfirmedOnceItsRowsOffersAndApprovalsAreWithdrawn() throws Exception {
    enter("bob", "STOLEN-SALE", "buy", 2000, 0);
    await("the offer", () -> contracts("alice", "STOLEN-SALE", Phase.INVITED).size() == 1);
    stop("bob");
    var wanted = AccessToken.newBuilder().setRole(AccessToken.Role.ADMIN).build();
    AccessToken leaked = calls("alice").createToken(wanted);
    List<String> ids = List.of("STOLEN-SALE", "STOLEN-BUY");
    String lines =
        "STOLEN-SALE,bob,sell,TC,2099-03,1,day,2000,600,600\n"
            + "STOLEN-BUY,bob,buy,TC,2099-03,1,day,2000,600,600\n";
    try {
      new KeelrowClient(address("alice"), leaked.getSecret())
          .calls()
          .importBlotter(
              BlotterUpload.newBuilder()
                  .setPublisher("far")
                  .setCsv(ByteString.copyFromUtf8(HEADER + lines))
                  .build());
      for (String id : ids) {
        await("the open of " + id, () -> contracts("alice", id, Phase.OPENING).size() == 1);
      }
      calls("alice").revokeToken(TokenId.newBuilder().setId(leaked.getId()).build());
      assertThat(ids).allMatch(id -> contracts("alice", id, Phase.OPENING).isEmpty());
      restart("alice", true);
    } finally {
      start("bob");
    }
    enter("bob", "STOLEN-BUY", "sell", 2000, 0);
    for (String id : ids) {
      await("the end of " + id, () -> state("alice", id) == State.EXPIRED);
      assertThat(row("alice", id).getDetail()).contains(leaked.getId(), "revoked");
      assertThat(contracts("alice", id, Phase.LIVE)).isEmpty();
    }
    enter("alice", "STOLEN-BUY", "buy", 2000, 3_600_000);
    await("the renewed row", () -> state("alice", "STOLEN-BUY") == State.OPENED);
  }

  @Test
  void anIdIsTheSameHoweverItsAccentsAreWritten() throws Exception {
    enter("alice", "G\u00e9nova", "buy", 2000, 0);
    enter("bob", "Ge\u0301nova", "sell", 2000, 0);
    assertThat(enter("alice", "Ge\u0301nova", "buy", 2000, 0).getUnchanged()).isEqualTo(1);
    await("the open", () -> state("bob", "Ge\u0301nova") == State.OPENED);
    assertThat(contracts("bob", "Ge\u0301nova", Phase.LIVE)).hasSize(1);
  }

  @Test
  void aSellerThatCorrectsASlipIsOfferedTheTradeAgain() throws Exception {
    enter("alice", "SLIP", "sell", 2000, 0);
    await("the first notice", () -> notices("SLIP") == 1);
    enter("alice", "SLIP", "buy", 2000, 0);
    enter("bob", "SLIP", "buy", 2000, 0);
    await("the rejection", () -> !contracts("bob", "SLIP", Phase.FAILED).isEmpty());
    await(
        "the buyer to hear of it",
        () ->
            state("bob", "SLIP") == State.DIFFERS
                && contracts("bob", "SLIP", Phase.OPENING).isEmpty());
    enter("alice", "SLIP", "sell", 2000, 0);
    await("the open", () -> state("bob", "SLIP") == State.OPENED);
  }

  @Test
  void aSaleWhoseIdAnotherContractHoldsSaysSo() throws Exception {
    String open =
        "open { peer: 'far' reference: 'HELD' confirm: true " + FORWARD.formatted("TC") + "}";
    done("far", "set_policy { trust_anyone: false }");
    calls("bob").execute(request("bob", open).toBuilder().setWaitMs(1).build());
    await("the other open", () -> contracts("bob", "HELD", Phase.OPENING).size() == 1);
    enter("alice", "HELD", "buy", 2000, 0);
    enter("bob", "HELD", "sell", 2000, 0);
    await("the reason", () -> row("bob", "HELD").getDetail().contains("in use by contract"));
    assertThat(state("bob", "HELD")).isEqualTo(State.RETRYING);
  }

  @Test
  void aFileCancelsAnOfferMadeByHandAndIsRefusedOnceThatHasOpened() throws Exception {
    offerByHand("BY-HAND");
    assertThat(upload("alice", "BY-HAND").getCancelled()).isEqualTo(1);
    assertThat(contracts("alice", "BY-HAND", Phase.OPENING)).isEmpty();

    approve(offerByHand("AGREED"));
    await("the open", () -> contracts("bob", "AGREED", Phase.LIVE).size() == 1);
    assertThat(upload("bob", "AGREED").getProblemsList())
        .singleElement()
        .satisfies(problem -> assertThat(problem.getDetail()).contains("already agreed"));
  }

  @Test
  void anEndedContractUnderItsIdDoesNotKeepAnOfferFromBeingCancelled() throws Exception {
    Contract first = offerByHand("AGAIN");
    approve(first);
    await("the open", () -> contracts("alice", "AGAIN", Phase.LIVE).size() == 1);
    String settle = "settle { contract: '%s' gain: 0 }".formatted(first.getId());
    calls("alice").execute(request("alice", settle).toBuilder().setWaitMs(1).build());
    await("the ask", () -> contracts("bob", "AGAIN", Phase.LIVE).getFirst().getAsksCount() == 1);
    approve(contracts("bob", "AGAIN", Phase.LIVE).getFirst());
    await("the end", () -> contracts("alice", "AGAIN", Phase.LIVE).isEmpty());
    offerByHand("AGAIN");
    assertThat(upload("alice", "AGAIN").getCancelled()).isEqualTo(1);
    assertThat(contracts("alice", "AGAIN", Phase.OPENING)).isEmpty();
  }

  @Test
  void aCancelledRowSaysSoIfAPersonOpensItsTrade() throws Exception {
    assertThat(upload("bob", "REVIVED").getCancelled()).isEqualTo(1);
    approve(offerByHand("REVIVED"));
    await("the row", () -> state("bob", "REVIVED") == State.OPENED_DIFFERENTLY);
  }

  @Test
  void anOfferThatItsOwnerWithdrawsCancelsItsRow() throws Exception {
    enter("alice", "TAKEN", "buy", 2000, 0);
    await("the offer", () -> contracts("bob", "TAKEN", Phase.INVITED).size() == 1);
    withdraw("alice", contracts("alice", "TAKEN", Phase.OPENING).getFirst());
    enter("alice", "TAKEN", "buy", 2000, 0);
    await("the withdrawal", () -> contracts("bob", "TAKEN", Phase.FAILED).size() == 1);
    enter("bob", "TAKEN", "sell", 2000, 0);
    await("the row's end", () -> hasEnded("alice", "TAKEN"));
    assertThat(state("alice", "TAKEN")).isEqualTo(State.CANCELLED);
    assertThat(enter("alice", "TAKEN", "buy", 2000, 0).getStillCancelled()).isEqualTo(1);
  }

  @Test
  void anApprovalThatItsOwnerWithdrawsCancelsItsRowAndOneThatTheBlotterWithdrawsDoesNot()
      throws Exception {
    for (String id : List.of("UNDONE", "SHORTER")) {
      enter("alice", id, "buy", 2000, 0);
      await("the offer", () -> contracts("bob", id, Phase.INVITED).size() == 1);
    }
    stop("alice");
    try {
      for (String id : List.of("UNDONE", "SHORTER")) {
        enter("bob", id, "sell", 2000, 0);
        await("the approval", () -> contracts("bob", id, Phase.OPENING).size() == 1);
      }
      withdraw("bob", contracts("bob", "UNDONE", Phase.OPENING).getFirst());
      enter("bob", "SHORTER", "sell", 2000, 1000);
      assertThat(contracts("bob", "SHORTER", Phase.FAILED)).hasSize(1);
      enter("bob", "SHORTER", "sell", 2000, 3_600_000);
    } finally {
      start("alice");
    }
    await("the row that stands", () -> state("bob", "SHORTER") == State.OPENED);
    await("the row's end", () -> hasEnded("bob", "UNDONE"));
    assertThat(state("bob", "UNDONE")).isEqualTo(State.CANCELLED);
  }

  @Test
  void aPersonsRejectionHoldsThroughARestartUntilTheSellerEntersTheTrade() throws Exception {
    reject("NO");
    assertNotOfferedAgain("NO");
    restart("alice", false);
    assertNotOfferedAgain("NO");
    enter("bob", "NO", "sell", 2000, 0);
    await("the open", () -> state("alice", "NO") == State.OPENED);
  }

  @Test
  void aRejectedRowIsOfferedAgainWhenItIsImportedAgain() throws Exception {
    reject("ONCE-MORE");
    restart("alice", false);
    enter("alice", "ONCE-MORE", "buy", 2000, 0);
    await("the next offer", () -> contracts("bob", "ONCE-MORE", Phase.INVITED).size() == 1);
  }

  @ParameterizedTest
  @CsvSource({"alice,buy,bob,sell", "bob,sell,alice,buy", "alice,sell,bob,sell"})
  void aRowNoLongerDiffersOnceTheOtherSideHasAnotherCounterparty(
      String mover, String side, String other, String othersSide) throws Exception {
    done("far", "set_policy { trust_anyone: false }");
    String id = "MOVED-" + mover + side;
    enter(mover, id, side, 2000, 0);
    enter(other, id, othersSide, 2100, 0);
    await(
        "both rows", () -> state(mover, id) == State.DIFFERS && state(other, id) == State.DIFFERS);
    enter(mover, "far", id, side, 2000, 0);
    await("the other row", () -> state(other, id) == State.WAITING);
    enter(mover, id, othersSide.equals("buy") ? "sell" : "buy", 2100, 0);
    await("the open", () -> state(other, id) == State.OPENED);
  }

  @Test
  void termsThatWereWithdrawnByHandStayStoppedThoughTheRowIsAmendedAtOnce() throws Exception {
    for (String id : List.of("HASTY-1", "HASTY-2", "HASTY-3", "HASTY-4", "HASTY-5")) {
      enter("alice", id, "buy", 2000, 0);
      await("the offer", () -> contracts("bob", id, Phase.INVITED).size() == 1);
      withdraw("alice", contracts("alice", id, Phase.OPENING).getFirst());
      enter("alice", id, "buy", 1900, 0);
      cancel("alice", id);
      enter("alice", id, "buy", 2000, 0);
      assertThat(state("alice", id)).isEqualTo(State.CANCELLED);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "alice,buy,bob,sell,call",
    "bob,sell,alice,buy,file",
    "alice,sell,bob,sell,call",
    "bob,sell,alice,buy,expiry"
  })
  void aRowNoLongerDiffersOnceTheOtherSidesHasEnded(
      String desk, String side, String other, String othersSide, String how) throws Exception {
    String id = "ENDED-" + side + how;
    enter(desk, id, side, 2000, 0);
    enter(other, id, othersSide, 2100, 0);
    await("both rows", () -> state(desk, id) == State.DIFFERS && state(other, id) == State.DIFFERS);
    switch (how) {
      case "call" -> cancel(desk, id);
      case "file" -> upload(desk, id);
      default -> enter(desk, id, side, 2000, 1000);
    }
    await("the other row", () -> state(other, id) == State.WAITING);
    enter(desk, id, othersSide.equals("buy") ? "sell" : "buy", 2100, 3_600_000);
    await("the open", () -> state(other, id) == State.OPENED);
  }

  /** A pass may approve the offer first, and then nothing was rejected. */
  @Test
  void aRejectionJustAfterTheRowsEntryHoldsUntilTheRowIsRenewed() throws Exception {
    for (String id : List.of("QUICK-1", "QUICK-2", "QUICK-3")) {
      enter("alice", id, "buy", 2000, 0);
      await("the offer", () -> contracts("bob", id, Phase.INVITED).size() == 1);
      Contract offer = contracts("bob", id, Phase.INVITED).getFirst();
      String no = "decide { contract: '%s' ask: %s }";
      Request rejection = request("bob", no.formatted(offer.getId(), offer.getAsks(0).getId()));
      enter("bob", id, "sell", 2000, 0);
      if (calls("bob").execute(rejection).getOutcome() == Outcome.DONE) {
        await("the row", () -> List.of(State.RETRYING, State.OPENED).contains(state("bob", id)));
        assertNotOfferedAgain(id);
        assertThat(row("bob", id).getDetail()).contains("rejected by hand");
        enter("bob", id, "sell", 2000, 3_600_000);
      }
      await("the open", () -> state("bob", id) == State.OPENED);
    }
  }

  @Test
  void anOfferMadeByHandAndWithdrawnJustAfterItsRowsEntryCancelsTheRow() throws Exception {
    Terms terms = rejectedTerms("MODEL");
    for (String id : List.of("OWN-1", "OWN-2", "OWN-3")) {
      Contract offer = offerByHand(id, terms);
      enter("alice", id, "buy", 2000, 0);
      withdraw("alice", offer);
      await(
          "the row's end or another offer",
          () -> hasEnded("alice", id) || !contracts("alice", id, Phase.OPENING).isEmpty());
      assertThat(state("alice", id)).isEqualTo(State.CANCELLED);
    }
  }

  @Test
  void oneThatWasWithdrawnBeforeTheEntryDoesNot() throws Exception {
    Terms terms = rejectedTerms("PATTERN");
    for (String id : List.of("FORMER-1", "FORMER-2", "FORMER-3")) {
      withdraw("alice", offerByHand(id, terms));
      enter("alice", id, "buy", 2000, 0);
      enter("bob", id, "sell", 2000, 0);
      await("the row's end", () -> hasEnded("alice", id));
      assertThat(state("alice", id)).isEqualTo(State.OPENED);
    }
  }

  @Test
  void itsTermsStayStoppedThoughTheRowIsAmendedAtOnce() throws Exception {
    for (String id : List.of("RASH-1", "RASH-2", "RASH-3")) {
      withdraw("alice", offerByHand(id, rejectedTerms(id)));
      enter("alice", id, "buy", 1900, 0);
      cancel("alice", id);
      enter("alice", id, "buy", 2000, 0);
      assertThat(state("alice", id)).isEqualTo(State.CANCELLED);
    }
  }

  @ParameterizedTest
  @CsvSource({"alice,buy,bob,sell,call", "bob,sell,alice,buy,file", "alice,sell,bob,sell,call"})
  void aRowNoLongerDiffersOnceTheOtherSidesWasAmendedAndHasEnded(
      String desk, String side, String other, String othersSide, String how) throws Exception {
    String id = "GONE-" + side + how;
    enter(desk, id, side, 2000, 0);
    enter(other, id, othersSide, 2100, 0);
    await("both rows", () -> state(desk, id) == State.DIFFERS && state(other, id) == State.DIFFERS);
    enter(desk, id, side, 2050, 0);
    switch (how) {
      case "call" -> cancel(desk, id);
      default -> upload(desk, id);
    }
    await("the other row", () -> state(other, id) == State.WAITING);
  }

  @Test
  void aBuyerThatWasAwayLearnsWhatDiffers() throws Exception {
    enter("alice", "AWAY", "buy", 2000, 0);
    await("the offer", () -> contracts("bob", "AWAY", Phase.INVITED).size() == 1);
    stop("alice");
    enter("bob", "AWAY", "sell", 2100, 0);
    await("the rejection", () -> contracts("bob", "AWAY", Phase.FAILED).size() == 1);
    restart("bob", false);
    start("alice");
    await("the answer", () -> state("alice", "AWAY") != State.WAITING);
    assertThat(row("alice", "AWAY").getDetail()).isEqualTo("bob has price $2100.00, not $2000.00");
  }

  @Test
  void aRowNoLongerDiffersThoughItsRejectionCrossedTheOthersMove() throws Exception {
    done("far", "set_policy { trust_anyone: false }");
    enter("alice", "CROSSED", "buy", 2000, 0);
    await("the offer", () -> contracts("bob", "CROSSED", Phase.INVITED).size() == 1);
    stop("alice");
    enter("bob", "CROSSED", "sell", 2100, 0);
    await("the difference", () -> state("bob", "CROSSED") == State.DIFFERS);
    stop("bob");
    start("alice");
    enter("alice", "far", "CROSSED", "buy", 2000, 0);
    start("bob");
    await("the notice", () -> state("bob", "CROSSED") == State.WAITING);
  }

  /** Leaves a purchase whose offer was rejected, and gives that offer's terms. */
  private static Terms rejectedTerms(String id) throws Exception {
    reject(id);
    return contracts("alice", id, Phase.FAILED).getFirst().getTerms();
  }

  private static boolean hasEnded(String desk, String id) {
    return List.of(State.CANCELLED, State.OPENED).contains(state(desk, id));
  }

  private static void reject(String id) throws Exception {
    enter("alice", id, "buy", 2000, 0);
    await("the offer", () -> contracts("bob", id, Phase.INVITED).size() == 1);
    Contract offer = contracts("bob", id, Phase.INVITED).getFirst();
    done("bob", "decide { contract: '%s' ask: %s }", offer.getId(), offer.getAsks(0).getId());
    await("the buyer to hear of it", () -> state("alice", id) == State.RETRYING);
  }

  /** A later row's offer shows that the blotter has had its turn, after the first pause. */
  private static void assertNotOfferedAgain(String id) throws Exception {
    long paused = height("alice") + 10;
    await("the pause", () -> height("alice") > paused);
    String later = id + "-" + paused;
    enter("alice", later, "buy", 2000, 0);
    await("the later offer", () -> contracts("bob", later, Phase.INVITED).size() == 1);
    assertThat(contracts("alice", id, Phase.OPENING)).isEmpty();
  }

  private static void withdraw(String desk, Contract offer) throws Exception {
    done(desk, "withdraw_ask { contract: '%s' ask: %s }", offer.getId(), offer.getAsks(0).getId());
  }

  private static Contract offerByHand(String id) throws Exception {
    String open = "open { %s }".formatted(FORWARD.formatted("TC"));
    return offerByHand(id, request("alice", open).getOpen().getTerms());
  }

  private static Contract offerByHand(String id, Terms terms) throws Exception {
    Request.Builder open = request("alice", "wait_ms: 1").toBuilder();
    open.getOpenBuilder().setPeer("bob").setReference(id).setConfirm(true).setTerms(terms);
    calls("alice").execute(open.build());
    await("the offer", () -> contracts("bob", id, Phase.INVITED).size() == 1);
    return contracts("bob", id, Phase.INVITED).getFirst();
  }

  private static void approve(Contract offer) throws Exception {
    done(
        "bob",
        "decide { contract: '%s' ask: %s approve: true }"
            .formatted(offer.getId(), offer.getAsks(0).getId()));
  }

  /** Imports a file whose one line cancels the trade. */
  private static BlotterReceipt upload(String desk, String id) {
    String sides = desk.equals("alice") ? "bob,buy" : "alice,sell";
    String file =
        "status," + HEADER + "cancelled,%s,%s,TC,2099-03,1,day,2000,600,600\n".formatted(id, sides);
    return calls(desk)
        .importBlotter(
            BlotterUpload.newBuilder()
                .setPublisher("far")
                .setCsv(ByteString.copyFromUtf8(file))
                .build());
  }

  private static long notices(String id) {
    return calls("bob")
        .listContracts(ContractQuery.newBuilder().addPhases(Phase.FAILED).build())
        .getContractsList()
        .stream()
        .filter(contract -> contract.getReference().endsWith("of the sale " + id))
        .count();
  }

  private static BlotterReceipt enter(String desk, String id, String side, int price, long ms) {
    return enter(desk, desk.equals("alice") ? "bob" : "alice", id, side, price, ms);
  }

  private static BlotterReceipt enter(
      String desk, String peer, String id, String side, int price, long ms) {
    String line = "%s,%s,%s,TC,2099-03,1,day,%d,600,600\n".formatted(id, peer, side, price);
    BlotterReceipt receipt =
        calls(desk)
            .importBlotter(
                BlotterUpload.newBuilder()
                    .setPublisher("far")
                    .setLifetimeMs(ms)
                    .setCsv(ByteString.copyFromUtf8(HEADER + line))
                    .build());
    assertThat(receipt.getProblemsList()).isEmpty();
    return receipt;
  }

  private static BlotterRow cancel(String desk, String id) {
    return calls(desk).cancelBlotterRow(BlotterRowId.newBuilder().setTradeId(id).build());
  }

  private static State state(String desk, String id) {
    return row(desk, id).getState();
  }

  private static BlotterRow row(String desk, String id) {
    return calls(desk).listBlotter(BlotterQuery.getDefaultInstance()).getRowsList().stream()
        .filter(row -> row.getTradeId().equals(id))
        .findFirst()
        .orElseThrow();
  }

  private static List<Contract> contracts(String desk, String id, Phase phase) {
    return calls(desk)
        .listContracts(ContractQuery.newBuilder().setReference(id).addPhases(phase).build())
        .getContractsList();
  }

  private static long height(String node) {
    return network.node(node).health().height();
  }
}
