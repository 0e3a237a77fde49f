package org.keelrow.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the links between Markdown pages that lead to no file or no heading. */
final class Links {
  private static final Pattern FENCED = Pattern.compile("(?ms)^ *```.*?^ *```");
  private static final Pattern LINK = Pattern.compile("\\]\\((?![a-z]+:)([^)\\s]+)\\)");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.+)$");

  private Links() {}

  /** Looks at the pages of a clone or an unpacked archive, and at those in its docs. */
  static List<String> deadInTheManual(Path root) throws IOException {
    var dead = new ArrayList<>(deadIn(root));
    for (Path folder : folders(root.resolve("docs"))) {
      dead.addAll(deadIn(folder));
    }
    return dead;
  }

  static List<Path> folders(Path top) throws IOException {
    try (Stream<Path> files = Files.walk(top)) {
      return files.filter(Files::isDirectory).toList();
    }
  }

  static List<String> deadIn(Path folder) throws IOException {
    var dead = new ArrayList<String>();
    for (Path page : pages(folder)) {
      for (var link : LINK.matcher(prose(page)).results().toList()) {
        if (!leadsSomewhere(page, link.group(1))) {
          dead.add(page.getFileName() + ": " + link.group(1));
        }
      }
    }
    return dead;
  }

  static List<Path> pages(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(file -> file.toString().endsWith(".md")).sorted().toList();
    }
  }

  static boolean leadsSomewhere(Path page, String link) throws IOException {
    String[] parts = link.split("#", 2);
    Path target = parts[0].isEmpty() ? page : page.resolveSibling(parts[0]);
    return Files.exists(target) && (parts.length == 1 || anchors(target).contains(parts[1]));
  }

  /** GitHub's names for a page's headings. It numbers those that repeat. */
  private static Set<String> anchors(Path page) throws IOException {
    var anchors = new HashSet<String>();
    for (var heading : HEADING.matcher(prose(page)).results().toList()) {
      String name =
          heading.group(1).toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").replace(' ', '-');
      String anchor = name;
      for (int repeat = 1; !anchors.add(anchor); repeat++) {
        anchor = name + "-" + repeat;
      }
    }
    return anchors;
  }

  private static String prose(Path page) throws IOException {
    return FENCED.matcher(Files.readString(page)).replaceAll("");
  }
}
