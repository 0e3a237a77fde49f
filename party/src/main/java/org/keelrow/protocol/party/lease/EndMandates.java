package org.keelrow.protocol.party.lease;

import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Mandate;
import org.keelrow.protocol.doc.Proxy;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.party.core.Margins;

/** An end's mandates: how far they reach, when it renews them, and how it catches up on waking. */
final class EndMandates {
  private EndMandates() {}

  static void advance(LeaseContext c, LeaseState lease, LeaseVersion.Active term, boolean repeat) {
    if (lease.mandates.signedUntil() == 0 || lease.isClosed()) {
      return;
    }
    enquire(c, lease, term, repeat);
    if (lease.isLast() && term.mandated() && LeaseChecks.isOpenToSigning(c, lease)) {
      renewAsLastEnd(c, lease, repeat);
    }
  }

  /** Takes note of the mandate by which this end is about to sign a term. */
  static Mandate grant(LeaseContext c, LeaseState lease, LeaseVersion.Active term) {
    long until = lease.isFirst() ? lease.mandates.plannedUntil() : fullUntil(c, lease, c.height());
    Mandate mandate = new Mandate(earliest(c, lease), Math.max(term.deadline(), until));
    lease.mandates.signed(mandate);
    if (lease.isFirst()) {
      warnIfShort(c, lease, term, mandate);
    }
    return mandate;
  }

  /**
   * The first end chooses the last height for a draft. Each lease may take only its share of what
   * is free in the channel, so that long mandates never leave another lease unable to renew. What
   * short mandates lack is shared out first, by that lack, and only the rest by size.
   */
  static void plan(LeaseContext c, LeaseState lease, LeaseVersion.Active draft) {
    Proxy proxy = lease.proxy(0);
    long free =
        c.channelOf(lease, 0).freeNow().first()
            - (proxy == null ? lease.terms.stakes().first() : 0);
    long all = c.totals.borrowedThrough(lease) + (proxy == null ? lease.terms.total() : 0);
    double share = Math.min(1, (double) lease.terms.total() / all);
    long lacks = lease.inFlight.counted.reserveLacking();
    long allLack = c.totals.reserveLackingThrough(lease);
    long more =
        free >= allLack
            ? lacks + (long) (share * (free - allLack))
            : (long) ((double) lacks * Math.max(0, free) / Math.max(1, allLack));
    long budget = (proxy == null ? 0 : proxy.funded()) + more;
    lease.mandates.plan(affordable(c, lease, draft, fullUntil(c, lease, c.height()), budget));
  }

  /** The channel could not fund the planned mandate. Says whether a shorter one asks for less. */
  static boolean shorten(LeaseContext c, LeaseState lease) {
    if (!lease.isFirst() || !(lease.round.draft() instanceof LeaseVersion.Active draft)) {
      return false;
    }
    Proxy proxy = lease.proxy(0);
    long planned = lease.mandates.plannedUntil();
    long until = affordable(c, lease, draft, planned, proxy == null ? 0 : proxy.funded());
    if (until < planned) {
      lease.mandates.plan(until);
    }
    return until < planned;
  }

  /** What the first end's proxy must have been given for a draft and its whole mandate. */
  static long reserveFor(LeaseContext c, LeaseState lease, LeaseVersion.Active draft) {
    return interestUntil(c, lease, draft, lease.mandates.plannedUntil());
  }

  /** Tells the first end's owner of a mandate that is over a day short for want of money. */
  private static void warnIfShort(
      LeaseContext c, LeaseState lease, LeaseVersion.Active term, Mandate mandate) {
    long full = fullUntil(c, lease, term.from());
    boolean isShort = mandate.last() < full - c.params.lease() / 2;
    // The next renewal comes by the deadline, and reaches that much further.
    long wanted = isShort ? interestUntil(c, lease, term, fullUntil(c, lease, term.deadline())) : 0;
    lease.mandates.wantReserve(wanted);
    if (isShort) {
      long lacks = wanted - interestUntil(c, lease, term, mandate.last());
      Bookings.note(
          c,
          Event.Kind.MANDATE_SHORT,
          lease,
          mandate.last(),
          "a full mandate needs "
              + Amounts.dollars(lacks)
              + " more in reserve: deposit into channel "
              + lease.terms.channels().getFirst());
    }
  }

  /**
   * Whether an end that has just woken should wait for the present term, before it acts on one that
   * the hubs may have extended long ago. If so, the lease is woken when the wait is over.
   */
  static boolean isCatchingUp(LeaseContext c, LeaseState lease, LeaseVersion.Active term) {
    if (c.height() <= term.deadline() || !mayHaveBeenExtended(lease, term)) {
      return false;
    }
    long until = c.afterGrace(term.deadline(), catchUpWait(c.margins));
    if (c.height() < until) {
      lease.wakeBy(until);
    }
    return c.height() < until;
  }

  static long catchUpWait(Margins margins) {
    return 2L * margins.window();
  }

