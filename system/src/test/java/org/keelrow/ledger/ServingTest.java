package org.keelrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.parallel.ExecutionMode.SAME_THREAD;

import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.keelrow.ledger.client.Following;
import org.keelrow.ledger.client.Held;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.ledger.client.Overview;
import org.keelrow.ledger.client.Receipt;
import org.keelrow.ledger.client.Subject;
import org.keelrow.ledger.wire.Caller;
import org.keelrow.ledger.wire.Frames;
import org.keelrow.ledger.wire.Request;
import org.keelrow.ledger.wire.Traffic;
import org.keelrow.net.Link;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Network;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;

/** Three healthy replicas, used well and badly. Each test has accounts of its own. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Execution(SAME_THREAD)
@Timeout(180)
class ServingTest {
  /** Enough that a snapshot takes several frames. */
  private static final int ACCOUNTS = 3000;

  private final List<LedgerServer> servers = new ArrayList<>();
  private TestNetwork net;

  @BeforeAll
  void start(@TempDir Path folder) throws Exception {
    net = new TestNetwork(folder, 3, ACCOUNTS, TestNetwork.params(100, 600));
    for (int seat = 0; seat < 3; seat++) {
      servers.add(new LedgerServer(net.config(seat)));
    }
    net.settle();
  }

  @AfterAll
  void stop() throws Exception {
    net.close();
    for (LedgerServer server : servers) {
      server.close();
    }
  }

  @Test
  void aFollowerGetsItsOwnAndThePublicStatusesAndCanAddAccounts() throws Exception {
    var recorder = new Recorder();
    try (Following following = net.client.follow(List.of(10), recorder)) {
      recorder.awaitCurrent();
      assertThat(recorder.blocks().getFirst().snapshot()).isTrue();
      assertThat(recorder.statuses(Status.Listing.class)).hasSize(ACCOUNTS);

      assertThat(net.client.submit(net.tx(11, new Item.Transfer(0, 10, 7))).get())
          .isEqualTo(Receipt.QUEUED);
      Await.until("the transfer", () -> recorder.statuses(Status.Balance.class).size() > 1);
      assertThat(recorder.statuses(Status.Balance.class))
          .allMatch(balance -> balance.account() == 10)
          .map(Status.Balance::free)
          .containsExactly(TestNetwork.BALANCE, TestNetwork.BALANCE + 7);

      following.add(List.of(11)).get();
      assertThat(recorder.statuses(Status.Balance.class))
          .contains(new Status.Balance(11, TestNetwork.BALANCE - 8, 0, 1, 0, 1));
    }
  }

  @Test
  void aFollowerOfWindowsGetsNothingElse() throws Exception {
    var recorder = new Recorder();
    var whole = new Recorder();
    try (Following following = net.client.followWindows(List.of(), recorder);
        Following _ = net.client.follow(List.of(1), whole)) {
      whole.awaitCurrent();
      following.add(List.of(1)).get();
      net.client.submit(net.tx(12, new Item.Transfer(0, 1, 7))).get();
      Await.until("the transfer", () -> whole.statuses(Status.Balance.class).size() > 1);
      recorder.awaitCurrent();

      assertThat(recorder.statuses(Status.Balance.class)).isEmpty();
      assertThat(recorder.statuses(Status.Listing.class)).isEmpty();
      assertThat(recorder.statuses(Status.class)).allMatch(seen -> seen.accounts().contains(1));
    }
  }

  @Test
  void aFollowerOfMoreAccountsThanARequestHoldsGetsEveryStatus() throws Exception {
    var recorder = new Recorder();
    try (Following following = net.client.follow(List.of(), recorder)) {
      var many = IntStream.rangeClosed(0, Request.Follow.MAX_ACCOUNTS).boxed().toList();
      Await.until("a snapshot", following.add(many)::isDone);

      assertThat(recorder.statuses(Status.Balance.class)).hasSizeGreaterThanOrEqualTo(ACCOUNTS);
    }
  }

  @Test
  void aClaimIsAnsweredThroughAnotherReplicaAndTheLedgerServesTheVersion() throws Exception {
    net.client.submit(net.tx(0, new Item.ClaimChannel(0, null))).get();
    Await.until("the claim", () -> net.client.overview().get().openDisputes() == 1);
    Overview overview = net.client.overview().get();
    assertThat(overview.endingFirst()).singleElement().isInstanceOf(Status.Channel.class);
    assertThat(overview.recent().getLast().height()).isEqualTo(overview.height());

    var version = new ChannelVersion(0, 2, 0, -5, Amounts.NONE, Hash.ZERO);
    Hash digest = version.digest(net.network.id());
    var first = net.keys.get(0).sign(digest);
    var answer = new Answer.OnChannel(new Cosigned<>(version, first, net.keys.get(1).sign(digest)));
    var forged = new Answer.OnChannel(new Cosigned<>(version, first, first));
    try (LedgerClient other = net.clientOf(2)) {
      assertThat(other.submit(forged).get().code()).isEqualTo(Refusal.BAD_SIGNATURE);
      assertThat(other.submit(answer).get()).isEqualTo(Receipt.QUEUED);
    }

    assertThat(net.client.submit(answer).get().code()).isEqualTo(Refusal.ALREADY_DONE);
    var channel = new Subject.Channel(0);
    Await.until(
        "the answer",
        () ->
            net.client.lookUp(channel).get().map(Held::version).filter(answer::equals).isPresent());
    assertThat(net.client.lookUp(new Subject.Lease(Hash.ZERO)).get()).isEmpty();
  }

  @Test
  void aBurstIsQueuedOnceEachAndMoneyIsConserved() throws Exception {
    List<Tx> burst =
        IntStream.range(1000, 2000)
            .mapToObj(id -> net.tx(id, new Item.Transfer(0, 20, 3)))
            .toList();
    try (LedgerClient other = net.clientOf(1)) {
      List<CompletableFuture<Receipt>> receipts = new ArrayList<>();
      for (Tx tx : burst) {
        receipts.add(net.client.submit(tx));
        receipts.add(other.submit(tx));
      }
      assertThat(receipts)
          .map(CompletableFuture::join)
          .allMatch(receipt -> receipt.isQueued() || receipt.code() == Refusal.ALREADY_DONE);
    }

    Await.until(
        "all transfers",
        () -> TestNetwork.balance(net.client, 20).free() == TestNetwork.BALANCE + 3000);
    assertThat(net.client.totals().get().totals().sum())
        .isEqualTo(
            ACCOUNTS * TestNetwork.BALANCE + 2 * TestNetwork.DEPOSIT * TestNetwork.MAX_CHANNELS);
  }

  @Test
  void blocksThatWaitedInABufferDoNotLookFresh() throws Exception {
    var witness = new Recorder();
    var sleeper =
        new Recorder() {
          @Override
          public void onBlock(Block block) {
            super.onBlock(block);
            if (seen.size() == 2) {
              LockSupport.parkNanos(Duration.ofSeconds(2).toNanos());
            }
          }
        };
    try (Following _ = net.client.followAll(witness);
        Following _ = net.client.follow(List.of(), sleeper)) {
      Await.until("the sleeper wakes", () -> sleeper.seen.size() > 2);
      sleeper.awaitCurrent();
    }

    assertThat(witness.seen).hasSizeGreaterThan(2);
    assertThat(witness.refuted(sleeper.claims)).isEmpty();
  }

  @Test
  void badSubmissionsAreRefusedOneByOne() throws Exception {
    Tx good = net.tx(30, new Item.Transfer(0, 31, 1));
    Tx forged = new Tx(32, good.expiry(), good.items(), good.signature());
    List<Blob> batch =
        List.of(
            Blob.EMPTY,
            new Blob(new byte[Params.MAX_TX_BYTES + 1]),
            new Blob(forged.encode()),
            new Blob(net.tx(33, new Item.Transfer(0, 31, 2 * TestNetwork.BALANCE)).encode()),
            new Blob(good.encode()));
    try (var caller = new Caller(net.transport, net.seats.get(0), net.network.id())) {
      Await.until("a connection", caller::isConnected);
      var request = new Request.Submit(Traffic.TRANSACTIONS, batch);

      assertThat(caller.call(request, in -> in.list(5, Receipt::read), Duration.ofMinutes(1)).get())
          .map(Receipt::code)
          .containsExactly(
              Refusal.INVALID,
              Refusal.INVALID,
              Refusal.BAD_SIGNATURE,
              Refusal.INSUFFICIENT_FUNDS,
              null);
    }
  }

  @Test
  void badFramesAreRefusedAndTheConnectionGoesOn() throws Exception {
    BlockingQueue<byte[]> replies = new LinkedBlockingQueue<>();
    Hash id = net.network.id();
    var huge =
        new Request.Submit(
            Traffic.TRANSACTIONS, Collections.nCopies(200, new Blob(new byte[10_000])));
    try (Link link = net.transport.connectOnDemand(net.seats.get(0), (_, f) -> replies.add(f))) {
      link.send(new byte[0]);
      assertThat(refusalIn(replies.take()).code()).isEqualTo(Refusal.INVALID);
      link.send(new byte[] {9, 1});
      assertThat(refusalIn(replies.take())).hasMessageContaining("format 9");
      link.send(Frames.request(1, id, huge));
      assertThat(refusalIn(replies.take())).hasMessageContaining("at most 1 MiB");
      link.send(Frames.request(1, id, new Request.FromReplica(new byte[] {0})));
      assertThat(refusalIn(replies.take()).code()).isEqualTo(Refusal.DECLINED);

      var random = new Random(1);
      byte[] valid = Frames.request(1, id, new Request.LookUp(new Subject.Lease(id)));
      for (int i = 0; i < 500; i++) {
        byte[] cut = Arrays.copyOf(valid, random.nextInt(1, valid.length));
        link.send(cut);
        assertThat(refusalIn(replies.take()).code()).isEqualTo(Refusal.INVALID);
      }

      link.send(valid);
      In reply = new In(replies.take());
      assertThat(Frames.readId(reply)).isEqualTo(1);
      assertThat(Frames.<Boolean>readResult(reply, In::flag)).isFalse();
    }
  }

  @Test
  void aReplicaServesItsReadinessAndMetrics() throws Exception {
    assertThat(monitored("ready")).isEqualTo("ready\n");
    assertThat(monitored("metrics"))
        .contains("keelrow_ledger_height ", "keelrow_replica_queued{lane=\"hand_offs\"} 0");
  }

  private String monitored(String path) throws Exception {
    try (var in = URI.create("http://" + net.monitors.get(0) + "/" + path).toURL().openStream()) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  @Test
  void aClientOfAnotherNetworkIsToldSo() {
    var elsewhere = new Network(Hash.ZERO, net.network.params());
    try (var stranger = new LedgerClient(net.transport, net.seats, elsewhere)) {
      assertThatThrownBy(stranger.height()::get).hasMessageContaining("another genesis");
    }
  }

  private static Refused refusalIn(byte[] frame) {
    In in = new In(frame);
    Frames.readId(in);
    assertThat(in.flag()).isFalse();
    return Frames.readRefusal(in);
  }
}
