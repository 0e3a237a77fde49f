package org.keelrow.ledger;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseTerms;

/**
 * The ledger's half of the busiest hub's exit, on three replicas that have just started. It prints
 * when each block reaches a follower of all accounts, and the replicas' CPU. It runs only when
 * named: {@code -Dtest=FastExitBench}.
 */
class FastExitBench {
  private static final int LEASES = Integer.getInteger("leases", 390_000);
  private static final boolean LONG_FORM = Boolean.getBoolean("long");
  private static final int HUBS = 200;
  private static final int TRADERS = 30_000;
  private static final long BLOCK_NANOS = Params.DEFAULT.blockMs() * 1_000_000L;

  private record Arrival(long height, long nanos, long pots) {}

  @TempDir Path folder;

  private final List<Genesis.Channel> channels = new ArrayList<>();
  private final Map<Set<Integer>, Integer> channelIds = new HashMap<>();

  @Test
  void handOffsReachTheirFollowers() throws Exception {
    var random = new Random(1);
    List<LeaseTerms> leases = Stream.generate(() -> lease(random)).limit(LEASES).toList();
    try (var net = new TestNetwork(folder, 3, genesis());
        var processes = new ReplicaProcesses(folder, net, System.getProperty("flags", "-Xmx1g"))) {
      List<Tx> all = transactions(net, leases);
      Collections.shuffle(all, random);
      processes.start(0, 1, 2);
      net.settle();
      BlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>();
      net.client.followAll(
          block ->
              arrivals.add(
                  new Arrival(
                      block.height(),
                      System.nanoTime(),
                      block.statuses().stream().filter(Status.Lease.class::isInstance).count())));
      Arrival idle = arrivals.take();
      for (int i = 0; i < 3; i++) {
        idle = arrivals.take();
      }
      long cpuMs = IntStream.range(0, 3).mapToLong(processes::cpuMillis).sum();
      all.stream().map(net.client::submit).toList().forEach(CompletableFuture::join);
      System.out.printf(
          "%d transactions queued after %d ms%n",
          all.size(), (System.nanoTime() - idle.nanos) / 1_000_000);
      for (long pots = 0; pots < LEASES; ) {
        Arrival next = arrivals.take();
        pots += next.pots;
        long blocks = next.height - idle.height;
        System.out.printf(
            "block %d: %d pots, %d ms behind the beat%n",
            blocks, next.pots, (next.nanos - idle.nanos - blocks * BLOCK_NANOS) / 1_000_000);
      }
      cpuMs = IntStream.range(0, 3).mapToLong(processes::cpuMillis).sum() - cpuMs;
      System.out.printf("CPU of all replicas: %.1f us a lease%n", 1000.0 * cpuMs / LEASES);
    }
  }

  /** Hub 0 is the one that died. It is the first of two to four hubs. */
  private LeaseTerms lease(Random random) {
    int[] ends = random.ints(HUBS, HUBS + TRADERS).distinct().limit(2).toArray();
    int lastHub = 1 + ends[1] % (HUBS - 1);
    List<Integer> path = new ArrayList<>(List.of(ends[0], 0));
    random
        .ints(1, HUBS)
        .filter(hub -> hub != lastHub)
        .distinct()
        .limit(random.nextInt(3))
        .forEach(path::add);
    path.addAll(List.of(lastHub, ends[1]));
    return new LeaseTerms(
        new Hash(random.nextLong(), 1, 2, 3),
        path,
        IntStream.range(1, path.size())
            .mapToObj(i -> channel(path.get(i - 1), path.get(i)))
            .toList(),
        new Amounts(random.nextLong(100_000, 10_000_000), random.nextLong(100_000, 10_000_000)),
        0,
        0);
  }

  private int channel(int one, int other) {
    return channelIds.computeIfAbsent(
        Set.of(one, other),
        _ -> {
          channels.add(
              new Genesis.Channel(one, other, new Amounts(15_000_000_000L, 15_000_000_000L)));
          return channels.size() - 1;
        });
  }

  private Genesis genesis() {
    List<Genesis.Account> accounts =
        IntStream.range(0, HUBS + TRADERS)
            .mapToObj(id -> TestNetwork.account(id, TestNetwork.key(id)))
            .toList();
    return new Genesis(Hash.ZERO, Params.DEFAULT, accounts, channels);
  }

  private static List<Tx> transactions(TestNetwork net, List<LeaseTerms> leases) {
    List<Tx> all = new ArrayList<>();
    leases.stream()
        .collect(
            Collectors.groupingBy(
                lease -> lease.parties().get(2),
                Collectors.mapping(FastExitBench::handOff, Collectors.toList())))
        .forEach(
            (hub, items) ->
                all.addAll(Tx.pack(net.network, hub, net.keys.get(hub), 10_000, items)));
    return all;
  }

  private static Item handOff(LeaseTerms lease) {
    return LONG_FORM
        ? new Item.FastHandOff(lease, 1)
        : new Item.ShortHandOff(
            lease.contract(), lease.channels(), 1, lease.stakes(), lease.armBy(), lease.nonce());
  }
}
