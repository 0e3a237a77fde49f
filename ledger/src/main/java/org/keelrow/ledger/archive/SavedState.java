package org.keelrow.ledger.archive;

import org.keelrow.ledger.wire.RecordFrames;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;

/**
 * Describes a copy of the ledger's state at the end of a block. It is the first record of that
 * file. The chain's head follows, and then the chunks of the ledger's image.
 *
 * @param segment the one that holds {@code offset}, after which the file is named
 * @param offset where the stream goes on
 * @param bytes the length of the file
 * @param hash of the file's other records
 */
public record SavedState(
    long segment, long height, long offset, long epochMs, long bytes, Hash hash)
    implements Writable {
  private static final int FORMAT = 1;

  /** Where the file's other records start. */
  public static final int BODY =
      RecordFrames.size(new SavedState(0, 0, 0, 0, 0, Hash.ZERO).encode());

  public static SavedState read(In in) {
    return new SavedState(
        in.format(FORMAT).i64(), in.i64(), in.i64(), in.i64(), in.i64(), Hash.read(in));
  }

  @Override
  public void write(Out out) {
    out.u8(FORMAT).i64(segment).i64(height).i64(offset).i64(epochMs).i64(bytes).put(hash);
  }
}
