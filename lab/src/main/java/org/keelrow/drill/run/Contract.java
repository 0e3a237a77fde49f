package org.keelrow.drill.run;

import org.keelrow.drill.market.Deal;
import org.keelrow.drill.market.Position;
import org.keelrow.protocol.crypto.Hash;

/** A deal that is open, as the driver believes it to be. Only the driver's thread changes it. */
public final class Contract {
  static final int NOT_LIVE = -1;

  private final Deal deal;
  private final Hash id;
  private final long cutOff;
  int rank = NOT_LIVE;

  /** Whether a close, hand-off, re-route or resize of the drill's is under way. */
  public boolean busy;

  /** Whether its present lease is known to be handed off. */
  public boolean handedOff;

  /** Whether the drill has had it settled. */
  public boolean closed;

  /** As its confirmed unwinds and top-ups have left it. */
  public Position position;

  /** The version of the last of those, or 0. */
  public long seenVersion;

  public Contract(Deal deal, Hash id, long cutOff) {
    this.deal = deal;
    this.id = id;
    this.cutOff = cutOff;
    this.position = Position.opened(deal);
  }

  public Deal deal() {
    return deal;
  }

  public Hash id() {
    return id;
  }

  public long cutOff() {
    return cutOff;
  }

  public boolean isLive() {
    return rank != NOT_LIVE;
  }
}
