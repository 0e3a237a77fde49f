package org.keelrow.ledger;

import static java.util.stream.Collectors.joining;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.net.Monitor;
import org.keelrow.net.Problem;

@Timeout(180)
class ReplicaAwayTest {
  @Test
  void theOthersNameAReplicaThatIsGoneUntilItIsBack(@TempDir Path folder) throws Exception {
    try (var ledger = new ArchivingReplicas(folder)) {
      ledger.start(0, 1, 2);
      ledger.pay(1);
      ledger.stop(2);
      String named = "has no answer from 1 of the 3 replicas, at " + ledger.net.config(2).listen();
      Await.until(named, () -> away(ledger, 0).equals(named) && away(ledger, 1).equals(named));

      ledger.start(2);
      Await.until("its end", () -> away(ledger, 0).isEmpty() && away(ledger, 1).isEmpty());
    }
  }

  private static String away(ArchivingReplicas ledger, int seat) {
    return Monitor.ask(ledger.net.config(seat))
        .map(
            report ->
                report.problems().stream()
                    .filter(problem -> problem.cause().equals("replica_away"))
                    .map(Problem::detail)
                    .collect(joining()))
        .orElse("no report");
  }
}
