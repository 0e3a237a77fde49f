package org.keelrow.api.sheet;

import java.util.List;

/**
 * The columns that one kind of file is read by. Any others can only cancel or refuse their row.
 *
 * @param required the first of them names the row
 * @param numeric those of the columns that hold amounts
 * @param labels those of the optional columns in which a desk may have noted a cancellation
 */
public record Layout(
    Kind kind,
    List<String> required,
    List<String> optional,
    List<String> numeric,
    List<String> labels) {
  public Layout(Kind kind, List<String> required, List<String> optional, List<String> numeric) {
    this(kind, required, optional, numeric, List.of());
  }

  /** What each row is. */
  public enum Kind {
    /** A trade, which may be cancelled. */
    TRADES,
    /** A price or another thing to act on. One that is cancelled is refused. */
    INSTRUCTIONS
  }

  boolean reads(String column) {
    return required.contains(column) || optional.contains(column);
  }
}
