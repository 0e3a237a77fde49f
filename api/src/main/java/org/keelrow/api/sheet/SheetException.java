package org.keelrow.api.sheet;

/** A file or a cell that cannot be read. The message names the line and column, if there is one. */
public final class SheetException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public SheetException(String problem) {
    super(problem, null, false, false);
  }
}
