package org.keelrow.keeper.disk;

import java.util.List;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Promise;
import org.keelrow.keeper.quorum.Replica;
import org.keelrow.keeper.wire.Packet;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/**
 * A node's replica after all changes below an address of the append log. It is stored after the
 * records of its committed entries.
 *
 * @param space the prefix of the node's records
 */
record Checkpoint(Fingerprint node, long address, int space, Replica.Stored replica)
    implements Writable {
  private static final int FORMAT = 1;

  static Checkpoint decode(byte[] value) {
    return In.decode(
        value,
        in ->
            new Checkpoint(
                Packet.readNode(in.format(FORMAT)), in.count(), in.id(), readReplica(in)));
  }

  private static Replica.Stored readReplica(In in) {
    long epoch = in.count();
    Position committed = Packet.readPosition(in);
    List<Entry> tail = in.list(Integer.MAX_VALUE, Packet::readEntry);
    Promise promise = Packet.readProof(in, epoch);
    Position fencedAt = in.isDone() ? Position.START : Packet.readPosition(in);
    return new Replica.Stored(promise, committed, tail, fencedAt);
  }

  @Override
  public void write(Out out) {
    out.u8(FORMAT).raw(node.bytes()).count(address).count(space).count(replica.promise().epoch());
    Packet.put(Packet.put(out, replica.committed()), replica.tail());
    Packet.putProof(out, replica.promise());
    if (replica.promise().proof().size() > 0 && !replica.fencedAt().equals(Position.START)) {
      Packet.put(out, replica.fencedAt());
    }
  }
}
