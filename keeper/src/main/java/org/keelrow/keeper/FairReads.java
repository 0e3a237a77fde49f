package org.keelrow.keeper;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.ScheduledExecutorService;
import org.keelrow.net.Connection;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.FrameHandler;

/**
 * Gives each peer the same part of one pass over the sockets, however many connections it has.
 * Those that bring more are paused, and come back one in each pass. For one thread.
 */
final class FairReads implements FrameHandler {
  /** About what one connection can bring in a pass. */
  private static final int BYTES_A_PASS = 1 << 20;

  // What these count as, beside their bytes. A read may bring no frame at all.
  private static final int BYTES_A_FRAME = 256;
  private static final int BYTES_A_READ = BYTES_A_PASS / 8;

  private static final class Share {
    final SequencedSet<Connection> paused = new LinkedHashSet<>();
    long bytes;
  }

  private final ScheduledExecutorService thread;
  private final FrameHandler handler;
  private final Map<Fingerprint, Share> shares = new HashMap<>();

  FairReads(ScheduledExecutorService thread, FrameHandler handler) {
    this.thread = thread;
    this.handler = handler;
  }

  @Override
  public void onFrame(Connection from, byte[] frame) {
    charge(from, BYTES_A_FRAME + frame.length);
    handler.onFrame(from, frame);
  }

  @Override
  public void onReadComplete(Connection from) {
    charge(from, BYTES_A_READ);
  }

  @Override
  public void onClose(Connection connection) {
    handler.onClose(connection);
  }

  private void charge(Connection from, int bytes) {
    if (shares.isEmpty()) {
      from.execute(this::endPass);
    }
    Share share = shares.computeIfAbsent(from.peer(), _ -> new Share());
    share.bytes += bytes;
    if (share.bytes > BYTES_A_PASS && share.paused.add(from)) {
      from.pauseReading();
    }
  }

  private void endPass() {
    for (Share share : shares.values()) {
      share.bytes = 0;
      share.paused.removeIf(each -> !each.isOpen());
      if (!share.paused.isEmpty()) {
        share.paused.removeFirst().resumeReading();
      }
    }
    shares.values().removeIf(share -> share.paused.isEmpty());
    if (!shares.isEmpty()) {
      var _ = thread.schedule(this::endPass, 1, MILLISECONDS); // At once would be before any read.
    }
  }
}
