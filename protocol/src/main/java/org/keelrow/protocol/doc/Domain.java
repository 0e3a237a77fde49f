package org.keelrow.protocol.doc;

import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;

/** What a hash is of. Every address and signed digest starts with the format and one of these. */
public enum Domain {
  NETWORK,
  CHANNEL_VERSION,
  WITHDRAWAL,
  PROXY,
  LEASE,
  LEASE_VERSION,
  REMOVAL,
  CONTRACT,
  CONTRACT_VERSION,
  RELEASE,
  TRANSACTION,
  REQUEST,
  REGISTRATION,
  BLOCK,
  ATTESTATION,
  THAW,
  FIRST_MANDATE,
  LAST_MANDATE,
  BANK_REFERENCE;

  /** The version of every signed layout. */
  public static final int FORMAT = 1;

  public Hash address(Writable content) {
    return Hash.of(begin().put(content));
  }

  /** What is signed: it binds the network as well. */
  public Hash digest(Hash network, Writable content) {
    return Hash.of(begin().put(network).put(content));
  }

  private Out begin() {
    return new Out().u8(FORMAT).choice(this);
  }
}
