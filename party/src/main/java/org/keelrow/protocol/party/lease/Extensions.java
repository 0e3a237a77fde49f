package org.keelrow.protocol.party.lease;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Mandate;
import org.keelrow.protocol.doc.Proxy;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.party.core.Credit;
import org.keelrow.protocol.rules.Refusal;

/**
 * How hubs stand in for the ends of a mandated lease. The last hub turns every term round with the
 * last end's mandate. If the first end does not renew, the first hub leads an extension, which is
 * the held term with a later deadline.
 */
final class Extensions {
  private Extensions() {}

  /** When the first hub leads. It leaves the first end time to renew. */
  static long dueAt(LeaseContext c, LeaseState lease, LeaseVersion.Active term) {

    return LeaseDrafts.renewAt(c, lease, term) + waitForTheEnd(c, lease, term);
  }

  /** The first hub's part. */
  static void advance(LeaseContext c, LeaseState lease, LeaseVersion.Active term, boolean repeat) {
    SignedLease held = lease.best();
    if (!term.mandated()
        || held == null
        || !LeaseChecks.isOpenToSigning(c, lease)
        || lease.round.isDeclined()
        || lease.ending.isClosing()) {
      return;
    }
    LeaseVersion.Active draft = lease.round.draft() instanceof LeaseVersion.Active a ? a : null;
    long due = dueAt(c, lease, term);
    if (draft != null && !draft.isSameRound(term)) {
      due = Math.max(due, lease.since() + waitForTheEnd(c, lease, term));
      draft = null;
    }
    // After this hub's own outage, a first end that is awake is waiting to renew.
    long left = Math.max(0, term.deadline() - c.resumedAt());
    due = Math.max(due, c.resumedAt() + Math.min(2L * c.margins.window(), left / 16));
    if (c.height() < due) {
      lease.wakeBy(due);
      return;
    }
    if (draft == null && awaitsASlowEnd(c, lease, term)) {
      return;
    }
    boolean current = draft != null && LeaseChecks.continues(c, lease, draft);
    if (draft == null || !current) {
      long deadline =
          Math.max(
              c.margins.deadline(c.height(), lease.address), lease.round.greatestDeadline() + 1);
      draft = term.endingAt(Math.min(deadline, held.mandates().getFirst().last()));
    }
    if (LeaseChecks.declines(c, lease, draft)) {
      LeaseRounds.decline(c, lease, lease.nextRank(), lease.position, Refusal.DECLINED);
    } else if (draft.deadline() >= c.margins.leastExtension(term.deadline())) {
      // While there is time, a slow hub gets a window to answer before its queue is added to.
      long pause = Math.min(c.margins.window(), (term.deadline() - c.height()) / 32);
      if ((!current || (repeat && c.height() >= lease.since() + pause))
          && LeaseChecks.continues(c, lease, draft)
          && raiser(c, lease, term) < 0
          && hasCredit(c, lease, term, current)) {
        LeaseRounds.pass(c, lease, current ? draft : LeaseChecks.flatten(c, lease, draft));
      }
      lease.wakeBy(c.margins.retry(lease.since(), c.height()));
    }
  }

  /**
   * Whether the held term may be given this later deadline. A renewal that this party has signed
   * may be complete, so it signs no extension that would outrank one and pay it less.
   */
  static boolean isSound(
      LeaseContext c, LeaseState lease, LeaseVersion.Active term, LeaseVersion.Active extension) {
    return term.mandated()
        && c.height() >= LeaseDrafts.renewAt(c, lease, term)
        && extension.deadline() >= c.margins.leastExtension(term.deadline())
        && extension.deadline() <= term.from() + c.margins.mandate()
        && !LeaseInterest.undercuts(c, lease, extension);
  }

  /** Whether a hub would have to put up too much for the interest of the hubs to its right. */
  static boolean needsTooMuch(LeaseContext c, LeaseState lease, LeaseVersion.Active draft) {
    Proxy right = lease.isHub() && draft.mandated() ? lease.proxy(lease.position) : null;
    return right != null
        && !LockGate.mayReserve(
            c,
            lease,
            LeaseInterest.reserveFor(lease.terms, draft, lease.position, c.params) - right.paid());
  }

  /** Whether it is this hub's new rate that keeps the lease from going on without its first end. */
  static boolean wantsMore(LeaseContext c, LeaseState lease, LeaseVersion.Active term) {
    return term.mandated()
        && lease.round.draft() == null
        && raiser(c, lease, term) == lease.position;
  }

  /** The position of the first hub that asks more than the term gives it, or -1. */
  static int raiser(LeaseContext c, LeaseState lease, LeaseVersion.Active term) {
    return IntStream.rangeClosed(1, lease.terms.hubs())
        .filter(
            at -> c.publishedRate(List.of(lease.partyAt(at))) > term.loans().get(at - 1).ratePpm())
        .findFirst()
        .orElse(-1);
  }

