package org.keelrow.deploy.whole;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.deploy.whole.OneJvmNetwork.await;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.api.v1.BlotterQuery;
import org.keelrow.api.v1.BlotterRow;
import org.keelrow.api.v1.BlotterUpload;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.ObjectQuery;
import org.keelrow.api.v1.Quote;
import org.keelrow.api.v1.QuoteQuery;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;

/** An open pays no more than its owner was shown, and a command finds a trade by its reference. */
class NamesAndRatesOnNetworkTest extends ApiOnNetworkTestBase {
  private static final String TRADE = "peer: 'bob' " + FORWARD.formatted("R");

  @Test
  void aQuoteHoldsTheNextOpenToItsRate() throws Exception {
    quote("");
    long quoted = quote("keep_earlier: true").getAcceptRatePpm();
    raiseTheRate();
    assertThat(quote("keep_earlier: true").getAcceptRatePpm()).isEqualTo(quoted);
    assertThat(send("open { " + TRADE + " }").getCode()).isEqualTo(ErrorCode.RATE_TOO_LOW);

    long dearer = quote("").getAcceptRatePpm();
    assertThat(dearer).isGreaterThan(quoted);
    assertThat(send("open { " + TRADE + " }").getCode()).isEqualTo(ErrorCode.RATE_TOO_LOW);
    assertThat(contract(openAsQuoted("")).getAcceptedRatePpm()).isEqualTo(dearer);
  }

  @Test
  void onlyAReRouteThatNamesAPriceAndIsDoneRaisesTheAcceptedOne() throws Exception {
    String id = openAsQuoted("");
    long accepted = contract(id).getAcceptedRatePpm();
    raiseTheRate();
    long asked = quote("").getAcceptRatePpm();
    String move = "reroute { contract: '" + id + "' route { via: 'near' via: 'far' } %s }";
    for (String price : List.of("", "accept_rate_ppm: " + (asked - 1))) {
      assertThat(send(move.formatted(price)).getCode()).isEqualTo(ErrorCode.RATE_TOO_LOW);
      assertThat(contract(id).getAcceptedRatePpm()).isEqualTo(accepted);
    }
    done("alice", move, "accept_rate_ppm: " + asked);
    assertThat(contract(id).getAcceptedRatePpm()).isEqualTo(asked);
  }

  @Test
  void badInputByReferenceLeavesItsIdUnused() throws Exception {
    openAsQuoted("slip-a");
    openAsQuoted("slip-b");
    Request.Builder mark = request("alice", "update { contract: 'slip-a' }").toBuilder();
    assertThat(send(mark.build()).getCode()).isEqualTo(ErrorCode.INVALID);
    mark.getUpdateBuilder()
        .setContract("slip-b")
        .getOperationBuilder()
        .setMark(contract("slip-b").getTerms().getForward().getPrice());
    assertThat(send(mark.build()).getOutcome()).isEqualTo(Result.Outcome.DONE);
  }

  @Test
  void aQuoteOutlastsTheNodeAndItsDisk() throws Exception {
    quote("");
    raiseTheRate();
    restart("alice", true);
    assertThat(send("open { " + TRADE + " }").getCode()).isEqualTo(ErrorCode.RATE_TOO_LOW);
    assertThat(calls("alice").getBlotterTotals(party("alice")).getUnmatched()).isZero();
  }

  @Test
  void aBlotterRowIsHeldToTheRatesOfItsImport() throws Exception {
    enter("bob", "alice,sell,2", 0);
    enter("alice", "bob,buy,1", 0);
    await("the difference", () -> row().getState() == BlotterRow.State.DIFFERS);
    long shown = quote("").getAcceptRatePpm();
    assertThat(row().getAcceptRatePpm()).isEqualTo(shown);
    raiseTheRate();
    enter("bob", "alice,sell,1", 0);
    await(
        "its end",
        () -> row().getState() == BlotterRow.State.OPENED || row().getDetail().contains("raised"));
    assertThat(row().getDetail()).contains("a hub has raised its rate");
    enter("alice", "bob,buy,1", 0);
    assertThat(row().getAcceptRatePpm()).isEqualTo(shown);

    enter("alice", "bob,buy,1", 3_600_000);
    await("the open", () -> row().getState() == BlotterRow.State.OPENED);
  }

