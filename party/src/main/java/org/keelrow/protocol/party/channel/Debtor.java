package org.keelrow.protocol.party.channel;

import java.util.BitSet;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.keelrow.protocol.party.seam.LeaseToChannel;

/**
 * What a hub knows of a neighbour that owes it payouts. Its leases tell it again after a restart.
 */
final class Debtor {
  /** By slot, the proxies that had their verdicts while the neighbour was away. */
  final NavigableMap<Integer, LeaseToChannel.ProxyDecided> decided = new TreeMap<>();

  /** The slots whose proofs have been sent under the version {@link #provedIn}. */
  final BitSet proved = new BitSet(0);

  long provedIn;
  boolean proofsRepeat;

  /** Whether a payout is pressing that no withdrawal covers yet. */
  boolean pressing;

  /** No item is repeated, and no further withdrawal begins, before this height. */
  long nextTry;

  /** The height of the first ping that is unanswered, or {@link Long#MAX_VALUE}. */
  long silentSince = Long.MAX_VALUE;

  /** When a lease last said that it is owed a payout. */
  long owedAt;

  boolean isPinged() {
    return silentSince != Long.MAX_VALUE;
  }
}
