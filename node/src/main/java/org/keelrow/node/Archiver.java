package org.keelrow.node;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.keelrow.net.Problem;
import org.keelrow.net.ProcessConfig;
import org.keelrow.node.store.ArchiveFiles;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.rules.Refused;
import org.keelrow.protocol.store.Archive;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies parties' old events to the archive, after which the parties drop them from their records.
 * A party's newest events stay at its keepers however old they are, which for a desk is all.
 */
final class Archiver {
  private static final Logger LOG = LoggerFactory.getLogger(Archiver.class);
  private static final String CAUSE = "archive_failing";
  private static final long USUALLY_KEPT = 1_000_000;
  private static final int EVENTS_PER_FILE = 20_000;

  private final Host host;
  private final ArchiveFiles archive;
  private final long keep;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("archive").factory());

  Archiver(Host host) {
    ProcessConfig config = host.config();
    this.host = host;
    this.keep = requireNonNullElse(config.nodeSettings().keepEvents(), USUALLY_KEPT);
    this.archive =
        new ArchiveFiles(
            requireNonNullElse(
                config.nodeSettings().archive(), config.data().resolveSibling("archive")));
  }

  Archive archive() {
    return archive;
  }

  void start() {
    Params params = host.network().params();
    long periodMs = (long) params.lease() * params.blockMs() / 4;
    // It begins soon, or a node that restarts every day would never get to it.
    long firstMs = Math.min(periodMs, Duration.ofMinutes(10).toMillis());
    var check = new ArchiveCheck(host, archive);
    host.problems().watch(check::problem);
    var _ = thread.scheduleWithFixedDelay(check::run, 0, periodMs, TimeUnit.MILLISECONDS);
    var _ = thread.scheduleWithFixedDelay(this::run, firstMs, periodMs, TimeUnit.MILLISECONDS);
  }

  void stop() throws InterruptedException {
    thread.shutdownNow();
    var _ = thread.awaitTermination(1, TimeUnit.MINUTES);
  }

  private void run() {
    try {
      for (int account : host.accounts()) {
        while (!Thread.currentThread().isInterrupted() && addFile(account)) {}
      }
      host.problems().clear(CAUSE);
    } catch (IOException | UncheckedIOException | Refused e) {
      LOG.warn("Cannot archive old events, so they stay at the keepers: {}", e.toString());
      host.problems().raise(Problem.warning(CAUSE, "cannot write its archive; see its log"));
    }
  }

  private boolean addFile(int account) throws IOException {
    long most = Math.clamp(keep, 1, EVENTS_PER_FILE);
    long last = host.lastEvent(account) - keep;
    long after = archive.through(account);
    if (last - after < most) {
      return false;
    }
    long before = host.health().height() - host.network().params().retention();
    List<Event> events = new ArrayList<>();
    host.views(account)
        .keptEvents(
            after,
            event ->
                event.number() <= last
                    && event.height() < before
                    && events.add(event)
                    && events.size() < most);
    if (events.size() < most) {
      return false;
    }
    archive.add(account, events);
    return true;
  }
}
