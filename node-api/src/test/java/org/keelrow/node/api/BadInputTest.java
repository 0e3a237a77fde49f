package org.keelrow.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.TextFormat;
import com.google.protobuf.UnknownFieldSet;
import io.grpc.StatusRuntimeException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.EventQuery;
import org.keelrow.api.v1.LeaseQuery;
import org.keelrow.api.v1.ObjectQuery;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.protocol.command.Command;

@Timeout(60)
class BadInputTest extends ScriptedApiTestBase {
  private static final String EXECUTE = "/keelrow.v1.Keelrow/Execute";

  /** Each line is part of the expected message, and a change to a good open. */
  private static final String BAD_REQUESTS =
      """
      wait_ms | wait_ms: -1
      wait_ms | wait_ms: 600001
      request_id | request_id: "LONG"
      request_id | request_id: "a\\nb"
      does not host | party: "carol"
      does not host | party: "99999999999999999999"
      no party is 'dave' | open { peer: "dave" }
      another party | open { peer: "alice" }
      reference | open { reference: "LONG" }
      lots | open { terms { forward { lots: -1 } } }
      price | open { terms { forward { price: 9223372036854775807 } } }
      too large | open { terms { forward { price: 9000000000000000 } } }
      price must be at least 0 | open { terms { forward { price: -1 } } }
      buyer_collateral | open { terms { forward { buyer_collateral: -9223372036854775808 } } }
      ten billion | open { terms { forward { seller_collateral: 9000000000000 } } }
      YYYY-MM | open { terms { forward { month: "March" } } }
      year | open { terms { forward { month: "1969-12" } } }
      YYYY-MM-DD | open { terms { forward { dates: "2027-02-30" } } }
      62 days | open { terms { forward { dates: ["2027-01-01", "2027-06-01"] } } }
      unit | open { terms { forward { unit: 9 } } }
      index | open { terms { forward { index: "LONG" } } }
      stakes.first | open { terms { balance { stakes { first: -5 second: 10 } maturity: 9 } } }
      no contract rules | open { terms { raw { rules: "swap.1" } } }
      cut short | open { terms { raw { rules: "forward.1" } } }
      each party once | open { route { via: ["bob", "bob"] } }
      not the peer | open { route { via: "carol" } }
      deadline | open { route { deadline: -1 } }
      64 hex digits | update { contract: "" operation { mark: 1 } }
      needs an operation | update { contract: "ID" }
      negative | update { contract: "ID" operation { mark: -1 } }
      pay | update { contract: "ID" operation { pay: 0 } }
      lots | update { contract: "ID" operation { unwind { price: 1 } } }
      raw | update { contract: "ID" operation { raw: "LONG" } }
      gain | settle { contract: "ID" gain: -9223372036854775808 }
      amount | deposit { channel: 0 amount: -1 }
      channel | withdraw { channel: -1 amount: 1 }
      amount | transfer { to: "bob" amount: 9223372036854775807 }
      deposit | open_channel { peer: "bob" deposit: -1 }
      reason | close_channel { reason: "LONG" }
      key | sponsor { listing { name: "dave" } }
      rate_ppm | publish { offer { rate_ppm: -1 } }
      least | publish { offer { rate_ppm: 1 least: 10 most: 9 } }
      host:port | publish { address: "nowhere" }
      number of values | post_fixings {}
      value | post_fixings { values { index: "CAPE" date: "2027-01-04" value: -1 } }
      budget | set_policy { budget: -1 }
      low mark | set_policy { rebalance_low: 5 rebalance_high: 4 }
      no party is 'dave' | set_policy { trusted { parties: "dave" } }
      """;

  @Test
  void aBadRequestFailsWithItsReasonAndDoesNothing() throws Exception {
    for (String line : BAD_REQUESTS.lines().toList()) {
      String[] parts =
          line.replace("LONG", "x".repeat(300))
              .replace("\"ID\"", '"' + CONTRACT + '"')
              .split(" \\| ");
      Request bad = open().mergeFrom(TextFormat.parse(parts[1], Request.class)).build();
      Result result = operator.calls().execute(bad);
      assertThat(result.getOutcome()).as(line).isEqualTo(Result.Outcome.FAILED);
      assertThat(result.getCode()).as(line).isIn(ErrorCode.INVALID, ErrorCode.NOT_FOUND);
      assertThat(result.getDetail()).as(line).contains(parts[0]);
    }
    for (Request.Builder bad :
        List.of(open().clearRequestId(), open().clearCommand(), open().clearParty())) {
      assertThat(operator.calls().execute(bad.build()).getCode()).isEqualTo(ErrorCode.INVALID);
    }
    assertThat(host.submitted)
        .extracting(ScriptedHost.Submitted::command)
        .hasOnlyElementsOfTypes(Command.Summarise.class, Command.Refuse.class);
    assertThat(operator.calls().execute(open().build()).getOutcome())
        .isEqualTo(Result.Outcome.DONE);
  }

