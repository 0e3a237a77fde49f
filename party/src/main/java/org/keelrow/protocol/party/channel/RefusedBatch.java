package org.keelrow.protocol.party.channel;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.message.Change;
import org.keelrow.protocol.party.seam.ProxyFacts;

/**
 * The sound changes of a refused proposal, which are proposed again by themselves. Joined with all
 * that has come since, they would meet a new objection each time while any trader keeps being
 * declined. Not saved.
 */
final class RefusedBatch {
  /** After this many refusals in a row, a first end that causes another has all its leases wait. */
  private static final int REFUSALS_FOR_ALL = 3;

  private Set<Hash> leases = Set.of();
  private int refusals;

  void onRefused(ChannelContext c, List<Change> changes, Set<Hash> objectedTo) {
    // Else it could have its leases declined one by one, and so hold up a large batch for long.
    Set<Integer> blamed =
        ++refusals > REFUSALS_FOR_ALL
            ? objectedTo.stream().map(lease -> firstEndOf(c, lease)).collect(Collectors.toSet())
            : Set.of();
    leases =
        changes.stream()
            .map(Change::lease)
            .filter(
                lease ->
                    !objectedTo.contains(lease)
                        && (blamed.isEmpty() || !blamed.contains(firstEndOf(c, lease))))
            .collect(Collectors.toSet());
    if (leases.isEmpty() || objectedTo.isEmpty()) {
      end();
    }
  }

  boolean isUnderWay() {
    return !leases.isEmpty();
  }

  /** Whether the next proposal may have a change of this lease. */
  boolean admits(Hash lease) {
    return leases.isEmpty() || leases.contains(lease);
  }

  void end() {
    leases = Set.of();
    refusals = 0;
  }

  private static int firstEndOf(ChannelContext c, Hash address) {
    ProxyFacts lease = c.port.proxiesOf(address);
    return lease == null ? -1 : lease.firstEnd();
  }
}
