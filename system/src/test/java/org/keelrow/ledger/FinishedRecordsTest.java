package org.keelrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.ledger.client.Held;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.ledger.client.Subject;
import org.keelrow.ledger.proof.ExportFile;
import org.keelrow.ledger.proof.Verification;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.rules.StandardRules;

/** Leases that have left the replicas' heaps are still known, whatever happens to one replica. */
class FinishedRecordsTest {
  private static final String SEGMENTS = ".*\\.segment";

  @TempDir Path folder;

  private final List<Item.ClaimLease> closed = new ArrayList<>();

  @Test
  void anEmptyOldOrDamagedDiskIsRefilled() throws Exception {
    try (var replicas = new ArchivingReplicas(folder)) {
      TestNetwork net = replicas.net;
      Path finished = net.data(2).resolve("finished");
      replicas.start(0, 1, 2);
      close(net, 20);
      replicas.pay(1);
      replicas.stop(2);
      Disks.backUp(net.data(2));
      close(net, 20);
      replicas.pay(2);

      Disks.wipe(net.data(2));
      replicas.start(2);
      assertThat(Disks.files(finished, SEGMENTS)).hasSize(10);
      assertKnowsAll(net, 2);

      replicas.stop(2);
      Disks.rollBack(net.data(2));
      replicas.start(2);
      assertKnowsAll(net, 2);

      replicas.stop(2);
      List<Path> segments = Disks.files(finished, SEGMENTS);
      Files.delete(segments.get(0));
      Disks.damage(segments.get(1), 100, 1);
      Disks.damage(Disks.files(finished, ".*\\.sst").getFirst(), 100, 1);
      replicas.start(2);
      assertKnowsAll(net, 2);

      Path unread = segments.get(2);
      byte[] whole = Files.readAllBytes(unread);
      Disks.damage(unread, 100, 1);
      Await.until("it is mended", () -> Arrays.equals(Files.readAllBytes(unread), whole));
    }
  }

  @Test
  void aReplicaWaitsForASegmentThatNobodyHas() throws Exception {
    try (var replicas = new ArchivingReplicas(folder)) {
      TestNetwork net = replicas.net;
      replicas.start(0, 1, 2);
      close(net, 4);
      replicas.pay(2);
      Path file = Disks.files(net.data(0), SEGMENTS).getFirst();
      byte[] whole = Files.readAllBytes(file);
      replicas.stop(0, 1, 2);
      for (Path copy : Disks.files(folder, SEGMENTS)) {
        Files.delete(copy);
      }
      var starting =
          new FutureTask<>(
              () -> {
                replicas.start(0, 1, 2);
                return true;
              });
      Thread.ofPlatform().start(starting);
      Await.until("it says why it waits", () -> replicas.problems(2).contains("mending"));
      assertThat(starting).isNotDone();
      Files.write(file, whole);
      starting.get();
      assertKnowsAll(net, 2);
    }
  }

  @Test
  void anExportTakesThemAlong() throws Exception {
    try (var replicas = new ArchivingReplicas(folder)) {
      TestNetwork net = replicas.net;
      replicas.start(0, 1, 2);
      close(net, 8);
      long closedAt = net.client.height().get();
      replicas.pay(1); // It waits for a snapshot, from which the export can then begin.
      replicas.pay(1);
      var export = new ByteArrayOutputStream();
      assertThat(net.prove(replicas.paid.getLast(), null, export).first()).isGreaterThan(closedAt);

      var forged = new ByteArrayOutputStream();
      var reader = new ExportFile.Reader(new ByteArrayInputStream(export.toByteArray()));
      var writer = new ExportFile.Writer(forged);
      for (ExportFile.Part part : ExportFile.Part.values()) {
        for (byte[] record = reader.next(part); record != null; record = reader.next(part)) {
          if (part == ExportFile.Part.FINISHED) {
            record[100]++;
          }
          writer.add(part, record);
        }
      }
      var file = new ByteArrayInputStream(forged.toByteArray());
      assertThatThrownBy(() -> Verification.of(file, null, StandardRules.BOOK, List.of()))
          .hasMessageContaining("finished leases and contracts are not those");
    }
  }

  @Test
  void aReplicaIsKilledWhileTheyLeaveItsHeap() throws Exception {
    try (var net = new TestNetwork(folder, 3, 3, TestNetwork.params(250, 120));
        var processes = new ReplicaProcesses(folder, net, "-Xmx256m", "-XX:TieredStopAtLevel=1")) {
      processes.start(0, 1, 2);
      int leader = net.settle();
      var closing =
          new FutureTask<>(
              () -> {
                close(net, 20_000);
                return true;
              });
      Thread.ofPlatform().start(closing);
      Await.until("it writes", () -> Files.exists(net.data(leader).resolve("finished")));
      processes.kill(leader);
      closing.get();
      processes.start(leader);
      net.settle(leader);
      assertKnowsAll(net, leader);
    }
  }

  /** Brings so many more closed leases to the ledger. */
  private void close(TestNetwork net, int count) throws Exception {
    List<Item.ClaimLease> claims =
        IntStream.range(closed.size(), closed.size() + count).mapToObj(n -> claim(net, n)).toList();
    closed.addAll(claims);
    List<Tx> unseen = Tx.pack(net.network, 2, net.keys.get(2), 1_000_000, claims);
    Await.until(
        "the verdicts",
        () -> {
          unseen.stream().map(net.client::submit).toList().forEach(CompletableFuture::join);
          unseen.removeIf(
              tx -> lookUp(net.client, (Item.ClaimLease) tx.items().getLast()).isPresent());
          return unseen.isEmpty();
        });
  }

  private static Item.ClaimLease claim(TestNetwork net, int nonce) {
    var terms =
        new LeaseTerms(Hash.ZERO, List.of(1, 0, 2), List.of(0, 1), new Amounts(1, 1), 0, nonce);
    var version = new LeaseVersion.Closed(1, 0, List.of(0L));
    Hash digest = version.digest(net.network.id(), terms.address());
    var signatures = terms.parties().stream().map(id -> net.keys.get(id).sign(digest)).toList();
    return new Item.ClaimLease(terms, new SignedLease(version, signatures));
  }

  private static Optional<Held> lookUp(LedgerClient at, Item.ClaimLease claim) {
    return at.lookUp(new Subject.Lease(claim.terms().address())).join();
  }

  /** That replica shows each to a follower once, and lets none be handed off. */
  private void assertKnowsAll(TestNetwork net, int seat) throws Exception {
    try (LedgerClient one = net.clientOf(seat)) {
      for (int i = 0; i < closed.size(); i += Math.ceilDiv(closed.size(), 40)) {
        assertThat(lookUp(one, closed.get(i))).isPresent();
        Tx again = net.tx(0, new Item.FastHandOff(closed.get(i).terms(), 0));
        assertThat(one.submit(again).get().code()).isEqualTo(Refusal.ALREADY_DONE);
      }
      var recorder = new Recorder();
      one.follow(List.of(2), recorder);
      recorder.awaitCurrent();
      assertThat(
              recorder.statuses(Status.Lease.class).stream()
                  .map(Status.Lease::address)
                  .sorted()
                  .toList())
          .isEqualTo(closed.stream().map(claim -> claim.terms().address()).sorted().toList());
    }
  }
}
