package org.keelrow.keeper.disk;

import java.util.List;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Membership;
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
 * @param asCopied whether those came in a copy, and no entry has been committed since
 */
record Checkpoint(
    Fingerprint node,
    long address,
    int space,
    boolean asCopied,
    Position committed,
    Membership members,
    List<Entry> tail,
    Promise promise)
    implements Writable {
  static final int FORMAT = 3;

  Checkpoint(Fingerprint node, long address, int space, Replica.Stored log, boolean asCopied) {
    this(node, address, space, asCopied, log.committed(), log.members(), log.tail(), log.promise());
  }

  static Checkpoint decode(byte[] value) {
    return In.decode(
        value,
        in ->
            new Checkpoint(
                Packet.readNode(in.format(FORMAT)),
                in.count(),
                in.id(),
                in.flag(),
                Packet.readPosition(in),
                Membership.read(in),
                in.list(Integer.MAX_VALUE, Packet::readEntry),
                Packet.readProof(in, in.count())));
  }

  Replica.Stored replica(boolean blank) {
    return new Replica.Stored(promise, committed, members, tail, blank);
  }

  @Override
  public void write(Out out) {
    out.u8(FORMAT).raw(node.bytes()).count(address).count(space).flag(asCopied);
    Packet.put(Packet.put(out, committed).put(members), tail);
    Packet.putProof(out.count(promise.epoch()), promise);
  }
}
