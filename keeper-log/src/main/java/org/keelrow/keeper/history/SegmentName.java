package org.keelrow.keeper.history;

import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;

/**
 * Names a segment's bytes. Runs of a node may offer several under one number, but list only one.
 */
public record SegmentName(long number, int size, Hash hash) implements Writable {
  public static final int MAX_BYTES = 16 << 20;

  public static SegmentName of(long number, byte[] bytes) {
    return new SegmentName(number, bytes.length, Hash.of(bytes));
  }

  public static SegmentName read(In in) {
    return new SegmentName(in.count(), (int) in.upTo(MAX_BYTES), Hash.read(in));
  }

  public boolean names(byte[] bytes) {
    return equals(of(number, bytes));
  }

  @Override
  public void write(Out out) {
    out.count(number).count(size).put(hash);
  }

  @Override
  public String toString() {
    return "%08d-%d-%s".formatted(number, size, hash);
  }
}
