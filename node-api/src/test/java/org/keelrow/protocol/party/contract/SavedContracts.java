package org.keelrow.protocol.party.contract;

import java.util.List;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.store.Write;

/** The records of contracts, for a host that runs no party. */
public final class SavedContracts {
  private SavedContracts() {}

  /** As its first end has it. */
  public static List<Write> of(ContractTerms terms, boolean withALease) {
    ContractState contract = ContractState.unopened(terms, Side.FIRST, "", false);
    if (withALease) {
      contract.funding.add(Hash.of(terms.encode()), true);
    }
    return contract.takeWrites(terms.first());
  }
}
