package org.keelrow.ledger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.keelrow.formats.Kept;
import org.keelrow.ledger.client.GenesisFile;
import org.keelrow.ledger.wire.Request.AskPostings.After;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Posting;

@Execution(CONCURRENT)
@Timeout(180)
class PostingsAtReplicasTest {
  @Test
  void thoseOfRelease06JoinTheArchivesWithNoGap(@TempDir Path folder) throws Exception {
    Path kept = folder.resolve("kept");
    Kept.unpack("/machine-0.6.0.zip", kept);
    try (var net = new TestNetwork(folder, 3, GenesisFile.read(kept.resolve("genesis.bin")))) {
      for (int seat = 0; seat < 3; seat++) {
        Files.move(kept.resolve("ledger-" + seat + "/data"), net.data(seat));
      }
      for (int start = 0; start < 2; start++) {
        try (var _ = new LedgerServer(net.config(0), 5);
            var _ = new LedgerServer(net.config(1), 5);
            var _ = new LedgerServer(net.config(2), 5)) {
          net.settle();
          net.goOnWithoutKeepers();
          long height = net.client.height().get();
          Await.until("later snapshots", () -> net.client.height().get() > height + 2);
          long upgraded = net.prove(null, null).first();
          List<After> everyone =
              IntStream.range(0, net.keys.size()).mapToObj(id -> new After(id, 0)).toList();
          assertThat(net.client.postings(everyone).get().stream().flatMap(List::stream))
              .noneMatch(Posting::isGap)
              .anyMatch(posting -> posting.height() < upgraded);
        }
      }
    }
  }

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
