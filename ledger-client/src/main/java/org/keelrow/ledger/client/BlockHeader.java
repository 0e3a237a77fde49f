package org.keelrow.ledger.client;

import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Domain;

/**
 * A block's link in the ledger's hash chain.
 *
 * @param parent the hash of the block before
 * @param content the hash of all that was submitted since then, and of this block's results
 */
public record BlockHeader(long height, Hash parent, Hash content) implements Writable {
  public static BlockHeader read(In in) {
    return new BlockHeader(in.count(), Hash.read(in), Hash.read(in));
  }

  /** The block's hash, which stands for all history up to it. */
  public Hash hash() {
    return Domain.BLOCK.address(this);
  }

  @Override
  public void write(Out out) {
    out.count(height).put(parent).put(content);
  }
}
