package org.keelrow.protocol.crypto;

import static java.math.BigInteger.ONE;
import static java.math.BigInteger.TWO;
import static java.math.BigInteger.ZERO;
import static java.util.Objects.requireNonNull;

import java.math.BigInteger;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A point of Ed25519's curve by the affine addition law, sharing nothing with the product. */
record PlainPoint(BigInteger x, BigInteger y) {
  static final BigInteger P = ONE.shiftLeft(255).subtract(BigInteger.valueOf(19));
  static final BigInteger ORDER =
      new BigInteger("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16);

  private static final BigInteger D = over(BigInteger.valueOf(-121665), BigInteger.valueOf(121666));
  private static final BigInteger ROOT_OF_MINUS_ONE = TWO.modPow(P.shiftRight(2), P);

  static final PlainPoint NEUTRAL = new PlainPoint(ZERO, ONE);
  static final PlainPoint BASE =
      requireNonNull(decode(bytes(over(BigInteger.valueOf(4), BigInteger.valueOf(5)))));

  /** The eight points of small order, as multiples of one of them. */
  static final List<PlainPoint> SMALL = smallPoints();

  /** Null for what RFC 8032 (5.1.3) refuses. */
  static @Nullable PlainPoint decode(byte[] encoded) {
    boolean odd = number(encoded).testBit(255);
    BigInteger y = number(encoded).clearBit(255);
    BigInteger square = over(y.pow(2).subtract(ONE), D.multiply(y.pow(2)).add(ONE));
    BigInteger x = square.modPow(P.add(BigInteger.valueOf(3)).shiftRight(3), P);
    x = x.modPow(TWO, P).equals(square) ? x : x.multiply(ROOT_OF_MINUS_ONE).mod(P);
    if (y.compareTo(P) >= 0 || !x.modPow(TWO, P).equals(square) || (odd && x.signum() == 0)) {
      return null;
    }
    return new PlainPoint(x.testBit(0) == odd ? x : P.subtract(x), y);
  }

  static BigInteger number(byte[] littleEndian) {
    BigInteger number = ZERO;
    for (int i = littleEndian.length - 1; i >= 0; i--) {
      number = number.shiftLeft(8).or(BigInteger.valueOf(littleEndian[i] & 0xff));
    }
    return number;
  }

  static byte[] bytes(BigInteger number) {
    byte[] bytes = new byte[32];
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = number.shiftRight(8 * i).byteValue();
    }
    return bytes;
  }

  byte[] encode() {
    return bytes(x.testBit(0) ? y.setBit(255) : y);
  }

  PlainPoint plus(PlainPoint other) {
    BigInteger xx = x.multiply(other.x);
    BigInteger yy = y.multiply(other.y);
    BigInteger dxxyy = D.multiply(xx).multiply(yy);
    return new PlainPoint(
        over(x.multiply(other.y).add(y.multiply(other.x)), ONE.add(dxxyy)),
        over(yy.add(xx), ONE.subtract(dxxyy)));
  }

  PlainPoint negated() {
    return new PlainPoint(x.negate().mod(P), y);
  }

  PlainPoint times(BigInteger factor) {
    PlainPoint product = NEUTRAL;
    for (int bit = factor.bitLength() - 1; bit >= 0; bit--) {
      product = product.plus(product);
      product = factor.testBit(bit) ? product.plus(this) : product;
    }
    return product;
  }

  private static BigInteger over(BigInteger above, BigInteger below) {
    return above.multiply(below.modInverse(P)).mod(P);
  }

  private static List<PlainPoint> smallPoints() {
    for (BigInteger y = TWO; ; y = y.add(ONE)) {
      PlainPoint point = decode(bytes(y));
      PlainPoint small = point == null ? NEUTRAL : point.times(ORDER);
      if (!small.times(BigInteger.valueOf(4)).equals(NEUTRAL)) {
        return IntStream.range(0, 8).mapToObj(i -> small.times(BigInteger.valueOf(i))).toList();
      }
    }
  }
}
