package org.keelrow.cli.text;

/** Ends a command with a message for its user, and an exit code. */
public final class Failure extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The exit code is the ordinal. */
  public enum Exit {
    DONE,
    /** Nothing has happened, and nothing will. */
    REFUSED,
    /** The command line is wrong. */
    USAGE,
    /** It is not known yet whether it will happen. */
    PENDING,
    /** The node is down, starting or overloaded. Try again. */
    UNAVAILABLE,
    /** Some of it has happened, and the rest will not. */
    PARTLY
  }

  private final Exit exit;

  public Failure(Exit exit, String message) {
    super(message, null, false, false);
    this.exit = exit;
  }

  public static Failure refused(String message) {
    return new Failure(Exit.REFUSED, message);
  }

  public static Failure usage(String message) {
    return new Failure(Exit.USAGE, message);
  }

  public Exit exit() {
    return exit;
  }
}
