package org.keelrow.protocol.party.lease;

import org.keelrow.protocol.doc.Proxy;

/**
 * A proxy in the version of its channel that counts.
 *
 * @param paid whether the ledger has paid it, or never will
 * @param addedIn the first version that counted with it
 */
record Placed(int slot, Proxy proxy, boolean paid, long addedIn) {
  /** Records from 0.3.0 and before do not say when it was added. */
  static final long UNKNOWN = 0;
}
