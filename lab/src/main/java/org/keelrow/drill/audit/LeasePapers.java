package org.keelrow.drill.audit;

import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.Documents;
import org.keelrow.api.v1.Lease;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.SignedLease;

/**
 * The signed documents of a lease. They are its first end's, because that end prices every version,
 * and keeps the last for as long as its statement.
 *
 * @param givenUp whether the first end has said that it will never sign
 */
record LeasePapers(
    Hash address,
    LeaseTerms terms,
    LeaseVersion.@Nullable Active term,
    LeaseVersion.@Nullable Closed closed,
    boolean givenUp) {
  static LeasePapers of(Lease lease) {
    Documents documents = lease.getDocuments();
    SignedLease term = Exports.decode(documents.getSigned(), SignedLease::read);
    SignedLease closed = Exports.decode(documents.getClosed(), SignedLease::read);
    return new LeasePapers(
        Hash.parse(lease.getId()),
        In.decode(documents.getTerms().toByteArray(), LeaseTerms::read),
        term == null ? null : (LeaseVersion.Active) term.version(),
        closed == null ? null : (LeaseVersion.Closed) closed.version(),
        term == null && lease.getVerdict() == Lease.Verdict.VOID);
  }

  int firstEnd() {
    return terms.parties().getFirst();
  }

  long total() {
    return terms.stakes().first() + terms.stakes().second();
  }

  long heldRank() {
    return closed != null ? closed.rank() : term == null ? 0 : term.rank();
  }
}
