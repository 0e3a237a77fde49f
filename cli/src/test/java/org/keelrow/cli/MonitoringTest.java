package org.keelrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.cli.reference.MetricsPage;

/** The alert rules and the dashboard that operators load into their own tools. */
class MonitoringTest {
  private static final Path DOCS = Path.of("../docs");

  @ParameterizedTest
  @ValueSource(strings = {"alerts.yml", "keeper-alerts.yml", "dashboard.json"})
  void everyMetricThatIsUsedExists(String file) throws IOException {
    List<String> known = all("keelrow_\\w+", MetricsPage.text());

    assertThat(all("keelrow_\\w+", Files.readString(DOCS.resolve(file))))
        .isNotEmpty()
        .map(name -> name.replaceFirst("_seconds_(bucket|count)$", "_seconds"))
        .isSubsetOf(known);
  }

  @ParameterizedTest
  @ValueSource(strings = {"alerts.yml", "keeper-alerts.yml"})
  void thePageThatTheRulesNameExplainsEachOfThem(String file) throws IOException {
    String rules = Files.readString(DOCS.resolve(file));

    assertThat(DOCS.resolve(all("\\w+\\.md", rules).getFirst()))
        .content()
        .contains(all("(?<=alert: )\\w+", rules));
  }

  @Test
  void everyGraphFollowsTheChosenProcesses() throws IOException {
    JsonNode dashboard = new ObjectMapper().readTree(DOCS.resolve("dashboard.json").toFile());

    assertThat(dashboard.findValuesAsText("expr"))
        .isNotEmpty()
        .allMatch(query -> query.contains("{instance=~\"$instance\"}"));
  }

  private static List<String> all(String pattern, String text) {
    return Pattern.compile(pattern).matcher(text).results().map(MatchResult::group).toList();
  }
}
