package org.keelrow.ledger.share;

import org.keelrow.net.Connection;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Hash;

/** Who asks. Identities and connections are free, so a host's connections divide its one share. */
public record Client(Object host, Object connection) {
  public static Client on(Connection connection) {
    return new Client(connection.host(), connection);
  }

  /** Of the identity that it has proved. */
  public Hash fingerprint() {
    return connection instanceof Connection on
        ? In.decode(on.peer().bytes(), Hash::read)
        : Hash.ZERO;
  }
}
