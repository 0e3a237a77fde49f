package org.keelrow.keeper.disk;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.store.Records;

/**
 * What one keeper's database costs, alone: 12.8 million records of 8 nodes, then 8 million rewrites
 * of the fifth that are contracts, at 150,000 a second. Takes an empty folder. Linux only.
 * With -Dshrink=N there are N times fewer, written more slowly; shrink the RocksDB sizes to match.
 */
public final class CompactionCost {
  private static final int SHRINK = Integer.getInteger("shrink", 1);
  private static final int PER_NODE = 1_600_000 / SHRINK;
  private static final int RUN = 5000;
  private static final Random RANDOM = new Random(1);
  private static final byte[] NOISE = new byte[1 << 20];

  public static void main(String[] args) throws Exception {
    RANDOM.nextBytes(NOISE);
    Path folder = Files.createDirectories(Path.of(args[0]));
    try (Database database = new Database(folder)) {
      run("fill", database, folder, 8 * PER_NODE, 300_000 / Math.min(SHRINK, 6));
      run("rewrite", database, folder, 8_000_000 / SHRINK, 150_000 / Math.min(SHRINK, 6));
    }
  }

  private static void run(String name, Database database, Path folder, int writes, int perSecond)
      throws Exception {
    long began = System.nanoTime();
    long cpu = cpuNanos();
    long written = written();
    long largest = 0;
    for (int run = 0; run < writes / RUN; run++) {
      List<byte[]> keys = new ArrayList<>();
      for (int i = 0; i < RUN; i++) {
        int record = name.equals("fill") ? run / 8 * RUN + i : 5 * RANDOM.nextInt(PER_NODE / 5);
        Records.Kind kind = record % 5 == 0 ? Records.Kind.CONTRACT : Records.Kind.LEASE;
        keys.add(Records.key(record / 5 % 1500, kind, new Hash(record * 0x9E3779B97F4A7C15L, 1, 2, 3)));
      }
      keys.sort(Arrays::compareUnsigned);
      int space = 1 + run % 8;
      database.write(batch -> keys.forEach(key -> batch.put(space, key, value())));
      long due = began + (long) (1e9 * run * RUN / perSecond);
      Thread.sleep(Math.max(0, due - System.nanoTime()) / 1_000_000);
      if (run % 4 == 0) {
        largest = Math.max(largest, Arrays.stream(folder.toFile().listFiles()).mapToLong(file -> file.length()).sum());
      }
    }
    for (long last = -1; last != written(); Thread.sleep(1500)) {
      last = written(); // Compaction is still at work.
    }
    System.out.printf(
        "%s: %.0f s, %.1f us of CPU a write, each byte written %.1f times, at most %d MB%n",
        name,
        (System.nanoTime() - began) / 1e9,
        (cpuNanos() - cpu) / 1e3 / writes,
        (written() - written) / (391.0 * writes),
        largest / 1_000_000);
  }

  private static byte[] value() {
    int from = RANDOM.nextInt(NOISE.length - 350);
    return Arrays.copyOfRange(NOISE, from, from + 350);
  }

  private static long written() throws Exception {
    return Long.parseLong(Files.readAllLines(Path.of("/proc/self/io")).get(1).split(" ")[1]) >> 20 << 20;
  }

  private static long cpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
