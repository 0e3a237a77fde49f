package org.keelrow.keeper.history;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/** Reads a disk's segments again and again, so that damage is mended while other copies last. */
public final class SegmentScrubber {
  private static final long BYTES_A_STEP = 4 << 20;
  private static final Duration LEAST_REST = Duration.ofSeconds(30);

  /** After a pass it rests a second for each 250 kB, which is about an hour for a gigabyte. */
  private static final long REST_NANOS_PER_BYTE = 4000;

  private final SegmentFiles own;
  private final Deque<SegmentName> unread = new ArrayDeque<>();
  private long nextPass = System.nanoTime();

  public SegmentScrubber(SegmentFiles own) {
    this.own = own;
  }

  /** Reads a few megabytes if that is due, and says whether all were sound. */
  public boolean step() throws IOException {
    if (unread.isEmpty() && System.nanoTime() - nextPass >= 0) {
      unread.addAll(own.names());
      long bytes = unread.stream().mapToLong(SegmentName::size).sum();
      nextPass = System.nanoTime() + LEAST_REST.toNanos() + bytes * REST_NANOS_PER_BYTE;
    }
    boolean sound = true;
    for (long read = 0; read < BYTES_A_STEP && !unread.isEmpty(); ) {
      read += unread.element().size();
      sound &= own.scrub(unread.remove());
    }
    return sound;
  }
}
