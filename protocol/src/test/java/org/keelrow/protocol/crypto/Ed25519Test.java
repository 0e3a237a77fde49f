package org.keelrow.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.doc.Domain;

class Ed25519Test {
  private static final Hash DIGEST = Hash.of(new byte[] {1});
  private static final Signer KEY = Ed25519.SCHEME.signer(Hash.of(new byte[] {2}).encode());
  private static final Verifier PUBLIC = Ed25519.SCHEME.verifier(KEY.publicKey());

  @Test
  void anotherLibraryAcceptsItsSignatures() {
    byte[] signature = KEY.sign(DIGEST).encode();
    assertThat(
            org.bouncycastle.math.ec.rfc8032.Ed25519.verify(
                signature, 1, KEY.publicKey().bytes(), 0, DIGEST.encode(), 0, 32))
        .isTrue();
  }

  @Test
  void everyFlippedBitIsRefused() {
    byte[] good = Arrays.copyOfRange(KEY.sign(DIGEST).encode(), 1, Signature.BYTES);
    assertThat(PUBLIC.verifies(DIGEST, good)).isTrue();
    for (int bit = 0; bit < 512; bit++) {
      byte[] bad = good.clone();
      bad[bit / 8] = (byte) (bad[bit / 8] ^ (1 << (bit % 8)));
      assertThat(PUBLIC.verifies(DIGEST, bad)).isFalse();
    }
  }

  @Test
  void aRememberedCheckDoesNotPassForAnotherKeyOrDigest() {
    Signature signature = KEY.sign(DIGEST);
    Verifier other = Ed25519.SCHEME.verifier(Ed25519.SCHEME.signer(new byte[32]).publicKey());
    assertThat(signature.isBy(PUBLIC, DIGEST)).isTrue();
    assertThat(signature.isBy(other, DIGEST)).isFalse();
    assertThat(signature.isBy(PUBLIC, Hash.ZERO)).isFalse();
    assertThat(signature.isBy(null, DIGEST)).isFalse();
  }

  @Test
  void keysOfSmallOrderOrTheWrongLengthAreNotSound() {
    byte[] identity = new byte[32];
    identity[0] = 1;
    assertThat(Ed25519.SCHEME.isSound(KEY.publicKey())).isTrue();
    assertThat(Ed25519.SCHEME.isSound(new Blob(identity))).isFalse();
    assertThat(Ed25519.SCHEME.isSound(new Blob(new byte[32]))).isFalse();
    assertThat(Ed25519.SCHEME.isSound(new Blob(new byte[31]))).isFalse();
  }

  @Test
  void aDigestBindsTheNetworkAndTheKindOfDocument() {
    assertThat(
            Stream.of(Hash.ZERO, DIGEST)
                .flatMap(id -> Stream.of(Domain.values()).map(kind -> kind.digest(id, DIGEST))))
        .doesNotHaveDuplicates();
  }
}
