package org.keelrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Keeps the manual's and the journal's links alive, and every page within reach. */
class ManualTest {
  private static final Path ROOT = Path.of("..");
  private static final Path README = ROOT.resolve("README.md");
  private static final List<Path> JOURNAL =
      List.of(ROOT.resolve("journal"), ROOT.resolve("journal/bugs"));
  private static final Pattern MENTION =
      Pattern.compile("\\b(docs|journal)/[\\w/-]+\\.md(#[\\w-]+)?");
  private static final Pattern CAUSE =
      Pattern.compile("\\b(?:waitingFor|fault|warning)\\(\\s*\"([a-z_]+)\",");
  private static final Pattern OPTION = Pattern.compile("(?<=[ `])--[a-z][a-z-]+");

  @Test
  void everyLinkLeadsToAFileAndAHeading() throws IOException {
    assertThat(Links.deadInTheManual(ROOT)).isEmpty();
    for (Path folder : JOURNAL) {
      assertThat(Links.deadIn(folder)).isEmpty();
    }
  }

  @Test
  void everyPageIsInItsIndex() throws IOException {
    for (Path folder : Links.folders(ROOT.resolve("docs"))) {
      Path index = folder.endsWith("docs") ? README : folder.resolve("README.md");
      String prefix = index.equals(README) ? "docs/" : "";
      for (Path page : Links.pages(folder)) {
        if (!page.equals(index)) {
          assertThat(index).content().contains("(" + prefix + page.getFileName() + ")");
        }
      }
    }
    for (Path folder : JOURNAL) {
      Path index = folder.resolve("README.md");
      for (Path entry : Links.pages(folder)) {
        if (!entry.equals(index)) {
          assertThat(index).content().contains("(" + entry.getFileName() + ")");
        }
      }
    }
  }

  @Test
  void theJournalSaysWhichDecisionsHold() throws IOException {
    assertThat(Files.readAllLines(ROOT.resolve("journal/README.md")))
        .filteredOn(line -> line.startsWith("- ["))
        .isNotEmpty()
        .allMatch(line -> line.matches(".* \\*\\*(Current|Replaced|Partly replaced|Record).*"));
  }

  @Test
  void theRunbookHasEveryCauseOfAProblem() throws IOException {
    String runbook = Files.readString(ROOT.resolve("docs/runbook.md"));
    var causes = new TreeSet<String>();
    for (Path source : sources()) {
      if (source.toString().contains("/src/main/java/")) {
        CAUSE.matcher(Files.readString(source)).results().forEach(it -> causes.add(it.group(1)));
      }
    }
    assertThat(causes).isNotEmpty().allMatch(cause -> runbook.contains("`" + cause + "`"));
  }

  @Test
  void everyOptionInTheGuidesExists() throws IOException {
    String commands = Files.readString(ROOT.resolve("docs/reference/commands.md"));
    List<String> known = OPTION.matcher(commands).results().map(MatchResult::group).toList();
    for (Path guide : Links.pages(ROOT.resolve("docs"))) {
      assertThat(OPTION.matcher(Files.readString(guide)).results().map(MatchResult::group))
          .as(guide.toString())
          .isSubsetOf(known);
    }
  }

  @Test
  void everyPageThatTheCodeNamesExists() throws IOException {
    var mentions = new ArrayList<String>();
    for (Path source : sources()) {
      String text = Files.readString(source, StandardCharsets.ISO_8859_1);
      MENTION.matcher(text).results().forEach(mention -> mentions.add(mention.group()));
    }
    assertThat(mentions)
        .isNotEmpty()
        .allSatisfy(page -> assertThat(Links.leadsSomewhere(README, page)).as(page).isTrue());
  }

  @Test
  void aMissingFileOrHeadingIsFound(@TempDir Path folder) throws IOException {
    Files.writeString(
        folder.resolve("a.md"),
        """
        # A hub's day
        # A hub's day
        ```sh
        # a comment
        ```
        [a](#a-hubs-day) [b](a.md#a-hubs-day-1) [c](https://example.org) [d](b.md) [e](#a-comment)
        """);

    assertThat(Links.deadIn(folder)).containsExactly("a.md: b.md", "a.md: #a-comment");
  }

  private static List<Path> sources() throws IOException {
    var sources = new ArrayList<Path>();
    try (Stream<Path> modules = Files.list(ROOT)) {
      for (Path src : modules.map(it -> it.resolve("src")).filter(Files::isDirectory).toList()) {
        try (Stream<Path> files = Files.walk(src)) {
          files.filter(Files::isRegularFile).forEach(sources::add);
        }
      }
    }
    return sources;
  }

  @Test
  void theGuideImportsThisRelease() throws IOException {
    Pattern version = Pattern.compile("<version>[^<]+</version>");
    List<String> inThePom =
        version
            .matcher(Files.readString(ROOT.resolve("pom.xml")))
            .results()
            .map(MatchResult::group)
            .toList();

    assertThat(version.matcher(Files.readString(ROOT.resolve("docs/programs.md"))).results())
        .extracting(MatchResult::group)
        .containsOnly(inThePom.getFirst());
  }
}
