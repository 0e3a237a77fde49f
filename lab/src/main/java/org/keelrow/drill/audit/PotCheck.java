package org.keelrow.drill.audit;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.keelrow.protocol.chain.Status;

/** Holds the pots of fast hand-offs, and the bonds that wait on them, against the documents. */
record PotCheck(Evidence evidence, LeaseBook book, Consumer<Finding> found) {
  /** The unjudged pots that no version upholds: of invented, unarmed, closed or lapsed leases. */
  List<Status.Lease> groundless() {
    return unjudged().stream().filter(pot -> !isUpheld(pot)).toList();
  }

  void check(Occasion occasion) {
    for (Status.Lease lease : unjudged()) {
      if (!isUpheld(lease)) {
        wrong(lease.address(), "no version upholds its pot, which has not gone back");
      } else if (occasion != Occasion.AFTER_PHASES) {
        wrong(lease.address(), "its pot was never judged");
      }
    }
    for (Status.Lease lease : evidence.ledger().leases()) {
      if (lease.pot() != null
          && lease.verdict() != null
          && evidence.misconduct().inventedTotal(lease.address()) != null) {
        wrong(lease.address(), "the pot of an invented lease was upheld");
      }
    }
    synchronized (evidence.ledger()) {
      checkBonds(evidence.ledger());
    }
  }

  /** A bond is held for each unjudged pot and each window but a pot's, and for nothing else. */
  private void checkBonds(LedgerRecord ledger) {
    Map<Integer, Long> bonds = new HashMap<>();
    Map<Integer, Integer> byChannel = new HashMap<>();
    ledger.bondedWindows().forEach(window -> bonds.merge(window.sender(), 1L, Long::sum));
    for (Status.Lease lease : ledger.leases()) {
      Status.Unjudged pot = lease.unjudged();
      if (pot != null) {
        bonds.merge(pot.sender(), 1L, Long::sum);
        byChannel.merge(pot.channel(), 1, Integer::sum);
      }
    }
    for (int party = 0; party < evidence.market().roster().parties(); party++) {
      long due = bonds.getOrDefault(party, 0L) * evidence.genesis().params().bond();
      long held = ledger.balance(party).bonded();
      if (held != due) {
        found.accept(Finding.amount("ledger", party, "in bonds", due, held));
      }
    }
    for (Status.Channel channel : ledger.channels()) {
      if (channel.unjudged() != byChannel.getOrDefault(channel.id(), 0)) {
        wrong(DisputeLog.channel(channel.id()), "it miscounts its unjudged pots");
      }
    }
  }

  private List<Status.Lease> unjudged() {
    return evidence.ledger().leases().stream()
        .filter(lease -> lease.unjudged() != null && !evidence.isStrangers(lease))
        .toList();
  }

  private boolean isUpheld(Status.Lease lease) {
    return evidence.misconduct().inventedTotal(lease.address()) == null
        && book.find(lease.address(), lease.accounts().getFirst())
            .map(papers -> book.ending(papers) == null ? book.readAgain(papers) : papers)
            .map(book::ending)
            .filter(Ending::isHandOff)
            .isPresent();
  }

  private void wrong(Object subject, String what) {
    found.accept(Finding.of(Finding.Kind.WRONG, subject, "%s", what));
  }
}
