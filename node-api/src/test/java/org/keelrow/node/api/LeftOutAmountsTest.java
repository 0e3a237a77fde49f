package org.keelrow.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.TextFormat;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;

class LeftOutAmountsTest extends ScriptedApiTestBase {
  /** Each amount is 77. */
  private static final String REQUESTS =
      """
      open { peer: 'bob' terms { forward { buyer: FIRST index: 'C5' publisher: 'bob' month: '2035-03' cut_off: 900 lots: 77 price: 77 buyer_collateral: 77 seller_collateral: 77 } } }
      open { peer: 'bob' terms { balance { stakes { first: 77 second: 77 } maturity: 900 } } }
      update { contract: 'ID' operation { unwind { lots: 77 price: 77 } } }
      update { contract: 'ID' operation { collateral { buyer: 77 seller: 77 } } }
      accept_rate { contract: 'ID' rate_ppm: 77 }
      set_limit { contract: 'ID' limit: 77 }
      open_channel { peer: 'bob' deposit: 77 }
      deposit { channel: 0 amount: 77 }
      transfer { to: 'bob' amount: 77 }
      post_fixings { values { index: 'C5' date: '2027-01-04' value: 77 } }
      """;

  @Test
  void eachAmountThatIsLeftOutIsRefusedByName() throws Exception {
    for (String whole : REQUESTS.replace("ID", CONTRACT).lines().toList()) {
      for (MatchResult amount : Pattern.compile("(\\w+): 77").matcher(whole).results().toList()) {
        String text = whole.substring(0, amount.start()) + whole.substring(amount.end());
        Result result =
            operator
                .calls()
                .execute(TextFormat.parse("party: 'alice' request_id: 'r' " + text, Request.class));
        assertThat(result.getCode()).as(text).isEqualTo(ErrorCode.INVALID);
        assertThat(result.getDetail()).as(text).contains(amount.group(1));
      }
    }
    assertThat(host.submitted).isEmpty();
  }

  /** Make a new amount optional and read it by {@code Inputs.given}, unless 0 is refused for it. */
  @Test
  void noOtherNumberInARequestLooksLike0WhenItIsLeftOut() {
    assertThat(withoutPresence(Request.getDescriptor()).distinct())
        .containsExactlyInAnyOrder(
            """
            Request.tag Request.seen_version Request.ask_lifetime_ms Forward.cut_off Forward.lots
            Forward.step Forward.correction_blocks Forward.long_stop RunningBalance.maturity
            RouteChoice.deadline RouteChoice.renew_at Unwind.lots DecideAsk.ask WithdrawAsk.ask
            ChannelAmount.amount TransferFunds.amount IndexValue.revision IndexValue.height
            RedeemFunds.amount SignOrder.amount SignOrder.redemption CheckFixings.cost_before
            Index.margin_ppm Portfolio.first_cut_off Portfolio.day_blocks Portfolio.cushion_ppm
            Portfolio.least_stake Portfolio.curve_height Portfolio.grace_blocks Portfolio.call_move_ppm
            Trade.lots OpenContract.limit DecideAsk.limit SetLimit.limit
            """
                .split("\\s+"));
  }

  private static Stream<String> withoutPresence(Descriptor type) {
    return type.getFields().stream()
        .flatMap(
            field ->
                field.getType() == FieldDescriptor.Type.MESSAGE && !field.isMapField()
                    ? withoutPresence(field.getMessageType())
                    : Stream.of(type.getName() + "." + field.getName())
                        .filter(_ -> field.getType() == FieldDescriptor.Type.INT64)
                        .filter(_ -> !field.hasPresence() && !field.isRepeated()));
  }
}
