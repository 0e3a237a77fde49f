package org.keelrow.node.api.commands;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDate;
import java.time.YearMonth;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.PostCurve;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.node.api.ScriptedApiTestBase;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Command.PostCurve.Price;
import org.keelrow.protocol.command.Reply;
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

  @Test
  void aCurveKeepsTheMonthsThatTheLastReleaseGaveIt() {
    int date = (int) LocalDate.of(2026, 11, 16).toEpochDay();
    List<Price> then =
        List.of(
            new Price("C5", "", YearMonth.of(2026, 11), 20_000),
            new Price("C5", "", YearMonth.of(2026, 12), 20_000));
    EarlierOpensTest.save(host, "r", new Command.PostCurve(date, then, false, date));

    assertThat(pricesOfTheCurve("r")).isEqualTo(then);
    assertThat(pricesOfTheCurve("new")).extracting(Price::value).containsExactly(20_500L, 20_500L);
  }

  private List<Price> pricesOfTheCurve(String id) {
    Request.Builder request = Request.newBuilder().setParty("alice").setRequestId(id);
    PostCurve.Builder curve = request.getPostCurveBuilder().setDate("2026-11-16");
    curve.addPricesBuilder().setIndex("C5").setMonth("2026-10").setPrice(19_000);
    curve.addPricesBuilder().setIndex("C5").setMonth("2026-Q4").setPrice(20_000);
    var _ = operator.calls().execute(request.build());
    return ((Command.PostCurve) host.submitted.remove().command()).prices();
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
