package org.keelrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;

class UnpaidArchiveTest {
  @Test
  @ExpectedToFail(
      value = "archive-1: a transaction that is queued and then fails is archived for no fee",
      withExceptions = AssertionError.class)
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
}
