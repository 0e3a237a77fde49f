package org.keelrow.protocol.crypto;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.util.Objects;

/** The native library behind {@link Ed25519}. */
public final class SignatureLibrary {
  private SignatureLibrary() {}

  /** Throws unless it has loaded and passed its tests of itself. */
  public static void assertHealthy() {
    Objects.requireNonNull(Ed25519.SCHEME); // It configures the library, so it must load it.
    Throwable failure = AmazonCorrettoCryptoProvider.INSTANCE.getLoadingError();
    if (failure != null) {
      throw new IllegalStateException(
          "the signature library's native part did not load: " + failure);
    }
    AmazonCorrettoCryptoProvider.INSTANCE.assertHealthy();
  }
}
