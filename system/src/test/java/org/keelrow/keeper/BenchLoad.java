package org.keelrow.keeper;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongPredicate;
import org.keelrow.keeper.client.KeeperLog;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Identity;
import org.keelrow.net.Transport;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

/**
 * Nodes that only save. An update is three saves in a row of a 350-byte record: at the proposer, at
 * another node, and at the proposer again. Its latency runs from when it was due.
 */
final class BenchLoad implements AutoCloseable {

  private static final int CONTRACT_BYTES = 350;
  private static final int LEASE_BYTES = 480;
  private static final long SECOND = 1_000_000_000L;

  private final List<Endpoint> keepers;
  private final int recordsPerNode;
  private final int contracts;
  private final List<Node> nodes = new ArrayList<>();
  private final LinkedBlockingQueue<Runnable> steps = new LinkedBlockingQueue<>();
  private final byte[] noise = new byte[1 << 20];
  private long[] latencies = new long[1 << 20];
  private int finished;

  BenchLoad(List<Identity> identities, List<Endpoint> keepers, int recordsPerNode)
      throws InterruptedException {
    this.keepers = keepers;
    this.recordsPerNode = recordsPerNode;
    this.contracts =
        recordsPerNode * 2 / 7; // A contract has two ends, and its lease about five parties.
    ThreadLocalRandom.current().nextBytes(noise);
    for (Identity identity : identities) {
      nodes.add(new Node(identity, MapCache.ofNewLog(identity, keepers)));
    }
  }

  /** Writes every record once. */
  String fill(int perSecond) throws InterruptedException {
    long total = (long) recordsPerNode * nodes.size();
    int[] next = {0};
    return drive(
        perSecond,
        started -> started < total,
        done -> nodes.get(next[0] % nodes.size()).save(next[0]++ / nodes.size(), done));
  }

  String update(int perSecond, int seconds) throws InterruptedException {
    return drive(perSecond, started -> started < (long) perSecond * seconds, this::startUpdate);
  }

  String updateUntilInStep(int perSecond) throws InterruptedException {
    return drive(
        perSecond,
        started ->
            started % 1000 != 0 || nodes.stream().anyMatch(node -> node.log.keepersInStep() < 4),
        this::startUpdate);
  }

  String restoreOne() throws InterruptedException {
    Node old = nodes.removeFirst();
    old.close();
    nodes.addFirst(new Node(old.transport.identity(), new MapCache()));
    return nodes.getFirst().restored + " records";
  }

  @Override
  public void close() {
    nodes.forEach(Node::close);
  }

  private interface Operation {
    void start(Runnable done);
  }

  private void startUpdate(Runnable done) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    Node proposer = nodes.get(random.nextInt(nodes.size()));
    Node acceptor = nodes.get(random.nextInt(nodes.size()));
    int record = random.nextInt(contracts);
    proposer.save(record, () -> acceptor.save(record, () -> proposer.save(record, done)));
  }

  private String drive(int perSecond, LongPredicate goOn, Operation operation)
      throws InterruptedException {
    finished = 0;
    long began = System.nanoTime();
    long started = 0;
    for (boolean going = true;
        going || finished < started;
        Thread.sleep(Duration.ofNanos(250_000))) {
      for (Runnable step = steps.poll(); step != null; step = steps.poll()) {
        step.run();
      }
      long now = System.nanoTime();
      while (going
          && began + started * SECOND / perSecond <= now
          && started - finished < perSecond / 5) {
        long due = began + started++ * SECOND / perSecond;
        operation.start(() -> finish(System.nanoTime() - due));
        going = goOn.test(started);
      }
    }
    Arrays.sort(latencies, 0, finished);
    return String.format(
        Locale.ROOT,
        "p50 %.1f  p99 %.1f  max %.1f ms",
        latencies[finished / 2] / 1e6,
        latencies[(int) (finished * 0.99)] / 1e6,
        latencies[finished - 1] / 1e6);
  }

  private void finish(long nanos) {
    if (finished == latencies.length) {
      latencies = Arrays.copyOf(latencies, 2 * finished);
    }
    latencies[finished++] = nanos;
  }

  private final class Node implements KeeperLog.Listener {
    final MapCache cache;
    final Queue<Write> unsaved = new ConcurrentLinkedQueue<>();
    final Transport transport;
    final KeeperLog log;
    final Queue<Runnable> waiting = new ConcurrentLinkedQueue<>();
    long saved;
    final long restored;

    Node(Identity identity, MapCache cache) throws InterruptedException {
      this.cache = cache;
      transport = new Transport(identity, null, 1);
      log = KeeperLog.open(transport, new LogKey(identity), keepers, cache, this);
      restored = cache.records.size();
    }

    void save(int record, Runnable then) {
      boolean isContract = record < contracts;
      int length = isContract ? CONTRACT_BYTES : LEASE_BYTES;
      int from = ThreadLocalRandom.current().nextInt(noise.length - length);
      long mixed = record * 0x9E3779B97F4A7C15L;
      Hash id = new Hash(mixed, mixed, mixed, mixed >> 32);
      byte[] key =
          Records.key(record % 7500, isContract ? Records.Kind.CONTRACT : Records.Kind.LEASE, id);
      waiting.add(then);
      Write write = new Write(key, Arrays.copyOfRange(noise, from, from + length));
      unsaved.add(write);
      log.append(List.of(write));
    }

    void close() {
      log.close();
      transport.close();
    }

    @Override
    public void onSaved(long ticket, byte[] watermark) {
      for (; saved < ticket; saved++) {
        cache.apply(List.of(unsaved.remove()), watermark);
        steps.add(waiting.remove());
      }
    }

    @Override
    public void onFenced() {
      throw new IllegalStateException("no other copy runs");
    }
  }
}
