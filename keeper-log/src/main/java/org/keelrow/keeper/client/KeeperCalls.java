package org.keelrow.keeper.client;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.client.Recovery.Disk;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.keeper.quorum.Message.Probe;
import org.keelrow.keeper.quorum.Message.Summary;
import org.keelrow.keeper.wire.Download;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Transport;

/**
 * Asks keepers what they hold of a log, and fences nobody. Each is asked on one connection only, so
 * all of its answers are from one run, on one disk.
 */
public final class KeeperCalls implements AutoCloseable {
  private final Transport transport;
  private final Fingerprint log;
  private final Map<Endpoint, Download> calls = new ConcurrentHashMap<>();

  public KeeperCalls(Transport transport, Fingerprint log) {
    this.transport = transport;
    this.log = log;
  }

  /** Only those that have answered may be asked again. */
  public List<Disk> ask(List<Endpoint> keepers) {
    return keepers.stream()
        .gather(
            Gatherers.mapConcurrent(Membership.MOST_NAMED, keeper -> new Disk(keeper, ask(keeper))))
        .toList();
  }

  private @Nullable Summary ask(Endpoint keeper) {
    Download from = calls.computeIfAbsent(keeper, _ -> new Download(transport, keeper, log));
    try {
      return from.ask(new Probe(Probe.CASUAL)) instanceof Summary summary ? summary : null;
    } catch (IOException absent) {
      return null;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("the survey of keepers was interrupted", e);
    }
  }

  @Override
  public void close() {
    calls.values().forEach(Download::close);
  }
}
