package org.keelrow.protocol.party.lease;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.doc.Interest;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;

/**
 * How much interest so far a lease's next version may carry. A hub cannot tell whether the first
 * end signed a renewal that never came back, and the first end cannot tell which of its drafts a
 * hub signed. So both count each {@link Round#unfinished} renewal where it pays more than the held
 * term.
 */
final class LeaseInterest {
  private LeaseInterest() {}

  /** Whether the ledger has stopped the interest, though the lease may have no pot. */
  static boolean hasStopped(LeaseState lease) {
    return lease.status() instanceof Status.Lease status && status.stoppedAt() > 0;
  }

  /** The height up to which a lease earns, if it ends at this one. */
  static long until(LeaseState lease, long end) {
    return lease.status() instanceof Status.Lease status ? status.earnsUntil(end) : end;
  }

  /** Millionths of a cent that a hub has earned by a height, at most, under any of those terms. */
  static long owed(LeaseContext c, LeaseState lease, LeaseVersion.Active term, int hub, long end) {
    long height = until(lease, end);
    long most = term.fineBy(hub, height, lease.terms.total(), c.params.blockMs());
    for (LeaseVersion.Active renewal : mayBeOwed(lease, term)) {
      most = Math.max(most, renewal.fineBy(hub, height, lease.terms.total(), c.params.blockMs()));
    }
    return most;
  }

  /** The same in cents, for every hub. */
  static List<Long> centsOwed(
      LeaseContext c, LeaseState lease, LeaseVersion.Active term, long height) {
    List<Long> cents = new ArrayList<>();
    for (int hub = 0; hub < lease.terms.hubs(); hub++) {
      cents.add(owed(c, lease, term, hub, height) / Interest.FINE_PER_CENT);
    }
    return cents;
  }

  static boolean isRight(
      LeaseContext c, LeaseState lease, LeaseVersion.Active term, LeaseVersion.Active renewal) {
    List<Long> accrued = renewal.loans().stream().map(LeaseVersion.Loan::accrued).toList();
    return areWithinBounds(c, lease, term, renewal.from(), accrued, 1);
  }

  static boolean isRight(
      LeaseContext c, LeaseState lease, LeaseVersion.Active term, LeaseVersion.Closed closed) {
    // Dated before a renewal's start, it would be owed all the interest up to that start.
    return lease.round.unfinished().stream().allMatch(renewal -> renewal.from() <= closed.asOf())
        && areWithinBounds(
            c, lease, term, closed.asOf(), closed.interest(), Interest.FINE_PER_CENT);
  }

  /** Whether a draft would give a hub its lowered price for blocks that it lent at a higher one. */
  static boolean isBackdated(LeaseContext c, LeaseState lease, LeaseVersion.Active draft) {
    int hub = lease.position - 1;
    return draft.from() < c.self.cheaperFrom()
        && Stream.ofNullable(lease.active())
            .flatMap(held -> Stream.concat(Stream.of(held), mayBeOwed(lease, held).stream()))
            .anyMatch(
                term ->
                    term.deadline() > draft.from()
                        && term.loans().get(hub).ratePpm() > draft.loans().get(hub).ratePpm());
  }

  /** Whether a renewal that this hub has signed would pay it more than an extension does. */
  static boolean undercuts(LeaseContext c, LeaseState lease, LeaseVersion.Active extension) {
    int hub = lease.position - 1;
    return lease.isHub()
        && lease.round.unfinished().stream()
            .anyMatch(
                renewal ->
                    renewal.number() >= extension.number()
                        && (renewal.loans().get(hub).ratePpm()
                                > extension.loans().get(hub).ratePpm()
                            || renewal.loans().get(hub).accrued() / Interest.FINE_PER_CENT
                                > extension
                                    .earnedBy(
                                        renewal.from(), lease.terms.total(), c.params.blockMs())
                                    .get(hub)));
  }

  /**
   * Whether a renewal that this hub has signed could reprice a draft on the ledger. The hub signs
   * no such draft, so the term that stands always sets the interest of a lease that it is on.
   */
  static boolean couldBeRepriced(
      LeaseContext c, LeaseState lease, LeaseVersion.Active term, LeaseVersion.Active draft) {
    long total = lease.terms.total();
    return lease.isHub()
        && (lease.round.unfinished().stream()
                .anyMatch(other -> other.reprices(draft, total, c.params.blockMs()))
            || (draft.from() < lease.round.outrunFrom()
                && !draft.keepsThePriceOf(term, total, c.params.blockMs())));
  }

  /** Whether the first end keeps its term against a higher one, since it sets the other's price. */
  static boolean outlives(LeaseContext c, LeaseState lease, LeaseVersion.Active higher) {
    LeaseVersion.Active held = lease.active();
    return lease.isFirst()
        && held != null
        && c.directory.edition().paysByTheNewestTerm()
        && held.reprices(higher, lease.terms.total(), c.params.blockMs());
  }

  /** Whether every higher term that this hub has signed gives the held one's cents by a height. */
  static boolean isCertain(
      LeaseContext c, LeaseState lease, LeaseVersion.Active term, long height) {
    List<Long> cents = term.earnedBy(height, lease.terms.total(), c.params.blockMs());
    return lease.round.unfinished().stream()
        .allMatch(
            other -> other.earnedBy(height, lease.terms.total(), c.params.blockMs()).equals(cents));
  }

  /** The interest that a hop's proxy must have been given to cover a term. */
  static long reserveFor(LeaseTerms terms, LeaseVersion.Active version, int hop, Params params) {
    return Interest.onHop(
        version.earnedBy(version.deadline(), terms.total(), params.blockMs()), hop);
  }

  /** The unfinished terms, but for extensions of a mandate that the held term has replaced. */
  private static List<LeaseVersion.Active> mayBeOwed(LeaseState lease, LeaseVersion.Active term) {
    List<LeaseVersion.Active> all = lease.round.unfinished();
    return all.isEmpty()
        ? all
        : all.stream().filter(other -> other.number() >= term.number()).toList();
  }

  /**
   * A hub wants all that it is owed, and the first end pays no more than it owes. Others only pass
   * the money on, and bound what they could be made to put up for it. The last end cannot know the
   * least, since hubs renew without it.
   */
  private static boolean areWithinBounds(
      LeaseContext c,
      LeaseState lease,
      LeaseVersion.Active term,
      long height,
      List<Long> amounts,
      long unit) {
    long total = lease.terms.total();
    long blocks = Math.max(0, c.height() - term.from());
    long atTheHighestRate = Interest.fine(total, Interest.MAX_RATE_PPM, blocks, c.params.blockMs());
    for (int hub = 0; hub < amounts.size(); hub++) {
      long owed = owed(c, lease, term, hub, height);
      long least =
          hub == lease.position - 1
              ? owed
              : term.fineBy(hub, until(lease, height), total, c.params.blockMs());
      long most =
          lease.isFirst()
              ? owed
              : Math.max(owed, term.loans().get(hub).accrued() + atTheHighestRate);
      if ((!lease.isLast() && amounts.get(hub) < least / unit) || amounts.get(hub) > most / unit) {
        return false;
      }
    }
    return true;
  }
}
