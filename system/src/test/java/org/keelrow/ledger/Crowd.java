package org.keelrow.ledger;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.keelrow.ledger.client.Follower;
import org.keelrow.ledger.client.GenesisFile;
import org.keelrow.ledger.client.KnownSeats;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.ledger.client.ViewClock;
import org.keelrow.net.Identity;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.Transport;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Network;
import org.keelrow.protocol.chain.Status;

/**
 * A process with many of {@link CrowdBench}'s clients. Each is the client that a node or keeper
 * has, with its own identity, address and connections. They share threads, and one folder.
 */
final class Crowd {
  private Crowd() {}

  /**
   * Takes the folder, the first client, their number, how many clients are nodes, and how many of
   * those start afresh.
   */
  public static void main(String[] args) throws Exception {
    Path folder = Path.of(args[0]);
    int first = Integer.parseInt(args[1]);
    int count = Integer.parseInt(args[2]);
    int nodes = Integer.parseInt(args[3]);
    int starting = Integer.parseInt(args[4]);
    var threads =
        new Transport(
            Identity.generate(), null, Math.min(4, Runtime.getRuntime().availableProcessors()));
    List<Transport> peers =
        IntStream.range(first, first + count)
            .parallel()
            .mapToObj(
                i ->
                    threads.as(
                        Identity.generate(),
                        InetAddress.ofLiteral("127.1.%d.%d".formatted(i / 250, 1 + i % 250))))
            .toList();
    peers.forEach(peer -> System.out.println(peer.identity().fingerprint()));

    var orders = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    long apartNanos = Long.parseLong(orders.readLine());
    ProcessConfig replica = ProcessConfig.read(folder.resolve("ledger-0.toml"));
    Network network = GenesisFile.read(replica.genesis()).network();
    var currentAt = new AtomicLongArray(count);
    var height = new AtomicLong();
    var oldestView = new AtomicLong();
    Runnable arrivals =
        () -> {
          long begun = System.nanoTime();
          for (int i = 0; i < count; i++) {
            LockSupport.parkNanos(begun + i * apartNanos - System.nanoTime());
            var client =
                new LedgerClient(
                    peers.get(i),
                    new KnownSeats(folder.resolve("member"), replica.ledger()),
                    network,
                    Thread.ofVirtual().factory());
            Follower follower = new Gauge(i, currentAt, oldestView, height);
            if (first + i < starting) {
              client.follow(List.of(first + i), follower);
            } else if (first + i < nodes) {
              client.followAfter(height.get(), List.of(first + i), follower);
            } else {
              var _ =
                  client
                      .followWindows(List.of(), follower)
                      .add(new Random(i).ints(120, 0, nodes).boxed().toList());
            }
          }
        };
    Thread.ofPlatform().daemon().start(arrivals);
    for (String order = orders.readLine(); order != null; order = orders.readLine()) {
      long since = Long.parseLong(order);
      System.out.println(
          IntStream.range(0, count).filter(i -> currentAt.get(i) > since).count()
              + " "
              + oldestView.getAndSet(0));
    }
  }

  /** Notes when a client's view was last current, and the greatest age that any has reached. */
  private record Gauge(
      int client, AtomicLongArray currentAt, AtomicLong oldestView, AtomicLong height)
      implements Follower {
    @Override
    public void onBlock(Block block) {
      height.set(block.height());
    }

    @Override
    public boolean takeEarly(long height, List<Status> statuses) {
      return true;
    }

    @Override
    public void onCurrent(long asOfNanos) {
      long now = System.currentTimeMillis();
      long before = currentAt.getAndSet(client, now - (ViewClock.now() - asOfNanos) / 1_000_000);
      oldestView.accumulateAndGet(before == 0 ? 0 : now - before, Math::max);
    }
  }
}
