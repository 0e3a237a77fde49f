package org.keelrow.protocol.crypto;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.bouncycastle.crypto.digests.SHA512Digest;
import org.bouncycastle.util.BigIntegers;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;

/**
 * Merges Ed25519 signatures, after Chalkias, Garillot, Kondi and Nikolaenko (CT-RSA 2021).
 *
 * <p>A signature (R, s) by key A is good if sB = R + kA, where k is a hash of R, A and the digest.
 * Merging keeps each R and adds up the s, each times a weight that is a hash of them all. The same
 * weights add up the equations, so signatures that are good one by one always pass together.
 */
final class HalfAggregation {
  private static final BigInteger ORDER =
      BigInteger.ONE.shiftLeft(252).add(new BigInteger("27742317777372353535851937790883648493"));

  private static final int PART = Merged.PART_BYTES;
  private static final int WEIGHT_BYTES = 16;
  private static final String PURPOSE = "keelrow merged signatures 1";

  private HalfAggregation() {}

  static Merged merge(Hash digest, List<Blob> keys, List<Signature> signatures) {
    Out commitments = new Out();
    signatures.forEach(each -> commitments.raw(Arrays.copyOf(each.bytes(), PART)));
    Hash all = hashOfAll(digest, keys, commitments.toBytes());
    BigInteger sum = BigInteger.ZERO;
    for (int i = 0; i < signatures.size(); i++) {
      byte[] s = Arrays.copyOfRange(signatures.get(i).bytes(), PART, 2 * PART);
      sum = sum.add(weight(all, i).multiply(number(s)));
    }
    byte[] s =
        org.bouncycastle.util.Arrays.reverse(BigIntegers.asUnsignedByteArray(PART, sum.mod(ORDER)));
    return new Merged(new Blob(commitments.raw(s).toBytes()));
  }

  /** The keys must be sound. */
  static boolean verifies(Hash digest, List<Blob> keys, Merged merged) {
    if (merged.signers() != keys.size()) {
      return false;
    }
    In in = new In(merged.bytes().bytes());
    byte[] commitments = in.raw(PART * keys.size());
    BigInteger s = number(in.raw(PART));
    Hash all = hashOfAll(digest, keys, commitments);
    List<EdwardsSum.Term> terms = new ArrayList<>();
    terms.add(new EdwardsSum.Term(ORDER.subtract(s).mod(ORDER), EdwardsSum.BASE));
    for (int i = 0; i < keys.size(); i++) {
      byte[] r = Arrays.copyOfRange(commitments, PART * i, PART * (i + 1));
      byte[] key = keys.get(i).bytes();
      BigInteger weight = weight(all, i);
      BigInteger k = number(sha512(new Out().raw(r).raw(key).put(digest).toBytes()));
      terms.add(new EdwardsSum.Term(weight, r));
      terms.add(new EdwardsSum.Term(weight.multiply(k).mod(ORDER), key));
    }
    return s.compareTo(ORDER) < 0 && EdwardsSum.isZero(terms);
  }

  private static Hash hashOfAll(Hash digest, List<Blob> keys, byte[] commitments) {
    return Hash.of(new Out().text(PURPOSE).put(digest).list(keys).raw(commitments).toBytes());
  }

  private static BigInteger weight(Hash all, int index) {
    byte[] hash = Hash.of(new Out().text(PURPOSE).put(all).count(index).toBytes()).encode();
    return number(Arrays.copyOf(hash, WEIGHT_BYTES));
  }

  private static BigInteger number(byte[] littleEndian) {
    return new BigInteger(1, org.bouncycastle.util.Arrays.reverse(littleEndian));
  }

  private static byte[] sha512(byte[] content) {
    SHA512Digest sha = new SHA512Digest();
    byte[] hash = new byte[sha.getDigestSize()];
    sha.update(content, 0, content.length);
    sha.doFinal(hash, 0);
    return hash;
  }
}
