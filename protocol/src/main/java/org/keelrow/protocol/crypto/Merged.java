package org.keelrow.protocol.crypto;

import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/**
 * Several parties' signatures on one digest, in 32 bytes for each and 32 more. It proves that they
 * all signed, but the signatures cannot be had back from it.
 */
public record Merged(Blob bytes) implements Writable {
  static final int PART_BYTES = 32;

  public Merged {
    Malformed.unless(
        bytes.size() % PART_BYTES == 0 && bytes.size() > PART_BYTES, "not merged signatures");
  }

  public static Merged read(In in, int signers) {
    return new Merged(new Blob(in.raw((signers + 1) * PART_BYTES)));
  }

  public int signers() {
    return bytes.size() / PART_BYTES - 1;
  }

  @Override
  public void write(Out out) {
    out.raw(bytes.bytes());
  }
}
