package org.keelrow.ledger;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.client.Editions;
import org.keelrow.ledger.client.Receipt;
import org.keelrow.ledger.feed.Feed;
import org.keelrow.ledger.raft.Machine;
import org.keelrow.ledger.wire.Request;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Ed25519;
import org.keelrow.protocol.ledger.Checked;
import org.keelrow.protocol.ledger.Image;
import org.keelrow.protocol.ledger.Ledger;
import org.keelrow.protocol.ledger.Postings;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.RuleBook;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The pure {@link Ledger}, driven by the log and shared with the threads that read it. */
final class Chain implements Machine<Chain.Applied> {
  private static final Logger LOG = LoggerFactory.getLogger(Chain.class);
  private static final int ENOUGH_REPLY_BYTES = 1 << 20;

  /**
   * What an entry gave.
   *
   * @param height the ledger's, after it
   * @param outcome what replicas compare
   */
  record Applied(List<Receipt> receipts, long height, Blob outcome) {}

  private final RuleBook book;
  private final Genesis genesis;
  private final Feed feed;
  private final Ticker ticker;

  /** Fair, so that a run of readers cannot hold up a block. */
  private final ReentrantLock lock = new ReentrantLock(true);

  /** Guarded by the lock. */
  private final Postings postings = new Postings(Runtime.getRuntime().maxMemory() / 16);

  private volatile Ledger ledger;

  Chain(Genesis genesis, RuleBook book, Feed feed, Ticker ticker) {
    this.book = book;
    this.genesis = genesis;
    this.feed = feed;
    this.ticker = ticker;
    this.ledger = new Ledger(genesis, Ed25519.SCHEME, book);
  }

  @Override
  public Applied apply(byte[] entry) {
    Out outcome = new Out();
    List<Receipt> receipts = List.of();
    switch (In.decode(entry, Entry::read)) {
      case Entry.Batch(List<Blob> checked) -> {
        receipts = locked(_ -> checked.stream().map(this::offer).toList());
        receipts.forEach(receipt -> outcome.flag(receipt.isQueued()));
      }
      case Entry.Tick(long height, int ration, boolean packsHandOffs, long epochMs) -> {
        if (height == ledger.height() + 1) {
          ticker.blockMade(System.nanoTime());
          outcome.put(
              feed.add(locked(state -> posted(state.nextBlock(epochMs, ration, packsHandOffs)))));
        }
      }
      case Entry.Adopt(Edition edition) -> {
        if (locked(state -> state.adopt(edition))) {
          LOG.info("The ledger follows {} from block {} on", edition, ledger.height() + 1);
          outcome.put(edition);
        }
      }
    }
    return new Applied(receipts, ledger.height(), new Blob(outcome.toBytes()));
  }

  @Override
  public byte[] outcome(Applied result) {
    return result.outcome().bytes();
  }

  @Override
  public void agreed(Applied result) {
    feed.release(result.height());
  }

  private Block posted(Block block) {
    postings.add(block, ledger::inClosedChannels);
    return block;
  }

  /** The reply to that request. The caller holds the lock. */
  Writable postings(Request.AskPostings request) {
    List<List<Blob>> found = new ArrayList<>();
    long bytes = 0;
    for (Request.AskPostings.After wanted : request.accounts()) {
      if (bytes < ENOUGH_REPLY_BYTES) {
        found.add(postings.after(wanted.account(), wanted.height()));
        bytes += found.getLast().stream().mapToLong(posting -> posting.bytes().length).sum();
      }
    }
    return out -> {
      out.count(found.size());
      for (List<Blob> own : found) {
        out.count(own.size());
        own.forEach(posting -> out.raw(posting.bytes()));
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

  Editions editions() {
    return new Editions(rules().edition(), book.latest());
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
    Image image = locked(Ledger::image);
    Consumer<Consumer<byte[]>> posted = locked(_ -> postings.freeze());
    return new Frozen() {
      @Override
      public void writeNotes(Consumer<byte[]> notes) {
        posted.accept(notes);
      }

      @Override
      public void write(Consumer<byte[]> chunks) {
        image.write(chunks);
      }

      @Override
      public int layout() {
        return Image.FORMAT;
      }
    };
  }

  @Override
  public void restore(Iterator<byte[]> chunks) {
    ledger = Ledger.read(genesis, Ed25519.SCHEME, book, chunks);
    feed.skipTo(ledger.height());
  }

  @Override
  public void restoreNotes(Iterator<byte[]> notes) {
    lock.lock();
    try {
      postings.restore(notes);
    } finally {
      lock.unlock();
    }
  }
}
