package org.keelrow.keeper.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.keelrow.net.Fingerprint;

/**
 * Finds the entries in the files of the log from before the last checkpoint. Those are most of it,
 * and serve only readers that are behind, so a start does not wait for them.
 */
final class OlderEntries implements AutoCloseable {
  private final AppendLog log;
  private final CompletableFuture<Map<Fingerprint, EntryIndex>> found = new CompletableFuture<>();
  private volatile boolean closed;
  private boolean begun;

  OlderEntries(AppendLog log) {
    this.log = log;
  }

  /** Begins on a thread of its own, unless it has begun. Any thread may call it. */
  synchronized CompletableFuture<Map<Fingerprint, EntryIndex>> find() {
    if (!begun && !closed) {
      begun = true;
      Thread.ofPlatform().name("older-entries").daemon().start(this::run);
    }
    return found;
  }

  @Override
  public synchronized void close() {
    closed = true;
    if (begun) {
      found.join();
    }
  }

  private void run() {
    Map<Fingerprint, EntryIndex> byNode = new HashMap<>();
    try {
      log.visitSkipped(
          (record, address) -> {
            if (closed) {
              throw new CancellationException();
            }
            if (Change.decode(record) instanceof Change.Appended one) {
              byNode.computeIfAbsent(one.node(), _ -> new EntryIndex()).add(one.entry(), address);
            }
          });
    } catch (CancellationException stopping) {
      // Nobody will read them.
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the log", e);
    } finally {
      found.complete(byNode);
    }
  }
}
