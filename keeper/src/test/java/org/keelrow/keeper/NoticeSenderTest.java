package org.keelrow.keeper;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.keeper.disk.Limits;
import org.keelrow.keeper.disk.Vault;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.ledger.client.Receipt;
import org.keelrow.ledger.wire.Frames;
import org.keelrow.ledger.wire.Request;
import org.keelrow.ledger.wire.Traffic;
import org.keelrow.net.Address;
import org.keelrow.net.Connection;
import org.keelrow.net.FrameHandler;
import org.keelrow.net.Identity;
import org.keelrow.net.Transport;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Network;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Ed25519;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signer;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.store.Notices;

@Timeout(120)
class NoticeSenderTest {
  private static final Signer KEY = Ed25519.SCHEME.signer(new Hash(1, 1, 1, 1).encode());
  private static final Params PARAMS =
      new Params(2000, 300, 300, 86_400, Params.AS_MANY_AS_FIT, 1, 500);
  private static final Network NETWORK =
      new Genesis(Hash.ZERO, PARAMS, List.of(), List.of()).network();

  private final Transport transport = new Transport(Identity.generate(), null, 1);
  private final Replica first = new Replica();
  private final Replica second = new Replica();
  private final LedgerClient ledger =
      new LedgerClient(transport, List.of(first.port.endpoint(), second.port.endpoint()), NETWORK);
  private final Vault vault;
  private final NoticeSender sender;
  private volatile long height = 1;

  NoticeSenderTest(@TempDir Path folder) throws IOException, InterruptedException {
    vault = new Vault(folder, Limits.DEFAULT);
    sender = new NoticeSender(vault, () -> height, ledger, PARAMS);
    while (ledger.submitToEach(List.of()).join().size() < 2) {
      Thread.sleep(10);
    }
  }

  @AfterEach
  void stop() throws Exception {
    for (AutoCloseable each : List.of(sender, ledger, vault, transport, first.own, second.own)) {
      each.close();
    }
  }

  @Test
  void aSlowLineHasOneSmallBatchAheadOfAnAnswerAndHoldsUpNoOther() {
    second.noticesArrive = new CompletableFuture<>();

    sender.send(notices(1000));
    sender.send(notices(1000));

    assertThat(second.notices.stream().mapToInt(Blob::size).sum()).isBetween(1, 16 << 10);
    assertThat(first.notices.size()).isEqualTo(2000);
  }

  @Test
  void noticesWaitWhileAnAnswerIsOnItsWay() throws Exception {
    var version = new ChannelVersion(0, 1, 0, -700, Amounts.NONE, Hash.ZERO);
    var signature = KEY.sign(version.digest(NETWORK.id()));
    var _ = ledger.submit(new Answer.OnChannel(new Cosigned<>(version, signature, signature)));

    var turn =
        CompletableFuture.runAsync(() -> sender.send(notices(1)), Thread::startVirtualThread);
    Thread.sleep(500);
    assertThat(first.notices).isEmpty();

    first.answersArrive.complete(true);
    second.answersArrive.complete(true);
    turn.get();
    assertThat(first.notices).hasSize(1);
  }

  @Test
  void aSpentNoticeIsSentEverMoreSeldomButNeverGivenUp() {
    first.reply = Refusal.ALREADY_DONE;
    second.reply = Refusal.ALREADY_DONE;

    assertThat(heightsOfSendsUpTo(5000))
        .containsExactly(1, 2, 4, 8, 16, 32, 64, 128, 256, 512, 1024, 2048, 3248, 4448);
  }

  @Test
  void oneReplicaCannotPutANoticeToRest() {
    second.reply = Refusal.ALREADY_DONE;

    assertThat(heightsOfSendsUpTo(5)).containsExactly(1, 2, 3, 4, 5);
  }

  private List<Integer> heightsOfSendsUpTo(int last) {
    List<byte[]> one = notices(1).toList();
    List<Integer> heights = new ArrayList<>();
    for (int now = 1; now <= last; now++) {
      height = now;
      sender.send(one.stream());
      if (first.notices.size() > heights.size()) {
        heights.add(now);
      }
    }
    return heights;
  }

  private static Stream<byte[]> notices(int count) {
    return IntStream.range(0, count)
        .mapToObj(
            i -> {
              var terms = new ContractTerms(0, 1, "any", Blob.EMPTY, new Hash(0, 0, 0, i));
              Item item =
                  new Item.ContractNotice(terms, null, 2, new Item.Notice.Due(0, List.of()));
              Tx notice = Tx.sign(NETWORK.id(), 1, KEY, 100_000, List.of(item));
              return requireNonNull(Notices.write(1, terms.address(), List.of(notice)).value());
            });
  }

  /** It notes each notice as it is sent, and replies once the test lets it arrive. */
  private static final class Replica implements FrameHandler {
    final List<Blob> notices = new CopyOnWriteArrayList<>();
    final CompletableFuture<Boolean> answersArrive = new CompletableFuture<>();
    volatile CompletableFuture<Boolean> noticesArrive = CompletableFuture.completedFuture(true);
    volatile Refusal reply = Refusal.NOT_READY;
    final Transport own = new Transport(Identity.generate(), null, 1);
    final Transport.Listener port = own.listen(Address.loopback(0), _ -> true, this);

    @Override
    public void onFrame(Connection connection, byte[] frame) {
      In in = new In(frame);
      long id = Frames.readId(in);
      if (Frames.readRequest(in, NETWORK.id()) instanceof Request.Submit sent) {
        boolean areNotices = sent.traffic() == Traffic.TRANSACTIONS;
        notices.addAll(areNotices ? sent.submissions() : List.of());
        List<Receipt> receipts =
            sent.submissions().stream().map(_ -> new Receipt(reply.because(""))).toList();
        var _ =
            (areNotices ? noticesArrive : answersArrive)
                .thenRun(() -> connection.send(Frames.reply(id, out -> out.list(receipts))));
      }
    }
  }
}
