package org.keelrow.node;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.keelrow.keeper.client.Cache;
import org.keelrow.ledger.client.Follower;
import org.keelrow.ledger.client.Following;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.net.ConfigException;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.engine.Sentry;
import org.keelrow.protocol.store.Alarm;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;

/**
 * Answers disputes while the node does not see new blocks in good time: while its start waits, as
 * for keepers that are down, and while its feed is behind, for a thin line or a busy party. It
 * follows only windows, on a connection of its own. An answer needs no signature, fee or save, and
 * one from an old disk is still a true version.
 */
final class WindowWatch implements Follower, AutoCloseable {
  /** A usual start is over sooner, and then costs the ledger no second snapshot. */
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  /** So that a feed which is only just keeping up does not cost a snapshot every second. */
  private static final int CALM_INTERVALS = 5;

  private final Cache cache;
  private volatile boolean closed;
  private final Sentry sentry;
  private final BooleanSupplier isBehind;
  private final Thread thread;

  /**
   * @param saved where the latest saved records are now
   */
  WindowWatch(
      Cache cache,
      Supplier<Store> saved,
      LedgerClient ledger,
      Consumer<Answer> submit,
      BooleanSupplier isBehind) {
    this.cache = cache;
    this.sentry = new Sentry(saved, submit);
    this.isBehind = isBehind;
    this.thread = Thread.ofPlatform().name("window-watch").daemon().unstarted(() -> run(ledger));
  }

  void start() {
    thread.start();
  }

  @Override
  public void onBlock(Block block) {
    // Each block comes to onAlarms first, even if it has none.
  }

  @Override
  public synchronized void onAlarms(long height, List<Alarm> alarms) {
    if (closed) {
      return;
    }
    try {
      sentry.onAlarms(height, alarms, _ -> true);
    } catch (ConfigException replaced) {
      // StartAttempts ends the node once the new records are whole.
    }
  }

  /** Once it returns, no answer is looked for. */
  @Override
  public synchronized void close() {
    closed = true;
    thread.interrupt();
  }

  private void run(LedgerClient ledger) {
    try {
      while (!closed) {
        Thread.sleep(INTERVAL);
        if (isBehind.getAsBoolean()) {
          followWhileBehind(ledger);
        }
      }
    } catch (InterruptedException closing) {
      Thread.currentThread().interrupt();
    }
  }

  private void followWhileBehind(LedgerClient ledger) throws InterruptedException {
    try (Following following = ledger.followWindows(accounts(), this)) {
      for (int calm = 0; calm < CALM_INTERVALS; calm = isBehind.getAsBoolean() ? 0 : calm + 1) {
        Thread.sleep(INTERVAL);
        var _ = following.add(accounts());
      }
    }
  }

  /** None while the cache has no watermark, since a copy in it is then not proven. */
  private synchronized Collection<Integer> accounts() {
    try {
      return closed || cache.watermark() == null ? List.of() : Records.accounts(cache);
    } catch (ConfigException replaced) {
      return List.of();
    }
  }
}
