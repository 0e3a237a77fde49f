package org.keelrow.ledger.share;

import org.keelrow.net.Connection;

/** Who asks. Identities and connections are free, so a host's connections divide its one share. */
public record Client(Object host, Object connection) {
  public static Client on(Connection connection) {
    return new Client(connection.host(), connection);
  }
}
