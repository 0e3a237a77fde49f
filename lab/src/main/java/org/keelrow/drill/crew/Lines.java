package org.keelrow.drill.crew;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import org.keelrow.drill.run.DrillException;
import org.keelrow.drill.run.Threads;
import org.keelrow.net.Connection;
import org.keelrow.net.FrameHandler;

/** Makes a {@link Line} of each connection. */
final class Lines implements FrameHandler {
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  private final Map<Connection, Line> open = new ConcurrentHashMap<>();
  private final BlockingQueue<Line> fresh = new LinkedBlockingQueue<>();

  Line await() {
    if (!Threads.await(PATIENCE, () -> !fresh.isEmpty())) {
      throw new DrillException("Another driver did not come in " + PATIENCE.toSeconds() + " s.");
    }
    return fresh.remove();
  }

  @Override
  public void onOpen(Connection connection) {
    Line line = new Line(connection);
    open.put(connection, line);
    fresh.add(line);
  }

  @Override
  public void onFrame(Connection connection, byte[] frame) {
    requireNonNull(open.get(connection)).onFrame(frame);
  }

  @Override
  public void onClose(Connection connection) {
    requireNonNull(open.remove(connection)).onClose();
  }
}
