package org.keelrow.protocol.party.contract;

import org.keelrow.protocol.crypto.Hash;

/** Opens a contract's stored form to the simulator. */
public final class ContractCodec {
  private ContractCodec() {}

  public static byte[] recode(int account, Hash address, byte[] value) {
    return ContractRecord.decode(account, address, value).encode();
  }
}
