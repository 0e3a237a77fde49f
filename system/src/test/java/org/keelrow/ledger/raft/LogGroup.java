package org.keelrow.ledger.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.apache.ratis.server.raftlog.segmented.SlowDisk;
import org.keelrow.ledger.Await;
import org.keelrow.ledger.client.Seats;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Problem;
import org.keelrow.protocol.crypto.Hash;

/** Real Ratis replicas on real disks, joined by calls that a test can cut. They log words. */
final class LogGroup implements AutoCloseable {
  private final UUID network = UUID.randomUUID();
  private final Path folder;
  private final int size;
  private final int entriesPerSnapshot;
  private final Map<Integer, ReplicatedLog<List<String>>> running = new ConcurrentHashMap<>();
  private final Set<Integer> cutOff = ConcurrentHashMap.newKeySet();
  private final Set<Integer> muted = ConcurrentHashMap.newKeySet();
  private final Set<List<Integer>> cutLinks = ConcurrentHashMap.newKeySet();
  private final Map<Integer, CompletableFuture<Boolean>> stalls = new ConcurrentHashMap<>();
  private final Map<Integer, Words> machines = new ConcurrentHashMap<>();
  private final Map<Integer, Membership> memberships = new ConcurrentHashMap<>();
  private volatile BiConsumer<Integer, byte[]> tap = (_, _) -> {};
  private volatile int longestDelayMs;
  private volatile int lagMs;

  LogGroup(Path folder, int size, int entriesPerSnapshot) throws IOException {
    this.folder = folder;
    this.size = size;
    this.entriesPerSnapshot = entriesPerSnapshot;
    SlowDisk.install();
    start(all());
  }

  int[] all() {
    return IntStream.range(0, size).toArray();
  }

  Path data(int replica) {
    return folder.resolve("replica-" + replica);
  }

  void start(int... replicas) throws IOException {
    for (int replica : replicas) {
      start(replica, new Words());
    }
  }

  void start(int replica, Words machine) throws IOException {
    machines.put(replica, machine);
    Membership membership = membership(data(replica), size, replica);
    memberships.put(replica, membership);
    var log =
        new ReplicatedLog<>(
            network, data(replica), entriesPerSnapshot, membership, new Wires(membership), machine);
    log.begin();
    running.put(replica, log);
  }

  /** A replica beyond the founders is a newcomer. */
  static Membership membership(Path data, int founders, int replica) {
    return new Membership(
        data,
        IntStream.range(0, founders).mapToObj(LogGroup::card).toList(),
        card(replica).fingerprint(),
        replica < founders ? null : replica);
  }

  private static Endpoint card(int replica) {
    return new Endpoint(
        Address.loopback(1 + replica),
        Fingerprint.of(new Hash((long) replica << 40, 0, 0, 0).encode()));
  }

  static Seats seats(long version, int... replicas) {
    return new Seats(
        version,
        IntStream.of(replicas).mapToObj(each -> new Seats.Seat(each, card(each), 0)).toList());
  }

  Seats seatsAt(int replica) {
    return Objects.requireNonNull(memberships.get(replica)).settled();
  }

  /** Asks at a replica until it has those seats. */
  void change(int replica, Seats next) throws Exception {
    Await.until(
        "the seats " + next.numbers(),
        () -> {
          Seats now = seatsAt(replica);
          if (now.version() >= next.version() && now.seats().equals(next.seats())) {
            return true;
          }
          // A removal of several takes as many versions.
          var _ =
              log(replica)
                  .propose(new Seats(Math.max(next.version(), now.version() + 1), next.seats()));
          return false;
        });
  }

  /** Shows it each request with its receiver. If it throws, the request is lost. */
  void tap(BiConsumer<Integer, byte[]> next) {
    tap = next;
  }

  Words machine(int replica) {
    return Objects.requireNonNull(machines.get(replica));
  }

  void stop(int... replicas) throws IOException {
    for (int replica : replicas) {
      ReplicatedLog<?> log = Objects.requireNonNull(running.remove(replica));
      resumeDisk(replica);
      log.close();
    }
  }

  void cut(int replica) {
    cutOff.add(replica);
  }

  /** Loses the requests and replies that go one way. */
  void cut(int from, int to) {
    cutLinks.add(List.of(from, to));
  }

