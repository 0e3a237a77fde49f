package org.keelrow.node;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.ledger.wire.Request.AskPostings.After;
import org.keelrow.protocol.chain.Posting;
import org.keelrow.protocol.party.Setup;
import org.keelrow.protocol.party.core.Journal;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the ledger's archive in which blocks the money moved that a snapshot shows.
 *
 * @param archive as {@link LedgerClient#postings}
 * @param probe fails unless the ledger has a quorum
 */
record MissedPostings(
    Function<List<After>, CompletableFuture<List<List<Posting>>>> archive,
    Supplier<CompletableFuture<Long>> probe,
    Duration patience) {
  private static final Logger LOG = LoggerFactory.getLogger(MissedPostings.class);
  private static final long RETRY_MS = 50;
  private static final List<Posting> UNKNOWN = List.of(Posting.gap(0));

  /** For a busy archive, or a replica that is away and may alone have some of those blocks. */
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  MissedPostings(LedgerClient ledger) {
    this(ledger::postings, ledger::height, PATIENCE);
  }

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
    List<Integer> firstStarts = new ArrayList<>();
    for (Setup party : starting) {
      OptionalLong booked = Journal.bookedThrough(party.store(), party.account());
      if (booked.isPresent()) {
        wanted.add(new After(party.account(), booked.getAsLong()));
      } else if (Journal.isEmpty(party.store(), party.account())) {
        firstStarts.add(party.account());
        wanted.add(new After(party.account(), 0));
      }
    }
    Map<Integer, List<Posting>> found = new HashMap<>();
    running.forEach(account -> found.put(account, UNKNOWN));
    starting.forEach(party -> found.put(party.account(), UNKNOWN));
    fetch(wanted, found);
    firstStarts.forEach(
        account -> found.computeIfPresent(account, (_, all) -> forAFirstStart(all)));
    return found;
  }

  /** A party's books open with all that it has, but a payment keeps its payer and reference. */
  private static List<Posting> forAFirstStart(List<Posting> all) {
    return Stream.concat(
            UNKNOWN.stream(),
            all.stream()
                .dropWhile(one -> one.payments().isEmpty())
                .map(
                    one ->
                        new Posting(
                            one.height(), one.balance(), List.of(), List.of(), one.payments()))
                .filter(one -> !one.isGap()))
        .toList();
  }

  private void fetch(List<After> wanted, Map<Integer, List<Posting>> found)
      throws InterruptedException, ExecutionException {
    int next = 0;
    long nanosLeft = patience.toNanos();
    while (next < wanted.size()) {
      long asked = System.nanoTime();
      try {
        for (List<Posting> own : archive.apply(wanted.subList(next, wanted.size())).get()) {
          found.put(wanted.get(next++).account(), own);
        }
      } catch (ExecutionException e) {
        if (!(e.getCause() instanceof Refused why)) {
          throw e;
        }
        Thread.sleep(RETRY_MS);
        long lost = System.nanoTime() - asked;
        boolean answered = why.code() != Refusal.OVERLOADED;
        if (answered || probe.get().handle((_, failure) -> failure == null).get()) {
          nanosLeft -= lost;
        }
        if (nanosLeft < 0) {
          LOG.warn("Cannot date the money of {} parties: {}", wanted.size() - next, why.detail());
          return;
        }
        // The last of the time is for the parties after it, whose postings may all be there.
        if (answered && nanosLeft < patience.toNanos() / 4) {
          int account = wanted.get(next++).account();
          LOG.warn("Cannot date the money of account {}: {}", account, why.detail());
        }
      }
    }
  }
}
