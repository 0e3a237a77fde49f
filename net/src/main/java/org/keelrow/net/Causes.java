package org.keelrow.net;

/** Puts failures into words for an operator. */
public final class Causes {
  private Causes() {}

  /** The message of the deepest cause that has one, or else the failure's type. */
  public static String inWords(Throwable failure) {
    String words = failure.getClass().getSimpleName();
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      String message = cause.getMessage();
      if (message != null && !message.isBlank()) {
        words = message;
      }
    }
    return oneLine(words);
  }

  /** For text that a stranger may have chosen, such as a published host name. */
  static String oneLine(String text) {
    return text.replaceAll("\\p{Cc}+", " ");
  }
}
