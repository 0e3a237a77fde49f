package org.keelrow.keeper.client;

import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.seal.StateDigest;
import org.keelrow.keeper.wire.Packet;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;

/**
 * What a {@link Cache} stores of its place in the log. Before sealing that was only the position.
 *
 * @param node whose keys the digest was made with
 * @param origin tells this log from one that another disk began on empty keepers
 * @param digest of the cache's records, were they sealed
 * @param saved whether the position is known to be saved, and was not only read from a keeper
 */
record Watermark(
    Fingerprint node, Position position, long origin, StateDigest digest, boolean saved) {
  private static final int UNSEALED = 1;
  private static final int SAVED = 2;
  private static final int READ = 3;

  static Watermark unsealed(Fingerprint node, Position position) {
    return new Watermark(node, position, 0, new StateDigest(), false);
  }

  /** One from before sealing names no node, and is taken to be this one's. */
  static Watermark decode(Fingerprint node, byte[] stored) {
    return In.decode(stored, in -> read(node, in));
  }

  static Position positionIn(byte[] stored) {
    In in = new In(stored);
    var _ = in.u8();
    return Packet.readPosition(in);
  }

  Watermark movedTo(Position next, long nextOrigin, StateDigest nextDigest) {
    return new Watermark(node, next, nextOrigin, nextDigest, false);
  }

  private static Watermark read(Fingerprint node, In in) {
    int format = in.u8();
    Position position = Packet.readPosition(in);
    return switch (format) {
      case UNSEALED -> unsealed(node, position);
      case SAVED, READ ->
          new Watermark(
              Packet.readNode(in), position, in.count(), StateDigest.read(in), format == SAVED);
      default -> throw new Malformed("a later release wrote this node's records");
    };
  }

  byte[] encode() {
    Out out =
        Packet.put(new Out().u8(!position.isSealed() ? UNSEALED : saved ? SAVED : READ), position);
    if (position.isSealed()) {
      digest.write(out.raw(node.bytes()).count(origin));
    }
    return out.toBytes();
  }
}
