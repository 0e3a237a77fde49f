package org.keelrow.keeper.client;

import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.quorum.Membership;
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
 * @param log whose key the digest was made with
 * @param origin tells this log from one that another disk began on empty keepers
 * @param digest of the cache's records, were they sealed
 * @param saved whether the position is known to be saved, and was not only read from a keeper
 */
public record Watermark(
    Fingerprint log,
    Position position,
    long origin,
    StateDigest digest,
    Membership members,
    boolean saved) {
  private static final int UNSEALED = 1;
  private static final int SAVED = 2;
  private static final int READ = 3;

  /** Added to the last two when the log's keepers follow. */
  private static final int LISTED = 2;

  static Watermark unsealed(Fingerprint log, Position position) {
    return new Watermark(log, position, 0, new StateDigest(), Membership.NONE, false);
  }

  /**
   * None is the start of the log. One from before sealing names no log, and is taken to be this
   * one's.
   */
  static Watermark decode(Fingerprint log, byte @Nullable [] stored) {
    return stored == null ? unsealed(log, Position.START) : In.decode(stored, in -> read(log, in));
  }

  static Position positionIn(byte[] stored) {
    In in = new In(stored);
    var _ = in.u8();
    return Packet.readPosition(in);
  }

  /** The later of this position, if it is known to be saved, and the note's. */
  Position savedOr(LastSave note) {
    return saved && position.isAfter(note.position()) ? position : note.position();
  }

  Watermark asSaved() {
    return new Watermark(log, position, origin, digest, members, true);
  }

  public byte[] encode() {
    if (!position.isSealed()) {
      return Packet.put(new Out().u8(UNSEALED), position).toBytes();
    }
    Out out = new Out().u8((saved ? SAVED : READ) + (members.isNone() ? 0 : LISTED));
    digest.write(Packet.put(out, position).raw(log.bytes()).count(origin));
    return (members.isNone() ? out : out.put(members)).toBytes();
  }

  private static Watermark read(Fingerprint log, In in) {
    int format = in.u8();
    Malformed.unless(
        format >= UNSEALED && format <= READ + LISTED, "a later release wrote this node's records");
    Position position = Packet.readPosition(in);
    return format == UNSEALED
        ? unsealed(log, position)
        : new Watermark(
            Packet.readNode(in),
            position,
            in.count(),
            StateDigest.read(in),
            format > READ ? Membership.read(in) : Membership.NONE,
            format == SAVED || format == SAVED + LISTED);
  }
}
