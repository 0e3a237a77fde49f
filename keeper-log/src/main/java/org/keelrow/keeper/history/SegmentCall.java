package org.keelrow.keeper.history;

import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.wire.Packet;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;

/**
 * A call of a keeper's {@link Holder}, as a frame. A connection that carries these carries nothing
 * else, and one at a time. A keeper refuses a call by closing it.
 */
public record SegmentCall(Fingerprint log, Verb verb) {
  /** No packet of the log starts with this. */
  private static final int MARK = 'S';

  /** As many as fit in a frame. */
  private static final int MOST_NAMES = 1 << 19;

  /** What is asked. */
  public sealed interface Verb {}

  record Names() implements Verb {}

  record Read(SegmentName name, int offset, int length) implements Verb {}

  /** Only a log's node may ask this. */
  public record Put(long number, Blob segment) implements Verb {}

  public static boolean isOne(byte[] frame) {
    return frame.length > 0 && frame[0] == MARK;
  }

  public static SegmentCall decode(byte[] frame) {
    return In.decode(frame, in -> new SegmentCall(Packet.readNode(in.format(MARK)), readVerb(in)));
  }

  /** Carries it out, and gives the reply's frame. */
  public byte[] answer(Holder holder) throws IOException {
    Out out = new Out().u8(MARK);
    switch (verb) {
      case Names _ -> out.list(holder.names());
      case Read read -> {
        byte[] bytes = holder.read(read.name, read.offset, read.length);
        out.maybe(bytes == null ? null : new Blob(bytes));
      }
      case Put put -> holder.put(put.number, put.segment.bytes());
    }
    return out.toBytes();
  }

  byte[] encode() {
    Out out = new Out().u8(MARK).raw(log.bytes());
    switch (verb) {
      case Names _ -> out.u8(1);
      case Read read -> out.u8(2).put(read.name).count(read.offset).count(read.length);
      case Put put -> out.u8(3).count(put.number).put(put.segment);
    }
    return out.toBytes();
  }

  static Set<SegmentName> namesIn(byte[] reply) {
    return new HashSet<>(
        In.decode(reply, in -> in.format(MARK).list(MOST_NAMES, SegmentName::read)));
  }

  static byte @Nullable [] bytesIn(byte[] reply) {
    return new In(reply).format(MARK).maybe(in -> in.bytes(SegmentName.MAX_BYTES));
  }

  private static Verb readVerb(In in) {
    int most = SegmentName.MAX_BYTES;
    return switch (in.u8()) {
      case 1 -> new Names();
      case 2 -> new Read(SegmentName.read(in), (int) in.upTo(most), (int) in.upTo(most));
      case 3 -> new Put(in.id(), Blob.read(in, most));
      default -> throw new Malformed("unknown call");
    };
  }
}
