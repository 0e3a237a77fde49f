package org.keelrow.protocol.party.lease;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.Interest;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Proxy;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.message.Change;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.party.seam.ChannelFacts;
import org.keelrow.protocol.party.seam.LeaseToChannel;
import org.keelrow.protocol.rules.Refusal;

/**
 * What a lease wants of its proxies, and what it lets a neighbour do to them. A hop's left party
 * adds and tops up, since the reserve is its money. The right party may add for it, in a version
 * that it proposes anyway. Either party removes.
 */
final class LeaseProxies {
  private LeaseProxies() {}

  /** Asks each channel for the change that is due, and closes one whose neighbour never agrees. */
  static void advance(LeaseContext c, LeaseState lease, @Nullable Verdict verdict, boolean repeat) {
    for (int hop : lease.hops()) {
      ChannelFacts channel = c.channelOf(lease, hop);
      if (channel.isReadyToCount() && !LeaseRounds.awaitsSignatures(c, lease)) {
        c.port.send(new LeaseToChannel.CountWanted(channel.id()));
      }
      Proxy proxy = lease.proxy(hop);
      if (verdict != null && Arrears.closeForAHalfSignedProxy(c, lease, hop, verdict)) {
        c.claim(channel, "the neighbour left a proxy half signed: " + lease.address);
      }
      boolean due = verdict != null ? proxy != null : wanted(c, lease, hop) != null;
      if (!due || !channel.isUsable()) {
        continue;
      }
      boolean again =
          repeat && (verdict == null || !c.delays.servesRemoval(channel.peer(), lease.since()));
      if (verdict == null || proposesRemoval(lease, hop) || again) {
        var wanted = new LeaseToChannel.ProxyWanted(channel.id(), lease.address);
        if (repeat
            || !lease.inFlight.repaying
            || !c.unseen.holdsForItsTurn(channel.peer(), wanted)) {
          c.port.send(wanted);
        }
      }
      // Others may have kept CLOSED from an honest neighbour, which then has to refuse.
      if (again && lease.agreement().closed() != null) {
        c.outbox.send(
            channel.peer(), new LeaseMessage.Complete(lease.terms, lease.agreement().closed()));
      }

      lease.wakeBy(
          Arrears.canWait(c, lease, hop)
              ? c.height() + c.margins.patience()
              : c.margins.retry(lease.since(), c.height()));
      if (verdict != null && Arrears.closeTheChannel(c, lease, hop, verdict)) {
        c.claim(channel, "the neighbour would not pay out lease " + lease.address);
      }
    }
  }

  /** CLOSED travels rightwards, so the right party is the one that knows that both have it. */
  private static boolean proposesRemoval(LeaseState lease, int hop) {
    return lease.unjudged() == null
        ? hop < lease.position
        : Repayments.proposerOn(lease.terms.parties(), hop) == lease.position;
  }

  /** The change to propose now, if any. A new proxy takes the given slot. */
  static @Nullable Change changeWanted(
      LeaseContext c, LeaseState lease, ChannelFacts channel, int freeSlot) {
    int hop = lease.hopIn(channel.id());
    Placed placed = lease.proxies.on(hop);
    Verdict verdict = Grounds.toRemove(c, lease);
    if (verdict == null) {
      Proxy wanted = wanted(c, lease, hop);
      return wanted == null
          ? null
          : new Change(placed == null ? freeSlot : placed.slot(), wanted, null, null);
    }
    if (placed == null) {
      return null;
    }
    Signature removal =
        verdict instanceof Verdict.Closed
            ? c.sign(SignedLease.removalDigest(c.network, lease.address))
            : null;
    return new Change(
        placed.slot(), placed.proxy(), placed.proxy().pays(lease.terms, hop, verdict), removal);
  }

  /** Refuses a neighbour's change unless this party is content with it. */
  static void check(LeaseContext c, LeaseState lease, ChannelFacts channel, Change change) {
    int hop = lease.hopIn(channel.id());
    Refusal.INVALID.unless(hop >= 0, "the lease does not use this channel");
    Placed placed = lease.proxies.on(hop);
    Refusal.INVALID.unless(
        placed == null ? channel.mayTake(change.slot()) : change.slot() == placed.slot(),
        "wrong slot");
    if (change.pays() != null) {
      checkRemoval(c, lease, hop, change);
      return;
    }
    if (change.proxy().isStub()) {
      Refusal.NOT_READY.unless(
          change.proxy().equals(stubFor(c, lease, hop)) && change.removal() == null,
          "nothing says yet that the stakes go that way");
      return;
    }
    Refusal.INVALID.unless(change.removal() == null, "not a removal");
    if (hop == lease.position) {
      Refusal.INVALID.unless(
          placed == null && change.proxy().equals(wantedOnTheRight(c, lease)),
          "not what the left party would add");
    } else if (placed == null) {
      Refusal.EXPIRED.unless(mayAdd(c, lease), "the lease takes no more proxies");
    } else {
      Refusal.INVALID.unless(!placed.proxy().isStub(), "its stakes have been repaid");
      Refusal.INVALID.unless(
          change.proxy().funded() >= placed.proxy().funded()
              && change.proxy().paid() >= placed.proxy().paid(),
          "interest is only ever added");
    }

    // The neighbour can withdraw alone all that the last version left free, until this one counts.
    long backed =
        placed == null
            ? 0
            : channel.neighbourIsInDebt() ? placed.proxy().paid() : placed.proxy().funded();
    Refusal.NOT_READY.unless(
        change.proxy().paid() <= backed, "interest is paid only from a reserve that is in place");
  }

