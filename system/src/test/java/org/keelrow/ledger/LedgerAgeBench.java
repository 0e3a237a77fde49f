package org.keelrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.ledger.archive.Archive;
import org.keelrow.ledger.client.Follower;
import org.keelrow.ledger.client.Subject;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Lane;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Release;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.ledger.Admitted;
import org.keelrow.protocol.ledger.Ledger;
import org.keelrow.rules.StandardRules;

/**
 * Takes one replica through exit after exit, and prints what that leaves behind. It puts entries
 * straight into the replica's log, so signatures are not checked and blocks do not wait for their
 * time. It runs only when named: {@code -Dtest=LedgerAgeBench}.
 */
class LedgerAgeBench {
  private static final int LEASES = Integer.getInteger("leases", 10_000_000);
  private static final int AN_EXIT = Math.min(LEASES, 400_000);
  private static final boolean COMPLETE = Boolean.getBoolean("complete");
  private static final int HUBS = TestNetwork.MAX_CHANNELS;
  private static final int TRADERS = 30_000;
  private static final long EXPIRY = 1_000_000;
  private static final Signature BLANK = new Signature(new byte[64]);

  @TempDir Path folder;

  private long longestImageNanos;
  private long longestSnapshotNanos;

  @Test
  void leasesAreHandedOffJudgedAndPaid() throws Exception {
    try (var net =
        new TestNetwork(folder, 1, 1 + HUBS + TRADERS, TestNetwork.params(600_000, 30))) {
      var briefly =
          new Archive.Settings(Duration.ZERO, 16 << 20, 16_384, 0, InstantSource.system());
      try (var server = new LedgerServer(net.config(0), 20_000, StandardRules.BOOK, briefly)) {
        net.settle();
        long fresh = liveMb();
        System.out.printf("live heap of a new replica: %d MB%n", fresh);
        for (int first = 0; first < LEASES; first += AN_EXIT) {
          exit(server, first);
        }
        System.out.printf("live heap after %d leases: %d MB more%n", LEASES, liveMb() - fresh);
        System.out.printf(
            "longest hold on blocks: %d ms for an image, %d ms for the hub's snapshot%n",
            longestImageNanos / 1_000_000, longestSnapshotNanos / 1_000_000);
      }
      long bytes = 0;
      for (Path file : Disks.files(net.data(0).resolve("finished"), ".*")) {
        bytes += Files.size(file);
      }
      System.out.printf("on disk: %d bytes a lease%n", bytes / LEASES);
      restart(net);
    }
  }

  private void exit(LedgerServer server, int first) throws Exception {
    var loan = new LeaseVersion.Loan(0, 80_000);
    var term = new LeaseVersion.Active(1, 0, 80_000, List.of(loan, loan, loan));
    var signed = new SignedLease(term, Collections.nCopies(5, BLANK));
    step(
        server,
        "hand-offs",
        first,
        2,
        lease ->
            COMPLETE ? new Item.HandOff(lease, 1, signed, null) : new Item.FastHandOff(lease, 1));
    if (!COMPLETE) {
      step(server, "claims", first, 2, lease -> new Item.ClaimPot(lease.address(), signed));
    }
    assertThat(server.chain().locked(Ledger::totals).inPots())
        .isEqualTo(AN_EXIT * lease(0).total());
    step(
        server,
        "releases",
        first,
        0,
        lease ->
            new Item.ReleasePot(
                new Cosigned<>(new Release(lease.address(), 7, EXPIRY), BLANK, BLANK)));
    assertThat(server.chain().locked(Ledger::totals).inPots()).isZero();
  }

