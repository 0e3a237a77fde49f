package org.keelrow.drill.audit;

import java.util.List;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseTerms;

/**
 * How a lease has ended, by the audit's own account.
 *
 * @param leftShare unless it was handed off, what each hop's left party gets of the stakes
 * @param potHop the hop whose stakes went into the contract, or {@link #NO_POT}
 * @param interest the cents that each hub has earned; none if the lease never armed
 * @param at the height of the close or the hand-off
 */
record Ending(long leftShare, int potHop, List<Long> interest, long at) {
  static final int NO_POT = -1;

  static Ending refund(LeaseTerms terms) {
    return new Ending(terms.stakes().first(), NO_POT, List.of(), 0);
  }

  boolean isRefund() {
    return interest.isEmpty();
  }

  boolean isHandOff() {
    return potHop != NO_POT;
  }

  /** What the left or right party of a hop gains on it, over the whole life of the proxy. */
  long gain(LeasePapers lease, int hop, boolean left) {
    long toRight = interest.stream().skip(hop).mapToLong(Long::longValue).sum();
    long principal;
    if (!isHandOff()) {
      principal = left ? leftShare : lease.total() - leftShare;
    } else {
      // Every other hop pays all of it to the party that is nearer the pot.
      principal = (left ? hop > potHop : hop < potHop) ? lease.total() : 0;
    }
    Amounts stakes = lease.terms().stakes();
    return left ? principal - stakes.first() - toRight : principal - stakes.second() + toRight;
  }
}
