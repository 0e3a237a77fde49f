package org.keelrow.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.client.KeeperCalls;
import org.keelrow.keeper.client.LastSave;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.OperatorsWord;
import org.keelrow.net.PlainFiles;
import org.keelrow.net.Problem;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.Transport;
import org.keelrow.node.store.RocksCache;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node whose disk is as it was planned from beginning a log until its operator says so,
 * since all its disks may have gone back. That word is overruled by a keeper that has its log, by a
 * mark beside its tokens, and by a transaction on the ledger.
 */
final class FirstStart {
  private static final Logger LOG = LoggerFactory.getLogger(FirstStart.class);
  private static final Duration PAUSE = Duration.ofSeconds(1);
  private static final Problem UNTOLD =
      OperatorsWord.awaited("has never run, as far as its disk and its keepers show");

  private final Fingerprint log;
  private final RocksCache cache;
  private final LedgerWitness witness;
  private final Path mark;
  private final CountDownLatch word = new CountDownLatch(1);
  private volatile boolean isWaiting;

  FirstStart(ProcessConfig node, Fingerprint log, RocksCache cache, LedgerWitness witness) {
    this.log = log;
    this.cache = cache;
    this.witness = witness;
    this.mark = node.nodeSettings().tokens().resolveSibling("begun-" + log.brief());
    if (Files.exists(mark)) {
      ruleOut();
    }
  }

  /** From any thread. */
  void begin() {
    word.countDown();
  }

  /** Returns once there is a log to go on from, or the permission to begin one. */
  void await(Transport transport, Supplier<List<Endpoint>> keepers) throws InterruptedException {
    try {
      while (isUnbegun() && !isTold() && !anyHasLog(transport, keepers.get())) {
        isWaiting = true;
        var _ = word.await(PAUSE.toMillis(), MILLISECONDS);
      }
    } finally {
      isWaiting = false;
    }
    if (!isUnbegun() || !isTold()) {
      return;
    }
    if (witness.hasSeenItServe()) {
      LOG.warn("The ledger has transactions of this node's parties, so it begins no new log");
      ruleOut();
    } else {
      cache.note().holdUnlessAnotherIs(stored().withPermissionToBegin());
    }
  }

  @Nullable Problem problem() {
    return isWaiting && !isTold() ? UNTOLD : witness.problem();
  }

  /** A node that has money to defend starts even if it cannot write the mark. Each start tries. */
  void noteBegun() {
    try {
      if (!Files.exists(mark)) {
        PlainFiles.write(mark, new byte[0]);
      }
    } catch (UncheckedIOException e) {
      LOG.warn("Cannot note that its log has begun: {}", e.getMessage());
    }
  }

  private boolean isTold() {
    return word.getCount() == 0;
  }

  private LastSave stored() {
    return LastSave.decode(log, cache.lastSave());
  }

  private boolean isUnbegun() {
    LastSave note = stored();
    return note.isOfUnbegunLog() && !note.isFinal();
  }

  private boolean anyHasLog(Transport transport, List<Endpoint> keepers) {
    try (var calls = new KeeperCalls(transport, log)) {
      return calls.ask(keepers).stream()
          .anyMatch(
              disk -> disk.summary() != null && disk.summary().head().isAfter(Position.START));
    }
  }

  private void ruleOut() {
    cache
        .note()
        .amend(log, note -> note.isOfUnbegunLog() ? LastSave.running(log, note.position()) : note);
  }
}
