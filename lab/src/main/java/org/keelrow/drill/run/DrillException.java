package org.keelrow.drill.run;

/** The drill cannot go on. The message says why, in whole sentences. */
public final class DrillException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public DrillException(String problem) {
    super(problem);
  }
}
