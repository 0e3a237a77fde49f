package org.keelrow.node;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.ledger.wire.Request.AskPostings.After;
import org.keelrow.protocol.chain.Posting;
import org.keelrow.protocol.party.Setup;
import org.keelrow.protocol.party.core.Journal;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks the ledger's archive in which blocks the money moved that a snapshot shows. */
record MissedPostings(LedgerClient ledger) {
  private static final Logger LOG = LoggerFactory.getLogger(MissedPostings.class);
  private static final long RETRY_MS = 50;
  private static final List<Posting> UNKNOWN = List.of(Posting.gap(0));

  /** For a replica that is away, and may alone have some of those blocks. */
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  /**
   * Waits for as long as the ledger is out of reach. While it makes blocks the parties have
   * deadlines to meet, so postings that it cannot find in time leave a gap.
   *
   * @param running the accounts of the parties that have been given the block at {@code height}
   */
  Map<Integer, List<Posting>> of(
      Collection<Integer> running, long height, Collection<Setup> starting)
      throws InterruptedException, ExecutionException {
    List<After> wanted = new ArrayList<>();
    running.forEach(account -> wanted.add(new After(account, height)));
    for (Setup party : starting) {
      Journal.bookedThrough(party.store(), party.account())
          .ifPresent(last -> wanted.add(new After(party.account(), last)));
    }
    Map<Integer, List<Posting>> found = new HashMap<>();
    running.forEach(account -> found.put(account, UNKNOWN));
    starting.forEach(party -> found.put(party.account(), UNKNOWN));
    int next = 0;
    Long missingSince = null;
    while (next < wanted.size()) {
      try {
        for (List<Posting> own : ledger.postings(wanted.subList(next, wanted.size())).get()) {
          found.put(wanted.get(next++).account(), own);
        }
      } catch (ExecutionException e) {
        if (!(e.getCause() instanceof Refused why)) {
          throw e;
        }
        if (why.code() != Refusal.OVERLOADED) {
          missingSince = missingSince == null ? System.nanoTime() : missingSince;
          if (System.nanoTime() - missingSince > PATIENCE.toNanos()) {
            LOG.warn("Cannot date the money of {} parties: {}", wanted.size() - next, why.detail());
            break;
          }
        }
        Thread.sleep(RETRY_MS);
      }
    }
    return found;
  }
}