  /**
   * At the last hub, a draft as the last end has signed it by its mandate, shortened to that if
   * need be. Null if that end has to be asked.
   */
  static @Nullable SignedLease signedByMandate(
      LeaseContext c, LeaseState lease, LeaseVersion draft) {
    Mandate.Signed signed = lease.position == lease.terms.hubs() ? ofTheLastEnd(lease) : null;
    LeaseVersion.Active held = lease.active();
    if (signed == null || held == null || !(draft instanceof LeaseVersion.Active wanted)) {
      return null;
    }
    Mandate mandate = signed.mandate();
    long deadline = Math.min(wanted.deadline(), mandate.last());
    long useful =
        Math.max(
            c.margins.leastExtension(held.deadline()),
            c.margins.shortestRenewal(c.height()) + c.margins.window());
    return mandate.allows(deadline) && deadline >= Math.min(wanted.deadline(), useful)
        ? new SignedLease(wanted.endingAt(deadline), List.of(signed.signature()), List.of(mandate))
        : null;
  }

  /** At the first hub, an extension with the first end's mandate added. Null for anything else. */
  static @Nullable SignedLease completed(LeaseState lease, SignedLease signed) {
    SignedLease held = lease.position == 1 ? lease.best() : null;
    return held != null
            && held.version() instanceof LeaseVersion.Active term
            && term.mandated()
            && signed.version() instanceof LeaseVersion.Active next
            && next.isSameRound(term)
            && held.mandates().getFirst().allows(next.deadline())
        ? signed.and(held.signatures().getFirst(), held.mandates().getFirst())
        : null;
  }

  /** The last hub keeps a mandate and sends it back, which tells the last end that it is saved. */
  static void onMandate(
      LeaseContext c, int from, LeaseState lease, LeaseMessage.Mandating message) {
    Mandate mandate = message.signed().mandate();
    int lastHub = lease.terms.hubs();
    if (lease.isLast() && from == lease.partyAt(lastHub)) {
      lease.mandates.delivered(mandate);
    } else if (lease.position == lastHub && from == lease.partyAt(lastHub + 1)) {
      Mandate.Signed known = ofTheLastEnd(lease);
      if (known == null
          || !c.isBy(
              from,
              message.signed().signature(),
              mandate.lastEndDigest(c.network, lease.address))) {
        return;
      }
      if (mandate.last() > known.mandate().last()) {
        lease.mandates.keep(message.signed());
      }
      c.outbox.send(from, message);
    }
  }

  static void onEnquiry(LeaseContext c, int from, LeaseState lease, long rank) {
    SignedLease best = lease.best();
    if (best != null && best.version().rank() > rank && lease.terms.parties().contains(from)) {
      c.outbox.send(from, new LeaseMessage.Complete(lease.terms, best));
    }
  }

  /**
   * An extension would outrank the renewal of a first end that is only slow, and so double the work
   * of an overloaded path.
   */
  private static boolean awaitsASlowEnd(
      LeaseContext c, LeaseState lease, LeaseVersion.Active term) {
    long wait = waitForTheEnd(c, lease, term);
    long until = c.margins.giveUp(LeaseDrafts.renewAt(c, lease, term), term.deadline()) - 1;
    boolean waits =
        c.height() < until
            && c.port.silentFrom(lease.partyAt(0), c.height() - wait) == Long.MAX_VALUE;
    if (waits) {
      lease.wakeBy(Math.min(until, c.height() + wait));
    }
    return waits;
  }

  /** Many fall due together after an outage, so they go at the pace of the later hubs. */
  private static boolean hasCredit(
      LeaseContext c, LeaseState lease, LeaseVersion.Active term, boolean repeats) {
    Credit.Subject subject = Credit.Subject.lease(lease.address);
    List<Integer> hubs = lease.terms.parties().subList(1, lease.terms.hubs() + 1);
    long latest = c.margins.renewalUnpaced(dueAt(c, lease, term), term.deadline(), c.startedAt());
    return repeats
        ? c.height() >= latest || c.credit.mayRepeat(subject, hubs)
        : c.waitForCredit(lease, subject, hubs, latest, true);
  }

  private static Mandate.@Nullable Signed ofTheLastEnd(LeaseState lease) {
    SignedLease held = lease.best();
    if (lease.mandates.next() != null || held == null || held.mandates().isEmpty()) {
      return lease.mandates.next();
    }
    return new Mandate.Signed(held.mandates().getLast(), held.signatures().getLast());
  }

  private static long waitForTheEnd(LeaseContext c, LeaseState lease, LeaseVersion.Active term) {
    return c.margins.extensionWait(LeaseDrafts.renewAt(c, lease, term), term.deadline());
  }
}
