package org.keelrow.protocol.party.seam;

import org.keelrow.protocol.doc.Amounts;

/** A read-only view of a channel. */
public interface ChannelFacts {
  /** Rule 7: whether this party has neither made nor seen a claim. */
  boolean isUsable();

  /** What this party and then its neighbour have free in the held version. */
  Amounts freeNow();
}
