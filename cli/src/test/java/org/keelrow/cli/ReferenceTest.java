package org.keelrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.keelrow.cli.reference.ApiPage;
import org.keelrow.cli.reference.CommandsPage;
import org.keelrow.cli.reference.MetricsPage;
import org.keelrow.cli.reference.SettingsPage;

/** Holds the generated references to the source. {@code -Dreference.write=true} rewrites them. */
class ReferenceTest {
  @Test
  void theCommandsAreCurrent() throws IOException {
    check("commands.md", CommandsPage.of(Keelrow.commandLine()));
  }

  @Test
  void theSettingsAreCurrent() throws Exception {
    check("settings.md", SettingsPage.text());
  }

  @Test
  void theMetricsAreCurrent() throws IOException {
    check("metrics.md", MetricsPage.text());
  }

  @Test
  void theApiIsCurrent() throws IOException {
    check("api.md", ApiPage.text());
  }

  @Test
  void everyCallFieldAndValueOfTheApiHasAComment() throws IOException {
    assertThat(ApiPage.text().lines()).noneMatch(row -> row.endsWith("|  |"));
  }

  private static void check(String name, String text) throws IOException {
    Path page = Path.of("../docs/reference", name);
    String whole = "<!-- ReferenceTest generates this page. Edit its source. -->\n" + text;
    if (Boolean.getBoolean("reference.write")) {
      Files.writeString(page, whole);
    }
    assertThat(page)
        .as("stale: run mvn -pl cli -am verify -Dtest=ReferenceTest -Dreference.write=true")
        .hasContent(whole);
  }
}
