package org.keelrow.protocol.message;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Keyring;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Mandate;
import org.keelrow.protocol.doc.Release;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.rules.Refusal;

/** Along a lease's path. Every version takes one round: offer, signatures, complete. */
public sealed interface LeaseMessage extends Message {
  static LeaseMessage read(int tag, In in) {
    return switch (tag) {
      case 16 -> new Offer(in.count(), LeaseTerms.read(in), LeaseVersion.read(in), in.count());
      case 17 -> new Signatures(LeaseTerms.read(in), SignedLease.read(in));
      case 18 -> new Complete(LeaseTerms.read(in), SignedLease.read(in));
      case 19 -> new Decline(Hash.read(in), in.count(), in.id(), Refusal.read(in));
      case 20 -> new Releasing(in.count(), Release.read(in), Signature.read(in));
      case 21 -> new Mandating(Hash.read(in), Mandate.Signed.read(in));
      case 22 -> new Enquiry(Hash.read(in), in.count());
      default -> throw new Malformed("unknown lease message");
    };
  }

  /** The address of the lease that it is about. */
  default Hash lease() {
    return switch (this) {
      case Offer m -> m.terms().address();
      case Signatures m -> m.terms().address();
      case Complete m -> m.terms().address();
      case Decline m -> m.lease();
      case Mandating m -> m.lease();
      case Enquiry m -> m.lease();
      case Releasing m -> m.release().lease();
    };
  }

  /**
   * An unsigned draft, left to right. A hub may shorten its term.
   *
   * @param renewAt when the first end will try to renew it; 0 for its middle
   */
  record Offer(long height, LeaseTerms terms, LeaseVersion draft, long renewAt)
      implements LeaseMessage {
    @Override
    public void write(Out out) {
      out.u8(16).count(height).put(terms).put(draft).count(renewAt);
    }
  }

  /** The signatures of the sender and everyone to its right, right to left. */
  record Signatures(LeaseTerms terms, SignedLease signed) implements LeaseMessage {
    @Override
    public @Nullable Hash toCountersign(Hash network, int to) {
      boolean signsAMandate = signed.version().mandated() && to == terms.parties().getFirst();
      return signsAMandate ? null : signed.version().digest(network, terms.address());
    }

    @Override
    public void precheck(Hash network, Keyring keys, int from, int to) {
      signed.isSigned(network, keys, terms, signed.signatures().size());
    }

    @Override
    public void write(Out out) {
      out.u8(17).put(terms).put(signed);
    }
  }

  /** All the signatures, from whoever signed last to everyone. */
  record Complete(LeaseTerms terms, SignedLease signed) implements LeaseMessage {
    @Override
    public @Nullable Hash toCountersign(Hash network, int to) {
      return signed.version() instanceof LeaseVersion.Closed
          ? SignedLease.removalDigest(network, terms.address())
          : null;
    }

    @Override
    public void precheck(Hash network, Keyring keys, int from, int to) {
      int position = terms.parties().indexOf(to);
      // An end has seen no signature of a term that comes back from its hub with a mandate.
      boolean all = signed.version().mandated() && (position == 0 || position > terms.hubs());
      signed.isSigned(
          network,
          keys,
          terms,
          all && from != terms.parties().getFirst() ? signed.signatures().size() : position);
    }

    @Override
    public void write(Out out) {
      out.u8(18).put(terms).put(signed);
    }
  }

  /** The party at position {@code by} will not sign the version of this rank. Goes both ways. */
  record Decline(Hash lease, long rank, int by, Refusal code) implements LeaseMessage {
    @Override
    public void write(Out out) {
      out.u8(19).put(lease).count(rank).count(by).choice(code);
    }
  }

  /** The last end's new mandate, to its hub, which sends it back once it has saved it. */
  record Mandating(Hash lease, Mandate.Signed signed) implements LeaseMessage {
    @Override
    public void write(Out out) {
      out.u8(21).put(lease).put(signed);
    }
  }

  /** An end asks its hub for the complete version, if there is one above this rank. */
  record Enquiry(Hash lease, long rank) implements LeaseMessage {
    @Override
    public void write(Out out) {
      out.u8(22).put(lease).count(rank);
    }
  }

  /** One end's signature on a release. The other end adds its own and submits it. */
  record Releasing(long height, Release release, Signature signature) implements LeaseMessage {
    @Override
    public void write(Out out) {
      out.u8(20).count(height).put(release).put(signature);
    }
  }
}
