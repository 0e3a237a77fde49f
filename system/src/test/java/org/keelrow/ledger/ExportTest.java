package org.keelrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.keelrow.ledger.client.Sighting;
import org.keelrow.ledger.proof.Verification;
import org.keelrow.ledger.proof.Witness;
import org.keelrow.ledger.seen.SeenBlocks;
import org.keelrow.protocol.chain.Item;

/** Exports from running replicas, each verified. */
@Execution(CONCURRENT)
@Timeout(180)
class ExportTest {
  @TempDir Path folder;
  @RegisterExtension final ShowsLogs logs = new ShowsLogs(() -> folder);

  @Test
  void anyRangeStartsFromAStateShortlyBeforeIt() throws Exception {
    try (var ledger = new ArchivingReplicas(folder)) {
      ledger.start(0, 1, 2);
      ledger.pay(2);
      long height = ledger.net.client.height().get();
      long mostInASegment = ArchivingReplicas.SEGMENT_BYTES / 150;

      for (long from = 1; from <= height; from += 3) {
        long to = Math.min(height, from + from % 20);
        Verification.Report proved = ledger.net.prove(from, to);
        assertThat(proved.first()).isBetween(from - mostInASegment, from);
        assertThat(proved.last()).isEqualTo(to);
      }
      assertThatThrownBy(() -> ledger.net.prove(1L, 1L << 40))
          .hasMessageContaining("last block is");
    }
  }

  @Test
  void anExportOutlivesEachReplicaAndIsWhatAFollowerSaw() throws Exception {
    try (var net = new TestNetwork(folder, 3, 2, TestNetwork.params(100, 60));
        var processes = new ReplicaProcesses(folder, net, "-Xmx128m", "-XX:TieredStopAtLevel=1")) {
      processes.start(0, 1, 2);
      var notes = new SeenBlocks(folder.resolve("seen"));
      var follower =
          new Recorder() {
            @Override
            public void onSighting(Sighting sighting) {
              notes.note(sighting);
            }
          };
      net.client.follow(List.of(1), follower);
      for (int seat = 0; seat < 3; seat++) {
        int victim = seat;
        net.settle();
        follower.awaitCurrent();
        Await.until(
            "the transfer",
            () -> {
              net.client.submit(net.tx(0, new Item.Transfer(victim, 1, 1))).get();
              return TestNetwork.balance(net.client, 1).free() > TestNetwork.BALANCE + victim;
            });
        follower.awaitCurrent();
        long paid =
            follower.blocks().stream()
                .filter(block -> block.transactions() > 0)
                .toList()
                .getLast()
                .height();
        var file =
            new ByteArrayOutputStream() {
              private int records;

              @Override
              public void write(byte[] record) throws IOException {
                if (++records == 4) {
                  processes.kill(victim); // The state has begun to arrive, and no block has.
                }
                super.write(record);
              }
            };

        try (var witness = new Witness("the follower", folder.resolve("seen"))) {
          assertThat(net.prove(null, null, file, witness).first()).isEqualTo(1);
          assertThat(witness.confirmedThrough()).isGreaterThanOrEqualTo(paid);
        }
        Disks.wipe(net.data(victim));
        processes.start(victim);
        Path whole = net.data(victim).resolve("archive/scrubbed");
        Await.until("it has filled its archive", () -> Files.exists(whole));
      }
      assertThat(net.prove(1L, null).submissions()).isEqualTo(3);
    }
  }
}
