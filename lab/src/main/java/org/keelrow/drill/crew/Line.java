package org.keelrow.drill.crew;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.keelrow.drill.run.DrillException;
import org.keelrow.drill.run.Threads;
import org.keelrow.net.Connection;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;

/**
 * The connection between the leading driver and an assistant, for threads that may block. A lost
 * record cannot be audited, so the drill fails if it breaks.
 */
final class Line {
  /** What a frame holds, in the order in which they come. */
  enum Kind {
    /** From the leader: the assistant's share. */
    SHARE,
    /** From the leader: some of its contracts. */
    CONTRACTS,
    /** From the leader: there are no more. From the assistant: it has taken them. */
    READY,
    /** From the leader: it is time 0. */
    START,
    /** From the leader: a node has stopped serving, or serves again. */
    OUTAGE,
    /** From the leader: the phases are over, and every node serves. */
    SERVING,
    /** From the assistant: requests and outcomes. */
    RECORD,
    /** From the assistant, last: its meters. */
    METERS
  }

  /** The reader is at the first field. */
  record Frame(Kind kind, In in) {}

  private static final byte[] BROKEN = {};

  private final Connection connection;
  private final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();

  Line(Connection connection) {
    this.connection = connection;
  }

  static Out frame(Kind kind) {
    return new Out().choice(kind);
  }

  void onFrame(byte[] frame) {
    frames.add(frame);
  }

  void onClose() {
    frames.add(BROKEN);
  }

  boolean isOpen() {
    return connection.isOpen();
  }

  void send(Out frame) {
    if (!connection.send(frame.toBytes())) {
      throw new DrillException("Another driver has stopped, or cannot keep up.");
    }
  }

  Frame next() {
    byte[] frame = Threads.blocking(frames::take);
    if (frame.length == 0) {
      throw new DrillException("Another driver has stopped.");
    }
    In in = new In(frame);
    return new Frame(in.choice(Kind.values()), in);
  }

  In next(Kind expected) {
    Frame frame = next();
    if (frame.kind != expected) {
      throw new DrillException("Another driver sent " + frame.kind + ", not " + expected + ".");
    }
    return frame.in;
  }
}
