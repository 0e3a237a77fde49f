package org.keelrow.ledger;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.keelrow.ledger.client.Follower;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.ledger.client.Receipt;
import org.keelrow.net.Identity;
import org.keelrow.net.Transport;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.rules.Refusal;

/** Prints the figures in docs/ledger.md. It runs only when named: {@code -Dtest=LedgerBench}. */
@Execution(ExecutionMode.SAME_THREAD)
class LedgerBench {
  private static final int LEASES = Integer.getInteger("leases", 400_000);

  /** Each has up to two connections to a replica, which takes 256 from one address. */
  private static final int FOLLOWERS = Integer.getInteger("followers", 100);

  private static final int HUBS = TestNetwork.MAX_CHANNELS;
  private static final int TRADERS = 3000;
  private static final int SENDERS = 20;

  @TempDir Path folder;

  @Test
  void recovery() throws Exception {
    try (var net = new TestNetwork(folder, 3, 2, TestNetwork.params(250, 16));
        var processes = new ReplicaProcesses(folder, net, "-Xmx256m")) {
      processes.start(0, 1, 2);
      var recorder = new Recorder();
      net.client.followAll(recorder);
      for (int round = 0; round < 5; round++) {
        int leader = net.settle();
        recorder.awaitCurrent();
        processes.kill(leader);
        long started = System.nanoTime();
        recorder.awaitCurrent();
        report("leader killed, view current again", started);

        Disks.wipe(net.data(leader));
        started = System.nanoTime();
        processes.start(leader);
        net.settle(leader);
        report("wiped replica started, caught up", started);

        processes.kill(0, 1, 2);
        started = System.nanoTime();
        processes.start(0, 1, 2);
        recorder.awaitCurrent();
        report("all started, view current again", started);
      }
    }
  }

  @Test
  void massExit() throws Exception {
    try (var net = new TestNetwork(folder, 3, 1 + HUBS + TRADERS, Params.DEFAULT);
        var processes = new ReplicaProcesses(folder, net, System.getProperty("flags", "-Xmx3g"));
        var crowd = new Transport(Identity.generate(), null, 4)) {
      List<LeaseTerms> leases = IntStream.range(0, LEASES).mapToObj(LedgerBench::lease).toList();
      List<Tx> handOffs = handOffs(net, leases);
      processes.start(0, 1, 2);
      int leader = net.settle();

      long started = System.nanoTime();
      List<LedgerClient> clients = new ArrayList<>();
      var oldest = new AtomicLong();
      var joined = new AtomicInteger();
      for (int i = 0; i < FOLLOWERS; i++) {
        clients.add(new LedgerClient(crowd, net.seats, net.network));
        int trader = 1 + HUBS + 3 * i;
        clients
            .getLast()
            .follow(List.of(trader, trader + 1, trader + 2), new Ageing(oldest))
            .add(List.of())
            .thenRun(joined::incrementAndGet);
      }
      Await.until("all followers have a snapshot", () -> joined.get() == FOLLOWERS);
      report(FOLLOWERS + " followers joined", started);
      Thread.sleep(10_000);
      reportCpu("10 s idle", processes, leader, () -> Thread.sleep(10_000));

      var handedOff = new AtomicInteger();
      net.client.follow(List.of(0), block -> handedOff.addAndGet(handedOff(block)));
      oldest.set(0);
      reportCpu(
          "exit",
          processes,
          leader,
          () -> {
            long exit = System.nanoTime();
            // They are more than the ledger's queue holds, so they are repeated, as parties do.
            while (handedOff.get() < LEASES) {
              submitAll("hand-off transactions", clients, handOffs);
              for (int waited = 0; waited < 200 && handedOff.get() < LEASES; waited++) {
                Thread.sleep(100);
              }
            }
            report("hand-offs seen in blocks", exit);
          });
      System.out.printf("oldest view of any follower: %d ms%n", oldest.get() / 1_000_000);
      clients.forEach(LedgerClient::close);

      processes.kill(leader);
      Disks.wipe(net.data(leader));
      started = System.nanoTime();
      processes.start(leader);
      net.settle(leader);
      report("wiped replica started, caught up", started);
    }
  }

  private static LeaseTerms lease(int index) {
    int neighbour = 1 + index % HUBS;
    int trader = 1 + HUBS + index % (TRADERS - 1);
    return new LeaseTerms(
        new Hash(index, 1, 2, 3),
        List.of(trader, 0, neighbour, 1 + neighbour % HUBS, trader + 1),
        List.of(5000, neighbour - 1, 5001, 5002),
        new Amounts(100, 100),
        0,
        0);
  }

  private static SignedLease signed(TestNetwork net, LeaseTerms lease) {
    var loan = new LeaseVersion.Loan(0, 80_000);
    var version = new LeaseVersion.Active(1, 0, 80_000, List.of(loan, loan, loan));
    Hash digest = version.digest(net.network.id(), lease.address());
    var signatures = lease.parties().stream().map(id -> net.keys.get(id).sign(digest)).toList();
    return new SignedLease(version, signatures);
  }

  private static List<Tx> handOffs(TestNetwork net, List<LeaseTerms> leases) {
    List<SignedLease> signed = leases.parallelStream().map(lease -> signed(net, lease)).toList();
    List<Tx> all = new ArrayList<>();
    for (int hub = 1; hub <= HUBS; hub++) {
      List<Item> items = new ArrayList<>();
      for (int i = hub - 1; i < leases.size(); i += HUBS) {
        items.add(new Item.HandOff(leases.get(i), 1, signed.get(i), null));
      }
      all.addAll(Tx.pack(net.network, hub, net.keys.get(hub), 10_000, items));
    }
    return all;
  }

  private static int handedOff(Block block) {
    return (int)
        block.statuses().stream()
            .filter(status -> status instanceof Status.Lease lease && lease.window() != null)
            .count();
  }

  private static void submitAll(
      String what, List<LedgerClient> clients, List<? extends Submission> all) {
    long started = System.nanoTime();
    List<CompletableFuture<Receipt>> receipts = new ArrayList<>();
    for (Submission submission : all) {
      receipts.add(clients.get(receipts.size() % SENDERS).submit(submission));
    }
    long queued =
        receipts.stream().map(CompletableFuture::join).filter(LedgerBench::arrived).count();
    report(queued + " of " + all.size() + " " + what + " replicated", started);
  }

  private static boolean arrived(Receipt receipt) {
    return receipt.isQueued() || receipt.code() == Refusal.ALREADY_DONE;
  }

  private interface Work {
    void run() throws Exception;
  }

  private static void reportCpu(String what, ReplicaProcesses processes, int leader, Work work)
      throws Exception {
    long[] before = IntStream.range(0, 3).mapToLong(processes::cpuMillis).toArray();
    work.run();
    for (int seat = 0; seat < 3; seat++) {
      String role = seat == leader ? "leader" : "follower";
      System.out.printf(
          "%s, %s CPU: %d ms%n", what, role, processes.cpuMillis(seat) - before[seat]);
    }
  }

  private static void report(String what, long started) {
    System.out.printf("%s: %d ms%n", what, (System.nanoTime() - started) / 1_000_000);
  }

  /** Notes how old a view got before it was renewed. */
  private static final class Ageing implements Follower {
    private final AtomicLong oldest;
    private long asOf = System.nanoTime();

    Ageing(AtomicLong oldest) {
      this.oldest = oldest;
    }

    @Override
    public void onBlock(Block block) {}

    @Override
    public void onCurrent(long asOfNanos) {
      oldest.accumulateAndGet(System.nanoTime() - asOf, Math::max);
      asOf = asOfNanos;
    }
  }
}
