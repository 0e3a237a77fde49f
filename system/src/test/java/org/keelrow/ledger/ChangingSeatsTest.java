package org.keelrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.ratis.util.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.keelrow.ledger.client.GenesisFile;
import org.keelrow.ledger.client.KnownSeats;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.ledger.client.SeatChange;
import org.keelrow.ledger.client.Seats;
import org.keelrow.ledger.proof.Exporter;
import org.keelrow.ledger.proof.Verification;
import org.keelrow.ledger.proof.WrongExport;
import org.keelrow.ledger.raft.Loops;
import org.keelrow.net.Endpoint;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.rules.StandardRules;

/** A ledger that grows and shrinks under load, and the clients that must keep up with it. */
@Execution(CONCURRENT)
@Timeout(240)
class ChangingSeatsTest {
  @TempDir Path folder;
  private final Map<Integer, LedgerServer> servers = new ConcurrentHashMap<>();

  @AfterEach
  void stopAll() {
    stop(servers.keySet().stream().mapToInt(Integer::intValue).toArray());
  }

  @Test
  void everyFounderGivesWayUnderLoadWithAReplicaKilledInEachChange() throws Exception {
    try (var net = new TestNetwork(folder, 3, 2, TestNetwork.params(100, 60));
        var member = new LedgerClient(net.transport, known("member", net), net.network);
        var load = new Loops()) {
      List<Endpoint> founders = List.copyOf(net.seats);
      start(net, 0, 1, 2);
      int leader = net.settle();
      var recorder = new Recorder();
      member.followAll(recorder);
      var paid = new AtomicInteger();
      load.repeat("load", () -> pay(net, member, recorder, paid));
      awaitPayments(paid);

      var growth = SeatChange.admitting(List.of(net.addNewcomer(), net.addNewcomer()));
      start(net, 3, 4);
      assertThat(change(net, (leader + 1) % 3, growth, leader).replicas())
          .hasSameElementsAs(net.seats);
      awaitPayments(paid);
      start(net, leader);
      net.settle();
      assertThat(change(net, leader, growth).version()).as("a repeat").isEqualTo(1);

      assertThat(change(net, 3, SeatChange.removing(founders.subList(0, 2), false), 0).replicas())
          .hasSameElementsAs(net.seats.subList(2, 5));
      Endpoint last = net.addNewcomer();
      start(net, 5);
      change(net, 3, SeatChange.admitting(List.of(last)));
      assertThatThrownBy(() -> change(net, 3, SeatChange.removing(founders, false)))
          .hasMessageContaining("14 days");
      Seats now = change(net, 3, SeatChange.removing(founders, true), 2);
      awaitPayments(paid);

      // Replica 1 has no seat, but still runs.
      try (var absent = new LedgerClient(net.transport, known("absent", net), net.network)) {
        var late = new Recorder();
        absent.followAll(late);
        late.awaitCurrent();
      }
      stop(1, 3, 4, 5);
      start(net, 3, 4, 5);
      awaitPayments(paid);
      assertThat(known("member", net).seats()).isEqualTo(now);
      assertThat(known("absent", net).seats()).isEqualTo(now);

      var export = new ByteArrayOutputStream();
      new Exporter(member, now.replicas(), GenesisFile.read(folder.resolve("genesis")))
          .write(null, null, export);
      assertThat(verify(net, export, known("member", net)).first()).isEqualTo(1);
    }
  }

  @Test
  void anExportThatTwoOfThreeSignedStillVerifiesAtFive() throws Exception {
    try (var net = new TestNetwork(folder, 3, 2, TestNetwork.params(100, 60))) {
      start(net, 0, 1, 2);
      net.settle();
      var growth = SeatChange.admitting(List.of(net.addNewcomer(), net.addNewcomer()));
      start(net, 3, 4);
      stop(2);
      Await.until("a block", () -> net.client.height().get() > 0);
      var export = new ByteArrayOutputStream();
      new Exporter(net.client, net.seats.subList(0, 3), GenesisFile.read(folder.resolve("genesis")))
          .write(null, null, export);
      change(net, 0, growth);
      assertThat(verify(net, export, KnownSeats.of(net.config(0))).signers()).hasSize(2);
    }
  }