  private static void checkRemoval(LeaseContext c, LeaseState lease, int hop, Change change) {
    Refusal.INVALID.unless(change.proxy().equals(lease.proxy(hop)), "not the proxy in place");
    Verdict verdict = !lease.round.hasSigned() ? new Verdict.Voided() : Grounds.toRemove(c, lease);
    if (verdict == null) {
      throw Refusal.NOT_READY.because("nothing says yet how the lease ends");
    }
    Refusal.INVALID.unless(
        change.proxy().pays(lease.terms, hop, verdict).equals(change.pays())
            && (change.removal() != null) == (verdict instanceof Verdict.Closed),
        "not what the lease's end pays");
  }

  /** What this party wants on a hop until the verdict, if that differs from what is in place. */
  private static @Nullable Proxy wanted(LeaseContext c, LeaseState lease, int hop) {
    Proxy stub = stubFor(c, lease, hop);
    return stub == null && hop == lease.position ? wantedOnTheRight(c, lease) : stub;
  }

  /**
   * What is left of a hop's proxy if its stakes can be paid out now. The pot's own hop pays none.
   */
  private static @Nullable Proxy stubFor(LeaseContext c, LeaseState lease, int hop) {
    Proxy proxy = lease.proxy(hop);
    int from = c.directory.edition().hasTail() ? Grounds.toRepay(lease) : -1;
    return proxy == null || proxy.isStub() || from < 0 || from == hop
        ? null
        : proxy.repaying(hop > from ? Side.FIRST : Side.SECOND);
  }

  private static @Nullable Proxy wantedOnTheRight(LeaseContext c, LeaseState lease) {
    int hop = lease.position;
    Proxy proxy = lease.proxy(hop);
    if (lease.ending.hasSeenAPot()
        || lease.hasSignedClose()
        || (proxy == null && !mayOffer(c, lease))) {
      return null;
    }
    long funded = proxy == null ? 0 : proxy.funded();
    long paid = proxy == null ? 0 : proxy.paid();
    if (lease.round.draft() instanceof LeaseVersion.Active draft) {
      funded =
          Math.max(
              funded,
              lease.isFirst()
                  ? EndMandates.reserveFor(c, lease, draft)
                  : LeaseInterest.reserveFor(lease.terms, draft, hop, c.params));
    } else if (lease.round.draft() instanceof LeaseVersion.Closed draft) {
      funded = Math.max(funded, draft.verdict().interestOn(hop));
    }
    // Only what the held term starts from moves, because every version signed from now on owes at
    // least that. A higher one that is signed already may not.
    LeaseVersion.Active term = lease.active();
    if (term != null
        && term.number() > 1
        && Grounds.isHighestSigned(lease, term)
        && Grounds.counts(lease)) {
      List<Long> earned = term.earnedBy(term.from(), lease.terms.total(), c.params.blockMs());
      Proxy left = term.mandated() && lease.isHub() ? lease.proxy(hop - 1) : null;
      // The first end may be away for weeks, so a hub passes on only what it has been paid.
      if (left == null || left.paid() >= Interest.onHop(earned, hop - 1)) {
        paid = Math.clamp(Interest.onHop(earned, hop), paid, funded);
      }
    }
    Proxy wanted = new Proxy(lease.address, funded, paid);
    return wanted.equals(proxy) ? null : wanted;
  }

  /** Null on the first hop, whose reserve only the first end can work out. */
  static @Nullable Proxy expectedOnTheLeft(LeaseContext c, LeaseState lease) {
    int hop = lease.position - 1;
    return hop > 0
            && lease.proxy(hop) == null
            && lease.status() == null
            && mayOffer(c, lease)
            && lease.round.draft() instanceof LeaseVersion.Active draft
        ? new Proxy(lease.address, LeaseInterest.reserveFor(lease.terms, draft, hop, c.params), 0)
        : null;
  }

  private static boolean mayOffer(LeaseContext c, LeaseState lease) {
    return mayAdd(c, lease) && !c.totals.unarmed.isHeldBack(lease) && lease.proxies.mayOfferAgain();
  }

  /** Rule 5. */
  private static boolean mayAdd(LeaseContext c, LeaseState lease) {
    return !lease.isAbandoned() && !lease.round.hasSigned() && c.height() <= lease.terms.armBy();
  }
}
