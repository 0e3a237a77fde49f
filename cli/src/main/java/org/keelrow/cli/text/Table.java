package org.keelrow.cli.text;

import java.util.ArrayList;
import java.util.List;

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
    List<String> row = new ArrayList<>(cells.length);
    for (Object cell : cells) {
      row.add(Words.plain(cell.toString()));
    }
    rows.add(row);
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
      int padding = widths[i] - row.get(i).length();
      int before = headings.get(i).startsWith(">") ? padding : 0;
      line.repeat(' ', before).append(row.get(i)).repeat(' ', padding - before + 2);
    }
    return line.toString().stripTrailing();
  }
}
