package org.keelrow.protocol.party.contract;

import java.util.List;
import org.keelrow.protocol.party.core.Credit;
import org.keelrow.protocol.party.seam.LeaseFacts;
import org.keelrow.protocol.rules.Refusal;

/**
 * Tells when an open's lease failed because a party was away, as in a restart. If its hubs answer
 * now, the path is not to blame, and the open begins again once the second end has answered too.
 */
final class InterruptedOpens {
  private InterruptedOpens() {}

  /** Once the lease is slow to arm, has all its other parties pinged. */
  static void watch(ContractContext c, ContractState contract, LeaseFacts arming) {
    if (contract.isOpened()) {
      return;
    }
    long drafted = draftedAt(c, arming);
    if (c.height() > drafted + c.margins.window() / 8) {
      c.credit.watch(Credit.Subject.contract(contract.address), others(arming));
    }
    contract.wakeBy(c.margins.retry(drafted, c.height()));
  }

  static boolean wasInterrupted(ContractContext c, ContractState contract, LeaseFacts lease) {
    return !contract.isOpened()
        && lease.isSpent()
        && (hasLostItsGrant(lease)
            || (PathFailures.isSilence(lease)
                && oneWasAway(c, lease)
                && lease.hubs().stream().noneMatch(c.credit::isSilent)));
  }

  /** By the second end's own account. */
  private static boolean hasLostItsGrant(LeaseFacts lease) {
    return new LeaseFacts.Decline(lease.terms().hubs() + 1, Refusal.NOT_FOUND)
        .equals(lease.decline());
  }

  /** An end that is back before pings miss it has lost an ask, and so has only seemed late. */
  private static boolean oneWasAway(ContractContext c, LeaseFacts lease) {
    long drafted = draftedAt(c, lease);
    return c.startedAt() > drafted
        || c.credit.isRecovering(lease.terms().parties().getLast())
        || others(lease).stream().anyMatch(party -> c.credit.wasSilentAfter(party, drafted));
  }

  private static List<Integer> others(LeaseFacts lease) {
    List<Integer> parties = lease.terms().parties();
    return parties.subList(1, parties.size());
  }

  private static long draftedAt(ContractContext c, LeaseFacts lease) {
    return lease.terms().armBy() - c.margins.window();
  }
}
