package org.keelrow.ledger.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.stream.IntStream;
import org.keelrow.ledger.Await;

/** Real Ratis replicas on real disks, joined by calls that a test can cut. They log words. */
final class LogGroup implements AutoCloseable {
  private final UUID network = UUID.randomUUID();
  private final Path folder;
  private final int size;
  private final int entriesPerSnapshot;
  private final Map<Integer, ReplicatedLog<List<String>>> running = new ConcurrentHashMap<>();
  private final Set<Integer> cutOff = ConcurrentHashMap.newKeySet();

  LogGroup(Path folder, int size, int entriesPerSnapshot) throws IOException {
    this.folder = folder;
    this.size = size;
    this.entriesPerSnapshot = entriesPerSnapshot;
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
      running.put(
          replica,
          new ReplicatedLog<>(
              network, data(replica), entriesPerSnapshot, new Wires(replica), new Words()));
    }
  }

  void stop(int... replicas) throws IOException {
    for (int replica : replicas) {
      Objects.requireNonNull(running.remove(replica)).close();
    }
  }

  void cut(int replica) {
    cutOff.add(replica);
  }

  void heal() {
    cutOff.clear();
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
  void offer(int replica, String word) throws InterruptedException {
    var _ = log(replica).append(word.getBytes(UTF_8));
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

  private ReplicatedLog<List<String>> log(int replica) {
    return Objects.requireNonNull(running.get(replica));
  }

  @Override
  public void close() throws IOException {
    stop(running.keySet().stream().mapToInt(Integer::intValue).toArray());
  }

  private final class Wires implements Peers {
    private final int self;

    Wires(int self) {
      this.self = self;
    }

    @Override
    public int self() {
      return self;
    }

    @Override
    public int count() {
      return size;
    }

    @Override
    public CompletableFuture<byte[]> call(int peer, byte[] request) {
      ReplicatedLog<?> target = running.get(peer);
      return target == null || cutOff.contains(self) || cutOff.contains(peer)
          ? CompletableFuture.failedFuture(new IOException("no connection"))
          : target.serve(request);
    }
  }

  private static final class Words implements Machine<List<String>> {
    private final Set<String> words = new CopyOnWriteArraySet<>();

    @Override
    public List<String> apply(byte[] entry) {
      if (entry.length > 0) {
        words.add(new String(entry, UTF_8));
      }
      return List.copyOf(words);
    }

    @Override
    public Frozen freeze() {
      List<byte[]> chunks = words.stream().map(word -> word.getBytes(UTF_8)).toList();
      return chunks::forEach;
    }

    @Override
    public void restore(Iterator<byte[]> chunks) {
      words.clear();
      chunks.forEachRemaining(this::apply);
    }
  }
}
