package org.keelrow.protocol.doc;

import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;

/**
 * An end's consent to any deadline in a span, so that the hubs can extend a lease while it is away.
 * The first end signs it together with a term's price, and the last end by itself.
 *
 * @param earliest at least every deadline that the end has signed with no mandate, since a mandated
 *     term outranks all of those
 */
public record Mandate(long earliest, long last) implements Writable {
  /** The last end's mandate, on its way to a term. */
  public record Signed(Mandate mandate, Signature signature) implements Writable {
    public static Signed read(In in) {
      return new Signed(Mandate.read(in), Signature.read(in));
    }

    @Override
    public void write(Out out) {
      out.put(mandate).put(signature);
    }
  }

  public Mandate {
    Malformed.unless(earliest <= last && last <= LeaseVersion.MAX_HEIGHT, "not a mandate");
  }

  public static Mandate read(In in) {
    return new Mandate(in.count(), in.count());
  }

  public boolean allows(long deadline) {
    return earliest <= deadline && deadline <= last;
  }

  /** What the first end signs: all of the term but its deadline. */
  public Hash firstEndDigest(Hash network, Hash lease, LeaseVersion.Active term) {
    return Domain.FIRST_MANDATE.digest(
        network,
        out -> out.put(lease).put(this).count(term.number()).count(term.from()).list(term.loans()));
  }

  public Hash lastEndDigest(Hash network, Hash lease) {
    return Domain.LAST_MANDATE.digest(network, out -> out.put(lease).put(this));
  }

  @Override
  public void write(Out out) {
    out.count(earliest).count(last);
  }
}
