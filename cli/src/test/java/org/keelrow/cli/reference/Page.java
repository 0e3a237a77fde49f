package org.keelrow.cli.reference;

/** Markdown that is being written. */
final class Page {
  private final StringBuilder text = new StringBuilder();

  Page(String opening) {
    text.append(opening);
  }

  void paragraph(String words) {
    if (!words.isBlank()) {
      text.append('\n').append(words.strip()).append('\n');
    }
  }

  void table(String... headings) {
    text.append('\n');
    row(headings);
    text.repeat("|---", headings.length).append("|\n");
  }

  void row(String... cells) {
    for (String cell : cells) {
      text.append("| ").append(cell.strip().replaceAll("\\s+", " ").replace("|", "\\|"));
      text.append(' ');
    }
    text.append("|\n");
  }

  static String code(Object name) {
    return "`" + name + "`";
  }

  String text() {
    return text.toString();
  }
}
