package org.keelrow.protocol.party.lease;

import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.store.Records;

/** Shows the simulator what a lease's record has and its view does not. */
public final class SavedLeases {
  private SavedLeases() {}

  /** Whether the record knows that its party signed the term that it holds, if it holds one. */
  public static boolean knowsOfItsSignature(byte[] key, byte[] value, Params params) {
    Hash address = Hash.read(new In(Records.id(key)));
    LeaseState lease = LeaseRecord.decode(Records.account(key), address, value, params);
    LeaseVersion.Active term = lease.active();
    return term == null
        || term.rank() <= lease.round.signedRank()
        || (term.mandated()
            && term.deadline() <= lease.mandates.signedUntil()
            && (lease.isLast()
                || term.number() <= LeaseVersion.Active.numberOf(lease.round.signedRank())));
  }
}
