package org.keelrow.keeper.seal;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.List;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.store.Write;

/**
 * A digest of a set of sealed records, which follows each change without reading the others. It
 * needs no key, so a keeper can check a copy too.
 *
 * <p>This is LtHash with the published parameters (Bellare and Micciancio, 1997; Lewi, Kim, Maykov
 * and Weis, 2019): each record's SHA-256 is stretched to 1,024 numbers of 16 bits, here by AES-CTR,
 * and these are summed. The records are counted too, since 65,536 repeats of one would sum to zero.
 */
public final class StateDigest {
  private static final int LANES = 1024;
  private static final int BYTES = LANES * Short.BYTES;
  private static final int WORDS = BYTES / Long.BYTES;

  /** The top bit of each lane of a word. It is summed apart, so that no carry leaves its lane. */
  private static final long TOPS = 0x8000_8000_8000_8000L;

  private static final ThreadLocal<Stretcher> STRETCHERS = ThreadLocal.withInitial(Stretcher::new);

  /** What a {@link Seal} says of the whole state. */
  public record Total(long records, long bytes, Hash hash) implements Writable {
    static Total read(In in) {
      return new Total(in.count(), in.count(), Hash.read(in));
    }

    @Override
    public void write(Out out) {
      out.count(records).count(bytes).put(hash);
    }
  }

  /** All that the digest needs of a sealed record. */
  public record Member(Hash hash, int bytes) {
    static Member of(Write sealed) {
      byte[] encoded = Writes.encode(List.of(sealed));
      return of(encoded, 0, encoded.length);
    }

    /** Of one write in a run. */
    static Member of(byte[] run, int at, int length) {
      MessageDigest sha = STRETCHERS.get().sha;
      sha.update(run, at, length);
      return new Member(Hash.read(new In(sha.digest())), length);
    }
  }

  /**
   * Four lanes to a word. With the servers' compiler settings a loop over shorts is not vectorised,
   * and takes five times as long.
   */
  private final long[] sums = new long[WORDS];

  private long records;
  private long bytes;

  public static StateDigest read(In in) {
    StateDigest digest = new StateDigest();
    digest.records = in.count();
    digest.bytes = in.count();
    littleEndian(in.raw(BYTES)).asLongBuffer().get(digest.sums);
    return digest;
  }

  public void add(Write sealed) {
    add(Member.of(sealed));
  }

  /** Adds what another holds, which may be the difference that a batch makes. */
  public StateDigest add(StateDigest other) {
    add(other.sums);
    records += other.records;
    bytes += other.bytes;
    return this;
  }

  public StateDigest copy() {
    return new StateDigest().add(this);
  }

  public long bytes() {
    return bytes;
  }

  public Total total() {
    return new Total(records, bytes, Hash.of(packed()));
  }

  public void write(Out out) {
    out.count(records).count(bytes).raw(packed());
  }

  void add(Member member) {
    add(STRETCHERS.get().stretch(member.hash()));
    records++;
    bytes += member.bytes();
  }

  void remove(Member member) {
    long[] lanes = STRETCHERS.get().stretch(member.hash());
    for (int i = 0; i < WORDS; i++) {
      sums[i] = ((sums[i] | TOPS) - (lanes[i] & ~TOPS)) ^ (~(sums[i] ^ lanes[i]) & TOPS);
    }
    records--;
    bytes -= member.bytes();
  }

  private void add(long[] lanes) {
    for (int i = 0; i < WORDS; i++) {
      sums[i] = ((sums[i] & ~TOPS) + (lanes[i] & ~TOPS)) ^ ((sums[i] ^ lanes[i]) & TOPS);
    }
  }

  private byte[] packed() {
    byte[] packed = new byte[BYTES];
    littleEndian(packed).asLongBuffer().put(sums);
    return packed;
  }

  private static ByteBuffer littleEndian(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  private static final class Stretcher {
    private static final byte[] ZEROS = new byte[BYTES];
    private static final IvParameterSpec FROM_ZERO = new IvParameterSpec(new byte[16]);

    private final byte[] stream = new byte[BYTES];
    private final long[] lanes = new long[WORDS];
    private final MessageDigest sha = Hash.sha256();
    private final Cipher cipher;

    Stretcher() {
      try {
        cipher = Cipher.getInstance("AES/CTR/NoPadding");
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException("the platform lacks a cipher", e);
      }
    }

    /** The result lasts until the next call. */
    long[] stretch(Hash hash) {
      try {
        cipher.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(hash.encode(), "AES"), FROM_ZERO);
        cipher.update(ZEROS, 0, BYTES, stream);
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException("cannot use AES", e);
      }
      littleEndian(stream).asLongBuffer().get(lanes);
      return lanes;
    }
  }
}
