package org.keelrow.protocol.party.lease;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.party.Context;
import org.keelrow.protocol.party.seam.ContractToLease;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;

/**
 * Takes a lease as far as its stored facts allow. Messages and statuses only add to those facts.
 */
public final class Leases {
  private Leases() {}

  public static void onMessage(Context c, int from, LeaseMessage message) {
    switch (message) {
      case LeaseMessage.Offer m -> LeaseRounds.onOffer(c, from, m);
      case LeaseMessage.Signatures m ->
          with(
              c,
              m.terms().address(),
              lease -> LeaseRounds.onSignatures(c, from, lease, m.signed()));
      case LeaseMessage.Complete m ->
          with(c, m.terms().address(), lease -> LeaseRounds.onComplete(c, lease, m.signed()));
      case LeaseMessage.Decline m ->
          with(c, m.lease(), lease -> LeaseRounds.onDecline(c, from, lease, m));
      case LeaseMessage.Releasing m ->
          with(c, m.release().lease(), lease -> Pots.onRelease(c, from, lease, m));
    }
  }

  public static void on(Context c, ContractToLease event) {
    switch (event) {
      case ContractToLease.LeaseWanted wanted ->
          Refused.ifMalformed(() -> LeaseDrafts.open(c, wanted));
      case ContractToLease.ForLease about -> on(c, requireNonNull(c.lease(about.lease())), about);
    }
  }

  private static void on(Context c, LeaseState lease, ContractToLease.ForLease event) {
    switch (event) {
      case ContractToLease.Named _ -> SpareLeases.onNamed(c, lease);
      case ContractToLease.Replaced _ -> SpareLeases.startClosing(c, lease);
      case ContractToLease.NeverNamed _ -> SpareLeases.onNeverNamed(c, lease);
      case ContractToLease.RateAccepted _ -> c.stirredLeases.add(lease.address);
      case ContractToLease.PayoutDue _ -> {
        c.stirredLeases.add(lease.address);
        PotClaims.want(c, lease);
      }
      case ContractToLease.ContractClaimed _ -> {
        LeaseExit.now(c, lease, "its contract is claimed on the ledger");
        PotClaims.want(c, lease);
      }
    }
  }

  /**
   * Does what is due and puts the lease back on the agenda.
   *
   * @param repeat whether a wait has run out, so that what went unanswered is sent again
   */
  public static void advance(Context c, LeaseState lease, boolean repeat) {
    if (lease.signedNumber == 0 && !lease.abandoned) {
      watchArming(c, lease);
    }
    if (repeat) {
      LeaseClaims.answer(c, lease);
    }
    Verdict verdict = Grounds.toRemove(c, lease);
    if (lease.isHub() && (lease.term != null || verdict != null)) {
      c.tally.unarmed.decided(c, lease);
    }
    if (verdict == null) {
      if (lease.position == 0) {
        LeaseDrafts.advance(c, lease, repeat);
      }
      LeaseRounds.advance(c, lease, repeat);
      LeaseVersion.Active term = lease.active();
      if (term != null) {
        LeaseExit.advance(c, lease, term, repeat);
      }
    }
    LeaseProxies.advance(c, lease, verdict, repeat);
    LeaseClaims.advance(c, lease, repeat);
    Status.Unjudged pot = lease.unjudged();
    if (pot != null) {
      c.potClaims.advance(c, lease, pot, verdict);
    }
    if (!lease.isHub() && !lease.collected) {
      Pots.advance(c, lease, verdict, repeat);
    }
    if (!lease.handOffRequests.isEmpty() && lease.likelyVerdict(c.params) != null) {
      answerHandOffRequests(c, lease);
    }
    if (verdict != null) {
      forgetInTime(c, lease);
    }
    Repayments.advance(c, lease, repeat);
    if (!lease.isSaved() || (!repeat && owesAnAnswer(lease))) {
      // In case of a restart before the save is heard of, or of an answer that is lost.
      lease.wakeBy(c.margins.retry(lease.since, c.height));
    }
    boolean justMoved = lease.repaying || (lease.status == null && lease.since == c.height);
    lease.schedule(c, c.leaseAgenda, lease.address, justMoved);
  }

  private static boolean owesAnAnswer(LeaseState lease) {
    Answer answer = lease.window() == null ? null : lease.answer();
    return answer != null && lease.status != null && answer.beats(lease.status);
  }

  private static void answerHandOffRequests(Context c, LeaseState lease) {
    Status.Pot pot = lease.pot();
    for (long id : lease.handOffRequests) {
      if (pot != null) {
        c.requests.succeed(id, new Reply.Done(lease.address, pot.height(), null));
      } else {
        c.requests.resolve(
            id, new Reply.Failed(Refusal.CONTRACT_ENDED, "the lease has ended without a hand-off"));
      }
    }
    lease.handOffRequests = List.of();
    c.leases.changed(lease);
  }

  /** Whether no proxy of this party is in any channel version that could still stand. */
  static boolean areProxiesGone(Context c, LeaseState lease) {
    for (int hop : lease.hops()) {
      if (lease.proxy(hop) != null) {
        return false;
      }
      // Only an add that was refused or crossed can put it back.
      if (lease.signedNumber == 0 && c.channelOf(lease, hop).mayChange(lease.address)) {
        lease.wakeBy(c.margins.retry(lease.since, c.height));
        return false;
      }
    }
    return true;
  }

  private static void watchArming(Context c, LeaseState lease) {
    boolean usable =
        Arrays.stream(lease.hops()).allMatch(hop -> c.channelOf(lease, hop).isUsable());
    if (!usable || lease.status != null || c.height > lease.terms.armBy()) {
      LeaseRounds.decline(c, lease, 1, lease.position, usable ? Refusal.EXPIRED : Refusal.DISPUTED);
      LeaseRounds.abandonIfUnsigned(c, lease, "not armed in time");
    }
    lease.wakeBy(lease.terms.armBy() + 1);
  }

  /** Rule 8: the record stays until no hand-off that it would have to answer can be taken. */
  private static void forgetInTime(Context c, LeaseState lease) {
    if (!areProxiesGone(c, lease)
        || lease.window() != null
        || lease.isDrawnOn()
        || !(lease.isHub() || lease.collected)) {
      return;
    }
    // The first end paid the interest, so it keeps the papers for as long as its statement.
    long kept = lease.position == 0 ? c.margins.retention() : c.margins.window();
    long safe = Math.max(lease.terms.armBy(), lease.greatestDeadline) + kept;
    if (c.height <= safe) {
      lease.wakeBy(safe + 1);
      return;
    }
    // A paid proxy's leaf is needed for the proofs of the others in its closed channel.
    boolean needed =
        Arrays.stream(lease.hops())
            .anyMatch(
                hop ->
                    c.channelOf(lease, hop).mayChange(lease.address)
                        || (lease.placed(hop) != null && c.channelOf(lease, hop).proxies > 0));
    if (needed) {
      lease.wakeBy(c.height + c.margins.patience());
    } else {
      c.leases.delete(lease);
    }
  }

  private static void with(Context c, Hash address, Consumer<LeaseState> handler) {
    LeaseState lease = c.lease(address);
    if (lease != null) {
      handler.accept(lease);
    }
  }
}
