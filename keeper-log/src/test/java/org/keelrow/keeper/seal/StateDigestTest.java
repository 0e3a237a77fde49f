package org.keelrow.keeper.seal;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.ShortBuffer;
import java.security.GeneralSecurityException;
import java.util.Random;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;
import org.keelrow.keeper.seal.StateDigest.Member;
import org.keelrow.protocol.crypto.Hash;

class StateDigestTest {
  private static final int BYTES = 2048;

  @Test
  void itIsTheSumOfEachRecordsNumbersOfSixteenBits() throws GeneralSecurityException {
    Random random = new Random(1);
    StateDigest digest = new StateDigest();
    byte[] expected = new byte[BYTES];
    ShortBuffer sums = lanes(expected);
    for (int step = 0; step < 1000; step++) {
      Hash hash = new Hash(random.nextLong(), 0, 0, step);
      int sign = random.nextBoolean() ? 1 : -1;
      StateDigest change = step % 2 == 0 ? digest : new StateDigest();
      if (sign > 0) {
        change.add(new Member(hash, 1));
      } else {
        change.remove(new Member(hash, 1));
      }
      if (step % 2 == 1) {
        digest.add(change);
      }
      ShortBuffer numbers = lanes(stretched(hash));
      for (int lane = 0; lane < sums.capacity(); lane++) {
        sums.put(lane, (short) (sums.get(lane) + sign * numbers.get(lane)));
      }
      assertThat(digest.total().hash()).as("step %d", step).isEqualTo(Hash.of(expected));
    }
  }

  private static byte[] stretched(Hash hash) throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/CTR/NoPadding");
    cipher.init(
        Cipher.ENCRYPT_MODE,
        new SecretKeySpec(hash.encode(), "AES"),
        new IvParameterSpec(new byte[16]));
    return cipher.doFinal(new byte[BYTES]);
  }

  private static ShortBuffer lanes(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asShortBuffer();
  }
}
