package org.keelrow.node.api.commands;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.PostCurve;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.api.v1.Result.Outcome;
import org.keelrow.node.api.ScriptedApiTestBase;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.rules.PortfolioRules;

/** The same request can make another command under a later edition or release. */
@Timeout(120)
class RepeatsAcrossAnUpgradeTest extends ScriptedApiTestBase {
  @Test
  void aRepeatOfASavedOpenIsTheSameCommand() {
    adopt(5);
    host.script = _ -> new Reply.Pending("a test");
    Result first = execute("r");
    var taken = (Command.Open) host.submitted.remove().command();
    EarlierOpensTest.save(host, "r", taken);

    adopt(6);

    assertThat(execute("r").getId()).isEqualTo(first.getId());
    assertThat(host.submitted.remove().command()).isEqualTo(taken);
    assertThat(execute("new").getId()).isNotEqualTo(first.getId());
    assertThat(((Command.Open) host.submitted.remove().command()).rules())
        .isEqualTo(PortfolioRules.NAME_2);
  }

  @Test
  void aRepeatJoinsAnOpenThatIsNotSavedYet() {
    adopt(5);
    host.script = _ -> null;
    Result first = execute("r");

    adopt(6);

    assertThat(execute("r").getId()).isEqualTo(first.getId()).isNotEmpty();
    assertThat(host.submitted).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"2026-11-16, PENDING", "2026-10-16, FAILED"})
  void aCurveThatTheLastReleaseSpreadOtherwiseIsNotCalledFailed(String date, Outcome outcome) {
    host.script = _ -> new Reply.Failed(Refusal.REQUEST_REUSED, "another command has this id");
    Request.Builder request = Request.newBuilder().setParty("alice").setRequestId("r");
    PostCurve.Builder curve = request.getPostCurveBuilder().setDate(date);
    curve.addPricesBuilder().setIndex("C5").setMonth("2026-10").setPrice(19_000);
    curve.addPricesBuilder().setIndex("C5").setMonth("2026-Q4").setPrice(20_000);

    Result result = operator.calls().execute(request.build());

    assertThat(result.getCode()).isEqualTo(ErrorCode.REQUEST_REUSED);
    assertThat(result.getOutcome()).isEqualTo(outcome);
  }

  private void adopt(int edition) {
    Status rules = new Status.Rules(new Edition(edition, List.of(PortfolioRules.NAME_2)), 0);
    host.directory().apply(new Block(edition, false, List.of(), List.of(rules)));
  }

  private Result execute(String id) {
    Request.Builder request = Request.newBuilder().setParty("alice").setRequestId(id).setWaitMs(1);
    request
        .getOpenBuilder()
        .setPeer("carol")
        .setLimit(1_000_000)
        .getTermsBuilder()
        .getPortfolioBuilder()
        .setPublisher("bob")
        .setFirstMonth("2099-03")
        .setFirstCutOff(1_000_000)
        .setLeastStake(100)
        .setCurveHeight(1)
        .addIndexesBuilder()
        .setName("C5")
        .setUnit(Forward.Unit.DAY)
        .setMarginPpm(200_000);
    return operator.calls().execute(request.build());
  }
}
