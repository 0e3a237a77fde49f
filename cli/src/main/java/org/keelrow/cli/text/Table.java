package org.keelrow.cli.text;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Text in aligned columns. */
public final class Table {
  private final List<String> headings;
  private final int[] widths;
  private boolean headed;
  private final List<List<String>> rows = new ArrayList<>();

  private Table(List<String> headings, boolean headed) {
    this.headings = headings;
    this.headed = headed;
    this.widths = new int[headings.size()];
  }

  /** A heading that starts with {@code >} aligns its column to the right. */
  public static Table of(String... headings) {
    return new Table(List.of(headings), true);
  }

  /** Names, each with its value beside it. */
  public static Table facts() {
    return new Table(List.of("", ""), false);
  }

  public Table row(Object... cells) {
    rows.add(Stream.of(cells).map(cell -> Words.plain(cell.toString())).toList());
    return this;
  }

  /** Adds a fact unless its value is empty. */
  public Table any(String name, String value) {
    return value.isEmpty() ? this : row(name, value);
  }

  public boolean isEmpty() {
    return rows.isEmpty();
  }

  public List<String> lines() {
    List<List<String>> all = new ArrayList<>(rows);
    if (headed) {
      all.addFirst(headings.stream().map(heading -> heading.replace(">", "")).toList());
    }
    for (List<String> row : all) {
      for (int i = 0; i < row.size(); i++) {
        widths[i] = Math.max(widths[i], row.get(i).length());
      }
    }
    return all.stream().map(this::line).toList();
  }

  /** Forgets what has been shown. Later rows go on under the same headings. */
  public void goOn() {
    rows.clear();
    headed = false;
  }

  private String line(List<String> row) {
    StringBuilder line = new StringBuilder();
    for (int i = 0; i < row.size(); i++) {
      String padding = " ".repeat(widths[i] - row.get(i).length());
      boolean right = headings.get(i).startsWith(">");
      line.append(right ? padding + row.get(i) : row.get(i) + padding).append("  ");
    }
    return line.toString().stripTrailing();
  }
}
