import java.security.*;
import java.util.*;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.doc.Amounts;

/**
 * What one open costs as its channels fill. Two traders and one hub, so an open is two installs.
 * Opens are measured one at a time, so that none shares a channel version.
 */
final class Growth {
  private static final Market.Deal DEAL = new Market.Deal(1, 2, List.of(0));
  private static final int SAMPLE = 100;
  private static long hashes;

  /** SHA-256 that counts. */
  public static final class Counting extends MessageDigestSpi {
    private final MessageDigest real = MessageDigest.getInstance("SHA-256", "SUN");

    public Counting() throws GeneralSecurityException {}

    @Override
    protected void engineUpdate(byte input) {
      real.update(input);
    }

    @Override
    protected void engineUpdate(byte[] input, int offset, int length) {
      real.update(input, offset, length);
    }

    @Override
    protected byte[] engineDigest() {
      hashes++;
      return real.digest();
    }

    @Override
    protected void engineReset() {
      real.reset();
    }
  }

  public static void main(String[] args) {
    Provider counting = new Provider("counting", "1", "") {};
    counting.put("MessageDigest.SHA-256", Counting.class.getName());
    Security.insertProviderAt(counting, 1);
    List<Integer> sizes = List.of(1_000, 10_000, 100_000);
    List<Bench> benches = sizes.stream().map(Growth::filled).toList();
    sample(filled(0), 10_000);
    // Rounds take turns, so that the compiler and the machine's load treat all sizes alike.
    double[][] micros = new double[sizes.size()][9];
    for (int round = 0; round < 9; round++) {
      for (int i = 0; i < sizes.size(); i++) {
        long before = hashes;
        Bench.Counts c = sample(benches.get(i), SAMPLE);
        micros[i][round] = c.cpuNanos / 1e3 / SAMPLE;
        if (round == 0) {
          System.out.printf(
              "%6d proxies: %.1f hashes, %d made, %d checked, %d reads, %d saves of %d bytes, %d sent%n",
              sizes.get(i), (double) (hashes - before) / SAMPLE, c.made / SAMPLE, c.checked / SAMPLE,
              c.reads / SAMPLE, c.saves / SAMPLE, c.savedBytes / SAMPLE, c.sentBytes / SAMPLE);
        }
      }
    }
    for (int i = 0; i < sizes.size(); i++) {
      Arrays.sort(micros[i]);
      System.out.printf(
          "%6d proxies: CPU in flushes %.0f us (%.0f to %.0f)%n",
          sizes.get(i), micros[i][4], micros[i][0], micros[i][8]);
    }
  }

  private static Bench filled(int proxies) {
    var deposits = new Amounts(1L << 42, 1L << 42);
    Bench bench =
        new Bench(
            1, 3, List.of(new Genesis.Channel(0, 1, deposits), new Genesis.Channel(0, 2, deposits)));
    for (int i = 1; i <= proxies; i++) {
      bench.ask(DEAL.first(), Market.opening(DEAL), _ -> {});
      if (i % 500 == 0) {
        bench.run();
      }
    }
    idle(bench);
    return bench;
  }

  private static Bench.Counts sample(Bench bench, int opens) {
    bench.counts = new Bench.Counts();
    bench.timed = true;
    for (int i = 0; i < opens; i++) {
      bench.ask(DEAL.first(), Market.opening(DEAL), _ -> {});
      bench.run();
    }
    idle(bench);
    return bench.counts;
  }

  /** An open leaves retries on the agenda. They come due in these 40 blocks, and are its cost. */
  private static void idle(Bench bench) {
    bench.at(bench.now + 80_000_000, () -> {});
    bench.run();
  }
}
