package org.keelrow.protocol.party.lease;

import java.util.List;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Mandate;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.party.core.Credit;
import org.keelrow.protocol.party.core.Heights;
import org.keelrow.protocol.party.seam.LeaseToChannel;
import org.keelrow.protocol.party.seam.LeaseToContract;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;

/**
 * The round that makes every lease version: an unsigned offer goes right, signatures come back
 * left, and the complete version goes right again. Opening, renewing and closing differ only in
 * {@link LeaseChecks}.
 */
final class LeaseRounds {
  private LeaseRounds() {}

  static void onOffer(LeaseContext c, int from, Hash address, LeaseMessage.Offer offer) {
    int position = offer.terms().parties().indexOf(c.account);
    if (position < 1
        || offer.terms().parties().get(position - 1) != from
        || !offer.draft().fits(offer.terms())) {
      return;
    }
    LeaseState lease = c.leases.get(address);
    if (lease == null) {
      join(c, LeaseState.unarmed(address, offer.terms(), c.account), offer);
    } else if (lease.isAbandoned()) {
      sendDecline(c, lease, 1, lease.position - 1);
    } else if (lease.agreement().signedClose() != null) {
      sendSignatures(c, lease, lease.agreement().signedClose());
    } else if (LeaseChecks.isOpenToSigning(c, lease) && offer.draft().rank() > lease.heldRank()) {
      boolean atRest = !lease.isDirty();
      boolean wasDeclined = lease.round.isDeclined();
      switch (offer.draft()) {
        case LeaseVersion.Active draft -> onTermOffer(c, lease, draft);
        case LeaseVersion.Closed draft -> onCloseOffer(c, lease, draft);
      }
      // A hub has promised nothing by passing a draft on, and the first end repeats it.
      if (atRest && lease.isHub() && lease.isDirty() && wasDeclined == lease.round.isDeclined()) {
        c.leases.defer(lease);
      }
    }
  }

  static void onSignatures(LeaseContext c, int from, LeaseState lease, SignedLease signed) {
    int count = lease.terms.parties().size() - 1 - lease.position;
    boolean inTurn =
        !lease.isLast()
            && lease.partyAt(lease.position + 1) == from
            && signed.signatures().size() == count;
    if (!inTurn && !(lease.isFirst() && lease.terms.parties().indexOf(from) > 1)) {
      return;
    }
    SignedLease best = lease.best();
    if (best != null && best.version().rank() >= signed.version().rank()) {
      c.outbox.send(from, new LeaseMessage.Complete(lease.terms, best));
    } else if (inTurn && ImpliedSignatures.rulesOut(lease, signed.version())) {
      // This code has the first end try again on the same path.
      declineDraft(c, lease, lease.position, Refusal.OVERLOADED);
    } else if (inTurn
        && LeaseChecks.isOpenToSigning(c, lease)
        && (signed.version().rank() > lease.round.signedRank()
            || lease.round.isPresumed(signed.version()))
        && !signed.equals(lease.round.offered())
        && signed.isSigned(c.network, c.directory, lease.terms, count)) {
      if (ImpliedSignatures.covers(lease, signed.version())
          && LeaseChecks.maySign(c, lease, signed.version())) {
        sign(c, lease, signed);
      } else {
        lease.round.offer(signed);
      }
    }
  }

  static void onComplete(LeaseContext c, LeaseState lease, SignedLease signed) {
    List<Signature> all = signed.signatures();
    if (all.size() != lease.terms.parties().size()) {
      return;
    }
    if (signed.version().rank() <= lease.heldRank()) {
      if (lease.best() == null
          && signed.version().equals(lease.active())
          && signed.isSigned(c.network, c.directory, lease.terms, all.size())) {
        lease.addSignatures(signed);
      }
      return;
    }
    if (!lease.isHub()
        && signed.version() instanceof LeaseVersion.Active term
        && !EndMandates.takes(c, lease, term)) {
      return;
    }
    // The signatures from this party rightwards were checked on their way left.
    SignedLease mine =
        signed.version() instanceof LeaseVersion.Closed
            ? lease.agreement().signedClose()
            : lease.round.signedTerm();
    boolean known =
        new SignedLease(
                signed.version(),
                all.subList(lease.position, all.size()),
                signed.mandates().stream().skip(1).toList())
            .equals(mine);
    if (signed.isSigned(c.network, c.directory, lease.terms, known ? lease.position : all.size())) {
      complete(c, lease, signed);
    }
  }

