package org.keelrow.deploy.whole;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.keelrow.deploy.whole.OneJvmNetwork.await;

import com.google.protobuf.ByteString;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.v1.AccessToken;
import org.keelrow.api.v1.BlotterReceipt;
import org.keelrow.api.v1.BlotterUpload;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ContractQuery;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.FixingQuery;
import org.keelrow.api.v1.NodeQuery;
import org.keelrow.api.v1.ObjectQuery;
import org.keelrow.api.v1.Result;

/** Alice's trading token is in a thief's hands, and Bob agrees to anything. */
class TradingTokenOnNetworkTest extends ApiOnNetworkTestBase {
  private static final String BALANCE =
      "terms { balance { stakes { first: 500000 second: 500000 } maturity: 500000 } }";
  private static final String UNWIND =
      "update { contract: '%s' operation { unwind { lots: 10 price: %d } } }";
  private static final String COLLATERAL =
      "update { contract: '%s' operation { collateral { buyer: %d seller: %d } } }";

  private AccessToken token;
  private KeelrowClient thief;

  @BeforeEach
  void issue() throws Exception {
    var wanted = AccessToken.newBuilder().setRole(AccessToken.Role.TRADING);
    token = calls("alice").createToken(wanted.build());
    thief = new KeelrowClient(address("alice"), token.getSecret());
    done("alice", "set_policy { trust_anyone: false }");
  }

  @Test
  void itCannotPayThroughARunningBalanceOrPostFixings() throws Exception {
    assertForbidden("open { peer: 'bob' " + BALANCE + " }");
    String id = done("alice", "open { peer: 'bob' " + BALANCE + " }").getId();
    assertForbidden("update { contract: '%s' operation { pay: 5 } }".formatted(id));
    assertForbidden("update { contract: '%s' operation { raw: '\\005' } }".formatted(id));
    assertForbidden("settle { contract: '%s' gain: -500000 }".formatted(id));
    assertThat(run("update { contract: '%s' operation { mark: 5 } }".formatted(id)).getOutcome())
        .isEqualTo(Result.Outcome.FAILED);
    assertForbidden(approvalOf("settle { contract: '%s' gain: -500000 }".formatted(id), id));
    assertForbidden("post_fixings { values { index: 'X' date: '2020-01-06' value: 7 unit: DAY } }");
  }

  @Test
  void itDealsNearTheMarketAndOnlyWithinItsLimit() throws Exception {
    String id = open("LIMIT");
    assertForbidden("settle { contract: '%s' gain: -10000000 }".formatted(id));
    assertForbidden(UNWIND.formatted(id, 500_000));
    assertForbidden(approvalOf(UNWIND.formatted(id, 500_000), id));
    assertForbidden(COLLATERAL.formatted(id, 500_000_000, 20_000_000));
    assertForbidden(COLLATERAL.formatted(id, 10_000_000, 1));

    // Ten lots at $1,000 under the contract's price, which stands in for a published one.
    assertThat(run(UNWIND.formatted(id, 1_400_000)).getOutcome()).isEqualTo(Result.Outcome.DONE);
    long interest = spareLeaseInterest(id, 200_000_00);
    assertThat(atRisk()).isEqualTo(10_000_00 + interest);
    assertForbidden("open { peer: 'bob' confirm: true " + FORWARD.formatted("LIMIT") + " }");

    var anyPrice = AccessToken.newBuilder().setId(token.getId()).setAnyPrice(true);
    calls("alice").updateToken(anyPrice.build());
    String settle = "settle { contract: '%s' gain: -7000000 }".formatted(id);
    assertThat(run(approvalOf(settle, id)).getOutcome()).isEqualTo(Result.Outcome.DONE);
    assertThat(atRisk()).isEqualTo(70_000_00 + interest);
  }

