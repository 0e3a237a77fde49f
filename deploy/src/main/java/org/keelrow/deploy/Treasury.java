package org.keelrow.deploy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.crypto.Ed25519;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signer;

/**
 * An ordinary account with no node, whose key is stored only in a {@link CustodyFile}.
 *
 * @param registration in clear in the file, so that anyone can look at the account
 */
public record Treasury(Path file, CustodyFile sealed, Registration registration) {
  /** Two of the three show that they can open it, before any money can go there. */
  public static Treasury make(
      Path file, Hash network, String name, List<Custodian.Card> three, List<Custodian> two)
      throws IOException {
    byte[] seed = Keys.random();
    var profile = new Profile(name, "", Hash.ZERO, null);
    var registration = Registration.sign(network, Ed25519.SCHEME.signer(seed), profile);
    CustodyFile.write(
        file, CustodyFile.Kind.TREASURY, new Blob(registration.encode()), three, seed);
    Treasury treasury = at(file);
    var _ = treasury.open(two);
    return treasury;
  }

  public static Treasury at(Path file) {
    CustodyFile sealed = CustodyFile.at(file, CustodyFile.Kind.TREASURY);
    try {
      return new Treasury(file, sealed, In.decode(sealed.label().bytes(), Registration::from));
    } catch (Malformed _) {
      throw new DeployException(file + " is damaged.");
    }
  }

  public String name() {
    return registration.profile().name();
  }

  public Signer open(List<Custodian> two) {
    Signer key = Ed25519.SCHEME.signer(sealed.open(two));
    if (!key.publicKey().equals(registration.key())) {
      throw new DeployException(file + " does not hold the key of " + name() + ".");
    }
    return key;
  }
}