  static void onDecline(LeaseContext c, int from, LeaseState lease, LeaseMessage.Decline decline) {
    int sender = lease.terms.parties().indexOf(from);
    // What comes from the right cannot put the blame on this party or one before it.
    int by = sender > lease.position ? Math.max(sender, decline.by()) : decline.by();
    if (sender >= 0
        && Math.abs(sender - lease.position) == 1
        && decline.by() < lease.terms.parties().size()
        && note(c, lease, decline.rank(), by, decline.code())) {
      sendDecline(c, lease, decline.rank(), 2 * lease.position - sender);
    }
  }

  /** Gives up the draft under way, if it is a term, and tells both neighbours. */
  static void declineDraft(LeaseContext c, LeaseState lease, int by, Refusal code) {
    if (lease.round.draft() instanceof LeaseVersion.Active draft) {
      decline(c, lease, rankToDecline(lease, draft), by, code);
    }
  }

  static void decline(LeaseContext c, LeaseState lease, long rank, int by, Refusal code) {
    if (note(c, lease, rank, by, code)) {
      c.totals.hub.onRefused(lease, code, inWords(code));
      sendDecline(c, lease, rank, lease.position - 1);
      sendDecline(c, lease, rank, lease.position + 1);
    }
  }

  /** Signs what has come from the right once that is allowed, and repeats what went unanswered. */
  static void advance(LeaseContext c, LeaseState lease, boolean repeat) {
    SignedLease waiting = lease.incomplete();
    SignedLease offered = lease.round.offered();
    if (offered != null && LeaseChecks.maySign(c, lease, offered.version())) {
      sign(c, lease, offered);
    } else if (offered != null
        && offered.version() instanceof LeaseVersion.Closed closed
        && LeaseChecks.isTooOld(c, lease, closed)
        && lease.isArmed()
        && LeaseChecks.isOpenToSigning(c, lease)) {
      // Those who signed it sign nothing else, so only a hand-off can end the lease now.
      LeaseExit.now(c, lease, "the close came back too late to be signed");
    } else if (repeat && waiting != null && lease.round.isPresumed(waiting.version())) {
      enquire(c, lease);
    } else if (repeat && waiting != null && !lease.ending.hasSeenAPot()) {
      if (!waitsOnTheLeft(c, lease)) {
        sendSignatures(c, lease, waiting);
      }
      if (isCutOffUnarmed(c, lease)) {
        c.outbox.send(lease.partyAt(0), new LeaseMessage.Signatures(lease.terms, waiting));
      }
    }
    if (lease.incomplete() != null && !lease.ending.hasSeenAPot()) {
      lease.wakeBy(c.margins.retry(lease.since(), c.height()));
    }
    Reminders.advance(c, lease, repeat);
  }

  static boolean waitsInAQueue(LeaseContext c, LeaseState lease, List<Integer> parties) {
    return c.delays.servesRound(Credit.Subject.lease(lease.address), lease.since(), parties);
  }

  private static boolean waitsOnTheLeft(LeaseContext c, LeaseState lease) {
    return waitsInAQueue(c, lease, List.of(lease.partyAt(lease.position - 1)));
  }

  /** A hub that has no signatures to repeat asks whether the lease has armed. */
  private static void enquire(LeaseContext c, LeaseState lease) {
    var enquiry = new LeaseMessage.Enquiry(lease.address, 0);
    if (lease.isHub() && !waitsOnTheLeft(c, lease)) {
      c.outbox.send(lease.partyAt(lease.position - 1), enquiry);
    }
    if (isCutOffUnarmed(c, lease)) {
      c.outbox.send(lease.partyAt(0), enquiry);
    }
  }

