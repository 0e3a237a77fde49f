package org.keelrow.check.judge;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.keelrow.api.v1.Lease;
import org.keelrow.api.v1.LeaseTerm;
import org.keelrow.api.v1.LedgerAccount;
import org.keelrow.api.v1.LedgerParams;
import org.keelrow.api.v1.PartyEvent;
import org.keelrow.api.v1.PartySummary;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.TransferFunds;

/** Works out what each party must have once all is cashed out, and compares it with the ledger. */
final class Balances {
  private static final double YEAR_MS = 365 * 24 * 3600 * 1000.0;

  /** No hub of a run asks for more. */
  private static final double HIGHEST_RATE = 0.2;

  private Balances() {}

  static void check(History history, Events events, List<Contracts.Gain> gains, Verdict verdict) {
    Map<String, Long> due = Payments.check(history, events, verdict);
    gains.forEach(gain -> due.merge(gain.party(), gain.cents(), Long::sum));
    Set<String> hubs = new HashSet<>();
    for (History.Seen<PartySummary> seen :
        history.opening(history.summaries, History.Seen::party)) {
      LedgerAccount account = seen.value().getLedger();
      due.merge(seen.party(), account.getFree() + account.getFeesPaid(), Long::sum);
      if (seen.value().hasOffer()) {
        hubs.add(seen.party());
      }
    }
    history
        .opening(history.channels, Funds::side)
        .forEach(seen -> due.merge(seen.party(), seen.value().getFree(), Long::sum));
    for (Order order : history.done(Request::hasTransfer)) {
      TransferFunds transfer = order.request().getTransfer();
      due.merge(order.party(), -transfer.getAmount(), Long::sum);
      due.merge(transfer.getTo(), transfer.getAmount(), Long::sum);
    }
    Map<String, Long> interest = interest(history, events, verdict);
    for (History.Seen<PartySummary> seen :
        history.closing(history.summaries, History.Seen::party)) {
      String party = seen.party();
      LedgerAccount account = seen.value().getLedger();
      long earned = Objects.requireNonNullElse(due.remove(party), 0L);
      earned = account.getFree() + account.getFeesPaid() - earned;
      verdict.that(
          Promise.BALANCES,
          earned == interest.getOrDefault(party, 0L),
          party,
          "is",
          earned,
          "up after trades, transfers and fees, but its interest is",
          interest.get(party));
      verdict.that(
          Promise.BALANCES, !hubs.contains(party) || earned >= 0, "hub", party, "lost", -earned);
      verdict.that(
          Promise.BALANCES,
          account.getBonded() == 0 && account.getBondsLost() == 0,
          party,
          "is honest, but has",
          account);
      long told = events.of(party).values().stream().mapToLong(PartyEvent::getInterest).sum();
      verdict.that(
          Promise.STATEMENTS,
          told == earned,
          party,
          "earned",
          earned,
          "but the interest in its events is",
          told);
    }
    verdict.that(Promise.BALANCES, due.isEmpty(), "no closing balance for", due.keySet());
    history
        .closing(history.locks, History.Seen::value)
        .forEach(
            seen -> verdict.that(Promise.BALANCES, false, seen.party(), "still has", seen.value()));
  }

  /** By the first ends' lists of leases. It adds up to zero, so right balances conserve money. */
  private static Map<String, Long> interest(History history, Events events, Verdict verdict) {
    Map<String, Long> interest = new HashMap<>();
    LedgerParams params = history.params();
    for (History.Seen<Lease> seen :
        history.closing(history.leases, seen -> seen.party() + seen.value().getId())) {
      Lease lease = seen.value();
      if (lease.getPosition() != 0) {
        continue;
      }
      long until = lastPaidBlock(lease, events.of(seen.party()).values());
      long blocks = Math.max(0, until - (lease.getArmBy() - params.getWindowBlocks()));
      double most =
          (lease.getStakes().getFirst() + lease.getStakes().getSecond())
              * HIGHEST_RATE
              * blocks
              * params.getBlockMs()
              / YEAR_MS;
      for (int hub = 0; hub < lease.getInterestCount(); hub++) {
        long cents = lease.getInterest(hub);
        verdict.that(
            Promise.BALANCES, cents >= 0 && cents <= most, "interest is out of range in", lease);
        interest.merge(lease.getPath(hub + 1).getName(), cents, Long::sum);
        interest.merge(seen.party(), -cents, Long::sum);
      }
    }
    return interest;
  }

  /**
   * The deadline, unless a close pays for a later renewal that its payer was told is unfinished.
   */
  private static long lastPaidBlock(Lease lease, Collection<PartyEvent> payersEvents) {
    long last = lease.getDeadline();
    if (lease.getVerdict() != Lease.Verdict.CLOSED || lease.getInterestThrough() <= last) {
      return last;
    }
    for (PartyEvent event : payersEvents) {
      LeaseTerm renewal = event.getTrade().getEndedTerm();
      if (event.getKind() == PartyEvent.Kind.RENEWAL_UNFINISHED
          && event.getSubject().equals(lease.getId())
          && renewal.getNumber() > lease.getTerm()) {
        last = Math.max(last, Math.min(renewal.getDeadline(), event.getHeight()));
      }
    }
    return Math.min(last, lease.getInterestThrough());
  }
}
