package org.keelrow.ledger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.keelrow.ledger.wire.Request.AskPostings.After;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Posting;

@Execution(CONCURRENT)
@Timeout(180)
class PostingsAtReplicasTest {
  @Test
  void theyOutliveTheLogInASnapshot(@TempDir Path folder) throws Exception {
    try (var net = new TestNetwork(folder, 1, 2, TestNetwork.params(100, 60))) {
      List<After> wanted = List.of(new After(1, 0), new After(7, 0));
      List<List<Posting>> before;
      try (var _ = new LedgerServer(net.config(0), 5)) {
        net.settle();
        for (int sequence = 0; sequence < 2; sequence++) {
          long free = TestNetwork.BALANCE + 10L * (sequence + 1);
          net.client.submit(net.tx(0, new Item.Transfer(sequence, 1, 10))).get();
          Await.until("the transfer", () -> TestNetwork.balance(net.client, 1).free() == free);
        }
        before = net.client.postings(wanted).get();
        long paid = net.client.height().get();
        Await.until("later snapshots", () -> net.client.height().get() > paid + 20);
      }

      assertThat(before.getFirst())
          .map(posting -> requireNonNull(posting.balance()).free() - TestNetwork.BALANCE)
          .containsExactly(10L, 20L);
      try (var _ = new LedgerServer(net.config(0))) {
        net.settle();
        assertThat(net.client.postings(wanted).get()).containsExactly(before.getFirst(), List.of());
      }
    }
  }
}