  @Test
  void aReplacementHasServedOnlySinceItTookItsSeat() throws Exception {
    try (var net = new TestNetwork(folder, 3, 2, TestNetwork.params(100, 60))) {
      start(net, 0, 1, 2);
      net.settle();
      stop(0, 1, 2);
      net.replace(2);
      start(net, 0, 1, 2);
      net.settle();
      var growth = SeatChange.admitting(List.of(net.addNewcomer(), net.addNewcomer()));
      start(net, 3, 4);
      change(net, 2, growth);
      assertThatThrownBy(() -> change(net, 2, SeatChange.removing(net.seats.subList(0, 2), false)))
          .hasMessageContaining("14 days");
    }
  }

  /** Most who approve are leavers, so those that are left could not approve the second step. */
  @Test
  void oneRoundOfApprovalsRemovesTwo() throws Exception {
    try (var net = new TestNetwork(folder, 5, 2, TestNetwork.params(100, 60))) {
      start(net, 0, 1, 2, 3, 4);
      int leader = net.settle();
      int first = (leader + 1) % 5;
      int second = (leader + 2) % 5;
      var change = SeatChange.removing(List.of(net.seats.get(first), net.seats.get(second)), false);
      try (var operator = net.operatorOf(leader, first)) {
        assertThatThrownBy(() -> change.carryOut(operator, _ -> {}))
            .hasMessageContaining("approved at 2 of the 5");
      }
      try (var operator = net.operatorOf(second)) {
        assertThat(change.carryOut(operator, _ -> {}).replicas())
            .hasSize(3)
            .doesNotContainAnyElementsOf(change.leaving());
      }
    }
  }

  private static Verification.Report verify(
      TestNetwork net, ByteArrayOutputStream export, KnownSeats known) throws WrongExport {
    var trust =
        new Verification.Trust(
            net.network.id(),
            known.seats().fingerprints(),
            known.earlier().stream().map(Seats::fingerprints).toList());
    return Verification.of(
        new ByteArrayInputStream(export.toByteArray()), trust, StandardRules.BOOK, List.of());
  }

  private KnownSeats known(String process, TestNetwork net) {
    return new KnownSeats(folder.resolve(process), List.copyOf(net.seats.subList(0, 3)));
  }

  /** Each transfer needs all earlier ones, so a lost one stops the count. */
  private static void pay(
      TestNetwork net, LedgerClient member, Recorder recorder, AtomicInteger paid)
      throws InterruptedException {
    var _ = member.submit(net.tx(0, new Item.Transfer(paid.get(), 1, 10)));
    Thread.sleep(50);
    long next = TestNetwork.BALANCE + 10L * (paid.get() + 1);
    if (recorder.statuses(Status.Balance.class).stream()
        .anyMatch(balance -> balance.free() == next)) {
      paid.incrementAndGet();
    }
  }

  private static void awaitPayments(AtomicInteger paid) throws Exception {
    int before = paid.get();
    Await.until("more transfers", () -> paid.get() > before + 2);
  }

  /** Stops those replicas as soon as the change has been asked for. */
  private Seats change(TestNetwork net, int at, SeatChange change, int... killed) throws Exception {
    List<Endpoint> seated = KnownSeats.of(net.config(at)).seats().replicas();
    IntStream others =
        servers.keySet().stream()
            .filter(seat -> seat != at && seated.contains(net.seats.get(seat)))
            .mapToInt(Integer::intValue);
    try (var operator = net.operatorOf(IntStream.concat(IntStream.of(at), others).toArray())) {
      return change.carryOut(operator, _ -> stop(killed));
    }
  }

  private void start(TestNetwork net, int... seats) {
    for (int seat : seats) {
      servers.put(seat, new LedgerServer(net.config(seat), 50));
    }
  }

  private void stop(int... seats) {
    for (int seat : seats) {
      LedgerServer server = servers.remove(seat);
      IOUtils.cleanup(null, server == null ? null : server::close);
    }
  }
}
