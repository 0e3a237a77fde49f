package org.keelrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.keelrow.ledger.client.Subject;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.doc.Cosigned;

@Execution(CONCURRENT)
@Timeout(180)
class UnpaidArchiveTest {
  @Test
  void aMemberThatPaysNoFeeAddsLittleToTheArchive(@TempDir Path folder) throws Exception {
    try (var net = new TestNetwork(folder, 1, 2, TestNetwork.params(100, 60))) {
      long fees;
      try (var _ = new LedgerServer(net.config(0))) {
        net.settle();
        for (int sent = 0; sent < 200; sent++) {
          Item[] outOfTurn =
              LongStream.rangeClosed(sent * 2000L + 1, sent * 2000L + 2000)
                  .mapToObj(sequence -> new Item.Transfer(sequence, 1, 1))
                  .toArray(Item[]::new);
          net.client.submit(net.tx(0, outOfTurn)).get();
        }
        long height = net.client.height().get();
        Await.until("they are judged", () -> net.client.height().get() > height + 2);
        fees = TestNetwork.balance(net.client, 0).feesPaid();
      }

      assertThat(Files.size(net.data(0).resolve("archive/0000000000.blocks")))
          .as("the bytes that %d cents bought", fees)
          .isLessThan((1 << 20) + 2 * fees * Params.MAX_TX_BYTES);
    }
  }

  @Test
  void everHigherAnswersAddLittleToTheArchiveAndTheHighestIsShown(@TempDir Path folder)
      throws Exception {
    int highest = 1000;
    try (var net = new TestNetwork(folder, 1, 2, TestNetwork.params(400, 600))) {
      try (var _ = new LedgerServer(net.config(0))) {
        net.settle();
        net.client.submit(net.tx(0, new Item.ClaimChannel(0, null))).get();
        Await.until("the claim", () -> net.client.overview().get().openDisputes() == 1);
        long first = net.client.height().get();
        for (int number = 1; number <= highest; number++) {
          net.client.submit(answer(net, number)).get();
        }
        Await.until("the highest is shown", () -> shown(net) == highest);
        long blocks = net.client.height().get() - first + 1;
        assertThat(net.prove(null, null).submissions()).isLessThan(20 + 8 * blocks);
      }
    }
  }

  private static Answer answer(TestNetwork net, long number) {
    var version = new ChannelVersion(0, number, 0, 0, Amounts.NONE, Hash.ZERO);
    Hash digest = version.digest(net.network.id());
    return new Answer.OnChannel(
        new Cosigned<>(version, net.keys.get(0).sign(digest), net.keys.get(1).sign(digest)));
  }

  private static long shown(TestNetwork net) {
    Status status = net.client.lookUp(new Subject.Channel(0)).join().orElseThrow().status();
    return ((Status.Channel) status).shown();
  }
}
