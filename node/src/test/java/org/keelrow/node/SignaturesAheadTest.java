package org.keelrow.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.crypto.Ed25519;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.crypto.Signer;

class SignaturesAheadTest {
  private static final Hash DIGEST = new Hash(1, 2, 3, 4);
  private static final int SAME_SLOT = 1 << 15;

  private final SignaturesAhead ahead = new SignaturesAhead();
  private int made;

  @Test
  void aPartyGetsWhatWasMadeForItAndNothingElseInThatSlot() {
    Signer one = ahead.signerOf(0, counted(DIGEST));
    Signer other = ahead.signerOf(SAME_SLOT, counted(Hash.ZERO));
    Signature expected = one.sign(DIGEST);
    ahead.prepare(0, DIGEST);

    assertThat(other.sign(DIGEST)).isNotEqualTo(expected);
    assertThat(one.sign(new Hash(9, 2, 3, 4))).isNotEqualTo(expected);
    made = 0;
    assertThat(one.sign(DIGEST)).isEqualTo(expected);
    assertThat(made).isZero();
  }

  private Signer counted(Hash seed) {
    Signer key = Ed25519.SCHEME.signer(seed.encode());
    return new Signer() {
      @Override
      public Blob publicKey() {
        return key.publicKey();
      }

      @Override
      public Signature sign(Hash digest) {
        made++;
        return key.sign(digest);
      }
    };
  }
}
