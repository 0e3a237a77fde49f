package org.keelrow.node.store;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.keeper.seal.Sealer;
import org.keelrow.net.Identity;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Records.Kind;
import org.keelrow.protocol.store.Write;

/** Prints what a traders' node spends on reading, sealing and storing records. Linux only. */
public final class StoreBench {
  private static final int CONTRACTS = Integer.getInteger("contracts", 210_000);
  private static final int ACCOUNTS = 7_500;
  private static final int WRITES_A_BATCH = 8;
  private static final long NANOS_A_WRITE = 10_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final WriteBehindStore store;
  private final Sealer sealer;
  private List<Write> batch = new ArrayList<>();
  private long dueNanos;

  private StoreBench(WriteBehindStore store) {
    this.store = store;
    this.sealer = new Sealer(new LogKey(Identity.generate()), store.stored());
  }

  /** Takes an empty folder. */
  public static void main(String[] args) throws Exception {
    long hotBytes = Runtime.getRuntime().maxMemory() / 4;
    try (var disk = new RocksCache(Path.of(args[0], "records"));
        var store = new WriteBehindStore(disk, Duration.ofMillis(250), hotBytes)) {
      new StoreBench(store).run();
    }
  }

  private void run() throws Exception {
    measure(
        "an end of an open",
        contract -> {
          write(Kind.TERMS, contract, 90);
          for (int step = 1; step <= 3; step++) {
            write(Kind.LEASE, contract, 190 * step);
            write(Kind.CONTRACT, contract, 110 * step);
            write(Kind.EVENTS, contract + step * CONTRACTS, 100);
          }
        });
    for (int round = 0; round < 4; round++) {
      measure("a contract, rewritten", _ -> rewrite(Kind.CONTRACT));
    }
    measure("a lease, read", _ -> store.get(key(Kind.LEASE, random.nextInt(CONTRACTS))));
    measure("a lease, rewritten", _ -> rewrite(Kind.LEASE));
  }

  private void rewrite(Kind kind) {
    int contract = random.nextInt(CONTRACTS);
    if (store.get(key(kind, contract)) instanceof byte[] old) {
      write(kind, contract, old.length);
    }
  }

  private void write(Kind kind, int number, int bytes) {
    byte[] value = new byte[bytes];
    random.nextBytes(value);
    value[0] = Records.FORMAT;
    value[1] = 0; // No answer.
    batch.add(new Write(key(kind, number), value));
    dueNanos += NANOS_A_WRITE;
    if (batch.size() == WRITES_A_BATCH) {
      Sealer.Batch sealed = sealer.seal(batch);
      store.put(sealed.written(), List.of(), new byte[1]);
      sealer.onStored(sealed);
      batch = new ArrayList<>();
    }
  }

  private void measure(String name, IntConsumer step) throws Exception {
    long cpu = cpuNanos();
    long written = bytesWritten();
    dueNanos = System.nanoTime();
    for (int i = 0; i < CONTRACTS; i++) {
      step.accept(i);
      while (store.isFull() || dueNanos - System.nanoTime() > 0) {
        Thread.sleep(5);
      }
    }
    Thread.sleep(500);
    System.out.printf(
        "%-24s %6.1f us %6d bytes%n",
        name, (cpuNanos() - cpu) / 1e3 / CONTRACTS, (bytesWritten() - written) / CONTRACTS);
  }

  private static byte[] key(Kind kind, int number) {
    long mixed = number * 0x9E3779B97F4A7C15L;
    return Records.key(number % ACCOUNTS, kind, new Hash(mixed, mixed * 3, mixed * 5, mixed * 7));
  }

  private static long cpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  private static long bytesWritten() throws Exception {
    String counts = Files.readString(Path.of("/proc/self/io"));
    return Long.parseLong(counts.replaceAll("(?s).*\nwchar: (\\d+).*", "$1"));
  }
}
