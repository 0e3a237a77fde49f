package org.keelrow.keeper.disk;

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
                Packet.readNode(in.format(FORMAT)),
                in.count(),
                in.id(),
                new Replica.Stored(in.count(), Packet.readPosition(in), Packet.readEntries(in))));
  }

  @Override
  public void write(Out out) {
    out.u8(FORMAT).raw(node.bytes()).count(address).count(space).count(replica.promised());
    Packet.put(Packet.put(out, replica.committed()), replica.tail());
  }
}
