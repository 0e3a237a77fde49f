package org.keelrow.protocol.crypto;

import static java.math.BigInteger.ONE;
import static java.math.BigInteger.ZERO;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.protocol.crypto.PlainPoint.BASE;
import static org.keelrow.protocol.crypto.PlainPoint.NEUTRAL;
import static org.keelrow.protocol.crypto.PlainPoint.ORDER;
import static org.keelrow.protocol.crypto.PlainPoint.P;
import static org.keelrow.protocol.crypto.PlainPoint.SMALL;
import static org.keelrow.protocol.crypto.PlainPoint.bytes;
import static org.keelrow.protocol.crypto.PlainPoint.number;

import java.math.BigInteger;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.Out;

/**
 * Merged signatures against {@link PlainPoint} and the plain verifier, on what a key's owner can
 * craft. For a long run, set the property {@code keelrow.curve.rounds}.
 */
class CraftedSignaturesTest {
  private static final int ROUNDS = Integer.getInteger("keelrow.curve.rounds", 8);
  private static final Scheme SCHEME = Ed25519.SCHEME;
  private static final String PURPOSE = "keelrow merged signatures 1";

  private final Random random = new Random(ROUNDS);
  private final Hash digest = Hash.of(bytes(anyNumber()));

  private record Owner(BigInteger secret, Blob key) {
    Owner(BigInteger secret) {
      this(secret, new Blob(BASE.times(secret).encode()));
    }
  }

  private BigInteger anyNumber() {
    return new BigInteger(256, random);
  }

  /** Long runs of ones and zeros fill and empty the field's limbs, and make carries travel. */
  private BigInteger runs() {
    BigInteger number = ZERO;
    for (int i = random.nextInt(5); i >= 0; i--) {
      number = number.xor(ONE.shiftLeft(random.nextInt(257)).subtract(ONE));
    }
    return number;
  }

  private PlainPoint anyPoint() {
    PlainPoint point = PlainPoint.decode(bytes(random.nextBoolean() ? runs() : anyNumber()));
    return point == null ? anyPoint() : point;
  }

  private BigInteger challenge(byte[] r, Blob key) {
    try {
      byte[] content = new Out().raw(r).raw(key.bytes()).raw(digest.encode()).toBytes();
      return number(MessageDigest.getInstance("SHA-512").digest(content)).mod(ORDER);
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError(e);
    }
  }

  /** Signs with this nonce, and shows these bytes as its point. */
  private Signature sign(Owner owner, BigInteger nonce, byte[] r) {
    return signature(r, nonce.add(challenge(r, owner.key).multiply(owner.secret)).mod(ORDER));
  }

  private static Signature signature(byte[] r, BigInteger s) {
    return new Signature(new Out().raw(r).raw(bytes(s)).toBytes());
  }

  private static byte[] part(byte[] bytes, int index) {
    return Arrays.copyOfRange(bytes, 32 * index, 32 * index + 32);
  }

  private BigInteger weight(List<Blob> keys, Merged merged, int index) {
    byte[] commitments = Arrays.copyOf(merged.bytes().bytes(), 32 * keys.size());
    Hash all = Hash.of(new Out().text(PURPOSE).put(digest).list(keys).raw(commitments).toBytes());
    Hash hash = Hash.of(new Out().text(PURPOSE).put(all).count(index).toBytes());
    return number(Arrays.copyOf(hash.encode(), 16));
  }

  private boolean satisfiesTheEquation(List<Blob> keys, Merged merged) {
    PlainPoint sum = NEUTRAL;
    for (int i = 0; i < keys.size(); i++) {
      byte[] r = part(merged.bytes().bytes(), i);
      PlainPoint commitment = PlainPoint.decode(r);
      if (commitment == null) {
        return false;
      }
      PlainPoint key = requireNonNull(PlainPoint.decode(keys.get(i).bytes()));
      PlainPoint side = commitment.plus(key.times(challenge(r, keys.get(i))));
      sum = sum.plus(side.times(weight(keys, merged, i)));
    }
    BigInteger s = number(part(merged.bytes().bytes(), keys.size()));
    return s.compareTo(ORDER) < 0 && sum.equals(BASE.times(s));
  }

  /** Merges it with an honest signature, and returns what the plain verifier says of it. */
  private boolean judge(Owner owner, Signature crafted) {
    Signer honest = SCHEME.signer(bytes(anyNumber()));
    List<Blob> keys = List.of(honest.publicKey(), owner.key);
    Merged merged = SCHEME.merge(digest, keys, List.of(honest.sign(digest), crafted));
    boolean plain = crafted.isBy(SCHEME.verifier(owner.key), digest);
    assertThat(SCHEME.verifies(digest, keys, merged))
        .isEqualTo(satisfiesTheEquation(keys, merged))
        .isIn(true, plain);
    return plain;
  }

