package org.keelrow.protocol.party.channel;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.doc.Withdrawal;
import org.keelrow.protocol.party.core.Stored;

/** The withdrawals from a channel that this party has signed, and that may still land. */
final class Withdrawals extends Stored.Part {
  /** The expiry of one that has been paid in part, which is never signed. */
  private static final long NEVER = 1L << 62;

  private @Nullable Withdrawal own;
  private @Nullable Withdrawal neighbours;
  private long request;

  Withdrawals(@Nullable Withdrawal own, @Nullable Withdrawal neighbours, long request) {
    this.own = own;
    this.neighbours = neighbours;
    this.request = request;
  }

  @Nullable Withdrawal own() {
    return own;
  }

  @Nullable Withdrawal neighbours() {
    return neighbours;
  }

  /** The id of the request for this party's own. */
  long request() {
    return request;
  }

  boolean isEmpty() {
    return own == null && neighbours == null;
  }

  void begin(Withdrawal withdrawal, long id) {
    own = withdrawal;
    request = id;
    changed();
  }

  boolean isPaidInPart() {
    return own != null && own.expiry() == NEVER;
  }

  /** A lone withdrawal has paid some of this party's own, which can therefore no longer fail. */
  void paidInPart() {
    if (own != null) {
      own = new Withdrawal(own.channel(), own.side(), own.total(), own.floor(), NEVER);
      changed();
    }
  }

  void cosign(Withdrawal withdrawal) {
    neighbours = withdrawal;
    changed();
  }

  void ownEnded() {
    own = null;
    changed();
  }

  void neighboursEnded() {
    neighbours = null;
    changed();
  }
}
