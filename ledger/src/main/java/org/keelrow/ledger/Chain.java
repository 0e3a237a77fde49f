package org.keelrow.ledger;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.archive.Archive;
import org.keelrow.ledger.archive.Recording;
import org.keelrow.ledger.client.Editions;
import org.keelrow.ledger.client.Receipt;
import org.keelrow.ledger.cold.DiskColdStore;
import org.keelrow.ledger.feed.Feed;
import org.keelrow.ledger.history.ChainHead;
import org.keelrow.ledger.history.Step;
import org.keelrow.ledger.raft.Machine;
import org.keelrow.ledger.share.ListedNodes;
import org.keelrow.ledger.wire.Cursor;
import org.keelrow.ledger.wire.Request;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Ed25519;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.ledger.Admitted;
import org.keelrow.protocol.ledger.Checked;
import org.keelrow.protocol.ledger.Image;
import org.keelrow.protocol.ledger.Ledger;
import org.keelrow.protocol.ledger.Postings;
import org.keelrow.protocol.ledger.StatusSnapshot;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.RuleBook;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The pure {@link Ledger}, driven by the log and shared with the threads that read it. */
final class Chain implements Machine<Chain.Applied> {
  private static final Logger LOG = LoggerFactory.getLogger(Chain.class);

  /**
   * What an entry gave.
   *
   * @param height the ledger's, after it
   * @param outcome what replicas compare
   * @param history null for an entry from before the archive began
   */
  record Applied(
      List<Receipt> receipts, long height, Blob outcome, Recording.@Nullable Tip history) {}

  final BusyTime applying = new BusyTime();
  final ListedNodes listedNodes = new ListedNodes();

  private final RuleBook book;
  private final Genesis genesis;
  private final Feed feed;
  private final Ticker ticker;
  private final Archive archive;
  private final DiskColdStore cold;
  private final int coldSegmentRows;
  private final Consumer<Block> onBlock;

  /** Fair, so that a run of readers cannot hold up a block. */
  private final ReentrantLock lock = new ReentrantLock(true);

  /** Those of the blocks that an earlier release made. Guarded by the lock. */
  private final Postings beforeArchive = new Postings(Runtime.getRuntime().maxMemory() / 16);

  /** Null while the log is still that of an earlier release. */
  private volatile @Nullable Recording recording;

  private volatile Ledger ledger;

  Chain(
      Genesis genesis,
      RuleBook book,
      Feed feed,
      Ticker ticker,
      Archive archive,
      DiskColdStore cold,
      int coldSegmentRows,
      Consumer<Block> onBlock) {
    this.cold = cold;
    this.coldSegmentRows = coldSegmentRows;
    this.onBlock = onBlock;
    this.archive = archive;
    this.book = book;
    this.genesis = genesis;
    this.feed = feed;
    this.ticker = ticker;
    this.ledger = new Ledger(genesis, Ed25519.SCHEME, book, cold);
    listedNodes.readFrom(ledger);
  }

  @Override
  public Applied apply(byte[] entry) {
    // A replica has not caught up while its disk lacks part of the state.
    cold.awaitOpen();
    applying.start();
    Out outcome = new Out();
    List<Receipt> receipts = List.of();
    switch (In.decode(entry, Entry::read)) {
      case Entry.Batch batch -> receipts = offer(batch);
      case Entry.UnsignedBatch(List<Blob> checked) -> {
        Malformed.unless(
            recording == null || checked.isEmpty(), "a replica of an earlier release wrote it");
        receipts =
            locked(
                _ ->
                    checked.stream()
                        .map(one -> offer(In.decode(one.bytes(), Checked::read)))
                        .toList());
      }
      case Entry.Tick tick -> {
        if (tick.height() == ledger.height() + 1) {
          ticker.blockMade(System.nanoTime());
          makeBlock(tick, outcome);
        }
      }
      case Entry.Adopt(Edition edition) -> {
        if (locked(state -> state.adopt(edition))) {
          LOG.info("The ledger follows {} from block {} on", edition, ledger.height() + 1);
          outcome.put(edition);
          if (recording != null) {
            recording.add(new Step.Adoption(edition));
          }
        }
      }
    }
    receipts.forEach(receipt -> outcome.flag(receipt.isQueued()));
    applying.stop();
    return new Applied(receipts, ledger.height(), new Blob(outcome.toBytes()), tip());
  }

  private Recording.@Nullable Tip tip() {
    return recording == null ? null : recording.tip();
  }

  private List<Receipt> offer(Entry.Batch batch) {
    Recording history = recording == null ? beginHistory() : recording;
    if (batch.signed() != null) {
      history.add(batch.seat(), batch.signed());
    }
    List<Checked> checked =
        batch.submissions().stream()
            .map(one -> In.decode(one.bytes(), Admitted::read).checked())
            .toList();
    List<Receipt> receipts = locked(_ -> checked.stream().map(this::offer).toList());
    List<Blob> effective =
        IntStream.range(0, receipts.size())
            .filter(i -> mayHaveChangedQueue(receipts.get(i)))
            .mapToObj(batch.submissions()::get)
            .toList();
    if (!effective.isEmpty()) {
      history.add(new Step.Offers(effective));
    }
    return receipts;
  }

  private Receipt offer(Checked checked) {
    Refusal refusal = ledger.offer(checked);
    return refusal == null ? Receipt.QUEUED : new Receipt(refusal.because("it was not queued"));
  }

