package org.keelrow.deploy;

import java.util.Base64;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.crypto.Signer;

/** What a newcomer hands a sponsor: a public key, a profile and that key's consent. No secret. */
public record Registration(Hash network, Blob key, Profile profile, Signature consent)
    implements Writable {
  private static final int FORMAT = 1;

  static Registration sign(Hash network, Signer signer, Profile profile) {
    Hash digest = Item.Register.consentDigest(network, signer.publicKey(), profile);
    return new Registration(network, signer.publicKey(), profile, signer.sign(digest));
  }

  /** Reads what {@link #toString} wrote. */
  public static Registration parse(String text) {
    try {
      return In.decode(Base64.getUrlDecoder().decode(text.strip()), Registration::from);
    } catch (IllegalArgumentException | Malformed e) {
      throw new DeployException("That is not a whole registration. Copy all of the line.");
    }
  }

  static Registration from(In in) {
    return new Registration(
        Hash.read(in.format(FORMAT)), Blob.read(in, 32), Profile.read(in), Signature.read(in));
  }

  @Override
  public void write(Out out) {
    out.u8(FORMAT).put(network).put(key).put(profile).put(consent);
  }

  @Override
  public String toString() {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(encode());
  }
}
