package org.keelrow.keeper.disk;

import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Promise;
import org.keelrow.keeper.wire.Packet;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/** A record of the append log: one change to one node's replica. */
sealed interface Change extends Writable {
  int FORMAT = 1;

  Fingerprint node();

  static Change decode(byte[] record) {
    return In.decode(record, Change::read);
  }

  private static Change read(In in) {
    Fingerprint node = Packet.readNode(in.format(FORMAT));
    return switch (in.u8()) {
      case 1 -> new Promised(node, Packet.readProof(in, in.count()));
      case 2 -> new Appended(node, in.count(), Packet.readEntry(in));
      case 3 -> new Installed(node, in.id(), Packet.readPosition(in));
      case 4 -> new Committed(node, Packet.readPosition(in));
      default -> throw new Malformed("unknown change");
    };
  }

  private static Out begin(Out out, Fingerprint node, int tag) {
    return out.u8(FORMAT).raw(node.bytes()).u8(tag);
  }

  record Promised(Fingerprint node, Promise promise) implements Change {
    @Override
    public void write(Out out) {
      Packet.putProof(begin(out, node, 1).count(promise.epoch()), promise);
    }
  }

  record Appended(Fingerprint node, long committed, Entry entry) implements Change {
    @Override
    public void write(Out out) {
      Packet.put(begin(out, node, 2).count(committed), entry);
    }
  }

  /** The node's log is known to be saved up to this position. */
  record Committed(Fingerprint node, Position position) implements Change {
    @Override
    public void write(Out out) {
      Packet.put(begin(out, node, 4), position);
    }
  }

  /** From here on the node's records are those in this space, which are as of this position. */
  record Installed(Fingerprint node, int space, Position position) implements Change {
    @Override
    public void write(Out out) {
      Packet.put(begin(out, node, 3).count(space), position);
    }
  }
}
