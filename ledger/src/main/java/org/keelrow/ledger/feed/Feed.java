package org.keelrow.ledger.feed;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.client.BlockHeader;
import org.keelrow.ledger.wire.BlockPart;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Hash;

/** The latest blocks. Subscriptions pull from here, so a slow follower costs no memory. */
public final class Feed {
  private static final int MAX_BLOCKS = 2048;
  private static final long MAX_BYTES = Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 8);

  /** A follower answers nothing in a part until it has all of it. */
  private static final int WINDOWS_PART_BYTES = 16 << 10;

  /** Only a snapshot has a keeper of 0.8.0 forget the windows that have run to their end. */
  private static final int BLOCKS_BETWEEN_SNAPSHOTS = 256;

  private final Set<Subscription> subscriptions = ConcurrentHashMap.newKeySet();
  private final NavigableMap<Long, EncodedBlock> recent = new TreeMap<>();
  private final NavigableMap<Long, BlockHeader> chained = new TreeMap<>();
  private OpenWindows windows = new OpenWindows(0, List.of());
  private long bytes;
  private volatile long height;
  private volatile long releasedNanos = System.nanoTime();

  /** The last block that followers may see. */
  public long height() {
    return height;
  }

  /** Whether a follower at that height needs no snapshot. */
  public synchronized boolean goesOnFrom(long after) {
    return after >= height || recent.containsKey(after + 1);
  }

  public Duration sinceLastBlock() {
    return Duration.ofNanos(System.nanoTime() - releasedNanos);
  }

  /** Keeps a block back until it is released, and returns the hash of its content. */
  public Hash add(Block block) {
    var encoded = new EncodedBlock(block);
    keep(encoded, block.statuses());
    return encoded.digest();
  }

  /** Gives the last block that was added its link in the hash chain. */
  public synchronized void chain(BlockHeader header) {
    chained.put(header.height(), header);
    chained.headMap(recent.firstKey()).clear();
  }

  /** The header that goes with this part, if it ends a block that is in the hash chain. */
  public synchronized @Nullable BlockHeader headerAfter(BlockPart part) {
    return part.last() && !part.snapshot() ? chained.get(part.height()) : null;
  }

  /** A majority of the replicas has made the same blocks up to this one. */
  public void release(long agreed) {
    synchronized (this) {
      if (agreed <= height) {
        return;
      }
      windows.release(agreed);
      height = agreed;
      releasedNanos = System.nanoTime();
    }
    subscriptions.forEach(Subscription::wake);
  }

  /** The ledger has jumped to this height, over blocks that this replica will never see. */
  public synchronized void skipTo(long restored, List<Status> withOpenWindows) {
    windows = new OpenWindows(restored, withOpenWindows);
    recent.clear();
    chained.clear();
    bytes = 0;
    height = restored;
  }

  /** The latest blocks, oldest first and without their statuses. */
  public synchronized List<Block> headers(int most) {
    return recent.descendingMap().values().stream()
        .limit(most)
        .map(EncodedBlock::header)
        .toList()
        .reversed();
  }

  private synchronized void keep(EncodedBlock block, List<Status> statuses) {
    while (recent.size() >= MAX_BLOCKS || bytes > MAX_BYTES) {
      bytes -= Objects.requireNonNull(recent.pollFirstEntry()).getValue().heapBytes();
    }
    recent.put(block.header().height(), block);
    bytes += block.heapBytes();
    windows.add(block.header().height(), statuses);
  }

  synchronized @Nullable EncodedBlock at(long wanted) {
    return recent.get(wanted);
  }

  /** What a follower of windows is sent after that block, which is not the last. */
  synchronized Parts windowsAfter(long sent, IntSet accounts, boolean for080) {
    boolean goesOn =
        recent.containsKey(sent + 1) && !(for080 && sent % BLOCKS_BETWEEN_SNAPSHOTS == 0);
    return new Parts(
        new Block(goesOn ? sent + 1 : height, !goesOn, List.of(), List.of()),
        goesOn
            ? windows.changedAt(sent + 1, accounts, for080)
            : windows.openedBy(height, accounts, for080),
        WINDOWS_PART_BYTES);
  }

  void add(Subscription subscription) {
    subscriptions.add(subscription);
  }

  void remove(Subscription subscription) {
    subscriptions.remove(subscription);
  }
}
