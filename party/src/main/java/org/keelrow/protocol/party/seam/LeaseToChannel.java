package org.keelrow.protocol.party.seam;

import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Proxy;

/** What a lease tells one of its channels. */
public sealed interface LeaseToChannel {
  int channel();

  /** The lease may want a change in the next version; see {@link ProxyFacts#wanted}. */
  record ProxyWanted(int channel, Hash lease) implements LeaseToChannel {}

  /** The neighbour has offered a new lease, and will want its proxy in the channel. */
  record ProxyExpected(int channel, Hash lease) implements LeaseToChannel {}

  /** The lease has stopped waiting for signatures, and may need what a saved version brings. */
  record CountWanted(int channel) implements LeaseToChannel {}

  /** Only the channel's close can free the lease's money, or the neighbour has cheated. */
  record ClaimWanted(int channel, String reason) implements LeaseToChannel {}

  /** The neighbour has cheated, so the channel is claimed and no other follows from it. */
  record CheatCaught(int channel, String reason) implements LeaseToChannel {}

  /**
   * The neighbour owes this hub a payout, and has not made it at once.
   *
   * @param since the present height, or when a repayment that has waited its turn began to
   */
  record PayoutOwed(int channel, long since) implements LeaseToChannel {}

  /**
   * The neighbour is away, and the ledger has the verdict for this proxy.
   *
   * @param shares what it pays each side of the channel
   * @param pressing whether it is worth a lone withdrawal by itself
   */
  record ProxyDecided(int channel, int slot, Proxy proxy, Amounts shares, boolean pressing)
      implements LeaseToChannel {}

  /** The lease needs to know whether the neighbour is there. */
  record PingWanted(int channel) implements LeaseToChannel {}

  /** The neighbour is to be pinged until it answers, or for half a window. */
  record ProbeWanted(int channel) implements LeaseToChannel {}

  /** A hand-off has left that can land until this height, and the lease does not save that. */
  record HandOffSent(int channel, long until) implements LeaseToChannel {}

  /** The closed channel has paid a proxy, or never will. */
  record ProxyEnded(int channel) implements LeaseToChannel {}

  /** The owner has been told that so much of what the closed channel owes is lost. */
  record WrittenOff(int channel, long cents) implements LeaseToChannel {}

  /** The lease is not written for its proxy's removal, so the channel must keep that. */
  record RemovalUnwritten(int channel, int slot, Removals.Removal removal)
      implements LeaseToChannel {}

  /** The lease is now written after all. */
  record RemovalWritten(int channel, int slot) implements LeaseToChannel {}

  /** At a start, a stored lease has this slot. */
  record ProxyRestored(int channel, int slot, Proxy proxy) implements LeaseToChannel {}

  /** At a start, a stored lease still needs the removal that the channel keeps for this slot. */
  record RemovalRestored(int channel, int slot) implements LeaseToChannel {}
}
