package org.keelrow.protocol.doc;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Keyring;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.crypto.Verifier;

/**
 * A lease version and its signatures in path order. Parties sign from right to left, so while it is
 * incomplete the list holds those of the last parties.
 *
 * @param mandates of a mandated term, those of the ends that have signed, in path order
 */
public record SignedLease(LeaseVersion version, List<Signature> signatures, List<Mandate> mandates)
    implements Writable {
  public SignedLease {
    Malformed.unless(mandates.size() <= (version.mandated() ? 2 : 0), "too many mandates");
  }

  public SignedLease(LeaseVersion version, List<Signature> signatures) {
    this(version, signatures, List.of());
  }

  public static SignedLease read(In in) {
    LeaseVersion version = LeaseVersion.read(in);
    return new SignedLease(
        version,
        in.list(LeaseTerms.MAX_HUBS + 2, Signature::read),
        version.mandated() ? in.list(2, Mandate::read) : List.of());
  }

  /**
   * What the party at a position of the path signs.
   *
   * @param mandate that party's, if it is an end and the version is mandated
   */
  public static Hash digest(
      Hash network, Hash lease, LeaseVersion version, int position, @Nullable Mandate mandate) {
    if (mandate == null) {
      return version.digest(network, lease);
    }
    return position == 0
        ? mandate.firstEndDigest(network, lease, (LeaseVersion.Active) version)
        : mandate.lastEndDigest(network, lease);
  }

  /** With the signature of the next party on the left, and its mandate if it signs by one. */
  public SignedLease and(Signature signature, @Nullable Mandate mandate) {
    return new SignedLease(
        version,
        before(signature, signatures),
        mandate == null ? mandates : before(mandate, mandates));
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
    int ends = missing == 0 ? 2 : Math.min(1, signatures.size());
    if (version instanceof LeaseVersion.Active term
        && term.mandated()
        && (mandates.size() != ends
            || !mandates.stream().allMatch(mandate -> mandate.allows(term.deadline())))) {
      return false;
    }
    Hash lease = terms.address();
    Hash whole = version.digest(network, lease);
    for (int position = missing; position < missing + count; position++) {
      Mandate mandate = mandateAt(position, terms);
      Hash digest = mandate == null ? whole : digest(network, lease, version, position, mandate);
      Verifier key = keys.keyOf(terms.parties().get(position));
      if (key == null || !signatures.get(position - missing).isBy(key.shared(), digest)) {
        return false;
      }
    }
    return true;
  }

  private @Nullable Mandate mandateAt(int position, LeaseTerms terms) {
    if (mandates.isEmpty() || (position > 0 && position <= terms.hubs())) {
      return null;
    }
    return position == 0 ? mandates.getFirst() : mandates.getLast();
  }

  private static <T> List<T> before(T first, List<T> rest) {
    List<T> all = new ArrayList<>(rest.size() + 1);
    all.add(first);
    all.addAll(rest);
    return all;
  }

  @Override
  public void write(Out out) {
    out.put(version).list(signatures);
    if (version.mandated()) {
      out.list(mandates);
    }
  }
}
