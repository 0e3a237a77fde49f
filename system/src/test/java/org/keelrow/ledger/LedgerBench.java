package org.keelrow.ledger;

import java.io.BufferedOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.ledger.client.Follower;
import org.keelrow.ledger.client.GenesisFile;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.ledger.client.Receipt;
import org.keelrow.ledger.proof.Exporter;
import org.keelrow.ledger.proof.Verification;
import org.keelrow.net.Identity;
import org.keelrow.net.Transport;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.crypto.Ed25519;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.rules.StandardRules;

/** Prints the ledger's figures. It runs only when named: {@code -Dtest=LedgerBench}. */
@Execution(ExecutionMode.SAME_THREAD)
class LedgerBench {
  private static final int LEASES = Integer.getInteger("leases", 400_000);

  /** Each has up to two connections to a replica, which takes 256 from one address. */
  private static final int FOLLOWERS = Integer.getInteger("followers", 100);

  private static final int HUBS = TestNetwork.MAX_CHANNELS;
  private static final int TRADERS = 3000;
  private static final int SENDERS = 20;
  private static final int EMPTY_BLOCKS = Integer.getInteger("blocks", 10_000);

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

  /** Fast hand-offs fill blocks with the most items, and complete ones with the most signatures. */
  @ParameterizedTest
  @ValueSource(strings = {"empty", "fast", "complete"})
  void history(String blocks) throws Exception {
    boolean empty = blocks.equals("empty");
    Params params = empty ? TestNetwork.params(10, 3000) : Params.DEFAULT;
    try (var net = new TestNetwork(folder, 3, 1 + HUBS + TRADERS, params);
        var processes = new ReplicaProcesses(folder, net, System.getProperty("flags", "-Xmx3g"))) {
      List<LeaseTerms> leases =
          IntStream.range(0, empty ? 0 : LEASES).mapToObj(LedgerBench::lease).toList();
      List<Tx> handOffs =
          blocks.equals("fast")
              ? packed(net, leases, lease -> new Item.FastHandOff(lease, 1))
              : handOffs(net, leases);
      processes.start(0, 1, 2);
      net.settle();
      var pots = new AtomicLong();
      net.client.follow(
          List.of(0),
          block -> {
            long made = block.statuses().stream().filter(Status.Lease.class::isInstance).count();
            pots.addAndGet(made);
            if (block.transactions() > 0) {
              System.out.printf("block %d: %d places%n", block.height(), block.transactions());
            }
          });
      while (net.client.height().get() < (empty ? EMPTY_BLOCKS : params.window() / 2)) {
        Thread.sleep(1000);
      }
      while (pots.get() < leases.size()) {
        submitAll("hand-off transactions", Collections.nCopies(SENDERS, net.client), handOffs);
        Thread.sleep(10_000);
      }
      long archived = 0;
      for (Path file : Disks.files(net.data(0), ".*\\.blocks")) {
        archived += Files.size(file);
      }

      Path export = folder.resolve("export");
      long started = System.nanoTime();
      try (var out = new BufferedOutputStream(Files.newOutputStream(export))) {
        new Exporter(net.client, net.seats, GenesisFile.read(net.config(0).genesis()))
            .write(null, null, out);
      }
      report(
          blocks + ": exported " + Files.size(export) + " of " + archived + " archived bytes",
          started);
      processes.kill(0, 1, 2);
      long checked = Ed25519.SCHEME.checked();
      started = System.nanoTime();
      try (var in = Files.newInputStream(export)) {
        long last = Verification.of(in, null, StandardRules.BOOK, List.of()).last();
        report(
            blocks
                + ": verified "
                + last
                + " blocks and "
                + (Ed25519.SCHEME.checked() - checked)
                + " members' signatures",
            started);
      }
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
    return packed(net, leases, lease -> new Item.HandOff(lease, 1, signed(net, lease), null));
  }

  private static List<Tx> packed(
      TestNetwork net, List<LeaseTerms> leases, Function<LeaseTerms, Item> handOff) {
    List<Item> handOffs = leases.parallelStream().map(handOff).toList();
    List<Tx> all = new ArrayList<>();
    for (int hub = 1; hub <= HUBS; hub++) {
      List<Item> items = new ArrayList<>();
      for (int i = hub - 1; i < leases.size(); i += HUBS) {
        items.add(handOffs.get(i));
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
