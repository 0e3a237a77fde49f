package org.keelrow.protocol.party.contract;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.party.core.RequestState;
import org.keelrow.protocol.store.Store;

/** Writes a contract's record as an earlier release did. */
public final class OlderContracts {
  private OlderContracts() {}

  /** Releases up to 0.7.0 kept no digest of a recent step that is no mark. */
  public static byte[] withoutDigests(Store store, int account, Hash address) {
    ContractState contract = requireNonNull(ContractRecord.load(store, account, address));
    for (RecentSteps.Done done : List.copyOf(contract.recent.all())) {
      contract.recent.add(done.step(), done.number(), RequestState.SOME_MARK, 0);
    }
    return contract.encode();
  }

  /** Release 0.5.0's record ends before the asks' prices and the search for a smaller lease. */
  public static byte[] beforeResizes(Store store, int account, Hash address) {
    ContractState contract = requireNonNull(ContractRecord.load(store, account, address));
    contract.resize.restart(Resize.Need.NONE);
    byte[] without = contract.encode();
    contract.resize.restart(Resize.Need.WHILE_ON_HUBS);
    int need = Arrays.mismatch(without, contract.encode());
    return Arrays.copyOf(without, need - contract.asks.all().size());
  }
}
