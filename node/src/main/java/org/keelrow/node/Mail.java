package org.keelrow.node;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.message.Message;

/**
 * A message between two accounts. A frame between nodes is the format and then some of these.
 *
 * <p>A node whose only core is behind uses the second format, in which a count of milliseconds
 * comes first. Until its next frame, mail to it may wait that long for company, since a packet
 * costs it more than what is in one.
 */
record Mail(int from, int to, Message message) implements Writable {
  /** No message starts this far into a frame, which bounds what one frame can decode to. */
  static final int FRAME_BYTES = 64 << 10;

  private static final int PACED_FORMAT = 2;
  private static final int EDITION_OF_PACED_FORMAT = 6;

  /** No node can have its mail held for longer. */
  private static final int LONGEST_PACE_MILLIS = 400;

  static Out beginFrame(long gapWhenBehindNanos, int edition) {
    return gapWhenBehindNanos == 0 || edition < EDITION_OF_PACED_FORMAT
        ? new Out().u8(Message.FORMAT)
        : new Out().u8(PACED_FORMAT).count(NANOSECONDS.toMillis(gapWhenBehindNanos * 3 / 2));
  }

  /** Reads the start of a frame, and returns for how long mail to its sender may wait. */
  static Duration readPace(In in) {
    return in.formatUpTo(PACED_FORMAT) == PACED_FORMAT
        ? Duration.ofMillis(Math.min(in.count(), LONGEST_PACE_MILLIS))
        : Duration.ZERO;
  }

  static Mail read(In in) {
    return new Mail(in.id(), in.id(), Message.read(in));
  }

  @Override
  public void write(Out out) {
    out.count(from).count(to).put(message);
  }
}