  @Test
  void itOpensNothingAtAPriceFarWorseThanTheIndex() throws Exception {
    done("alice", "post_fixings { values { index: 'LOW' date: '2020-01-06' value: 7 unit: DAY } }");
    await(
        "the value",
        () ->
            calls("alice")
                    .listFixings(FixingQuery.newBuilder().setIndex("LOW").build())
                    .getFixingsCount()
                > 0);
    String open =
        "open { peer: 'bob' terms { forward { buyer: FIRST index: 'LOW' publisher: 'alice' month: '2035-03' cut_off: 500000 lots: 1 price: 70 buyer_collateral: 100 seller_collateral: 100 } } }";
    assertThat(run(open).getDetail()).contains("over 10% worse");
    String bare = open.replace("buyer_collateral: 100", "buyer_collateral: 0");
    assertThat(run(bare).getDetail()).contains("over 10% worse");
  }

  @Test
  void norDoesItEnterSuchAPriceInABlotter() throws Exception {
    done(
        "alice",
        "post_fixings { values { index: 'ROW' date: '2020-01-06' value: 1000 unit: DAY } }");
    var posted = FixingQuery.newBuilder().setIndex("ROW").build();
    await("the value", () -> calls("alice").listFixings(posted).getFixingsCount() > 0);

    assertThatThrownBy(() -> enter("R1", "buy", "11.01")).hasMessageContaining("over 10% worse");
    assertThatThrownBy(() -> enter("R1", "sell", "8.99")).hasMessageContaining("'R1'");
    assertThat(enter("R1", "buy", "11.00").getAdded()).isOne();
    assertThat(enter("R2", "sell", "50.00").getAdded()).isOne();
    calls("alice")
        .updateToken(AccessToken.newBuilder().setId(token.getId()).setAnyPrice(true).build());
    assertThat(enter("R3", "buy", "50.00").getAdded()).isOne();
  }

  private BlotterReceipt enter(String id, String side, String price) {
    String csv =
        "trade_id,counterparty,side,index,month,lots,unit,price,own_collateral,their_collateral\n"
            + "%s,bob,%s,ROW,2035-03,1,day,%s,10,10\n".formatted(id, side, price);
    var upload =
        BlotterUpload.newBuilder().setPublisher("alice").setCsv(ByteString.copyFromUtf8(csv));
    return thief.calls().importBlotter(upload.addConfirmTrades(id).build());
  }

  @Test
  void itCannotRunUpInterestPastItsLimit() throws Exception {
    String id = open("RATE");
    calls("alice")
        .updateToken(AccessToken.newBuilder().setId(token.getId()).setDailyLimit(1).build());
    assertForbidden("accept_rate { contract: '%s' rate_ppm: 1500000 }".formatted(id));
    assertForbidden("reroute { contract: '%s' accept_rate_ppm: 1500000 }".formatted(id));
    assertForbidden(approvalOf(COLLATERAL.formatted(id, 10_000_000, 90_000_000), id));
    String lopsided =
        FORWARD.formatted("RATE").replace("buyer_collateral: 10000000", "buyer_collateral: 1");
    assertForbidden("open { peer: 'bob' confirm: true " + lopsided + " }");
  }

  /** Has Bob ask, and gives the command that approves it. */
  private static String approvalOf(String ask, String id) throws Exception {
    long seen =
        calls("bob")
            .getContract(ObjectQuery.newBuilder().setId(id).build())
            .getState()
            .getVersion();
    calls("bob").execute(request("bob", ask).toBuilder().setSeenVersion(seen).setWaitMs(1).build());
    ContractQuery waiting = ContractQuery.newBuilder().setNeedsDecision(true).build();
    long[] found = new long[1];
    await(
        "the ask",
        () ->
            calls("alice").listContracts(waiting).getContractsList().stream()
                .filter(contract -> contract.getId().equals(id))
                .map(Contract::getAsksList)
                .flatMap(asks -> asks.stream().filter(one -> one.getNeedsDecision()))
                .filter(one -> one.hasOperation() == ask.startsWith("update"))
                .peek(one -> found[0] = one.getId())
                .findAny()
                .isPresent());
    return "decide { contract: '%s' ask: %d approve: true }".formatted(id, found[0]);
  }

  private long atRisk() {
    return thief.calls().getNode(NodeQuery.getDefaultInstance()).getCaller().getAtRisk();
  }

  private Result run(String command) throws Exception {
    return thief.execute(request("alice", command), Duration.ofMinutes(1));
  }

  private void assertForbidden(String command) throws Exception {
    assertThat(run(command).getCode()).as(command).isEqualTo(ErrorCode.FORBIDDEN);
  }
}
