package org.keelrow.protocol.party.seam;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Proxy;

/** The proxies that leases' stored records show. A channel's own record may be a version behind. */
public interface SavedProxies {
  /**
   * A proxy in its lease's record.
   *
   * @param addedIn the first version of its channel that counted with it
   */
  record Saved(Proxy proxy, long addedIn) {}

  @Nullable Saved of(Hash lease, int channel);
}
