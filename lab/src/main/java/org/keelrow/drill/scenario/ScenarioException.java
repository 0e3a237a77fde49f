package org.keelrow.drill.scenario;

/** A scenario file that cannot be run. The message gives the line and the reason. */
public final class ScenarioException extends RuntimeException {
  private static final long serialVersionUID = 1;

  ScenarioException(int line, String reason) {
    super("line " + line + ": " + reason);
  }
}