  /**
   * A hub on its left may have died with the first term, which this party needs in order to hand
   * off. Only the first end is sure to know.
   */
  private static boolean isCutOffUnarmed(LeaseContext c, LeaseState lease) {
    return lease.heldRank() == 0
        && lease.position > 1
        && lease.verdict() == null
        && !c.channelOf(lease, lease.position - 1).isUsable();
  }

  /** Whether it has no use for its proxies until the signatures on a term come back. */
  static boolean awaitsSignatures(LeaseContext c, LeaseState lease) {
    return lease.round.draft() instanceof LeaseVersion.Active draft
        && !lease.round.hasSigned(draft, lease.active())
        && lease.round.offered() == null
        && LeaseChecks.isOpenToSigning(c, lease)
        && !ImpliedSignatures.isNear(c, lease);
  }

  /**
   * Makes a draft the one under way and passes it on. It turns round at the right end, or at the
   * hub that holds its mandate.
   */
  static void pass(LeaseContext c, LeaseState lease, LeaseVersion draft) {
    if (!draft.equals(lease.round.draft())) {
      lease.draft(draft, c.height());
    }
    SignedLease byMandate = Extensions.signedByMandate(c, lease, draft);
    if (byMandate != null) {
      if (byMandate.version().rank() >= lease.nextRank()
          && !byMandate.equals(lease.round.offered())) {
        lease.round.offer(byMandate);
      }
    } else if (!lease.isLast() && !c.totals.unarmed.isHeldBack(lease)) {
      long renewAt = !lease.isArmed() ? Heights.stored(lease.round.renewAt()) : 0;
      // A new lease that a hub's crash undoes is offered to it again, so the first end must not
      // forget one. A later draft must not overtake its base.
      boolean early = lease.isHub() && !lease.isArmed();
      c.outbox.send(
          lease.partyAt(lease.position + 1),
          new LeaseMessage.Offer(c.height(), lease.terms, draft, renewAt),
          early);
    }
  }

  /** The left neighbour has signed its proxy, so an offer that waited for that goes on. */
  static void onProxySigned(LeaseContext c, LeaseState lease) {
    if (c.totals.unarmed.release(lease) && lease.round.draft() != null) {
      pass(c, lease, lease.round.draft());
      lease.markReady();
    }
  }

  /** Starts to keep a lease that has been admitted. */
  static void begin(LeaseContext c, LeaseState lease, LeaseVersion.Active draft, long renewAt) {
    if (renewAt > 0) {
      lease.round.renewFirstAt(Math.min(renewAt, c.margins.latestRenewal(draft.deadline())));
    }
    c.leases.add(lease);
    LeaseVersion.Active first = renewAt > 0 ? draft : LeaseChecks.flatten(c, lease, draft);
    lease.draft(first, c.height());
    c.totals.update(lease, c.params);
    if (!lease.isHub()) {
      c.port.send(new LeaseToContract.Begun(lease.terms.contract(), lease.address));
    }
    if (lease.position > 1) {
      c.port.send(
          new LeaseToChannel.ProxyExpected(
              lease.terms.channels().get(lease.position - 1), lease.address));
    }
    pass(c, lease, first);
  }

  /** Holds a complete term. Its signatures are missing if it comes from the ledger. */
  static void holdTerm(LeaseContext c, LeaseState lease, SignedLease signed) {
    LeaseVersion.Active term = (LeaseVersion.Active) signed.version();
    LeaseVersion.Active before = lease.active();
    Bookings.noteUnfinished(c, lease, term);
    if (lease.isRenewedBy(term)) {
      // An end that only learns of a term cannot tell when it was made.
      boolean learnt = term.mandated() && term.rank() > lease.round.signedRank();
      String late = before != null && c.height() > before.deadline() && !learnt ? Event.LATE : "";
      Bookings.note(c, Event.Kind.LEASE_RENEWED, lease, term.deadline(), late);
    }
    // Only now, since the event carries the term that this one replaces.
    lease.hold(signed);
    if (lease.isFirst() && before != null && term.deadline() > before.deadline()) {
      lease.round.extendedPast(before.deadline());
    }
    if (lease.isHub() && !signed.mandates().isEmpty()) {
      lease.mandates.delivered(signed.mandates().getLast());
    }
    // A term that was withheld until its own renewal had failed must not put off the hand-off.
    if (c.height() < c.margins.giveUp(LeaseDrafts.renewAt(c, lease, term), term.deadline())) {
      lease.ending.recovered();
    }
    if (!lease.hasSignedClose() && !SpareLeases.isWaitedOut(c, lease)) {
      lease.ending.stopClosing();
    }
  }

