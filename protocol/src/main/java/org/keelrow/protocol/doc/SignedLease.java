package org.keelrow.protocol.doc;

import java.util.List;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Keyring;
import org.keelrow.protocol.crypto.Signature;

/**
 * A lease version and its signatures in path order. Parties sign from right to left, so while it is
 * incomplete the list holds those of the last parties.
 */
public record SignedLease(LeaseVersion version, List<Signature> signatures) implements Writable {
  public static SignedLease read(In in) {
    return new SignedLease(
        LeaseVersion.read(in), in.list(LeaseTerms.MAX_HUBS + 2, Signature::read));
  }

  /** What a party signs to say that it has removed its proxy of a closed lease. */
  public static Hash removalDigest(Hash network, Hash lease) {
    return Domain.REMOVAL.digest(network, lease);
  }

  public boolean isComplete(Hash network, Keyring keys, LeaseTerms terms) {
    int parties = terms.parties().size();
    return signatures.size() == parties && isSigned(network, keys, terms, parties);
  }

  /** Whether the first {@code count} signatures of the list are good. */
  public boolean isSigned(Hash network, Keyring keys, LeaseTerms terms, int count) {
    int missing = terms.parties().size() - signatures.size();
    if (missing < 0 || count > signatures.size() || !version.fits(terms)) {
      return false;
    }
    Hash digest = version.digest(network, terms.address());
    for (int i = 0; i < count; i++) {
      if (!signatures.get(i).isBy(keys.keyOf(terms.parties().get(missing + i)), digest)) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void write(Out out) {
    out.put(version).list(signatures);
  }
}
