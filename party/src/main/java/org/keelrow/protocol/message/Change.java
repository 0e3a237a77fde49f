package org.keelrow.protocol.message;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Proxy;

/**
 * One proxy's part in a channel version.
 *
 * @param slot its place in the Merkle tree
 * @param pays if it is removed, what it pays the hop's left and right party; null if it is set
 * @param removal if it is removed because its lease is closed, the proposer's signature on that
 */
public record Change(int slot, Proxy proxy, @Nullable Amounts pays, @Nullable Signature removal)
    implements Writable {
  public static Change read(In in) {
    return new Change(in.id(), Proxy.read(in), in.maybe(Amounts::read), in.maybe(Signature::read));
  }

  /** Whether it adds a proxy, or tops one up. */
  public boolean locks() {
    return pays == null && !proxy.isStub();
  }

  public Hash lease() {
    return proxy.lease();
  }

  @Override
  public void write(Out out) {
    out.count(slot).put(proxy).maybe(pays).maybe(removal);
  }
}
