package org.keelrow.drill;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.deploy.Ports;
import org.keelrow.drill.crew.Assistant;
import org.keelrow.drill.crew.Drivers;
import org.keelrow.drill.local.LocalNetwork;
import org.keelrow.drill.market.Market;
import org.keelrow.drill.scenario.ScenarioFile;
import org.keelrow.net.Address;
import org.keelrow.net.Transport;

class DriversTest {
  private static final String SCENARIO =
      """
      [ledger]
      block_ms = 500
      [network]
      hubs = 6
      traders = 8
      [book]
      contracts = 10
      [[phase]]
      seconds = 2
      updates_per_s = 50
      mark_indexes = 20
      """;

  @Test
  void twoDriversMakeOneReportAndOneAudit(@TempDir Path folder) {
    Market market = new Market(ScenarioFile.parse(SCENARIO, "crew", 1));
    Drivers.writeKey(folder);
    ObjectNode report;
    List<ObjectNode> saved = new ArrayList<>();
    CompletableFuture<Void> assisting;
    try (Ports ports = Ports.reserve();
        LocalNetwork network = new LocalNetwork(market, folder.resolve("net"), 2);
        Transport assistants = Drivers.transport(folder)) {
      Address address = ports.next();
      assisting =
          CompletableFuture.runAsync(
              () -> new Assistant(market, network, _ -> {}).serve(assistants, address),
              Thread::startVirtualThread);
      try (Transport leaders = Drivers.transport(folder)) {
        Drivers crew = new Drivers(2);
        crew.listen(leaders, address);
        report = Drill.runOn(network, crew, market, _ -> {}, soFar -> saved.add(soFar.deepCopy()));
      }
      assisting.join();
    }

    // The audit finds any contract whose mark is not the last one in the merged record.
    assertThat(Drill.isClean(report)).as("%s", report).isTrue();
    JsonNode phase = report.at("/phases/0");
    assertThat(phase.at("/live_contracts").asInt()).isEqualTo(10);
    assertThat(phase.at("/mark/confirmed").asInt()).isEqualTo(10);
    assertThat(phase.at("/update/failed").asInt(-1)).isZero();
    int opensMarksAndFurtherUpdates = 30;
    assertThat(report.at("/audit/operations_checked").asInt())
        .isGreaterThanOrEqualTo(
            phase.at("/update/confirmed").asInt() + opensMarksAndFurtherUpdates);

    assertThat(saved).extracting(soFar -> soFar.path("phases").size()).containsExactly(0, 1);
    assertThat(saved)
        .allMatch(soFar -> soFar.path("book").equals(report.path("book")))
        .noneMatch(Drill::isClean);
  }
}
