package org.keelrow.keeper.disk;

import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Replica;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Records.Kind;
import org.keelrow.protocol.store.Write;

/**
 * Gives one keeper's disk the writes of a market, and prints its bytes and CPU by thread. The sizes
 * and counts of the records are from a keeper's log in a drill. Linux only.
 *
 * <p>It takes an empty folder, and how many times smaller than the full market everything is.
 */
public final class DiskBench {
  private static final int ENTRY_BYTES = 64 << 10;
  private static final int LOOK_UPS = 50_000;
  private static final int PARTIES_OF_A_LEASE = 5;

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Write> entry = new ArrayList<>();
  private final Path folder;
  private final Vault vault;
  private final int contracts;
  private final int channels;
  private long entryBytes;
  private long notes;
  private long longestNanos;

  private DiskBench(Path folder, Vault vault, int shrink) {
    this.folder = folder;
    this.vault = vault;
    this.contracts = 1_500_000 / shrink;
    this.channels = 130_000 / shrink;
  }

  public static void main(String[] args) throws IOException {
    int shrink = Integer.parseInt(args[1]);
    Path folder = Path.of(args[0]);
    try (Vault vault =
        new Vault(folder, new Limits((16 << 20) / shrink, 64, (128 << 20) / shrink))) {
      DiskBench bench = new DiskBench(folder, vault, shrink);
      bench.phase("open", bench.contracts, bench::open);
      bench.phase("update", 3 * bench.contracts, _ -> bench.update());
      bench.phase("exit", bench.contracts / 4, index -> bench.repay(4 * index));
      bench.phase("renewal", bench.contracts, bench::renew);
    }
  }

  private void open(int contract) {
    for (int round = 1; round <= 3; round++) {
      for (int party = 0; party < PARTIES_OF_A_LEASE; party++) {
        put(Kind.LEASE, party, contract, 120 + 90 * round);
      }
      put(Kind.CONTRACT, 0, contract, 260 + 50 * round);
      put(Kind.CONTRACT, 1, contract, 260 + 50 * round);
    }
    writeChannels(7);
    note(6, 122);
  }

  private void update() {
    int contract = random.nextInt(contracts);
    put(Kind.CONTRACT, 0, contract, 490);
    put(Kind.CONTRACT, 1, contract, 430);
    put(Kind.CONTRACT, 0, contract, 430);
  }

  private void repay(int contract) {
    for (int party = 1; party < PARTIES_OF_A_LEASE; party++) {
      put(Kind.LEASE, party, contract, 632);
    }
    writeChannels(1);
    note(1, 500);
  }

  private void renew(int contract) {
    for (int party = 0; party < PARTIES_OF_A_LEASE; party++) {
      put(Kind.LEASE, party, contract, 440);
      put(Kind.LEASE, party, contract, 390);
    }
  }

  private void writeChannels(int count) {
    for (int i = 0; i < count; i++) {
      int channel = random.nextInt(channels);
      put(Kind.CHANNEL, 0, channel, 420);
      put(Kind.CHANNEL, 0, channel, 330);
    }
  }

  private void note(int count, int bytes) {
    for (int i = 0; i < count; i++) {
      put(Kind.NOTE, 0, notes++, bytes);
    }
  }

  private void put(Kind kind, int party, long object, int bytes) {
    byte[] value = new byte[bytes];
    random.nextBytes(value);
    entry.add(new Write(key(kind, party, object), value));
    entryBytes += bytes;
    if (entryBytes >= ENTRY_BYTES) {
      long began = System.nanoTime();
      Replica replica = vault.replica(VaultTest.NODE);
      List<Entry> entries = List.of(new Entry(replica.head(), 1, Writes.encode(entry)));
      VaultTest.send(vault, 1, Position.START, replica.head().seq(), entries);
      vault.sync();
      longestNanos = Math.max(longestNanos, System.nanoTime() - began);
      entry.clear();
      entryBytes = 0;
    }
  }

  private static byte[] key(Kind kind, int party, long object) {
    SplittableRandom ofObject = new SplittableRandom(object * PARTIES_OF_A_LEASE + party);
    byte[] id = new byte[kind == Kind.CHANNEL ? 8 : kind == Kind.NOTE ? 24 : 32];
    ofObject.nextBytes(id);
    return Records.key(ofObject.nextInt(30_000), kind, id);
  }

  /** What the watchtower spends to read one of the older leases, in microseconds. */
  private double lookUp() {
    long began = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    for (int i = 0; i < LOOK_UPS; i++) {
      Objects.checkIndex(0, vault.values(key(Kind.LEASE, 0, random.nextInt(contracts / 2))).size());
    }
    return (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - began) / 1e3 / LOOK_UPS;
  }

  private void phase(String name, int count, IntConsumer each) throws IOException {
    Map<String, long[]> before = usedByThread();
    for (int index = 0; index < count; index++) {
      each.accept(index);
    }
    vault.awaitStored();
    System.out.printf("%-8s %5d MB of records;", name, size(folder.resolve("records")) >> 20);
    usedByThread()
        .forEach(
            (thread, used) -> {
              long[] was = before.getOrDefault(thread, new long[2]);
              if (used[0] - was[0] >= count || thread.equals("intake")) {
                System.out.printf(
                    " %s %d B %.1f us;",
                    thread, (used[0] - was[0]) / count, (used[1] - was[1]) / 1e3 / count);
              }
            });
    System.out.printf(" longest save %d ms; look-up %.0f us%n", longestNanos / 1_000_000, lookUp());
    longestNanos = 0;
  }

  /** Bytes written and nanoseconds of CPU. */
  private static Map<String, long[]> usedByThread() {
    Map<String, long[]> used = new TreeMap<>();
    for (File thread : Objects.requireNonNull(new File("/proc/self/task").listFiles())) {
      try {
        long[] sums = used.computeIfAbsent(words(thread.toPath(), "comm")[0], _ -> new long[2]);
        sums[0] += Long.parseLong(words(thread.toPath(), "io")[3]);
        sums[1] += Long.parseLong(words(thread.toPath(), "schedstat")[0]);
      } catch (IOException ended) {
        // It only prepared a file of the log.
      }
    }
    return used;
  }

  private static String[] words(Path thread, String file) throws IOException {
    return Files.readString(thread.resolve(file)).split("\\s+", -1);
  }

  private static long size(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.mapToLong(file -> file.toFile().length()).sum();
    }
  }
}
