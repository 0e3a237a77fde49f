package org.keelrow.keeper;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.keelrow.keeper.quorum.Message;
import org.keelrow.keeper.wire.Packet;
import org.keelrow.net.Connection;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.FrameHandler;
import org.keelrow.net.Link;

/**
 * The probes of all logs to one other keeper. Any member can name one, so it takes only the
 * summaries that it has asked for.
 */
final class PeerLink implements FrameHandler, AutoCloseable {
  /** The probes of two seconds. A silent peer cannot save up more. */
  private static final int MOST_OWED = 20;

  private final Map<Fingerprint, AtomicInteger> owed = new ConcurrentHashMap<>();
  private final BiConsumer<Fingerprint, Message.Summary> onSummary;
  private final Link link;

  PeerLink(Function<FrameHandler, Link> dial, BiConsumer<Fingerprint, Message.Summary> onSummary) {
    this.onSummary = onSummary;
    this.link = dial.apply(this);
  }

  boolean isConnected() {
    return link.connection() != null;
  }

  void send(Fingerprint log, Message.Probe probe) {
    if (link.connection() instanceof Connection open) {
      owed.computeIfAbsent(log, _ -> new AtomicInteger())
          .updateAndGet(count -> Math.min(MOST_OWED, count + 1));
      open.send(new Packet(log, probe).encode());
    }
  }

  @Override
  public void onFrame(Connection from, byte[] frame) {
    Packet packet = Packet.decode(frame);
    if (packet.message() instanceof Message.Summary summary
        && owed.get(packet.node()) instanceof AtomicInteger left
        && left.getAndUpdate(count -> Math.max(0, count - 1)) > 0) {
      onSummary.accept(packet.node(), summary);
    }
  }

  @Override
  public int maxFrameBytes(Fingerprint peer) {
    return Packet.MAX_SUMMARY_BYTES;
  }

  @Override
  public void close() {
    link.close();
  }
}
