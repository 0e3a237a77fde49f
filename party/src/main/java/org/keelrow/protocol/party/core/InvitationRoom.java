package org.keelrow.protocol.party.core;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * Keeps the requests to open that a node's parties hold, waiting or failed, within the room that
 * the node has left at its keepers. The parties of a node share one, and any thread may use it.
 */
public final class InvitationRoom {
  /** More than the records and events of one take, with the longest terms and texts. */
  private static final int BYTES_EACH = 4096;

  private final LongSupplier roomBytes;
  private final AtomicInteger taken = new AtomicInteger();

  /**
   * @param roomBytes may not count the latest records yet, so all that are held are set against it
   */
  public InvitationRoom(LongSupplier roomBytes) {
    this.roomBytes = roomBytes;
  }

  public void add(int sign) {
    taken.addAndGet(sign);
  }

  /** A sender that has so many at a party may have a quarter of the places that are left. */
  public boolean admitsAnother(int held) {
    return held < (roomBytes.getAsLong() / BYTES_EACH - taken.get()) / 4;
  }
}