  @Test
  void theSameBytesArePoints() {
    List<BigInteger> numbers = new ArrayList<>();
    for (int i = -40; i < 40; i++) {
      BigInteger nearTheEnds = BigInteger.valueOf(i).mod(ONE.shiftLeft(255));
      numbers.addAll(List.of(nearTheEnds, nearTheEnds.setBit(255)));
    }
    for (int i = 0; i < 100 * ROUNDS; i++) {
      numbers.addAll(List.of(runs(), anyNumber()));
    }
    for (BigInteger number : numbers) {
      assertThat(EdwardsSum.isZero(List.of(new EdwardsSum.Term(ZERO, bytes(number)))))
          .as("%x", number)
          .isEqualTo(PlainPoint.decode(bytes(number)) != null);
    }
  }

  @Test
  void aSumIsZeroWithItsNegativeAndWithNothingNearThat() {
    for (int round = 0; round < 4 * ROUNDS; round++) {
      List<EdwardsSum.Term> terms = new ArrayList<>();
      PlainPoint sum = NEUTRAL;
      PlainPoint point = anyPoint();
      for (int i = random.nextInt(4); i >= 0; i--) {
        point =
            List.of(point, point.negated(), anyPoint(), SMALL.get(random.nextInt(8)))
                .get(random.nextInt(4));
        BigInteger factor =
            List.of(runs(), anyNumber(), ORDER, BigInteger.valueOf(random.nextInt(34)))
                .get(random.nextInt(4));
        terms.add(new EdwardsSum.Term(factor, point.encode()));
        sum = sum.plus(point.times(factor));
      }
      for (PlainPoint error : List.of(NEUTRAL, BASE, SMALL.get(1 + round % 7))) {
        terms.add(new EdwardsSum.Term(ONE, sum.negated().plus(error).encode()));
        assertThat(EdwardsSum.isZero(terms)).as("round %d", round).isEqualTo(error.equals(NEUTRAL));
        terms.removeLast();
      }
    }
  }

  @Test
  void oddKeysAndNoncesThatPassAlonePassMerged() {
    for (BigInteger secret : List.of(ONE, ORDER.subtract(ONE), anyNumber())) {
      Owner owner = new Owner(secret);
      assertThat(SCHEME.isSound(owner.key)).isTrue();
      for (BigInteger nonce : List.of(ZERO, ONE, ORDER.subtract(ONE), secret)) {
        assertThat(judge(owner, sign(owner, nonce, BASE.times(nonce).encode()))).isTrue();
      }
    }
  }

  /** A party that took one of these would hold a lease that it could not hand off merged. */
  @Test
  void noPartyTakesACommitmentWithASmallOrderPart() {
    Owner owner = new Owner(anyNumber());
    for (int round = 0; round < 2 * ROUNDS; round++) {
      BigInteger nonce = round % 2 == 0 ? ZERO : anyNumber();
      byte[] r = BASE.times(nonce).plus(SMALL.get(1 + round % 7)).encode();
      assertThat(judge(owner, sign(owner, nonce, r))).isFalse();
    }
  }

  @Test
  void noPartyTakesASecondEncoding() {
    Owner owner = new Owner(anyNumber());
    for (BigInteger neutral : List.of(ONE.setBit(255), P.add(ONE), P.add(ONE).setBit(255))) {
      assertThat(judge(owner, sign(owner, ZERO, bytes(neutral)))).isFalse();
    }
    byte[] good = sign(owner, ONE, BASE.encode()).bytes();
    assertThat(judge(owner, signature(part(good, 0), number(part(good, 1)).add(ORDER)))).isFalse();
  }

  /** Factors are reduced by the group's order, which is right only for keys of that order. */
  @Test
  void noKeyHasASmallOrderPart() {
    PlainPoint key = BASE.times(anyNumber());
    for (PlainPoint small : SMALL) {
      assertThat(SCHEME.isSound(new Blob(small.encode()))).isFalse();
      assertThat(SCHEME.isSound(new Blob(key.plus(small).encode())))
          .isEqualTo(small.equals(NEUTRAL));
    }
  }

  /** Under the weights of its first try, a cheat's commitment cancels its victim's equation. */
  @Test
  void aCheatCannotCancelItsVictimsEquation() {
    Owner cheat = new Owner(anyNumber());
    Blob victim = SCHEME.signer(bytes(anyNumber())).publicKey();
    List<Blob> keys = List.of(victim, cheat.key);
    Signature made = signature(BASE.encode(), ONE);
    Merged first = SCHEME.merge(digest, keys, List.of(made, made));
    BigInteger ratio = weight(keys, first, 0).multiply(weight(keys, first, 1).modInverse(ORDER));
    for (BigInteger guess : List.of(ONE, ratio)) {
      BigInteger factor = guess.multiply(challenge(BASE.encode(), victim)).mod(ORDER);
      byte[] r = requireNonNull(PlainPoint.decode(victim.bytes())).times(factor).negated().encode();
      Merged forged = SCHEME.merge(digest, keys, List.of(made, sign(cheat, ZERO, r)));
      assertThat(SCHEME.verifies(digest, keys, forged)).isFalse();
    }
  }
}
