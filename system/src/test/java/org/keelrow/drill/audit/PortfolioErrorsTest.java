package org.keelrow.drill.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.api.v1.ContractPage;
import org.keelrow.api.v1.Lease;
import org.keelrow.api.v1.LeasePage;
import org.keelrow.api.v1.Portfolio;
import org.keelrow.drill.load.Opening;
import org.keelrow.drill.load.Traffic;
import org.keelrow.drill.local.LocalNetwork;
import org.keelrow.drill.market.Market;
import org.keelrow.drill.run.Run;
import org.keelrow.drill.run.Share;
import org.keelrow.drill.run.Threads;
import org.keelrow.drill.scenario.ScenarioFile;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.SignedLease;

/** Real portfolios trade and take a margin step. Each test then falsifies what the audit reads. */
class PortfolioErrorsTest {
  private static final String SCENARIO =
      """
      ledger = { block_ms = 100, window_blocks = 300 }
      network = { hubs = 2, traders = 4, hubs_per_path = [2] }
      book = { contracts = 4, portfolios = 4, indexes = 2 }
      phase = [{ name = "jump", seconds = 2, trades_per_s = 10, curve_move = 0.15 }]
      """;

  private static LocalNetwork network;
  private static Threads threads;
  private static Run run;
  private static Evidence evidence;
  private static JsonNode honest;

  @BeforeAll
  static void trade(@TempDir Path folder) {
    Market market = new Market(ScenarioFile.parse(SCENARIO, "planted", 1));
    network = new LocalNetwork(market, folder, 2);
    threads = new Threads();
    network.awaitReady();
    run = new Run(market, Share.ALL, network.access(), threads, _ -> {});
    evidence = new Audit(run, List.of()).evidence();
    run.start();
    Opening opening = new Opening(run);
    opening.open();
    Traffic traffic = Traffic.of(run, opening.portfolios()).getFirst();
    long firstSeal = run.chain().lastSeal();
    run.startClock();
    run.driver().submit(() -> run.driver().add(traffic));
    Threads.sleepUntil(run.nanosAt(traffic.endsAtS()));
    Threads.await(run.patience(), () -> run.chain().lastSeal() > firstSeal);
    run.awaitNone("replies", run.driver()::unanswered);
    run.flushRecord();
    honest = audit(UnaryOperator.identity());
  }

  @AfterAll
  static void stop() {
    threads.close();
    network.close();
  }

  @Test
  void everyPortfolioTakesItsStep() {
    assertThat(honest.at("/audit/violations").asInt(-1)).as("%s", honest).isZero();
    assertThat(honest.at("/phases/0/margin_steps/due").asInt()).isEqualTo(4);
    assertThat(honest.at("/phases/0/margin_steps/done").asInt()).isEqualTo(4);
    assertThat(honest.at("/totals/closed_out").asInt(-1)).isZero();
    assertThat(evidence.requests().promises()).anyMatch(promise -> promise.trades.size() > 1);
  }

  @Test
  void aLeasePaysOneCentMoreThanTheStateSays() {
    assertThat(audit(PortfolioErrorsTest::payingACentMore).toString())
        .contains("-1 cents less than its state says");
  }

  @Test
  void everyoneSignsForAPaymentThatIsOneCentOff() {
    UnaryOperator<Object> agreed =
        states(state -> state.setPaid(state.getPaid() + 1).setCash(state.getCash() - 1));
    assertThat(audit(reply -> agreed.apply(payingACentMore(reply))).toString())
        .contains("which no margin step gives")
        .doesNotContain("than its state says", "its confirmed trades give");
  }

  @Test
  void aTradeIsOneCentOffOrLacksALot() {
    List<Consumer<Portfolio.State.Builder>> errors =
        List.of(
            state -> state.setCash(state.getCash() + 1),
            state -> state.getLotsBuilder(0).setLots(state.getLots(0).getLots() - 1));
    for (Consumer<Portfolio.State.Builder> error : errors) {
      assertThat(audit(states(error)).at("/audit/confirmed_lost").asInt()).isEqualTo(4);
    }
  }

  private static UnaryOperator<Object> states(Consumer<Portfolio.State.Builder> change) {
    return reply -> {
      if (!(reply instanceof ContractPage page)) {
        return reply;
      }
      ContractPage.Builder changed = page.toBuilder();
      changed
          .getContractsBuilderList()
          .forEach(held -> change.accept(held.getStateBuilder().getPortfolioBuilder()));
      return changed.build();
    };
  }

  /** Each portfolio's first lease has made its one payment. */
  private static Object payingACentMore(Object reply) {
    if (!(reply instanceof LeasePage page)) {
      return reply;
    }
    LeasePage.Builder changed = page.toBuilder();
    for (Lease.Builder lease : changed.getLeasesBuilderList()) {
      LeasePapers papers = LeasePapers.of(lease.build());
      if (Exports.decode(lease.getDocuments().getClosed(), SignedLease::read)
              instanceof SignedLease signed
          && signed.version() instanceof LeaseVersion.Closed closed
          && closed.leftShare() != papers.terms().stakes().first()) {
        var more =
            new LeaseVersion.Closed(closed.leftShare() + 1, closed.asOf(), closed.interest());
        lease
            .getDocumentsBuilder()
            .setClosed(ByteString.copyFrom(new SignedLease(more, signed.signatures()).encode()));
      }
    }
    return changed.build();
  }

  private static JsonNode audit(UnaryOperator<Object> change) {
    Tampering<Object> tampering = new Tampering<>(Object.class, change);
    Exports exports =
        new Exports(party -> run.client(party).calls().withInterceptors(tampering), run.patience());
    Findings findings = new Findings(_ -> {});
    OldRecords old = new OldRecords(evidence, run.genesis().params().retention());
    Inspection inspection =
        new Inspection(run, evidence, exports, old, findings, Occasion.AFTER_PHASES);
    inspection.perform();
    ObjectNode report = JsonNodeFactory.instance.objectNode();
    report.putArray("phases").addObject().put("name", "jump");
    inspection.report(report);
    findings.report(report.putObject("audit"), run.market().roster(), evidence.misconduct());
    return report;
  }
}
