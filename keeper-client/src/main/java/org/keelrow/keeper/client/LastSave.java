package org.keelrow.keeper.client;

import java.nio.ByteBuffer;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.net.Fingerprint;

/**
 * Notes on the node's own disk how far its log is saved. One of the two keepers that hold a save
 * may lie, and the other may be away at the next start. So a save is confirmed only once the third
 * keeper has it too, or this note is synced.
 */
final class LastSave {
  private static final byte FORMAT = 1;
  private static final int POSITION_AT = 1 + Fingerprint.BYTES;

  private final Cache cache;
  private final Fingerprint node;
  private final Consumer<Position> whenNoted;
  private final Semaphore news = new Semaphore(0);
  private final Object noting = new Object();
  private volatile Position wanted = Position.START;
  private volatile boolean stopped;

  /**
   * @param whenNoted is called on a thread of its own
   */
  LastSave(Cache cache, Fingerprint node, Consumer<Position> whenNoted) {
    this.cache = cache;
    this.node = node;
    this.whenNoted = whenNoted;
  }

  /** The start of the log, unless this identity has left a note. */
  static Position read(Cache cache, Fingerprint node) {
    byte[] mark = cache.lastSave();
    if (mark == null || mark.length != mark(node, Position.START).length) {
      return Position.START;
    }
    ByteBuffer in = ByteBuffer.wrap(mark).position(POSITION_AT);
    Position noted = new Position(in.getLong(), in.getLong());
    return in.rewind().equals(ByteBuffer.wrap(mark(node, noted))) ? noted : Position.START;
  }

  void start() {
    Thread.ofPlatform().name("last-save").daemon().start(this::run);
  }

  /** Returns at once. One thread calls it at a time. */
  void note(Position saved) {
    if (saved.isAfter(wanted)) {
      wanted = saved;
      news.release();
    }
  }

  /** Begins no further note. */
  void stop() {
    stopped = true;
    news.release();
  }

  /** Also waits until a note under way is passed on, so that a clean stop keeps all it names. */
  void finish() {
    synchronized (noting) {
      stop();
    }
  }

  private void run() {
    while (!stopped) {
      news.acquireUninterruptibly();
      news.drainPermits();
      synchronized (noting) {
        if (!stopped) {
          Position saved = wanted;
          cache.noteLastSave(mark(node, saved));
          whenNoted.accept(saved);
        }
      }
    }
  }

  private static byte[] mark(Fingerprint node, Position saved) {
    return ByteBuffer.allocate(POSITION_AT + 2 * Long.BYTES)
        .put(FORMAT)
        .put(node.bytes())
        .putLong(saved.epoch())
        .putLong(saved.seq())
        .array();
  }
}
