package org.keelrow.node;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.client.Follower;
import org.keelrow.ledger.client.Following;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.ledger.client.ViewClock;
import org.keelrow.protocol.chain.Block;

/** A standby's view of the ledger: the directory, by which it admits peers, and how old that is. */
final class StandbyView implements Follower, AutoCloseable {
  private final Consumer<Block> directory;
  private final Duration staleAfter;
  private volatile long currentAsOfNanos;
  private @Nullable Following following;

  StandbyView(Consumer<Block> directory, Duration staleAfter) {
    this.directory = directory;
    this.staleAfter = staleAfter;
    this.currentAsOfNanos = ViewClock.now() - staleAfter.toNanos();
  }

  synchronized void start(LedgerClient ledger) {
    following = ledger.follow(List.of(), this);
  }

  boolean isFresh() {
    return ViewClock.now() - currentAsOfNanos < staleAfter.toNanos();
  }

  @Override
  public synchronized void onBlock(Block block) {
    if (following != null) {
      directory.accept(block);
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
      following.close();
      following = null;
    }
  }
}
