package org.keelrow.ledger.raft;

import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;

/** The hash of the whole state, as it was written at a checkpoint. */
record StateDigest(long index, int layout, Hash hash) implements Writable {
  static StateDigest read(In in) {
    return new StateDigest(in.count(), in.id(), Hash.read(in));
  }

  boolean contradicts(StateDigest other) {
    return index == other.index && layout == other.layout && !hash.equals(other.hash);
  }

  @Override
  public void write(Out out) {
    out.count(index).count(layout).put(hash);
  }
}
