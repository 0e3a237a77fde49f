package org.keelrow.node;

import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.keelrow.keeper.client.Cache;
import org.keelrow.ledger.client.Follower;
import org.keelrow.ledger.client.Following;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.net.ConfigException;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.engine.Sentry;
import org.keelrow.protocol.store.Records;

/**
 * Answers disputes from the node's own disk while its start waits, as for keepers that are down. An
 * answer needs no signature, fee or save, and one from an old disk is still a true version.
 */
final class StartingWatch implements Follower, AutoCloseable {
  /** A usual start is over sooner, and then costs the ledger no second snapshot. */
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  private final Cache cache;
  private final Sentry sentry;
  private final Thread thread;

  StartingWatch(Cache cache, LedgerClient ledger, Consumer<Answer> submit) {
    this.cache = cache;
    this.sentry = new Sentry(cache, submit);
    this.thread = Thread.ofPlatform().name("starting-watch").daemon().unstarted(() -> run(ledger));
    thread.start();
  }

  @Override
  public boolean takeEarly(long height, List<Status> statuses) {
    onBlock(new Block(height, false, List.of(), statuses));
    return true;
  }

  @Override
  public void onBlock(Block block) {
    try {
      sentry.onBlock(block, _ -> true);
    } catch (ConfigException replaced) {
      // StartAttempts ends the node once the new records are whole.
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void run(LedgerClient ledger) {
    Set<Integer> followed = new HashSet<>();
    try {
      Thread.sleep(INTERVAL);
      try (Following following = ledger.followWithoutDirectory(this)) {
        while (true) {
          List<Integer> found = accounts().stream().filter(followed::add).toList();
          if (!found.isEmpty()) {
            following.add(found);
          }
          Thread.sleep(INTERVAL);
        }
      }
    } catch (InterruptedException started) {
      Thread.currentThread().interrupt();
    }
  }

  /** None while the cache has no watermark, since a copy in it is then not proven. */
  private Collection<Integer> accounts() {
    try {
      return cache.watermark() == null ? List.of() : Records.accounts(cache);
    } catch (ConfigException replaced) {
      return List.of();
    }
  }
}