  /** Only such submissions are archived. */
  static boolean mayHaveChangedQueue(Receipt receipt) {
    return receipt.refusal() == null || receipt.refusal().code() == Refusal.OVERLOADED;
  }

  private Recording beginHistory() {
    var history = new Recording(ChainHead.first(ledger.network().id(), ledger.height()), archive);
    archive.keepState(history.head(), 0, locked(Ledger::image));
    recording = history;
    return history;
  }

  private void makeBlock(Entry.Tick tick, Out outcome) {
    Recording history = recording;
    Block block =
        locked(
            state -> {
              Block made = state.nextBlock(tick.epochMs(), tick.ration(), tick.packsHandOffs());
              if (history == null) {
                beforeArchive.add(made, state::inClosedChannels);
              }
              return made;
            });
    onBlock.accept(block);
    listedNodes.onBlock(block);
    Hash results = feed.add(block);
    outcome.put(results);
    if (history != null) {
      long from = history.lastBlockEnd();
      feed.chain(
          history.endBlock(
              tick.ration(),
              tick.packsHandOffs(),
              tick.epochMs(),
              results,
              Postings.in(block, ledger::inClosedChannels)));
      outcome.put(history.head().hash()).count(history.lastBlockEnd());
      // Not in an earlier release's log, which replicas replay from different snapshots.
      moveFinished();
      if (archive.isStateDue(from, history.lastBlockEnd(), ledger.imageBytes())) {
        archive.keepState(history.head(), history.lastBlockEnd(), locked(Ledger::image));
      }
    }
  }

  private void moveFinished() {
    lock.lock();
    try {
      ledger.moveFinished(coldSegmentRows);
    } finally {
      lock.unlock();
    }
  }

  @Override
  public byte[] outcome(Applied result) {
    return result.outcome().bytes();
  }

  @Override
  public void agreed(Applied result) {
    if (result.history() != null) {
      archive.agreed(result.history());
    }
    feed.release(result.height());
  }

  /** Where each account's postings start in the archive. An append must have succeeded. */
  List<Cursor> lastPostings(Request.AskPostings asked) {
    Recording history = requireNonNull(recording);
    List<Cursor> cursors = new ArrayList<>();
    for (Request.AskPostings.After wanted : asked.accounts()) {
      Cursor rest = cursors.isEmpty() ? asked.rest() : null;
      cursors.add(rest == null ? history.lastPosting(wanted.account()) : rest);
    }
    return cursors;
  }

  /** The postings that are wanted from before the archive began, oldest first. */
  List<Blob> postingsBeforeArchive(Request.AskPostings.After wanted) {
    return wanted.height() >= requireNonNull(tip()).begun()
        ? List.of()
        : locked(_ -> beforeArchive.after(wanted.account(), wanted.height()));
  }

  /** Any thread may ask. */
  Status.Rules rules() {
    return ledger.rules();
  }

  long height() {
    return ledger.height();
  }

  /**
   * How long before the latest block this one was made. Blocks of the first edition have no age.
   */
  Duration ageOf(long block) {
    return locked(
        state ->
            Duration.ofMillis(
                state.timeOf(state.height()).orElse(0) - state.timeOf(block).orElse(0)));
  }

  /** That of an account which exists, with no lock. */
  Status.Balance balance(int account) {
    return requireNonNull(ledger.balance(account));
  }

  Editions editions() {
    return new Editions(rules().edition(), book.latest());
  }

  /** Checks signatures, with no lock. */
  Admitted check(Submission submission) {
    return Admitted.of(submission, ledger.check(submission));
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

  StatusSnapshot snapshot(@Nullable IntSet accounts, long publicAt) {
    return locked(state -> state.statusSnapshot(accounts, publicAt));
  }

  @Override
  public boolean isWhole() {
    return cold.isOpen();
  }

  @Override
  public Frozen freeze() {
    Image image = locked(Ledger::image);
    Consumer<Consumer<byte[]>> posted = locked(_ -> beforeArchive.freeze());
    byte[] history = recording == null ? null : recording.freeze();
    Recording.Tip tip = tip();
    return new Frozen() {
      @Override
      public void writeNotes(Consumer<byte[]> notes) {
        posted.accept(notes);
      }

      @Override
      public void write(Consumer<byte[]> chunks) {
        image.write(chunks);
        if (history != null) {
          chunks.accept(history);
        }
      }

      @Override
      public void beforePurge() throws IOException {
        cold.sync();
        if (tip != null) {
          archive.save(tip);
        }
      }

      @Override
      public int layout() {
        return Image.FORMAT;
      }
    };
  }

  @Override
  public void restore(Iterator<byte[]> chunks) {
    ledger = Ledger.read(genesis, Ed25519.SCHEME, book, cold, chunks);
    Recording history =
        chunks.hasNext() ? In.decode(chunks.next(), in -> Recording.read(in, archive)) : null;
    if (history != null) {
      archive.skipTo(history.tip());
    }
    recording = history;
    listedNodes.readFrom(ledger);
    feed.skipTo(ledger.height(), locked(state -> state.endingFirst(Integer.MAX_VALUE)));
  }

  @Override
  public void restoreNotes(Iterator<byte[]> notes) {
    lock.lock();
    try {
      beforeArchive.restore(notes);
    } finally {
      lock.unlock();
    }
  }
}
