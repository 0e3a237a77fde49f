package org.keelrow.protocol.engine;

/**
 * Whether an engine has room for another command. While its mail or its log is behind, commands get
 * only a share: one for each that other nodes begin here, and a few for any other mail. So commands
 * never starve mail, and mail never starves commands.
 */
final class OwnRoom {
  /** A turn's worth on a quick core. More would only keep mail waiting. */
  static final int MOST_UNREAD = 128;

  private static final int MESSAGES_A_COMMAND = 16;

  private int unread;
  private boolean behind;
  private boolean swamped;
  private int earned;

  boolean hasRoom() {
    return unread < MOST_UNREAD && (!behind || earned >= MESSAGES_A_COMMAND);
  }

  /**
   * @param isSwamped whether its keepers are. Nodes that share them would keep each other's queues
   *     full, so what others begin here then earns no more than other mail.
   */
  void setBehind(boolean isBehind, boolean isSwamped) {
    behind = isBehind || isSwamped;
    swamped = isSwamped;
  }

  /** Its parties have so many more commands to read, or fewer. */
  void onUnread(int more) {
    unread += more;
  }

  void onMail(MailClass kind) {
    int worth = kind == MailClass.NEW && !swamped ? MESSAGES_A_COMMAND : 1;
    earned = Math.min(earned + worth, MOST_UNREAD * MESSAGES_A_COMMAND);
  }

  void onBegun() {
    earned = Math.max(0, earned - MESSAGES_A_COMMAND);
  }
}
