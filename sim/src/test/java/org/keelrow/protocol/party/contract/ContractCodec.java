package org.keelrow.protocol.party.contract;

import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.store.Store;

/** Opens a contract's stored form to the simulator. */
public final class ContractCodec {
  private ContractCodec() {}

  public static byte[] recode(Store store, int account, Hash address, byte[] value) {
    return ContractRecord.decode(store, account, address, value).encode();
  }

  public static byte[] recodeTerms(byte[] value) {
    return FixedFields.decode(value).encode();
  }
}
