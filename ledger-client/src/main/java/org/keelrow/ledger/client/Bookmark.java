package org.keelrow.ledger.client;

import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;

/**
 * The history that a follower has been shown. A ledger that lacks it is not followed.
 *
 * @param entry of the replicas' log, at or after the one that made the follower's last block
 * @param era names the run of entries that it is in, which no other history has there
 * @param denied whether a ledger has been found to lack it. The next must then prove that it has
 *     it, and cannot plead that the entry is from before its eras begin.
 */
public record Bookmark(long entry, Hash era, boolean denied) implements Writable {
  /** The era of an entry that a replica has only in a snapshot of release 0.5.0 or earlier. */
  public static final Hash UNKNOWN = Hash.ZERO;

  public static Bookmark read(In in) {
    return new Bookmark(in.count(), Hash.read(in), in.flag());
  }

  Bookmark withDenied(boolean now) {
    return new Bookmark(entry, era, now);
  }

  @Override
  public void write(Out out) {
    out.count(entry).put(era).flag(denied);
  }
}