  @Test
  void badJsonIsRefused() throws Exception {
    for (String json :
        List.of(
            "{",
            "[]",
            "{\"party\":\"alice\",\"request_id\":\"r\",\"settle\":{\"gian\":5}}",
            "{\"transfer\":{\"amount\":1.5}}",
            "{\"transfer\":{\"amount\":99999999999999999999}}",
            "{\"open\":" + "[".repeat(100_000))) {
      var response = http(EXECUTE, host.operatorToken(), json);
      assertThat(response.statusCode()).as(response.body()).isEqualTo(400);
      assertThat(response.body()).contains("INVALID").hasSizeLessThan(2000);
    }
    assertThat(host.submitted).isEmpty();
  }

  @Test
  void jsonWithTwoReadingsIsRefusedByName() throws Exception {
    String cases =
        """
        amount | "transfer":{"to":"bob","amount":1,"amount":500}}
        wait_ms | "wait_ms":0,"waitMs":5,"transfer":{"to":"bob","amount":1}}
        gain | "settle":{"contract":"ID","gain":null}}
        wait_ms | "wait_ms":null,"transfer":{"to":"bob","amount":1}}
        follows | "transfer":{"to":"bob","amount":1}} {"transfer":{"to":"bob","amount":2}}
        amount | "transfer":{"to":"bob","amount":500.00}}
        amount | "transfer":{"to":"bob","amount":"500.00"}}
        amount | "transfer":{"to":"bob","amount":5e2}}
        amount | "transfer":{"to":"bob","amount":[5]}}
        to | "transfer":{"to":true,"amount":5}}
        renew | "set_policy":{"renew":"false"}}
        bob | "set_policy":{"caps":{"by_neighbour":{"bob":1,"bob":2}}}}
        by_neighbour | "set_policy":{"caps":{"by_neighbour":{"bob":1.0}}}}
        unit | "open":{"terms":{"forward":{"unit":9}}}}
        character | "transfer":{to:'bob',"amount":5}}
        """;
    for (String line : cases.replace("ID", CONTRACT).lines().toList()) {
      String[] parts = line.split(" \\| ");
      String json = "{\"party\":\"alice\",\"request_id\":\"r\"," + parts[1];
      var response = http(EXECUTE, host.operatorToken(), json);
      assertThat(response.statusCode()).as(line).isEqualTo(400);
      assertThat(response.body()).as(line).contains("INVALID", parts[0]);
    }
    assertThat(host.submitted).isEmpty();
    String plain =
        """
        {"party":"alice","requestId":"r","tag":-7,"transfer":{"to":1,"amount":"500"}}
        """;
    assertThat(http(EXECUTE, host.operatorToken(), plain).body()).contains("DONE");
    assertThat(host.submitted.remove().command()).isEqualTo(new Command.Transfer(1, 500));
  }

  @Test
  void aBinaryRequestWithAFieldThatTheNodeDoesNotKnowIsRefused() {
    var field = UnknownFieldSet.Field.newBuilder().addVarint(1).build();
    Request.Builder newer = mark("alice");
    newer
        .getUpdateBuilder()
        .setUnknownFields(UnknownFieldSet.newBuilder().addField(999, field).build());
    assertRefused(ErrorCode.INVALID, () -> operator.calls().execute(newer.build()));
    assertThat(host.submitted).isEmpty();
  }

  @Test
  void aRepeatedOrUnknownQueryParameterIsRefused() throws Exception {
    for (String query : List.of("party=alice&party=bob", "party=bob&aftre=5")) {
      assertThat(http("/statement.csv?" + query, host.operatorToken(), null).statusCode())
          .as(query)
          .isEqualTo(400);
    }
  }

  @Test
  void anOversizedMessageIsRefused() {
    Request huge = mark("x".repeat(9 << 20)).build();
    assertThatThrownBy(() -> operator.calls().execute(huge))
        .isInstanceOf(StatusRuntimeException.class);
    assertThat(operator.calls().execute(mark("bob").build()).getOutcome())
        .isEqualTo(Result.Outcome.DONE);
  }

  @Test
  void aBadQueryIsRefused() {
    var calls = operator.calls();
    LeaseQuery leases = LeaseQuery.newBuilder().setParty("bob").build();
    ObjectQuery object = ObjectQuery.newBuilder().setParty("bob").setId(CONTRACT).build();
    assertRefused(
        ErrorCode.INVALID, () -> calls.listLeases(leases.toBuilder().setPageSize(-1).build()));
    assertRefused(
        ErrorCode.INVALID, () -> calls.listLeases(leases.toBuilder().setPageSize(10_001).build()));
    assertRefused(
        ErrorCode.INVALID, () -> calls.listLeases(leases.toBuilder().setPageToken("?").build()));
    assertRefused(
        ErrorCode.INVALID, () -> calls.listLeases(leases.toBuilder().addStagesValue(77).build()));
    assertRefused(ErrorCode.INVALID, () -> calls.getChannel(object));
    assertRefused(ErrorCode.NOT_FOUND, () -> calls.getContract(object));
    assertRefused(
        ErrorCode.INVALID,
        () -> calls.listEvents(EventQuery.newBuilder().setParty("bob").setAfter(-1).build()));
  }
}
