package org.keelrow.keeper.disk;

import java.util.List;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Replica;
import org.keelrow.keeper.wire.Packet;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/**
 * A node's replica after all changes below an address of the append log. It is stored after the
 * records of its committed entries.
 *
 * @param space the prefix of the node's records
 * @param asCopied whether those came in a copy, and no entry has been committed since
 */
record Checkpoint(
    Fingerprint node, long address, int space, Replica.Stored replica, boolean asCopied)
    implements Writable {
  /**
   * Format 2 adds the replica's {@code fencedAt} and {@code asCopied}, and is used for them only.
   */
  private static final int FORMAT = 2;

  static Checkpoint decode(byte[] value) {
    return In.decode(
        value,
        in -> {
          int format = in.u8();
          Malformed.unless(format == 1 || format == FORMAT, "a checkpoint of another release");
          Position fencedAt = format == 1 ? Position.START : Packet.readPosition(in);
          boolean asCopied = format == FORMAT && in.flag();
          Malformed.unless(format == formatFor(fencedAt, asCopied), "a checkpoint is too long");
          return new Checkpoint(
              Packet.readNode(in), in.count(), in.id(), readReplica(in, fencedAt), asCopied);
        });
  }

  private static Replica.Stored readReplica(In in, Position fencedAt) {
    long epoch = in.count();
    Position committed = Packet.readPosition(in);
    List<Entry> tail = in.list(Integer.MAX_VALUE, Packet::readEntry);
    return new Replica.Stored(Packet.readProof(in, epoch), committed, tail, fencedAt);
  }

  private static int formatFor(Position fencedAt, boolean asCopied) {
    return fencedAt.equals(Position.START) && !asCopied ? 1 : FORMAT;
  }

  @Override
  public void write(Out out) {
    int format = formatFor(replica.fencedAt(), asCopied);
    out.u8(format);
    if (format == FORMAT) {
      Packet.put(out, replica.fencedAt()).flag(asCopied);
    }
    out.raw(node.bytes()).count(address).count(space).count(replica.promise().epoch());
    Packet.put(Packet.put(out, replica.committed()), replica.tail());
    Packet.putProof(out, replica.promise());
  }
}