  /** Whether there can be a later deadline than this term's, of which an end knows nothing. */
  static boolean mayHaveBeenExtended(LeaseState lease, LeaseVersion.Active term) {
    return lease.mandates.signedUntil() > term.deadline();
  }

  /**
   * Whether an end takes a complete term that it did not sign. Each leaves an event, and colluding
   * hubs could make any number, so it takes none that honest hubs would not have made.
   */
  static boolean takes(LeaseContext c, LeaseState lease, LeaseVersion.Active next) {
    LeaseVersion.Active held = lease.active();
    if (held == null || !next.mandated()) {
      return true;
    }
    return next.deadline() <= c.height() + c.params.lease() + c.margins.window()
        && !LeaseInterest.outlives(c, lease, next)
        && (next.number() > held.number()
            ? LeaseChecks.isNumberInBounds(c, lease, next)
            : next.deadline() >= c.margins.leastExtension(held.deadline())
                && (lease.isFirst() || next.number() == held.number()));
  }

  private static void enquire(
      LeaseContext c, LeaseState lease, LeaseVersion.Active term, boolean repeat) {
    // All of a waking end's leases ask, and each answer takes every party's signature to check.
    int apart = c.margins.window() / 2;
    long due = Extensions.dueAt(c, lease, term) + c.margins.pingWait();
    long from =
        Math.max(due, c.resumedAfter(Math.max(due, c.wokeAt())) + lease.address.spread(apart));
    if (c.height() < from) {
      lease.wakeBy(from);
      return;
    }
    c.countUptime();
    // Its own hub may be down, and what the others know can spare their channel.
    boolean asksAll =
        c.height()
            >= Math.max(term.deadline(), c.resumedAfter(term.deadline()) + c.margins.window());
    for (int hub : lease.terms.parties().subList(1, lease.terms.hubs() + 1)) {
      if (repeat && (asksAll || hub == hubOf(lease))) {
        c.outbox.send(hub, new LeaseMessage.Enquiry(lease.address, lease.heldRank()));
      }
    }
    lease.wakeBy(c.height() + apart - (c.height() - from) % apart);
  }

  /** It is due after a day, and is signed from half a day on if the lease is being saved anyway. */
  private static void renewAsLastEnd(LeaseContext c, LeaseState lease, boolean repeat) {
    boolean wanted =
        c.height() >= renewalDue(c, lease) - (lease.isDirty() ? c.params.lease() / 4 : 0)
            && !lease.ending.isClosing()
            && fullUntil(c, lease, c.height()) > lease.mandates.signedUntil()
            && c.contractOf(lease).standsOn(lease.address);
    long due = wanted ? c.outOfTime(renewalDue(c, lease), 0) : renewalDue(c, lease);
    boolean renews = wanted && (lease.isDirty() || c.height() >= due);
    if (renews) {
      long until = fullUntil(c, lease, c.height());
      Mandate mandate = new Mandate(Math.min(earliest(c, lease), until), until);
      lease.mandates.signed(mandate);
      lease.mandates.keep(
          new Mandate.Signed(mandate, c.sign(mandate.lastEndDigest(c.network, lease.address))));
    }
    Mandate.Signed next = lease.mandates.next();
    if (next != null) {
      if (renews || repeat) {
        c.outbox.send(hubOf(lease), new LeaseMessage.Mandating(lease.address, next));
      }
      lease.wakeBy(c.height() + c.margins.window());
    } else if (c.height() < due) {
      lease.wakeBy(due);
    }
  }

  private static long renewalDue(LeaseContext c, LeaseState lease) {
    return lease.mandates.signedUntil() - c.margins.mandate() + c.params.lease() / 2;
  }

  private static long fullUntil(LeaseContext c, LeaseState lease, long now) {
    return lease.isCollected()
        ? 0
        : c.margins.mandateUntil(now, c.contractOf(lease).earliestMaturity(), lease.address);
  }

  private static long earliest(LeaseContext c, LeaseState lease) {
    // A first term that is presumed signed must get the same mandate again.
    long signed = lease.isArmed() ? lease.round.greatestDeadline() : 0;
    return Math.max(c.margins.earliestDeadline(lease.terms), signed);
  }

  /** The last height, from the draft's deadline up to {@code most}, that so many cents pay for. */
  private static long affordable(
      LeaseContext c, LeaseState lease, LeaseVersion.Active draft, long most, long cents) {
    long low = draft.deadline();
    long high = Math.max(low, most);
    for (long tried = high; low < high; tried = (low + high + 1) / 2) {
      if (interestUntil(c, lease, draft, tried) <= cents) {
        low = tried;
      } else {
        high = tried - 1;
      }
    }
    return low;
  }

  private static long interestUntil(
      LeaseContext c, LeaseState lease, LeaseVersion.Active term, long until) {
    return LeaseInterest.reserveFor(
        lease.terms, term.endingAt(Math.max(term.deadline(), until)), 0, c.params);
  }

  private static int hubOf(LeaseState lease) {
    return lease.partyAt(lease.isFirst() ? 1 : lease.terms.hubs());
  }
}
