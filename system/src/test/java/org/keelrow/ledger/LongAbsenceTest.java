package org.keelrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.ledger.wire.Request.AskPostings.After;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Posting;
import org.keelrow.protocol.chain.Tx;

@Execution(CONCURRENT)
@Timeout(180)
class LongAbsenceTest {
  private static final int PAYEES = 1500;
  private static final int ROUNDS = 80;

  @TempDir Path folder;
  @RegisterExtension final ShowsLogs logs = new ShowsLogs(() -> folder);

  /** These are more postings than a sixteenth of a replica's heap could hold. */
  @Test
  void everyPaymentHasItsOwnBlockThoughReplicasAreSmallAndAreKilled() throws Exception {
    try (var net = new TestNetwork(folder, 3, PAYEES + 1, TestNetwork.params(50, 120));
        var processes = new ReplicaProcesses(folder, net, "-Xmx64m", "-XX:TieredStopAtLevel=1")) {
      processes.start(0, 1, 2);
      int leader = net.settle();
      for (int round = 0; round < ROUNDS; round++) {
        Tx tx = payEveryone(net, round);
        net.client.submit(tx);
        if (round == ROUNDS / 4) {
          processes.kill(leader);
        } else if (round == ROUNDS / 2) {
          processes.kill((leader + 1) % 3, (leader + 2) % 3);
          processes.start(0, 1, 2);
          net.settle();
        }
        long before = TestNetwork.BALANCE + round;
        Await.until(
            "the payments",
            () -> {
              net.client.submit(tx).get();
              return TestNetwork.balance(net.client, PAYEES).free() > before;
            });
      }

      for (int seat = 0; seat < 3; seat++) {
        try (LedgerClient one = net.clientOf(seat)) {
          assertThat(postingsOfAll(one))
              .map(own -> own.stream().map(LongAbsenceTest::gain).toList())
              .containsOnly(LongStream.rangeClosed(1, ROUNDS).boxed().toList());
        }
      }
    }
  }

  private static long gain(Posting posting) {
    return posting.balance() == null ? 0 : posting.balance().free() - TestNetwork.BALANCE;
  }

  private static Tx payEveryone(TestNetwork net, int round) {
    return net.tx(
        0,
        IntStream.range(0, PAYEES)
            .mapToObj(i -> new Item.Transfer((long) round * PAYEES + i, i + 1, 1))
            .toArray(Item[]::new));
  }

  private static List<List<Posting>> postingsOfAll(LedgerClient ledger) {
    List<After> wanted = IntStream.rangeClosed(1, PAYEES).mapToObj(id -> new After(id, 0)).toList();
    List<List<Posting>> found = new ArrayList<>();
    while (found.size() < PAYEES) {
      found.addAll(ledger.postings(wanted.subList(found.size(), PAYEES)).join());
    }
    return found;
  }
}
