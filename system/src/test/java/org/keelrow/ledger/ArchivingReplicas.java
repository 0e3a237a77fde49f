package org.keelrow.ledger;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.archive.Archive;
import org.keelrow.ledger.archive.SavedState;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.ledger.wire.Request.AskPostings.After;
import org.keelrow.net.Monitor;
import org.keelrow.net.Problem;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.rules.StandardRules;

/** Three replicas in this JVM, whose logs are soon purged and whose archives have small files. */
final class ArchivingReplicas implements AutoCloseable {
  static final int SEGMENT_BYTES = 4096;

  final TestNetwork net;

  /** The blocks in which account 1 was paid, as a follower saw them. */
  final List<Long> paid = new ArrayList<>();

  @Nullable Duration keep;
  long spareBytes;
  volatile Duration ahead = Duration.ZERO;

  /** How wrong the first replica's clock is. */
  volatile Duration error = Duration.ZERO;

  private final Map<Integer, LedgerServer> servers = new HashMap<>();
  private final Recorder recorder = new Recorder();

  ArchivingReplicas(Path folder) throws IOException {
    net = new TestNetwork(folder, 3, 3, TestNetwork.params(50, 120));
    net.client.followAll(recorder);
  }

  void start(int... seats) throws Exception {
    for (int seat : seats) {
      var settings =
          new Archive.Settings(
              keep,
              SEGMENT_BYTES,
              SEGMENT_BYTES >> 10,
              spareBytes,
              () -> Instant.now().plus(ahead).plus(seat == 0 ? error : Duration.ZERO));
      servers.put(seat, new LedgerServer(net.config(seat), 30, StandardRules.BOOK, settings));
    }
    for (int seat : seats) {
      net.settle(seat);
    }
  }

  /** Blocks of the first edition have no times. */
  void upgrade() {
    try (var operator = net.operatorOf(1)) {
      operator.upgrade(List.of());
    }
  }

  boolean isReady(int seat) {
    return Monitor.ask(net.config(seat))
        .filter(report -> report.problems().stream().noneMatch(Problem::preventsReadiness))
        .isPresent();
  }

  void stop(int... seats) throws IOException {
    for (int seat : seats) {
      requireNonNull(servers.remove(seat)).close();
    }
  }

  /** Pays account 1 in so many different blocks, and waits until snapshots cover them. */
  void pay(int times) throws Exception {
    for (int i = 0; i < times; i++) {
      recorder.awaitCurrent();
      var tx = net.tx(0, new Item.Transfer(paid.size(), 1, 10));
      var balance =
          new Status.Balance(1, TestNetwork.BALANCE + 10L * (paid.size() + 1), 0, 0, 0, 0);
      Await.until(
          "the transfer",
          () -> {
            net.client.submit(tx).get();
            return recorder.blocks().stream()
                .filter(block -> block.statuses().contains(balance))
                .anyMatch(block -> paid.add(block.height()));
          });
    }
    Await.until("later blocks", () -> recorder.height() > paid.getLast() + 30);
  }

  /** Account 1's postings as one replica gives them. A gap is its height with a minus sign. */
  List<Long> postingsAt(int seat) {
    try (LedgerClient one = net.clientOf(seat)) {
      return one.postings(List.of(new After(1, 0))).join().getFirst().stream()
          .map(posting -> posting.isGap() ? -posting.height() : posting.height())
          .toList();
    }
  }

  Path archive(int seat) {
    return net.data(seat).resolve("archive");
  }

  /** Waits until a replica has each file that another has finished by now. */
  void awaitCopy(int seat, int model) throws Exception {
    List<Path> blocks = Disks.files(archive(model), ".*\\.blocks");
    for (Path file : blocks.subList(0, blocks.size() - 1)) {
      Path own = archive(seat).resolve(file.getFileName());
      Await.until("a copy of " + file, () -> Files.exists(own) && Files.mismatch(file, own) < 0);
    }
    for (Path file : Disks.files(archive(model), ".*\\.state")) {
      Path own = archive(seat).resolve(file.getFileName());
      Await.until("a copy of " + file, () -> Files.exists(own) && body(file).equals(body(own)));
    }
  }

  private static ByteBuffer body(Path state) throws IOException {
    return ByteBuffer.wrap(Files.readAllBytes(state)).position(SavedState.BODY);
  }

  List<String> problems(int seat) {
    return Monitor.ask(net.config(seat)).stream()
        .flatMap(report -> report.problems().stream())
        .map(Problem::cause)
        .toList();
  }

  @Override
  public void close() throws IOException {
    stop(servers.keySet().stream().mapToInt(Integer::intValue).toArray());
    net.close();
  }
}
