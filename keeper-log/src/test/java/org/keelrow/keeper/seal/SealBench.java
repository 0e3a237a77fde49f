package org.keelrow.keeper.seal;

import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Random;
import java.util.function.BiPredicate;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.quorum.Draft;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.net.Identity;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;

/** Prints the CPU time and bytes that sealing adds to a write and to an entry. */
public final class SealBench {
  private static final int REPEATS = 50_000;
  private static final int ROUNDS = 5;

  private SealBench() {}

  public static void main(String[] args) {
    Identity node = Identity.generate();
    writes(node, "a contract's record, rewritten", Records.Kind.CONTRACT, 640, true);
    writes(node, "a party's record, rewritten", Records.Kind.PARTY, 100, true);
    writes(node, "a request or events, new", Records.Kind.REQUEST, 60, false);

    Notary notary = new LogKey(node).notary();
    Proofs proofs = new LogKey(node).proofs();
    Draft draft = new Draft(Position.START, Position.FIRST_SEALED_EPOCH, 0, Membership.NONE);
    StateDigest digest = new StateDigest();
    byte[] writes = notary.entry(draft, draft.epoch(), new byte[0], digest);
    Entry entry = new Entry(Position.START, draft.epoch(), writes);
    time("an entry, signed", writes.length, _ -> notary.entry(draft, 1, new byte[0], digest));
    time("an entry, checked", writes.length, _ -> proofs.savedBefore(entry).orElseThrow());
  }

  private static void writes(
      Identity node, String name, Records.Kind kind, int bytes, boolean old) {
    byte[] value = new byte[bytes];
    new Random(1).nextBytes(value);
    byte[] key = Records.key(1, kind, new byte[kind == Records.Kind.PARTY ? 0 : 32]);
    Sealer sealer = new Sealer(new LogKey(node), holding(old ? value.clone() : null));
    List<Write> batch = List.of(new Write(key, value));
    Sealer.Batch first = sealer.seal(batch);
    sealer.onStored(first);
    time(
        name,
        first.run().length - Writes.size(batch),
        i -> {
          value[1] = (byte) i;
          sealer.onStored(sealer.seal(batch));
        });
  }

  private static void time(String name, long bytes, IntConsumer task) {
    long best = Long.MAX_VALUE;
    for (int round = 0; round < ROUNDS; round++) {
      long began = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      for (int i = 0; i < REPEATS; i++) {
        task.accept(i);
      }
      best = Math.min(best, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - began);
    }
    System.out.printf("%-32s %6.1f us %4d bytes%n", name, best / 1e3 / REPEATS, bytes);
  }

  private static Store holding(byte @Nullable [] value) {
    return new Store() {
      @Override
      public byte @Nullable [] get(byte[] key) {
        return value;
      }

      @Override
      public void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {
        throw new UnsupportedOperationException("sealing only looks records up");
      }
    };
  }
}
