package org.keelrow.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.keelrow.protocol.codec.Blob;

class CheckedOnceTest {
  private static final Hash DIGEST = Hash.of(new byte[] {1});

  private int checks;
  private final Scheme scheme = new CheckedOnce(new Counting());
  private final Signer signer = scheme.signer(DIGEST.encode());
  private final byte[] signature = signer.sign(DIGEST).bytes();

  @Test
  void aSignatureThatTwoPartiesCheckCostsOneCheck() {
    assertThat(scheme.verifier(signer.publicKey()).shared().verifies(DIGEST, signature)).isTrue();
    assertThat(scheme.verifier(signer.publicKey()).shared().verifies(DIGEST, signature.clone()))
        .isTrue();

    assertThat(checks).isOne();
  }

  @Test
  void aPassVouchesForNoOtherKeyDigestOrSignatureAndAFailureForNothing() {
    Verifier key = scheme.verifier(signer.publicKey()).shared();
    Verifier otherKey = scheme.verifier(scheme.signer(new byte[32]).publicKey()).shared();
    byte[] damaged = signature.clone();
    damaged[63] ^= 1;
    assertThat(key.verifies(DIGEST, signature)).isTrue();

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(otherKey.verifies(DIGEST, signature)).isFalse();
      assertThat(key.verifies(Hash.ZERO, signature)).isFalse();
      assertThat(key.verifies(DIGEST, damaged)).isFalse();
    }
  }

  private final class Counting implements Scheme {
    @Override
    public Signer signer(byte[] seed) {
      return Ed25519.SCHEME.signer(seed);
    }

    @Override
    public Verifier verifier(Blob publicKey) {
      return (digest, bytes) -> {
        checks++;
        return Ed25519.SCHEME.verifier(publicKey).verifies(digest, bytes);
      };
    }

    @Override
    public boolean isSound(Blob publicKey) {
      return Ed25519.SCHEME.isSound(publicKey);
    }
  }
}
