package org.keelrow.protocol.party.seam;

import org.keelrow.protocol.doc.Proxy;

/** The slots that stored leases hold in their channels, while no party runs on those records. */
public interface StoredProxies {
  boolean isTaken(int channel, int slot);

  void put(int channel, int slot, Proxy proxy);

  void remove(int channel, int slot);
}
