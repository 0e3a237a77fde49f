package org.keelrow.ledger;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.keelrow.ledger.feed.Feed;
import org.keelrow.ledger.raft.ReplicatedLog;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.ledger.Capacity;

/**
 * Makes blocks while this replica leads.
 *
 * <p>Windows are counted in blocks, so a block must mean that honest answers could have got into
 * it. The leader therefore makes one only if, since the last, a majority of the replicas has each
 * answered a client's probe in good time. A probe takes the same way through the log as an answer,
 * and any majority has a sound replica in it.
 */
final class BlockProducer {
  private static final Duration GLANCE = Duration.ofMillis(50);

  /** The least and the most that a client waits for a probe. */
  private static final long SHORTEST_LIMIT_MS = 750;

  private static final long LONGEST_LIMIT_MS = 8000;

  private final Params params;
  private final ReplicatedLog<?> log;
  private final ReplicaLinks links;
  private final Desk desk;
  private final Chain chain;
  private final Feed feed;
  private final Ticker ticker;
  private final OldLedgerHold hold;

  /** A view can get as old as two probes take, and a party signs nothing on a stale one. */
  private final Duration probeLimit;

  private int failedRounds;
  private long firstFailedNanos;

  BlockProducer(
      Params params,
      ReplicatedLog<?> log,
      ReplicaLinks links,
      Desk desk,
      Chain chain,
      Feed feed,
      Ticker ticker,
      OldLedgerHold hold) {
    this.hold = hold;
    this.params = params;
    this.log = log;
    this.links = links;
    this.desk = desk;
    this.chain = chain;
    this.feed = feed;
    this.ticker = ticker;
    this.probeLimit =
        Duration.ofMillis(
            Math.clamp(params.staleAfterMs() / 2, SHORTEST_LIMIT_MS, LONGEST_LIMIT_MS));
  }

  /** Makes the next block when it is due, if this replica may. */
  void makeNext() throws InterruptedException {
    // Read first: if a block is made in between, the tick is a repeat and does nothing.
    long height = feed.height();
    if (!log.leads()) {
      failedRounds = 0;
      Thread.sleep(GLANCE);
      return;
    }
    long asked = System.nanoTime();
    var clocks = new Clocks();
    links.others().forEach(seat -> links.timeAt(seat).thenAccept(clocks::add));
    if (!majorityServes()) {
      noteFailure(asked);
      Thread.sleep(GLANCE);
      return;
    }
    failedRounds = 0;
    Thread.sleep(ticker.untilDue(System.nanoTime()));
    if (hold.isOn()) {
      Thread.sleep(GLANCE);
    } else if (log.leads()) {
      int ration = Capacity.rationedClaimsPerBlock(params);
      log.append(new Entry.Tick(height + 1, ration, true, timeOf(height + 1, clocks)).encode());
    }
  }

  private boolean majorityServes() throws InterruptedException {
    List<Integer> members = links.members();
    int needed = members.size() / 2 + 1;
    var verdict = new CompletableFuture<Boolean>();
    var served = new AtomicInteger();
    var failed = new AtomicInteger();
    for (int seat : members) {
      (seat == links.self() ? desk.probe() : links.probe(seat, probeLimit))
          .whenComplete(
              (_, thrown) -> {
                if (thrown == null
                    ? served.incrementAndGet() >= needed
                    : failed.incrementAndGet() > members.size() - needed) {
                  verdict.complete(thrown == null);
                }
              });
    }
    try {
      return verdict.get(probeLimit.toMillis(), MILLISECONDS);
    } catch (TimeoutException | ExecutionException tooSlow) {
      return false;
    }
  }

  /** Another leader may do better. One round is no proof, since this process may have paused. */
  private void noteFailure(long askedNanos) {
    if (failedRounds++ == 0) {
      firstFailedNanos = askedNanos;
    } else if (System.nanoTime() - firstFailedNanos > 2 * log.patience().toNanos()) {
      failedRounds = 0;
      log.resign("most replicas cannot serve their clients through it");
    }
  }

  private long timeOf(long height, Clocks clocks) {
    if (chain.rules().edition().isFirst()) {
      return 0;
    }
    long own = desk.clock.millis();
    clocks.add(own);
    return clocks.middle(chain.locked(ledger -> ledger.timeOf(height)).orElse(own));
  }
}
