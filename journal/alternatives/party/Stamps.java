import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.crypto.*;

/** Stand-ins for signatures, of the real size: the digest, the signer and a serial number. */
final class Stamps implements Scheme {
  /** By serial number, the flush that made each. */
  final IntArrayList madeIn = new IntArrayList();

  /** For each check, the party and then the serial number. */
  final IntArrayList checks = new IntArrayList();

  private final Bench bench;

  Stamps(Bench bench) {
    this.bench = bench;
  }

  static int serial(Signature signature) {
    return ByteBuffer.wrap(signature.bytes()).getInt(36);
  }

  Signer keyOf(int account) {
    return signer(ByteBuffer.allocate(32).putInt(account).array());
  }

  @Override
  public Signer signer(byte[] seed) {
    return new Signer() {
      @Override
      public Blob publicKey() {
        return new Blob(seed);
      }

      @Override
      public Signature sign(Hash digest) {
        bench.counts.made++;
        ByteBuffer stamp = ByteBuffer.allocate(64).put(digest.encode()).put(seed, 0, 4);
        stamp.putInt(madeIn.size());
        madeIn.add(bench.flushes);
        return new Signature(stamp.array());
      }
    };
  }

  @Override
  public Verifier verifier(Blob key) {
    byte[] seed = key.bytes();
    return (digest, stamp) -> {
      bench.counts.checked++;
      checks.add(bench.current);
      checks.add(ByteBuffer.wrap(stamp).getInt(36));
      return Arrays.equals(stamp, 0, 32, digest.encode(), 0, 32)
          && Arrays.equals(stamp, 32, 36, seed, 0, 4);
    };
  }

  @Override
  public boolean isSound(Blob key) {
    return true;
  }
}
