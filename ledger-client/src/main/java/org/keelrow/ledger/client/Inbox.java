package org.keelrow.ledger.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.keelrow.net.Connection;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.FrameHandler;

/** Hands one connection's frames to a thread that may be slow, and stops reading while it is. */
final class Inbox implements FrameHandler {
  private static final int MAX_BYTES = 8 << 20;
  private static final byte[] END = new byte[0];
  private static final byte[] WAKE = new byte[1];

  private final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
  private final AtomicLong bytes = new AtomicLong();
  private volatile @Nullable Connection connection;
  private volatile boolean closed;

  @Override
  public void onOpen(Connection opened) {
    connection = opened;
  }

  @Override
  public void onFrame(Connection from, byte[] frame) {
    if (closed) {
      return; // The link has dialled again, but the stream does not carry over.
    }
    if (bytes.addAndGet(frame.length) >= MAX_BYTES) {
      from.pauseReading();
    }
    frames.add(frame);
  }

  @Override
  public void onClose(Connection lost) {
    closed = true;
    frames.add(END);
  }

  @Override
  public boolean onDialFailed() {
    closed = true;
    frames.add(END);
    return true;
  }

  /** A replica itself refuses what a process is too old for. */
  @Override
  public boolean talksTo(Connection replica) {
    return replica.greeting().goesByEditions();
  }

  /** Its probes show whether the replica is there. */
  @Override
  public boolean mayRest(Fingerprint peer) {
    return true;
  }

  boolean isReceiving(Duration within) {
    Connection open = connection;
    return open != null && open.isReceiving(within);
  }

  /** Ends a wait for the next frame. */
  void wake() {
    frames.add(WAKE);
  }

  /** The next frame, or null if none came in time. */
  byte @Nullable [] next(long waitMs) throws IOException, InterruptedException {
    byte[] frame = frames.poll(waitMs, MILLISECONDS);
    if (frame == null || Arrays.equals(frame, WAKE)) {
      return null;
    }
    if (frame.length == 0) {
      throw new IOException("the connection closed");
    }
    long before = bytes.getAndAdd(-frame.length);
    Connection open = connection;
    if (open != null && before >= MAX_BYTES && before - frame.length < MAX_BYTES) {
      open.execute(open::resumeReading); // On the I/O thread, so it cannot overtake the pause.
    }
    return frame;
  }
}
