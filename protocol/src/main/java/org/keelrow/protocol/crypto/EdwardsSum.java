package org.keelrow.protocol.crypto;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.bouncycastle.math.ec.WNafUtil;
import org.bouncycastle.math.ec.rfc7748.X25519Field;
import org.jspecify.annotations.Nullable;

/**
 * Adds up multiples of points on Ed25519's curve, with the formulas of RFC 8032 (5.1.3 and 5.1.4)
 * over Bouncy Castle's field. Its time depends on its input, so it is for public values only.
 */
final class EdwardsSum {
  /** A multiple of an encoded point. The factor is not negative. */
  record Term(BigInteger factor, byte[] point) {}

  static final byte[] BASE = HexFormat.of().parseHex("58" + "66".repeat(31));

  /** A factor's digits are odd and below 2^4 in size, so each point needs 8 multiples. */
  private static final int WIDTH = 5;

  private static final int[] ONE = element("01");
  private static final int[] D =
      element("a3785913ca4deb75abd841414d0a700098e879777940c78c73fe6f2bee6c0352");

  /** Extended coordinates: the point (x/z, y/z), with t = xy/z. It starts as zero. */
  private static final class Point {
    final int[] x = X25519Field.create();
    final int[] y = ONE.clone();
    final int[] z = ONE.clone();
    final int[] t = X25519Field.create();
  }

  /** What an addition needs of its second point: y + x, y - x, 2z and 2dt. */
  private record Addend(int[] sum, int[] difference, int[] z2, int[] dt2) {}

  // The working values of the RFC's formulas.
  private final int[] a = X25519Field.create();
  private final int[] b = X25519Field.create();
  private final int[] c = X25519Field.create();
  private final int[] d = X25519Field.create();
  private final int[] e = X25519Field.create();
  private final int[] f = X25519Field.create();
  private final int[] g = X25519Field.create();
  private final int[] h = X25519Field.create();

  private EdwardsSum() {}

  /** False also if some term's bytes are not the one encoding of a point. */
  static boolean isZero(List<Term> terms) {
    EdwardsSum work = new EdwardsSum();
    Addend[][] multiples = new Addend[terms.size()][];
    byte[][] digits = new byte[terms.size()][];
    int longest = 0;
    for (int i = 0; i < terms.size(); i++) {
      Point point = decode(terms.get(i).point);
      if (point == null) {
        return false;
      }
      multiples[i] = work.oddMultiples(point);
      digits[i] = WNafUtil.generateWindowNaf(WIDTH, terms.get(i).factor);
      longest = Math.max(longest, digits[i].length);
    }
    Point total = new Point();
    for (int bit = longest - 1; bit >= 0; bit--) {
      work.twice(total);
      for (int i = 0; i < digits.length; i++) {
        int digit = bit < digits[i].length ? digits[i][bit] : 0;
        if (digit != 0) {
          work.add(total, multiples[i][Math.abs(digit) / 2], digit < 0);
        }
      }
    }
    return isZero(total.x) && isZero(minus(total.y, total.z)) && !isZero(total.z);
  }

  private static @Nullable Point decode(byte[] encoded) {
    Point point = new Point();
    int sign = (encoded[31] >> 7) & 1;
    X25519Field.decode(encoded, 0, point.y);
    int[] square = times(point.y, point.y);
    if (!X25519Field.sqrtRatioVar(minus(square, ONE), plus(times(square, D), ONE), point.x)) {
      return null;
    }
    if ((encode(point.x)[0] & 1) != sign) {
      X25519Field.negate(point.x, point.x);
    }
    X25519Field.normalize(point.x);
    X25519Field.mul(point.x, point.y, point.t);
    byte[] again = encode(point.y);
    again[31] |= (byte) (encode(point.x)[0] << 7);
    return Arrays.equals(again, encoded) ? point : null;
  }

  /** The point times 1, 3, 5 and so on. It is overwritten. */
  private Addend[] oddMultiples(Point point) {
    Addend[] multiples = new Addend[1 << (WIDTH - 2)];
    multiples[0] = addend(point);
    twice(point);
    Addend step = addend(point);
    add(point, multiples[0], false);
    for (int i = 1; i < multiples.length; i++) {
      multiples[i] = addend(point);
      add(point, step, false);
    }
    return multiples;
  }

  private static Addend addend(Point p) {
    int[] dt = times(p.t, D);
    return new Addend(plus(p.y, p.x), minus(p.y, p.x), plus(p.z, p.z), plus(dt, dt));
  }

  private void add(Point p, Addend q, boolean negated) {
    sumAndDifference(p.y, p.x, b, a);
    X25519Field.mul(a, negated ? q.sum : q.difference, a);
    X25519Field.mul(b, negated ? q.difference : q.sum, b);
    X25519Field.mul(p.t, q.dt2, c);
    X25519Field.mul(p.z, q.z2, d);
    sumAndDifference(b, a, h, e);
    sumAndDifference(d, c, negated ? f : g, negated ? g : f);
    finish(p);
  }

  private void twice(Point p) {
    X25519Field.sqr(p.x, a);
    X25519Field.sqr(p.y, b);
    X25519Field.sqr(p.z, c);
    sumAndDifference(a, b, h, g);
    sumAndDifference(p.x, p.y, e, d);
    X25519Field.sqr(e, e);
    X25519Field.sub(h, e, e);
    X25519Field.carry(e);
    X25519Field.add(c, c, c);
    X25519Field.add(c, g, f);
    X25519Field.carry(f);
    finish(p);
  }

  private void finish(Point p) {
    X25519Field.mul(e, f, p.x);
    X25519Field.mul(g, h, p.y);
    X25519Field.mul(e, h, p.t);
    X25519Field.mul(f, g, p.z);
  }

  /** Every sum is carried at once, so no product can overflow the field's limbs. */
  private static void sumAndDifference(int[] x, int[] y, int[] sum, int[] difference) {
    X25519Field.apm(x, y, sum, difference);
    X25519Field.carry(sum);
    X25519Field.carry(difference);
  }

  private static int[] plus(int[] x, int[] y) {
    int[] sum = X25519Field.create();
    X25519Field.add(x, y, sum);
    X25519Field.carry(sum);
    return sum;
  }

  private static int[] minus(int[] x, int[] y) {
    int[] difference = X25519Field.create();
    X25519Field.sub(x, y, difference);
    X25519Field.carry(difference);
    return difference;
  }

  private static int[] times(int[] x, int[] y) {
    int[] product = X25519Field.create();
    X25519Field.mul(x, y, product);
    return product;
  }

  private static boolean isZero(int[] element) {
    return Arrays.equals(encode(element), new byte[32]);
  }

  private static byte[] encode(int[] element) {
    int[] least = element.clone();
    X25519Field.normalize(least);
    byte[] bytes = new byte[32];
    X25519Field.encode(least, bytes, 0);
    return bytes;
  }

  private static int[] element(String littleEndianHex) {
    int[] element = X25519Field.create();
    X25519Field.decode(Arrays.copyOf(HexFormat.of().parseHex(littleEndianHex), 32), 0, element);
    return element;
  }
}
