package org.keelrow.ledger.client;

import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;

/**
 * The history that a follower has been shown. A ledger that lacks it is not followed.
 *
 * @param entry of the replicas' log, at or after the one that made the follower's last block
 * @param digest of all outcomes up to that entry
 * @param denied whether a ledger has been found to lack it. The next must then prove that it has
 *     it, and cannot plead that the entry is too old to look up.
 */
public record Bookmark(long entry, Hash digest, boolean denied) implements Writable {
  public static Bookmark read(In in) {
    return new Bookmark(in.count(), Hash.read(in), in.flag());
  }

  Bookmark withDenied(boolean now) {
    return new Bookmark(entry, digest, now);
  }

  @Override
  public void write(Out out) {
    out.count(entry).put(digest).flag(denied);
  }
}