  /** It can be called, but its own calls are lost. */
  void mute(int replica) {
    muted.add(replica);
  }

  void heal() {
    muted.clear();
    cutOff.clear();
    cutLinks.clear();
  }

  /** Holds each request and reply for up to so long, so that they pass each other. */
  void delay(int longestMs) {
    longestDelayMs = longestMs;
  }

  /** Holds each request and reply for so long at least. */
  void lag(int millis) {
    lagMs = millis;
  }

  void stallDisk(int replica) {
    stalls.computeIfAbsent(replica, _ -> SlowDisk.stall(network, replica));
  }

  void resumeDisk(int replica) {
    Optional.ofNullable(stalls.remove(replica)).ifPresent(stall -> stall.complete(true));
  }

  /** The name of what keeps a replica from serving, or nothing. */
  String cause(int replica) {
    return Optional.ofNullable(log(replica).problem()).map(Problem::cause).orElse("");
  }

  UUID network() {
    return network;
  }

  /** Appends a word at a replica, however long that takes, and returns all its words. */
  List<String> write(int replica, String word) throws Exception {
    var words = new CompletableFuture<List<String>>();
    Await.until(
        "replica " + replica + " applies " + word,
        () -> log(replica).append(word.getBytes(UTF_8)).map(words::complete).isPresent());
    return words.get();
  }

  List<String> read(int replica) throws Exception {
    return write(replica, "");
  }

  /** Whether one attempt to read succeeds. */
  boolean answers(int replica) throws InterruptedException {
    return log(replica).append(new byte[0]).isPresent();
  }

  /** Makes one attempt to append a word. */
  Optional<List<String>> offer(int replica, String word) throws InterruptedException {
    ReplicatedLog<List<String>> log = running.get(replica);
    return log == null ? Optional.empty() : log.append(word.getBytes(UTF_8));
  }

  boolean alive(int replica) {
    return log(replica).alive();
  }

  /** The folder that Ratis makes in a replica's data. */
  Path storage(int replica) {
    return data(replica).resolve(network.toString());
  }

  /** Waits for every replica to catch up, and returns the leader. */
  int settle() throws Exception {
    for (int replica : running.keySet()) {
      read(replica);
    }
    var leader = new CompletableFuture<Integer>();
    Await.until(
        "a leader",
        () -> running.keySet().stream().filter(r -> log(r).leads()).anyMatch(leader::complete));
    return leader.get();
  }

  ReplicatedLog<List<String>> log(int replica) {
    return Objects.requireNonNull(running.get(replica));
  }

  @Override
  public void close() throws IOException {
    stop(running.keySet().stream().mapToInt(Integer::intValue).toArray());
  }

  private final class Wires implements Peers {
    private final int self;

    private final Membership membership;

    Wires(Membership membership) {
      this.self = membership.self();
      this.membership = membership;
    }

    @Override
    public int self() {
      return self;
    }

    @Override
    public List<Integer> members() {
      return membership.settled().numbers();
    }

    @Override
    public CompletableFuture<byte[]> call(int seat, byte[] request) {
      if (muted.contains(self)) {
        return CompletableFuture.failedFuture(new IOException("cannot dial"));
      }
      Endpoint card = membership.dialled().get(seat);
      int peer = card == null ? -1 : card.address().port() - 1;
      return carry(self, peer, request)
          .thenCompose(
              arrived -> {
                tap.accept(peer, arrived);
                return log(peer).serve(arrived);
              })
          .thenCompose(reply -> carry(peer, self, reply))
          .orTimeout(5, TimeUnit.SECONDS);
    }

    private CompletableFuture<byte[]> carry(int from, int to, byte[] bytes) {
      if (cutOff.contains(from) || cutOff.contains(to) || cutLinks.contains(List.of(from, to))) {
        return CompletableFuture.failedFuture(new IOException("no connection"));
      }
      int delay = lagMs + ThreadLocalRandom.current().nextInt(longestDelayMs + 1);
      return delay == 0
          ? CompletableFuture.completedFuture(bytes)
          : new CompletableFuture<byte[]>().completeOnTimeout(bytes, delay, TimeUnit.MILLISECONDS);
    }
  }
}