  private static void join(LeaseContext c, LeaseState lease, LeaseMessage.Offer offer) {
    if (offer.draft() instanceof LeaseVersion.Active draft && draft.number() == 1) {
      try {
        LeaseChecks.admit(c, lease, draft);
      } catch (Refused refused) {
        lease.round.declined(lease.position, refused.code());
        c.totals.hub.onRefused(lease, refused.code(), refused.detail());
        sendDecline(c, lease, 1, lease.position - 1);
        return;
      }
      begin(c, lease, draft, offer.renewAt());
    }
  }

  private static void onTermOffer(LeaseContext c, LeaseState lease, LeaseVersion.Active draft) {
    if (lease.round.signedTerm() != null && !lease.round.signedTerm().signatures().isEmpty()) {
      sendSignatures(c, lease, lease.round.signedTerm());
    }
    LeaseVersion.Active held = lease.active();
    boolean extension = held != null && draft.number() <= held.number();
    if (lease.round.hasSigned(draft, held)
        || (extension && !LeaseChecks.continues(c, lease, draft))) {
      return;
    }
    if (lease.round.draft() instanceof LeaseVersion.Active known
        && known.isSameRound(draft)
        && (!extension
            || (known.deadline() <= draft.deadline() && LeaseChecks.continues(c, lease, known)))) {
      pass(c, lease, known);
    } else if (lease.isArmed() && LeaseChecks.declines(c, lease, draft)) {
      decline(c, lease, rankToDecline(lease, draft), lease.position, Refusal.DECLINED);
    } else if (LeaseChecks.continues(c, lease, draft) && LeaseChecks.paysEnough(c, lease, draft)) {
      // A price that is out of date gets no reply: the first end's next try has the new one.
      pass(c, lease, LeaseChecks.flatten(c, lease, draft));
    }
  }

  private static void onCloseOffer(LeaseContext c, LeaseState lease, LeaseVersion.Closed draft) {
    // The right end's contract may not count yet, so it keeps the draft and decides when it signs.
    boolean fresh = draft.asOf() >= c.height() - c.margins.window();
    if (lease.isLast() ? lease.isArmed() : fresh && LeaseChecks.agreesToClose(c, lease, draft)) {
      lease.ending.startClosing(c.height());
      pass(c, lease, draft);
    }
  }

  /** A mandated draft has no rank that all agree on, since each hub may shorten it. */
  private static long rankToDecline(LeaseState lease, LeaseVersion.Active draft) {
    return draft.mandated() && lease.isArmed() ? lease.nextRank() : draft.number();
  }

  /** Takes note that a version was declined, and says whether that is news. */
  private static boolean note(LeaseContext c, LeaseState lease, long rank, int by, Refusal code) {
    if (rank <= lease.heldRank() || lease.isAbandoned() || lease.round.isDeclined()) {
      return false;
    }
    Status.Listing listing = c.directory.listing(lease.partyAt(by));
    String who = listing == null ? "party " + lease.partyAt(by) : listing.profile().name();
    lease.round.declined(by, code);
    lease.explain(
        (!lease.isArmed() ? "not opened" : "not renewed") + " by " + who + ": " + inWords(code));
    lease.abandonIfUnsigned(lease.reason(), c.height());
    if (lease.isArmed()) {
      lease.ending.failed(c.height());
      c.credit.ended(Credit.Subject.lease(lease.address));
      c.journal.note(Event.Kind.LEASE_DECLINED, lease.address, lease.partyAt(by), lease.reason());
      tellContractOfDecline(c, lease, false);
    }
    return true;
  }

