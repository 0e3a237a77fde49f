package org.keelrow.ledger;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.client.Receipt;
import org.keelrow.ledger.feed.Feed;
import org.keelrow.ledger.raft.Machine;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Ed25519;
import org.keelrow.protocol.ledger.Checked;
import org.keelrow.protocol.ledger.Ledger;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.rules.StandardRules;

/** The pure {@link Ledger}, driven by the log and shared with the threads that read it. */
final class Chain implements Machine<List<Receipt>> {
  private final Genesis genesis;
  private final Feed feed;
  private final Ticker ticker;

  /** Fair, so that a run of readers cannot hold up a block. */
  private final ReentrantLock lock = new ReentrantLock(true);

  private volatile Ledger ledger;

  Chain(Genesis genesis, Feed feed, Ticker ticker) {
    this.genesis = genesis;
    this.feed = feed;
    this.ticker = ticker;
    this.ledger = new Ledger(genesis, Ed25519.SCHEME, StandardRules.BOOK);
  }

  @Override
  public List<Receipt> apply(byte[] entry) {
    return switch (In.decode(entry, Entry::read)) {
      case Entry.Batch(List<Blob> checked) ->
          locked(_ -> checked.stream().map(this::offer).toList());
      case Entry.Tick(long height, int blankClaims, boolean packsHandOffs, long epochMs) -> {
        if (height == ledger.height() + 1) {
          ticker.blockMade(System.nanoTime());
          feed.publish(locked(state -> state.nextBlock(epochMs, blankClaims, packsHandOffs)));
        }
        yield List.of();
      }
    };
  }

  private Receipt offer(Blob checked) {
    Refusal refusal = ledger.offer(In.decode(checked.bytes(), Checked::read));
    return refusal == null ? Receipt.QUEUED : new Receipt(refusal.because("it was not queued"));
  }

  /** Any thread may ask. */
  Status.Rules rules() {
    return ledger.rules();
  }

  /** Checks signatures, with no lock. */
  Checked check(Submission submission) {
    return ledger.check(submission);
  }

  /** Runs an action between blocks. */
  <T extends @Nullable Object> T locked(Function<Ledger, T> action) {
    lock.lock();
    try {
      return action.apply(ledger);
    } finally {
      lock.unlock();
    }
  }

  Block snapshot(@Nullable IntSet accounts) {
    return locked(state -> state.snapshot(accounts == null ? everyone(state) : accounts));
  }

  private static Collection<Integer> everyone(Ledger state) {
    return IntStream.range(0, state.accounts()).boxed().toList();
  }

  @Override
  public Frozen freeze() {
    return locked(Ledger::image)::write;
  }

  @Override
  public void restore(Iterator<byte[]> chunks) {
    ledger = Ledger.read(genesis, Ed25519.SCHEME, StandardRules.BOOK, chunks);
    feed.skipTo(ledger.height());
  }
}
