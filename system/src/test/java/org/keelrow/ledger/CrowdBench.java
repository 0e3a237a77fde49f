package org.keelrow.ledger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.ledger.client.KnownSeats;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;

/**
 * A whole market follows real replicas, which then lose their leader, and then all restart. {@code
 * -Dnodes}, {@code -Dreplicas}, {@code -Darrivals} (a second) and {@code -Dflags} set its size.
 */
class CrowdBench {
  private static final int NODES = Integer.getInteger("nodes", 30_000);
  private static final int CLIENTS = NODES + NODES / 30;
  private static final int REPLICAS = Integer.getInteger("replicas", 5);
  private static final int ARRIVALS = Integer.getInteger("arrivals", 250);

  /** Other nodes join as if they had been running, since reading directories costs them most. */
  private static final int STARTING = Integer.getInteger("starting", NODES);

  private static final int CLIENTS_A_PROCESS = 6200;

  @TempDir Path folder;
  @RegisterExtension final ShowsLogs logs = new ShowsLogs(() -> folder);
  private final List<Process> crowds = new ArrayList<>();
  private final AtomicLong lastBlockMs = new AtomicLong();
  private final AtomicLong longestGapMs = new AtomicLong();
  private long oldestViewMs;

  @AfterEach
  void stop() {
    crowds.forEach(Process::destroyForcibly);
  }

  @Test
  @Timeout(1800)
  void aMarketFollowsAgainSoonAfterARestart() throws Exception {
    int[] all = IntStream.range(0, REPLICAS).toArray();
    try (var net = new TestNetwork(folder, REPLICAS, genesis(startCrowds()));
        var replicas =
            new ReplicaProcesses(
                folder, net, System.getProperty("flags", "-Xmx1g -XX:+UseCompactObjectHeaders"))) {
      replicas.start(all);
      net.settle();
      // This one leaves the copy of the directory that a member has from its last run.
      try (var watcher =
          new LedgerClient(
              net.transport, new KnownSeats(folder.resolve("member"), net.seats), net.network)) {
        watcher.follow(List.of(0), _ -> onBlock());
        Await.until("its copy", () -> Files.exists(folder.resolve("member/directory")));
        tell(1_000_000_000L * crowds.size() / ARRIVALS);
        awaitAll("All start");
        rest(replicas, all);

        int leader = net.settle();
        replicas.kill(leader);
        awaitAll("The leader is killed");
        replicas.start(leader);
        net.settle();

        replicas.kill(all);
        lastBlockMs.set(0);
        replicas.start(all);
        assertThat(awaitAll("Every replica is killed and started")).isLessThan(120_000);
        rest(replicas, all);
      }
    }
  }

  private void onBlock() {
    long now = System.currentTimeMillis();
    long before = lastBlockMs.getAndSet(now);
    longestGapMs.accumulateAndGet(before == 0 ? 0 : now - before, Math::max);
  }

  private List<Fingerprint> startCrowds() throws IOException {
    List<Fingerprint> identities = new ArrayList<>();
    for (int first = 0; first < CLIENTS; first += CLIENTS_A_PROCESS) {
      int count = Math.min(CLIENTS_A_PROCESS, CLIENTS - first);
      Process crowd =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-Xms4g",
                  "-Xmx4g",
                  "-Xmn2g",
                  "-XX:+UseParallelGC",
                  "-Dkeystore.pkcs12.keyPbeIterationCount=1",
                  "-Djava.io.tmpdir=" + folder,
                  "-Dorg.slf4j.simpleLogger.log.org.keelrow=error",
                  "-cp",
                  System.getProperty("java.class.path"),
                  Crowd.class.getName(),
                  folder.toString(),
                  "" + first,
                  "" + count,
                  "" + NODES,
                  "" + STARTING)
              .redirectError(folder.resolve("crowd-" + first + ".log").toFile())
              .start();
      crowds.add(crowd);
      crowd.inputReader().lines().limit(count).map(Fingerprint::parse).forEach(identities::add);
    }
    return identities;
  }

  /** Each member has a channel with one of 30 hubs. */
  private static Genesis genesis(List<Fingerprint> nodes) {
    return new Genesis(
        Hash.ZERO,
        Params.DEFAULT,
        IntStream.range(0, NODES)
            .mapToObj(
                id ->
                    new Genesis.Account(
                        TestNetwork.key(id).publicKey(),
                        new Profile(
                            "member-" + id,
                            "node.member-" + id + ".example:7400",
                            In.decode(nodes.get(id).bytes(), Hash::read),
                            null),
                        TestNetwork.BALANCE))
            .toList(),
        IntStream.range(30, NODES)
            .mapToObj(id -> new Genesis.Channel(id % 30, id, new Amounts(100_000, 100_000)))
            .toList());
  }

  private long awaitAll(String event) throws Exception {
    long since = System.currentTimeMillis();
    for (long current = 0; current < CLIENTS; current = currentSince(since)) {
      assertThat(System.currentTimeMillis() - since)
          .as("only %d follow", current)
          .isLessThan(180_000 + 1000L * CLIENTS / ARRIVALS);
      System.out.println(current + " are current");
      Thread.sleep(1000);
    }
    long took = System.currentTimeMillis() - since;
    report("%s: %d clients are current after %.1f s".formatted(event, CLIENTS, took / 1e3));
    return took;
  }

  private void rest(ReplicaProcesses replicas, int[] all) throws Exception {
    long[] before = IntStream.of(all).mapToLong(replicas::cpuMillis).toArray();
    Thread.sleep(20_000);
    List<Long> percent =
        IntStream.of(all)
            .mapToObj(seat -> (replicas.cpuMillis(seat) - before[seat]) / 200)
            .toList();
    assertThat(currentSince(System.currentTimeMillis() - Params.DEFAULT.staleAfterMs()))
        .isEqualTo(CLIENTS);
    report("The next 20 s: replicas use " + percent + "% of a core");
  }

  private void report(String what) {
    System.out.printf(
        "CROWD %s; oldest view %d ms; longest gap between blocks %d ms%n",
        what, oldestViewMs, longestGapMs.getAndSet(0));
    oldestViewMs = 0;
  }

  private long currentSince(long epochMs) throws IOException {
    tell(epochMs);
    long current = 0;
    for (Process crowd : crowds) {
      String[] figures = requireNonNull(crowd.inputReader().readLine()).split(" ", 2);
      current += Long.parseLong(figures[0]);
      oldestViewMs = Math.max(oldestViewMs, Long.parseLong(figures[1]));
    }
    return current;
  }

  private void tell(long number) throws IOException {
    for (Process crowd : crowds) {
      crowd.outputWriter().append(number + "\n").flush();
    }
  }
}