  /** The party at that position sends an item for each lease, as far as the queue has room. */
  private void step(
      LedgerServer server, String what, int first, int position, Function<LeaseTerms, Item> item)
      throws Exception {
    Queue<Blob> unsent = transactions(first, position, item);
    long offering = 0;
    long making = 0;
    long mostMb = 0;
    int blocks = 0;
    while (!unsent.isEmpty() || server.chain().locked(LedgerAgeBench::isBusy)) {
      long started = System.nanoTime();
      while (!unsent.isEmpty() && server.chain().locked(LedgerAgeBench::hasRoom)) {
        List<Blob> batch = new ArrayList<>();
        for (int bytes = 0;
            bytes < 512 << 10 && !unsent.isEmpty();
            bytes += batch.getLast().size()) {
          batch.add(unsent.remove());
        }
        server.log().append(new Entry.Batch(batch, 0, null).encode());
      }
      long offered = System.nanoTime();
      server.log().append(new Entry.Tick(server.chain().height() + 1, AN_EXIT, true, 0).encode());
      offering += offered - started;
      making += System.nanoTime() - offered;
      if (blocks++ % 10 == 0 && first + AN_EXIT >= LEASES) {
        mostMb = Math.max(mostMb, liveMb());
        timeSnapshots(server.chain());
      }
    }
    System.out.printf(
        "%d %s: %d ms to queue, %d ms for %d blocks%s%n",
        first + AN_EXIT,
        what,
        offering / 1_000_000,
        making / 1_000_000,
        blocks,
        mostMb == 0 ? "" : ", with up to " + mostMb + " MB live");
  }

  private static long liveMb() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20;
  }

  private static boolean isBusy(Ledger ledger) {
    return ledger.openWindows() > 0
        || Stream.of(Lane.values()).anyMatch(lane -> ledger.waiting(lane) > 0);
  }

  /** The queue holds about 8,300 full transactions of complete versions. */
  private static boolean hasRoom(Ledger ledger) {
    return ledger.waiting(Lane.HAND_OFFS) + ledger.waiting(Lane.CLAIMS) < 8000;
  }

  private void timeSnapshots(Chain chain) {
    long started = System.nanoTime();
    var _ = chain.freeze();
    long frozen = System.nanoTime();
    var _ = chain.snapshot(IntSet.of(0), -1);
    longestImageNanos = Math.max(longestImageNanos, frozen - started);
    longestSnapshotNanos = Math.max(longestSnapshotNanos, System.nanoTime() - frozen);
  }

  private static Queue<Blob> transactions(
      int first, int position, Function<LeaseTerms, Item> item) {
    Queue<Blob> all = new ArrayDeque<>();
    int aTransaction =
        (Params.MAX_TX_BYTES - Tx.OVERHEAD) / (item.apply(lease(TRADERS - 9)).encode().length + 2);
    IntStream.range(first, first + AN_EXIT)
        .boxed()
        .collect(Collectors.groupingBy(index -> lease(index).parties().get(position)))
        .forEach(
            (sender, own) ->
                own.stream()
                    .map(index -> item.apply(lease(index)))
                    .gather(Gatherers.windowFixed(aTransaction))
                    .map(
                        items ->
                            new Admitted.Transaction(
                                new Tx(sender, EXPIRY, items, BLANK), Blob.EMPTY))
                    .forEach(tx -> all.add(new Blob(tx.encode()))));
    return all;
  }

  private static LeaseTerms lease(int index) {
    int neighbour = 1 + index % HUBS;
    int left = index % TRADERS;
    int right = (left + 1 + index % (TRADERS - 7)) % TRADERS;
    return new LeaseTerms(
        new Hash(index, 1, 2, 3),
        List.of(1 + HUBS + left, 0, neighbour, 1 + neighbour % HUBS, 1 + HUBS + right),
        List.of(5000, neighbour - 1, 5001, 5002),
        new Amounts(10, 10),
        0,
        0);
  }

  private void restart(TestNetwork net) throws Exception {
    try (var processes = new ReplicaProcesses(folder, net, "-Xmx1g")) {
      long started = System.nanoTime();
      processes.start(0);
      net.settle();
      assertThat(net.client.lookUp(new Subject.Lease(lease(0).address())).get()).isPresent();
      System.out.printf("restarted in %d ms%n", (System.nanoTime() - started) / 1_000_000);
      for (int account : new int[] {HUBS + 1000, 0}) {
        var leases = new LeaseCount();
        started = System.nanoTime();
        try (var following = net.client.follow(List.of(account), leases)) {
          following.add(List.of()).get();
        }
        System.out.printf(
            "a snapshot with %d leases: %d ms%n",
            leases.count, (System.nanoTime() - started) / 1_000_000);
      }
    }
  }

  private static final class LeaseCount implements Follower {
    long count;

    @Override
    public boolean takeEarly(long height, List<Status> statuses) {
      count += statuses.stream().filter(Status.Lease.class::isInstance).count();
      return true;
    }

    @Override
    public void onBlock(Block block) {
      takeEarly(block.height(), block.statuses());
    }
  }
}
