package org.keelrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.ledger.client.KnownSeats;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.ledger.wire.BlockPart;
import org.keelrow.ledger.wire.Frames;
import org.keelrow.ledger.wire.RecordFrames;
import org.keelrow.ledger.wire.Request;
import org.keelrow.net.Link;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;

/** What a member's client is sent, and holds open, on a ledger with many accounts. */
@Timeout(120)
class KeptDirectoryTest {
  private static final int ACCOUNTS = 2000;

  @TempDir Path folder;

  @Test
  void aMemberIsSentOnlyThePagesThatItsCopyLacksAndStillSeesTheWholeDirectory() throws Exception {
    try (var net = new TestNetwork(folder, 1, ACCOUNTS, TestNetwork.params(100, 60));
        var _ = new LedgerServer(net.config(0))) {
      net.settle();
      Path copy = folder.resolve("member/directory");
      assertThat(directory(net, true)).hasSize(ACCOUNTS + TestNetwork.MAX_CHANNELS);
      var _ = net.client.submit(net.tx(7, new Item.OpenChannel(0, 8, 500))).get();
      Await.until(
          "the channel", () -> TestNetwork.balance(net.client, 7).free() < TestNetwork.BALANCE);

      assertThat(bytesSentTo(net, copy)).isLessThan(Files.size(copy) / 4);
      assertThat(directory(net, true)).isEqualTo(directory(net, false));
      Disks.damage(copy, (int) Files.size(copy) / 2, 1);
      assertThat(directory(net, true)).isEqualTo(directory(net, false));
    }
  }

  private List<Status> directory(TestNetwork net, boolean asMember) throws Exception {
    var recorder = new Recorder();
    try (var client = asMember ? member(net) : net.clientOf(0)) {
      client.follow(List.of(0), recorder);
      recorder.awaitCurrent();
    }
    return recorder.blocks().getFirst().statuses().stream()
        .filter(status -> status instanceof Status.Listing || status instanceof Status.Channel)
        .toList();
  }

  private LedgerClient member(TestNetwork net) {
    return new LedgerClient(
        net.transport, new KnownSeats(folder.resolve("member"), net.seats), net.network);
  }

  private static long bytesSentTo(TestNetwork net, Path copy) throws Exception {
    Out names = new Out();
    RecordFrames.readWhole(() -> Files.newInputStream(copy), 0, Long.MAX_VALUE)
        .forEach(page -> names.i64(Hash.of(page.bytes()).w0()));
    var frames = new LinkedBlockingQueue<byte[]>();
    try (Link link = net.transport.connect(net.seats.getFirst(), (_, frame) -> frames.add(frame))) {
      link.send(
          Frames.request(
              1,
              net.network.id(),
              new Request.Follow(List.of(0), null, null, new Blob(names.toBytes()))));
      long bytes = 0;
      for (boolean last = false; !last; ) {
        byte[] frame = frames.take();
        bytes += frame.length;
        In in = new In(frame);
        last = Frames.readId(in) == 1 && in.flag() && !in.isDone() && BlockPart.read(in).last();
      }
      return bytes;
    }
  }

  @Test
  void aMemberThatHasMissedTooManyBlocksAsksAgainForASnapshot() throws Exception {
    try (var net = new TestNetwork(folder, 1, 2, TestNetwork.params(50, 120))) {
      try (var _ = new LedgerServer(net.config(0), 5)) {
        Await.until("snapshots", () -> net.client.height().get() > 20);
      }
      try (var _ = new LedgerServer(net.config(0), 5);
          var client = member(net)) {
        var blocks = new LinkedBlockingQueue<Block>();
        client.followAfter(1, List.of(0), blocks::add);
        assertThat(blocks.take().snapshot()).isTrue();
      }
    }
  }
}
