package org.keelrow.protocol.party.channel;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.message.Change;
import org.keelrow.protocol.message.Proposal;

/** What is kept of a channel only in memory. */
final class ChannelInFlight {
  ProxySlots slots = new ProxySlots();

  /** Leases that may want a change in the next version. */
  final Set<Hash> waiting = new LinkedHashSet<>();

  /** New leases whose proxies the neighbour is about to add, unless this party proposes first. */
  final SequencedSet<Hash> inbound = new LinkedHashSet<>();

  final RefusedBatch refused = new RefusedBatch();

  /** A proposal that came while the version before it did not count yet. */
  @Nullable Proposal<ChannelVersion, Change> parked;

  /** Whether a losing proposal has come since its own went, so that the neighbour waits too. */
  boolean isCrossed;

  /** The height at which the held version became complete, or -1 if that was before the start. */
  long completedAt = -1;

  /** When it last took a step of a mass exit's repayments. */
  long repaidAt;

  long pingedAt;

  /** Until this height the policy begins no withdrawal, since its last one expired. */
  long policyYieldsUntil;

  /** What pots have drawn from it with no window's pause between them, and when the last did. */
  long drawnLately;

  long drawnAt;

  /** No claim or answer is repeated before this height. */
  long repeatAt;

  /** Null unless the neighbour has lately owed this hub a payout. */
  @Nullable Debtor debtor;

  Debtor debtor() {
    if (debtor == null) {
      debtor = new Debtor();
    }
    return debtor;
  }
}
