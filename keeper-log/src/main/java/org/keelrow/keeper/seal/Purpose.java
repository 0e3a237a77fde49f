package org.keelrow.keeper.seal;

import static java.nio.charset.StandardCharsets.US_ASCII;

import org.keelrow.protocol.codec.Out;

/** Starts what is signed, so that it can pass neither for another kind nor for part of TLS. */
public enum Purpose {
  EPOCH,
  SEAL,
  ADMISSION,
  ENDORSEMENT,
  PASS,
  NAME;

  public byte[] of(byte[] message) {
    return new Out()
        .raw(("keelrow keeper log " + name() + ":").getBytes(US_ASCII))
        .raw(message)
        .toBytes();
  }

  static byte[] ofEpoch(long epoch) {
    return EPOCH.of(new Out().count(epoch).toBytes());
  }
}
