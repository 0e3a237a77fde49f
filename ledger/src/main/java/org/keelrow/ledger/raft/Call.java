package org.keelrow.ledger.raft;

import java.util.Arrays;

/** What one replica asks of another. On the wire: this kind's number, then the body. */
public enum Call {
  /** No body; the reply is a {@link Greeting}. Anyone may ask, since a newcomer must. */
  TERM,
  /** Ratis's request; the reply is Ratis's, after one byte for the {@link Ballot.Voter}. */
  VOTE,
  APPEND,
  SNAPSHOT,
  /** An entry for the leader to append; the reply is empty. */
  PROPOSE,
  /** An entry's index; the reply is a {@link Digests.Report}. */
  DIGEST,
  /** A read of the ledger's archive, which the log does not serve. */
  ARCHIVE,
  /** The same, for a piece of the cold store. */
  FINISHED,
  /** Seats for the leader to move to; the reply is empty, and does not wait for that. */
  CHANGE,
  /** No body; the reply is a {@link Progress}. */
  PROGRESS,
  /** What a client asks to learn whether a replica can serve it. The log does not serve this. */
  PROBE,
  /** The same, for the replica's clock. */
  TIME;

  public byte[] with(byte[] body) {
    return prefixed(ordinal(), body);
  }

  public static Call of(byte[] request) {
    if (request.length == 0 || request[0] < 0 || request[0] >= values().length) {
      throw new IllegalArgumentException("unknown call between replicas");
    }
    return values()[request[0]];
  }

  static byte[] prefixed(int first, byte[] rest) {
    byte[] bytes = new byte[rest.length + 1];
    bytes[0] = (byte) first;
    System.arraycopy(rest, 0, bytes, 1, rest.length);
    return bytes;
  }

  public static byte[] body(byte[] prefixed) {
    return Arrays.copyOfRange(prefixed, 1, prefixed.length);
  }
}
