package org.keelrow.protocol.party.contract;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;

/**
 * What never changes in a contract. It has a record of its own, which is written once, so that an
 * update does not carry it to the keepers again.
 */
record FixedFields(ContractTerms terms, String reference) {
  static byte[] key(int account, Hash address) {
    return Records.key(account, Records.Kind.TERMS, address);
  }

  static @Nullable FixedFields load(Store store, int account, Hash address) {
    byte[] value = store.get(key(account, address));
    return value == null ? null : decode(value);
  }

  static FixedFields decode(byte[] value) {
    In in = new In(value);
    Records.answer(in);
    return read(in);
  }

  static FixedFields read(In in) {
    return new FixedFields(ContractTerms.read(in), in.text(Command.Open.MAX_REFERENCE));
  }

  byte[] encode() {
    return Records.begin(null).put(terms).text(reference).toBytes();
  }
}
