package org.keelrow.ledger.wire;

import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Ed25519;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.crypto.Signer;

/**
 * What one replica shows another, beside its identity. It is good for that other one alone.
 *
 * @param process the public half of a key that is made at each start, and is on no disk
 */
public record Pass(Blob process, Signature signature) implements Writable {
  public static Pass of(Signer process, Fingerprint reader) {
    return new Pass(process.publicKey(), process.sign(claim(reader)));
  }

  public static Pass read(In in) {
    return new Pass(processIn(in), Signature.read(in));
  }

  public static Blob processIn(In in) {
    return Blob.read(in, 32);
  }

  public boolean isFor(Fingerprint reader) {
    return Ed25519.SCHEME.isSound(process)
        && signature.isBy(Ed25519.SCHEME.verifier(process), claim(reader));
  }

  private static Hash claim(Fingerprint reader) {
    return Hash.of(new Out().text("pass").bytes(reader.bytes()));
  }

  @Override
  public void write(Out out) {
    out.put(process).put(signature);
  }
}