  @Test
  void aReferenceNamesItsContractInACommandUnlessItIsShared() throws Exception {
    String id = openAsQuoted("T-7");
    done("alice", "update { contract: 'T-7' operation { mark: 1500100 } }");
    assertThat(contract(id).getState().getForward().getMark()).isEqualTo(1_500_100);
    Request settle = request("alice", "settle { contract: 'T-7' gain: 5 }");
    assertThat(send(settle).getOutcome()).isEqualTo(Result.Outcome.DONE);
    assertThat(send(settle).getOutcome()).isEqualTo(Result.Outcome.DONE);
    assertThat(send("freeze { contract: 'T-8' }").getCode()).isEqualTo(ErrorCode.NOT_FOUND);

    String next = openAsQuoted("T-7");
    assertThat(send("settle { contract: 'T-7' gain: 5 }").getDetail()).contains("give its id");
    assertThat(send(settle).getId()).isEqualTo(id);
    assertThat(send(settle).getOutcome()).isEqualTo(Result.Outcome.DONE);
    assertThat(contract(next).getPhase()).isEqualTo(Contract.Phase.LIVE);
  }

  /** A first try by the contract's id saves no meaning of its reference, as 0.5.0 saved none. */
  @Test
  void aMarkWhoseReferenceWasNotSavedGivesItsFirstOutcome() throws Exception {
    String id = openAsQuoted("T-9");
    Request mark =
        request("alice", "update { contract: '" + id + "' operation { mark: 1500100 } }");
    assertThat(send(mark).getOutcome()).isEqualTo(Result.Outcome.DONE);
    done("alice", "settle { contract: 'T-9' gain: 5 }");
    openAsQuoted("T-9");
    Request repeat =
        mark.toBuilder().setUpdate(mark.getUpdate().toBuilder().setContract("T-9")).build();
    assertThat(send(repeat).getOutcome()).isEqualTo(Result.Outcome.DONE);
  }

  @Test
  void suchAMarkThatMayBeForgottenIsNotCalledInvalid() throws Exception {
    String id = openAsQuoted("T-10");
    for (int step = 0; step < 9; step++) {
      done("alice", "update { contract: '%s' operation { mark: 1500100 } }", id);
    }
    done("alice", "settle { contract: 'T-10' gain: 5 }");
    openAsQuoted("T-10");
    Request old =
        request("alice", "age_ms: 86400000 update { contract: 'T-10' operation { mark: 1 } }");
    assertThat(send(old).getCode()).isEqualTo(ErrorCode.TOO_OLD);
  }

  /** At the hubs' present price. */
  private static String openAsQuoted(String reference) throws Exception {
    long rate = quote("").getAcceptRatePpm();
    return done("alice", "open { reference: '%s' accept_rate_ppm: %d %s }", reference, rate, TRADE)
        .getId();
  }

  private static void raiseTheRate() throws Exception {
    var directory = network.node("alice").directory();
    int near = requireNonNull(directory.accountNamed("near"));
    var offer = requireNonNull(directory.offer(near));
    long rose = directory.lastRateRise();
    done(
        "near",
        "publish { offer { rate_ppm: %d least: 1 most: %d } }",
        offer.ratePpm() + 10_000,
        offer.most());
    await("the rise", () -> directory.lastRateRise() > rose);
    await("a block", () -> summary("alice").getHeight() > directory.lastRateRise());
  }

  private static void enter(String desk, String trade, long lifetimeMs) {
    String csv =
        "trade_id,counterparty,side,lots,index,month,unit,price,own_collateral,their_collateral\n"
            + ("B1," + trade + ",R,2099-03,day,100,50,50\n");
    var upload = BlotterUpload.newBuilder().setParty(desk).setPublisher("far");
    upload.setCsv(ByteString.copyFromUtf8(csv)).setLifetimeMs(lifetimeMs);
    assertThat(calls(desk).importBlotter(upload.build()).getSaved()).isTrue();
  }

  private static BlotterRow row() {
    return calls("alice")
        .listBlotter(BlotterQuery.newBuilder().setParty("alice").build())
        .getRows(0);
  }

  private static Quote quote(String more) throws Exception {
    return calls("alice").getQuote(TextFormat.parse(TRADE + more, QuoteQuery.class));
  }

  private static Contract contract(String id) {
    return calls("alice").getContract(ObjectQuery.newBuilder().setId(id).build());
  }

  private static Result send(String command) throws Exception {
    return send(request("alice", command));
  }

  private static Result send(Request request) {
    return client("alice").execute(request, Duration.ofMinutes(1));
  }
}
