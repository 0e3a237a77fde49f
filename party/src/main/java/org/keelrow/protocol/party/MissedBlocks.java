package org.keelrow.protocol.party;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.keelrow.protocol.chain.Posting;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.party.core.Journal;

/**
 * Books the money of the blocks that a snapshot steps over, each in its own block. Only the events'
 * dates go back. The party's clock, and all that it decides, are those of the snapshot.
 */
final class MissedBlocks {
  private MissedBlocks() {}

  /**
   * Comes before the channels and the account are given the snapshot, and after the others are.
   *
   * @param postings none earlier than the party's last event
   */
  static void book(
      Router machines, Journal journal, List<Posting> postings, List<Status> snapshot) {
    long now = journal.height();
    boolean gap = postings.stream().anyMatch(Posting::isGap);
    List<Posting> missed =
        postings.stream().filter(posting -> !posting.isGap() && posting.height() <= now).toList();
    machines.channels.beforeSnapshot(gap);
    Map<Hash, Long> lastPosted = new HashMap<>();
    Map<Hash, Status.Lease> pots = new LinkedHashMap<>();
    for (Status status : snapshot) {
      if (status instanceof Status.Lease lease
          && lease.potPaid() != null
          && machines.leases.awaitsPot(lease.address())) {
        pots.put(lease.address(), lease);
      }
    }
    machines.leases.awaitPostings(Set.copyOf(pots.keySet()), lastPosted);
    List<List<Status.Lease>> potsOfEach = new ArrayList<>();
    for (Posting posting : missed) {
      List<Status.Lease> own = new ArrayList<>();
      for (Posting.Payout payout : posting.payouts()) {
        lastPosted.put(payout.lease(), posting.height());
        Status.Lease paid = payout.pot() ? pots.remove(payout.lease()) : null;
        if (paid != null) {
          own.add(paid);
        }
      }
      potsOfEach.add(own);
    }
    if (gap) {
      machines.account.onGap();
    }
    boolean balanceIsKnown = !gap;
    for (int i = 0; i < missed.size(); i++) {
      Posting posting = missed.get(i);
      List<Status.Lease> paid = potsOfEach.get(i);
      if (posting.balance() != null) {
        // The postings of those that are left were too old to keep.
        paid.addAll(pots.values());
        pots.clear();
      }
      journal.doubtDates(false);
      journal.dating(posting.height() - 1, machines.channels::squareClosed);
      // After a gap, the first word of the balance, a channel or a lease may sum up earlier ones.
      boolean isPlain = posting.channels().isEmpty() && posting.payouts().isEmpty();
      journal.doubtDates(gap && !(balanceIsKnown && isPlain));
      journal.dating(posting.height(), () -> book(machines, posting, paid));
      balanceIsKnown |= posting.balance() != null;
    }
    journal.doubtDates(false);
    journal.dating(now - 1, machines.channels::squareClosed);
    machines.leases.awaitPostings(Set.of(), Map.of());
    // No posting tells of what the snapshot has beyond them.
    machines.account.onGap();
  }

  private static void book(Router machines, Posting posting, List<Status.Lease> pots) {
    if (posting.balance() != null) {
      machines.account.onStatus(posting.balance(), List.copyOf(pots));
    }
    posting.payments().forEach(payment -> machines.account.onPayment(posting.height(), payment));
    posting.channels().forEach(machines.channels::onMissed);
    machines.account.takeStatus();
    posting.payouts().forEach(machines.leases::book);
    machines.channels.squareClosed();
  }
}
