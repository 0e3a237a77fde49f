package org.keelrow.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.codec.Blob;

class HalfAggregationTest {
  private static final Scheme SCHEME = Ed25519.SCHEME;
  private static final BigInteger ORDER =
      new BigInteger("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16);

  private final Random random = new Random(1);
  private final Hash digest = Hash.of(bytes());

  private byte[] bytes() {
    byte[] bytes = new byte[32];
    random.nextBytes(bytes);
    return bytes;
  }

  private List<Signer> signers(int count) {
    return Stream.generate(() -> SCHEME.signer(bytes())).limit(count).toList();
  }

  private static List<Blob> keys(List<Signer> signers) {
    return signers.stream().map(Signer::publicKey).toList();
  }

  private List<Signature> signatures(List<Signer> signers) {
    return new ArrayList<>(signers.stream().map(signer -> signer.sign(digest)).toList());
  }

  private boolean passes(List<Signer> signers, List<Signature> signatures) {
    return SCHEME.verifies(digest, keys(signers), SCHEME.merge(digest, keys(signers), signatures));
  }

  private static byte[] littleEndian(BigInteger number) {
    return Arrays.copyOf(org.bouncycastle.util.Arrays.reverse(number.toByteArray()), 32);
  }

  private static BigInteger number(byte[] bytes, int at) {
    return new BigInteger(
        1, org.bouncycastle.util.Arrays.reverse(Arrays.copyOfRange(bytes, at, at + 32)));
  }

  private static Signature plus(Signature signature, BigInteger more) {
    byte[] bytes = signature.bytes();
    System.arraycopy(littleEndian(number(bytes, 32).add(more).mod(ORDER)), 0, bytes, 32, 32);
    return new Signature(bytes);
  }

  @Test
  void goodSignaturesAlwaysPassTogether() {
    for (int round = 0; round < 1000; round++) {
      List<Signer> signers = signers(1 + round % 7);
      assertThat(passes(signers, signatures(signers))).as("round %d", round).isTrue();
    }
  }

  @Test
  void noBitCanBeChanged() {
    List<Signer> signers = signers(4);
    byte[] good = SCHEME.merge(digest, keys(signers), signatures(signers)).bytes().bytes();
    assertThat(good).hasSize(160);
    for (int bit = 0; bit < 8 * good.length; bit++) {
      byte[] bad = good.clone();
      bad[bit / 8] ^= (byte) (1 << (bit % 8));
      assertThat(SCHEME.verifies(digest, keys(signers), new Merged(new Blob(bad)))).isFalse();
    }
    System.arraycopy(littleEndian(number(good, 128).add(ORDER)), 0, good, 128, 32);
    assertThat(SCHEME.verifies(digest, keys(signers), new Merged(new Blob(good)))).isFalse();
  }

  @Test
  void itIsOnlyForItsDigestAndItsKeysInTheirOrder() {
    List<Signer> signers = signers(3);
    List<Blob> keys = keys(signers);
    Merged merged = SCHEME.merge(digest, keys, signatures(signers));
    assertThat(SCHEME.verifies(Hash.ZERO, keys, merged)).isFalse();
    assertThat(SCHEME.verifies(digest, keys.reversed(), merged)).isFalse();
    assertThat(SCHEME.verifies(digest, keys.subList(0, 2), merged)).isFalse();
  }

  @Test
  void nobodyCanSignInAnothersPlace() {
    List<Signer> signers = signers(4);
    for (int victim = 0; victim < 4; victim++) {
      for (Signature stand :
          List.of(
              signers.get((victim + 1) % 4).sign(digest),
              signers.get(victim).sign(Hash.ZERO),
              new Signature(new byte[64]),
              new Signature(Arrays.copyOf(new byte[] {1}, 64)))) {
        List<Signature> signatures = signatures(signers);
        signatures.set(victim, stand);
        assertThat(passes(signers, signatures)).isFalse();
      }
    }
  }

  @Test
  void twoErrorsDoNotCancel() {
    List<Signer> signers = signers(2);
    List<Signature> good = signatures(signers);
    BigInteger error = BigInteger.TEN;
    assertThat(
            passes(signers, List.of(plus(good.get(0), error), plus(good.get(1), error.negate()))))
        .isFalse();
  }

  @Test
  void aSumIsZeroOnlyIfItsPointsAreWrittenInTheOneWay() {
    String zeros = "00".repeat(30);
    assertThat(isZero(BigInteger.ONE, "01" + zeros + "00")).isTrue();
    assertThat(isZero(BigInteger.ONE, "01" + zeros + "80")).as("minus zero").isFalse();
    assertThat(isZero(BigInteger.ONE, "ee" + "ff".repeat(30) + "7f")).as("y too large").isFalse();
    assertThat(isZero(BigInteger.ZERO, "02" + zeros + "00")).as("off the curve").isFalse();
    String orderTwo = "ec" + "ff".repeat(30) + "7f";
    assertThat(isZero(BigInteger.ONE, orderTwo)).isFalse();
    assertThat(isZero(BigInteger.TWO, orderTwo)).isTrue();
    String base = HexFormat.of().formatHex(EdwardsSum.BASE);
    assertThat(isZero(ORDER, base)).isTrue();
    assertThat(isZero(ORDER.add(BigInteger.ONE), base)).isFalse();
  }

  private static boolean isZero(BigInteger factor, String point) {
    return EdwardsSum.isZero(List.of(new EdwardsSum.Term(factor, HexFormat.of().parseHex(point))));
  }
}
