package org.keelrow.node;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.client.Follower;
import org.keelrow.ledger.client.Following;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.ledger.client.ViewClock;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Status;

/**
 * A standby's view of the ledger. It keeps the directory up, and the latest statuses of the node's
 * own accounts, so that a takeover need not fetch a snapshot of the whole market.
 */
final class StandbyView implements Follower, AutoCloseable {
  /** Anyone can add disputes, so beyond this many it keeps none. */
  private static final int MOST_STATUSES = 100_000;

  /** The replica is asked every second. No ledger can lose blocks and come back in this time. */
  private static final long JUST_NOW_NANOS = Duration.ofSeconds(2).toNanos();

  private final Consumer<Block> directory;
  private final Duration staleAfter;
  private volatile long currentAsOfNanos;

  // Guarded by this.
  private @Nullable Following following;
  private Set<Integer> accounts = Set.of();
  private int accountsAsked;
  private CompletableFuture<Void> covered = new CompletableFuture<>();
  private @Nullable LatestStatuses own;

  // Of the block that is arriving.
  private List<Status> early = new ArrayList<>();
  private long earlyHeight;
  private int earlyDisputes;

  StandbyView(Consumer<Block> directory, Duration staleAfter) {
    this.directory = directory;
    this.staleAfter = staleAfter;
    this.currentAsOfNanos = ViewClock.now() - staleAfter.toNanos();
  }

  /**
   * @param followed grows when the directory is given a listing of one of the node's keys
   */
  synchronized void start(LedgerClient ledger, Set<Integer> followed) {
    accounts = followed;
    following = ledger.followAsStandby(List.copyOf(followed), this);
    askForAll(following);
  }

  /**
   * The statuses of the node's accounts as of the last block. Null unless that is whole and
   * current.
   */
  synchronized @Nullable Block snapshot() {
    LatestStatuses kept = own;
    own = null;
    return kept != null && isCurrent() ? kept.snapshot() : null;
  }

  boolean isCurrent() {
    return ViewClock.now() - currentAsOfNanos < JUST_NOW_NANOS;
  }

  boolean isFresh() {
    return ViewClock.now() - currentAsOfNanos < staleAfter.toNanos();
  }

  @Override
  public synchronized boolean takeEarly(long height, List<Status> statuses) {
    if (height != earlyHeight) {
      earlyHeight = height;
      forgetEarly();
    }
    for (Status status : statuses) {
      boolean isDispute = status instanceof Status.Lease || status instanceof Status.Contract;
      if (!isDispute || ++earlyDisputes <= MOST_STATUSES) {
        early.add(status);
      }
    }
    return true;
  }

  @Override
  public synchronized void onBlock(Block last) {
    if (following == null) {
      return;
    }
    takeEarly(last.height(), last.statuses());
    Block block = new Block(last.height(), last.snapshot(), last.byLane(), early);
    boolean isWhole = earlyDisputes <= MOST_STATUSES;
    forgetEarly();
    directory.accept(block);
    if (accounts.size() > accountsAsked) {
      askForAll(following);
    }
    if (block.snapshot()) {
      own = new LatestStatuses(block, this::isOwn);
    } else if (own != null) {
      own.add(block);
    }
    if (!isWhole || (own != null && own.size() > MOST_STATUSES)) {
      own = null;
    }
  }

  @Override
  public void onCurrent(long asOfNanos) {
    currentAsOfNanos = asOfNanos;
  }

  /** It changes the directory no more once this returns. */
  @Override
  public synchronized void close() {
    if (following != null) {
      own = covered.isDone() ? own : null;
      following.close();
      following = null;
    }
  }

  private void forgetEarly() {
    early = new ArrayList<>();
    earlyDisputes = 0;
  }

  private void askForAll(Following stream) {
    accountsAsked = accounts.size();
    covered = stream.add(List.copyOf(accounts));
  }

  private boolean isOwn(Status status) {
    return !(status instanceof Status.Fixing)
        && status.accounts().stream().anyMatch(accounts::contains);
  }
}
