package org.keelrow.protocol.crypto;

import org.jspecify.annotations.Nullable;

/** Finds an account's key. */
public interface Keyring {
  @Nullable Verifier keyOf(int account);
}
