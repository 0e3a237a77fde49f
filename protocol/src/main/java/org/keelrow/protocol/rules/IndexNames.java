package org.keelrow.protocol.rules;

/** An index's name matches whatever its case or spacing. */
public final class IndexNames {
  /**
   * The end of the Latin, Greek and Cyrillic letters. Later ones keep their case, so that a newer
   * Unicode table in one replica's runtime cannot change a payout.
   */
  private static final int CASED = 0x530;

  private IndexNames() {}

  /** The same text for all names that match. */
  public static String key(String name) {
    StringBuilder key = new StringBuilder(name.length());
    for (int i = 0; i < name.length(); i++) {
      char letter = name.charAt(i);
      if (!isSpace(letter)) {
        key.append(letter < CASED ? Character.toLowerCase(Character.toUpperCase(letter)) : letter);
      }
    }
    return key.toString();
  }

  public static boolean match(String one, String other) {
    return key(one).equals(key(other));
  }

  private static boolean isSpace(char letter) {
    return letter <= ' '
        || letter == 0xA0
        || (letter >= 0x2000 && letter <= 0x200B)
        || letter == 0x202F
        || letter == 0x3000
        || letter == 0xFEFF;
  }
}