  static void tellContractOfDecline(LeaseContext c, LeaseState lease, boolean again) {
    int by = lease.round.declinedBy().orElseThrow();
    if (lease.isFirst() && by > 0 && by <= lease.terms.hubs() && !lease.isCollected()) {
      c.port.send(
          new LeaseToContract.RenewalDeclined(
              lease.terms.contract(), lease.address, lease.partyAt(by), again));
    }
  }

  /** Only the code travels along the path, so a hub's limits stay its own. */
  private static String inWords(Refusal code) {
    return switch (code) {
      case NO_CAPACITY -> "it is at one of its limits, or a channel has too little free";
      case DECLINED -> "its policy declines it";
      case RATE_TOO_LOW -> "its rate has gone up";
      case OVERLOADED -> "it is too busy";
      case EXPIRED -> "the time ran out";
      case DISPUTED -> "a channel is closing";
      case INSUFFICIENT_FUNDS -> "its ledger account could not pay for leaving alone";
      default -> code.name();
    };
  }

  private static void sign(LeaseContext c, LeaseState lease, SignedLease offered) {
    LeaseVersion version = offered.version();
    boolean written = ImpliedSignatures.covers(lease, version);
    boolean saved = written && !lease.isBeingSaved();
    Mandate mandate = null;
    if (version instanceof LeaseVersion.Active term && term.mandated() && !lease.isHub()) {
      mandate = EndMandates.grant(c, lease, term);
    }
    Hash digest = SignedLease.digest(c.network, lease.address, version, lease.position, mandate);
    SignedLease signed = offered.and(saved ? c.sign(digest) : lease.sign(c, digest), mandate);
    lease.signed(signed, c.height());
    SignedLease extended = Extensions.completed(lease, signed);
    if (extended != null) {
      complete(c, lease, extended);
      c.outbox.send(lease.partyAt(0), new LeaseMessage.Complete(lease.terms, extended));
      c.totals.renewals++;
      c.credit.ended(Credit.Subject.lease(lease.address));
      return;
    }
    if (!lease.isFirst()) {
      if (written) {
        c.leases.defer(lease);
      }
      c.outbox.send(
          lease.partyAt(lease.position - 1),
          new LeaseMessage.Signatures(lease.terms, signed),
          saved);
      return;
    }
    boolean opens = opens(lease, version);
    complete(c, lease, signed);
    if (opens) {
      // The open waits for the other end to have it, and not for the hubs.
      c.outbox.send(
          lease.terms.parties().getLast(), new LeaseMessage.Complete(lease.terms, signed), saved);
    } else if (signed.version() instanceof LeaseVersion.Active) {
      c.totals.renewals++;
      c.credit.ended(Credit.Subject.lease(lease.address));
    }
  }

  private static boolean opens(LeaseState lease, LeaseVersion version) {
    return version instanceof LeaseVersion.Active && !lease.isRenewedBy(version);
  }

  private static void complete(LeaseContext c, LeaseState lease, SignedLease signed) {
    boolean lastHopOfOpen = opens(lease, signed.version()) && lease.position == lease.terms.hubs();
    lease.endRound(c.height());
    if (signed.version() instanceof LeaseVersion.Active) {
      holdTerm(c, lease, signed);
    } else {
      Bookings.noteUnfinished(c, lease, signed.version());
      lease.close(signed);
    }

    LeaseClaims.answer(c, lease);

    if (!lease.isLast() && !lastHopOfOpen) {
      c.outbox.send(
          lease.partyAt(lease.position + 1), new LeaseMessage.Complete(lease.terms, signed));
    }
  }

  private static void sendSignatures(LeaseContext c, LeaseState lease, SignedLease signed) {
    c.outbox.send(
        lease.partyAt(lease.position - 1), new LeaseMessage.Signatures(lease.terms, signed));
  }

  static void sendDecline(LeaseContext c, LeaseState lease, long rank, int to) {
    if (to >= 0 && to < lease.terms.parties().size()) {
      int by = lease.round.declinedBy().orElse(lease.position);
      c.outbox.send(
          lease.partyAt(to),
          new LeaseMessage.Decline(lease.address, rank, by, lease.round.declinedFor()));
    }
  }
}
