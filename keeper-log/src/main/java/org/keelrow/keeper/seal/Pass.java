package org.keelrow.keeper.seal;

import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/**
 * A log's signature on a keeper's identity, which a node sends as the first frame of a connection.
 * It is a secret between the two, and no other keeper takes it.
 */
public record Pass(Blob certificate, Blob signature) implements Writable {
  /** No packet of the log starts with this. */
  private static final int MARK = 'P';

  private static final int MAX_CERTIFICATE = 4096;

  public static boolean isOne(byte[] frame) {
    return frame.length > 0 && frame[0] == MARK;
  }

  public static Pass decode(byte[] frame) {
    return In.decode(
        frame,
        in ->
            new Pass(
                Blob.read(in.format(MARK), MAX_CERTIFICATE), Blob.read(in, Signatures.MAX_BYTES)));
  }

  @Override
  public void write(Out out) {
    out.u8(MARK).put(certificate).put(signature);
  }
}
