package org.keelrow.protocol.party;

import java.util.ArrayList;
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
   * @param missed all later than the party's last event, and none later than the snapshot
   */
  static void book(Router machines, Journal journal, List<Posting> missed, List<Status> snapshot) {
    Map<Hash, Status.Lease> pots = new LinkedHashMap<>();
    for (Status status : snapshot) {
      if (status instanceof Status.Lease lease
          && lease.potPaid() != null
          && machines.leases.awaitsPot(lease.address())) {
        pots.put(lease.address(), lease);
      }
    }
    machines.leases.awaitPots(Set.copyOf(pots.keySet()));
    List<List<Status.Lease>> potsOfEach = new ArrayList<>();
    for (Posting posting : missed) {
      List<Status.Lease> own = new ArrayList<>();
      for (Posting.Payout payout : posting.payouts()) {
        Status.Lease paid = payout.pot() ? pots.remove(payout.lease()) : null;
        if (paid != null) {
          own.add(paid);
        }
      }
      potsOfEach.add(own);
    }
    for (int i = 0; i < missed.size(); i++) {
      Posting posting = missed.get(i);
      List<Status.Lease> paid = potsOfEach.get(i);
      if (posting.balance() != null) {
        // The postings of those that are left were too old to keep.
        paid.addAll(pots.values());
        pots.clear();
      }
      journal.dating(posting.height(), () -> book(machines, posting, paid));
    }
    machines.leases.awaitPots(Set.of());
  }

  private static void book(Router machines, Posting posting, List<Status.Lease> pots) {
    if (posting.balance() != null) {
      machines.account.onStatus(posting.balance(), List.copyOf(pots));
    }
    posting.channels().forEach(machines.channels::onMissed);
    machines.account.takeStatus();
    posting.payouts().forEach(machines.leases::book);
  }
}
