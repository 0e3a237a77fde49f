package org.keelrow.drill.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.protocol.chain.Params;

class ScenarioFileTest {
  @Test
  void anEmptyFileHasTheDefaults() {
    Scenario scenario = ScenarioFile.parse("", "empty", 1);

    assertThat(scenario.name()).isEqualTo("empty");
    assertThat(scenario.ledger()).isEqualTo(Params.DEFAULT);
    assertThat(scenario.network())
        .isEqualTo(
            new Scenario.Parties(
                20, 1000, 4, 4, 80_000, List.of(2, 3, 4), 0.8, 0.8, 0, 0, Set.of(), 1, 0));
    assertThat(scenario.book().contracts()).isEqualTo(10_000);
  }

  /** A semicolon stands for the end of a line. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          seed = 1;sed = 2                                         | line 2: sed is not a key here
          seed = ;                                                 | line 1:
          [ledger];;replicas = 4                                   | line 3: replicas must be 3 or 5
          [ledger];block_ms = "fast"                               | line 2: block_ms must be a whole
          [ledger];window_blocks = 30;lease_blocks = 100           | line 3: lease_blocks must be at
          [network];hubs = 3                                       | line 1: hubs_per_path is [2, 3, 4]
          [network];keepers_per_node = 5                           | line 2: keepers_per_node must be 4 or 6
          [network];sites = 3;traders = 5                          | line 3: traders must be from 6
          [[phase]];[[fault]];do = "kill";target = "site:1"        | line 4: target does not exist
          [[phase]];[[fault]];do = "wipe";target = "site:0"        | line 4: target cannot be site:0
          [book];collateral = [9, 1]                               | line 2: collateral must be [least
          [book];through_hub = { hub = 20, contracts = 1 }         | line 2: hub must be from 0 to 19
          [book];shared_deadline = { contracts = 1, at = 9 }       | line 2: at is not a key here
          [book];contracts = 5;portfolios = 6                      | line 3: portfolios must be from 0 to 5
          [[phase]];curve_move = 0.6                               | line 2: curve_move must be from
          [[phase]];updates_per_s = nan                            | line 2: updates_per_s must be from
          [[phase]];name = "a";[[phase]];name = "a"                | line 4: name is that of an earlier
          [[phase]];baseline = true;[[phase]];name = "b";baseline = true | line 5: baseline is set in
          [phase];seconds = 1                                      | line 1: phase must be written as
          [[phase]];[[fault]];at_s = 1;do = "wipe";target = "all"  | line 5: target cannot be all
          [[phase]];[[fault]];at_s = 1;do = "kill";target = "hub"  | line 5: target must be hub:N
          [[phase]];[[fault]];do = "kill";target = "keeper:4"      | line 4: target does not exist
          [[phase]];[[fault]];at_s = 60;do = "kill";target = "any" | line 3: at_s must be before
          [[phase]];[[fault]];at_s = 1;do = "slow";target = "all"  | line 4: do is slow, which needs cpu
          [[phase]];[[fault]];do = "kill";cpu = 0.5                | line 4: cpu is not a key here
          [[machine]];target = "ledger:leader"                     | line 2: target cannot be ledger:leader
          [[machine]];target = "camp:0"                            | line 2: target can be camp:0 only for
          [[phase]];[[fault]];do = "wipe";target = "camp:0"        | line 4: target cannot be camp:0
          [[machine]];target = "keeper:all";cores = 0              | line 3: cores must be from 1
          [[phase]];;[[act]];at_s = 1;do = "dispute_all"           | line 3: hub is missing
          [[phase]];[[act]];at_s = 1;do = "dance"                  | line 4: do must be one of
          """)
  void refusesWithTheLineAndTheReason(String text, String message) {
    assertThatThrownBy(() -> ScenarioFile.parse(text.replace(';', '\n'), "bad", 1))
        .isInstanceOf(ScenarioException.class)
        .hasMessageStartingWith(message);
  }

  @ParameterizedTest
  @CsvSource({
    "keepers = 3, 4",
    "keepers = 9, 9",
    "keepers_per_node = 6;keepers = 4, 6",
    "sites = 3, 6",
    "sites = 3;keepers = 7, 9"
  })
  void tooFewKeepersAreRaisedToWhatANodeNeeds(String keys, int keepers) {
    Scenario scenario = ScenarioFile.parse("[network]\n" + keys.replace(';', '\n'), "few", 1);

    assertThat(scenario.network().keepers()).isEqualTo(keepers);
  }

  @Test
  void scalingKeepsEveryPartyThatIsNamed() {
    String text =
        """
        network = { hubs = 200, traders = 30000 }
        book = { contracts = 120000, through_hub = { hub = 7, contracts = 12000 } }
        phase = [{ updates_per_s = 20000 }]
        fault = [{ at_s = 1, do = "kill", target = "trader:500" }]
        """;

    Scenario small = ScenarioFile.parse(text, "small", 0.01);

    assertThat(small.network().hubs()).isEqualTo(8);
    assertThat(small.network().traders()).isEqualTo(501);
    assertThat(small.book().contracts()).isEqualTo(1200);
    assertThat(small.book().throughHub()).isEqualTo(new Scenario.ThroughHub(7, 120));
    assertThat(small.phases().getFirst().updates()).isEqualTo(200);
    assertThat(ScenarioFile.parse("", "default", 0.01).network().hubs()).isEqualTo(6);
  }

  @ParameterizedTest
  @CsvSource({"false, 80, 95", "true, 10, 40"})
  void anExitIsComparedWithTheMarkedPhaseOrTheTimeBeforeTheDeath(
      boolean marked, double fromS, double untilS) {
    String text =
        """
        phase = [{ name = "a", seconds = 10 }, { name = "b", seconds = 30, baseline = %b }, { seconds = 90 }]
        fault = [{ at_s = 95, do = "kill", target = "hub:0" }]
        act = [{ at_s = 100, do = "dispute_all", hub = 0 }]
        """
            .formatted(marked);

    assertThat(Exit.of(ScenarioFile.parse(text, "exit", 1)).orElseThrow().baseline())
        .isEqualTo(new Exit.Span(fromS, untilS));
  }

  @Test
  void everyFileInTheRepositoryIsValid() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("../scenarios"))) {
      for (Path file : files.filter(path -> path.toString().endsWith(".toml")).toList()) {
        Scenario scenario = ScenarioFile.parse(Files.readString(file), "unnamed", 1);
        assertThat(file).hasFileName(scenario.name() + ".toml");
      }
    }
  }
}
