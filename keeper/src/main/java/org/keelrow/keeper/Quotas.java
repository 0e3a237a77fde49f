package org.keelrow.keeper;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.File;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.disk.Vault;
import org.keelrow.net.Fingerprint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stops a node that has stored too much before it fills the disk for all the others. */
final class Quotas implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Quotas.class);
  private static final long MB = 1_000_000;

  /** No node may hold more than this many times the free space, so a fifth of a disk stays free. */
  private static final int TIMES_FREE = 4;

  private final Vault vault;
  private final SyncLoop loop;
  private final Supplier<Roster> roster;
  private final File data;
  private final Map<Fingerprint, String> refusals = new HashMap<>(); // On the loop.
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().name("quotas").factory());

  Quotas(Vault vault, SyncLoop loop, Supplier<Roster> roster, Path data) {
    this.vault = vault;
    this.loop = loop;
    this.roster = roster;
    this.data = data.toFile();
    var _ = thread.scheduleWithFixedDelay(this::check, 0, 1, SECONDS);
  }

  /** Why a node that holds so many bytes may store no more, or null if it may. */
  static @Nullable String judge(long held, @Nullable Integer quotaMb, long free) {
    if (quotaMb != null && held > quotaMb * MB) {
      return "its records take " + held / MB + " MB, and its quota_mb is " + quotaMb;
    }
    if (held > TIMES_FREE * free) {
      return "its records take " + held / MB + " MB, and only " + free / MB + " MB are free";
    }
    return null;
  }

  /** On the loop: why this node's entries are refused, if they are. */
  @Nullable String refusal(Fingerprint node) {
    return refusals.get(node);
  }

  long freeBytes() {
    return data.getUsableSpace();
  }

  @Override
  public void close() {
    thread.close();
  }

  private void check() {
    Roster now = roster.get();
    long free = freeBytes();
    for (Fingerprint node : now.peersByNode().keySet()) {
      String reason = judge(vault.bytes(node), now.quotasMb().get(node), free);
      loop.execute(() -> apply(node, reason));
    }
  }

  private void apply(Fingerprint node, @Nullable String reason) {
    if (reason == null && refusals.remove(node) != null) {
      LOG.info("Saving for node {} again", node.brief());
    } else if (reason != null && refusals.put(node, reason) == null) {
      LOG.error("Saving nothing more for node {}: {}", node.brief(), reason);
    }
    vault.replica(node).setRefusing(reason != null);
  }
}
