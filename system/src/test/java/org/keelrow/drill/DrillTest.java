package org.keelrow.drill;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class DrillTest {
  @TempDir Path folder;
  private final StringWriter output = new StringWriter();

  private int drill(String... arguments) {
    PrintWriter writer = new PrintWriter(output);
    return new CommandLine(new DrillCommand()).setOut(writer).setErr(writer).execute(arguments);
  }

  @Test
  void aContractsWholeLifeRunsOnRealProcesses() throws IOException {
    Path file = folder.resolve("report.json");

    int code = drill("../scenarios/quick.toml", "--cores", "2", "--report", file.toString());

    assertThat(code).as("%s", output).isZero();
    JsonNode report = new ObjectMapper().readTree(file.toFile());
    assertThat(report.at("/book/contracts").asInt()).isEqualTo(60);
    for (String meter :
        List.of("0/update", "0/open", "0/close", "0/handoff", "0/reroute", "1/mark")) {
      assertThat(report.at("/phases/" + meter + "/confirmed").asInt())
          .as("%s%n%s", meter, output)
          .isPositive();
      assertThat(report.at("/phases/" + meter + "/failed").asInt(-1))
          .as("%s%n%s", meter, output)
          .isZero();
    }
    for (String count :
        List.of(
            "totals/renewals",
            "totals/handoffs",
            "totals/interest_cents",
            "totals/channels_closed",
            "audit/operations_checked")) {
      assertThat(report.at("/" + count).asLong()).as(count).isPositive();
    }
    assertThat(
            ProcessHandle.current()
                .descendants()
                .flatMap(process -> process.info().command().stream()))
        .noneMatch(command -> command.endsWith("java"));
  }

  @Test
  void aTraderOnASmallMachineOfItsOwnIsSlowedAndCountsAsHit() throws IOException {
    Path scenario =
        Files.writeString(
            folder.resolve("slow.toml"),
            """
            ledger = { block_ms = 500 }
            network = { hubs = 2, traders = 4, hubs_per_path = [2] }
            book = { contracts = 40 }
            phase = [{ seconds = 5, updates_per_s = 40, update_skew = 0 }]
            machine = [{ target = "trader:0", cores = 1, heap_mb = 300 }]
            fault = [
              { at_s = 0, do = "slow", target = "trader:0", mbit_s = 2 },
              { at_s = 1, do = "slow", target = "keeper:all", mbit_s = 1, for_s = 2 },
            ]
            """);
    Path file = folder.resolve("report.json");
    Path work = folder.resolve("work");
    int code = drill("" + scenario, "--cores", "2", "--report", "" + file, "--work", "" + work);

    assertThat(code).as("%s", output).isZero();
    JsonNode report = new ObjectMapper().readTree(file.toFile());
    assertThat(report.at("/faults/0/processes/0").asText()).isEqualTo("trader-0");
    assertThat(report.at("/faults/1/processes")).hasSize(4);
    assertThat(work.resolve("trader-0/jvm.toml"))
        .content()
        .contains("heapMb = 300", "ActiveProcessorCount=1");
    assertThat(report.at("/phases/0/update/late").asInt(-1)).isZero();
    assertThat(report.at("/phases/0/untouched_update/offered").asInt())
        .isPositive()
        .isLessThan(report.at("/phases/0/update/offered").asInt());
  }

  @Test
  void aHubsKeepersDefeatStaleClaimsWithNoHelpFromTheCheats() throws IOException {
    JsonNode disputes = cheatAHubWithout("hub:0", 0);

    assertThat(disputes.path("answered_in_window").asInt()).as("%s", output).isPositive();
    assertThat(disputes.path("stale_won").asInt(-1)).as("%s", output).isZero();
  }

  @Test
  void withoutThoseKeepersTheClaimsStandAndTheDrillFails() throws IOException {
    JsonNode disputes = cheatAHubWithout("camp:0", 1);

    assertThat(disputes.path("answered_in_window").asInt(-1)).as("%s", output).isZero();
    assertThat(disputes.path("stale_won").asInt()).as("%s", output).isPositive();
  }

  private JsonNode cheatAHubWithout(String paused, int exitCode) throws IOException {
    Path scenario =
        Files.writeString(
            folder.resolve("unaided.toml"),
            """
            ledger = { block_ms = 500, window_blocks = 20 }
            network = { hubs = 2, traders = 2, hubs_per_path = [2] }
            book = { contracts = 10 }
            phase = [{ seconds = 25 }]
            fault = [
              { at_s = 0, do = "pause", target = "%s" },
              { at_s = 0, do = "pause", target = "rest:0" },
            ]
            act = [{ at_s = 2, do = "stale_channels", hub = 0 }]
            """
                .formatted(paused));
    Path file = folder.resolve("report.json");

    assertThat(drill("" + scenario, "--cores", "2", "--report", "" + file))
        .as("%s", output)
        .isEqualTo(exitCode);
    return new ObjectMapper().readTree(file.toFile()).path("disputes");
  }

  @Test
  void aSilentHubIsLeftAndItsPotsAreAuditedUntilTheLastIsJudged() throws IOException {
    Path scenario =
        Files.writeString(
            folder.resolve("exit.toml"),
            """
            until_judged = true
            ledger = { block_ms = 250, window_blocks = 20, lease_blocks = 4000 }
            network = { hubs = 3, traders = 2, hubs_per_path = [2], silent_hub_s = 4 }
            book = { contracts = 300, through_hub = { hub = 0, contracts = 300 } }
            phase = [{ seconds = 16, updates_per_s = 20 }]
            fault = [{ at_s = 3, do = "kill", target = "hub:0" }]
            """);
    Path file = folder.resolve("report.json");

    int code = drill(scenario.toString(), "--cores", "2", "--report", file.toString());

    assertThat(code).as("%s", output).isZero();
    JsonNode report = new ObjectMapper().readTree(file.toFile());
    assertThat(report.at("/pots/fast").asInt()).as("%s", output).isPositive();
    assertThat(report.at("/pots/unjudged").asInt(-1)).isZero();
    JsonNode exit = report.path("exit");
    assertThat(exit.path("contracts").asInt()).as("%s", output).isEqualTo(300);
    assertThat(exit.path("repaid_s").asDouble()).isGreaterThanOrEqualTo(4);
    assertThat(exit.path("armed_repaid_s").asDouble())
        .isBetween(exit.path("funded_s").asDouble(), exit.path("repaid_s").asDouble());
    assertThat(exit.path("unarmed").asInt(-1)).isZero();
    assertThat(exit.path("verdicts_s").asDouble()).isGreaterThan(exit.path("funded_s").asDouble());
    assertThat(exit.path("ledger_bytes").asLong())
        .isGreaterThan(exit.path("ledger_bytes_to_fund").asLong());
    assertThat(exit.path("bonds_locked_cents").asLong()).isPositive();
  }

  @Test
  void resizedContractsAndLoneWithdrawalsAreAuditedToTheCent() throws IOException {
    Path scenario =
        Files.writeString(
            folder.resolve("sleep.toml"),
            """
            cash_out = true
            ledger = { block_ms = 250, window_blocks = 20, lease_blocks = 4000 }
            network = { hubs = 3, traders = 4, hubs_per_path = [2] }
            book = { contracts = 40, through_hub = { hub = 0, contracts = 30 } }
            phase = [{ name = "busy", seconds = 6, resizes_per_s = 5 }, { seconds = 34 }]
            fault = [
              { at_s = 10, do = "pause", target = "trader:all", for_s = 28 },
              { at_s = 10, do = "kill", target = "hub:0" },
            ]
            act = [{ at_s = 11, do = "dispute_all", hub = 0 }]
            """);
    Path file = folder.resolve("report.json");

    int code = drill(scenario.toString(), "--cores", "2", "--report", file.toString());

    assertThat(code).as("%s", output).isZero();
    JsonNode report = new ObjectMapper().readTree(file.toFile());
    assertThat(report.at("/phases/0/resize/confirmed").asInt()).as("%s", output).isPositive();
    assertThat(report.at("/totals/withdrawn_cents").asLong()).as("%s", output).isPositive();
  }

  @Test
  void aBadFileIsRefusedBeforeAnythingStarts() throws IOException {
    Path file = Files.writeString(folder.resolve("bad.toml"), "[book]\ncontracts = -1\n");

    assertThat(drill(file.toString())).isEqualTo(2);
    assertThat(output.toString()).contains("bad.toml, line 2: contracts must be from 0 to");
  }
}
