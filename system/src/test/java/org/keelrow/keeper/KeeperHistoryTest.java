package org.keelrow.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.keeper.history.Segment;
import org.keelrow.keeper.history.SegmentFiles;
import org.keelrow.keeper.history.SegmentName;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Replica;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.net.Problem;

@Timeout(180)
class KeeperHistoryTest {
  private static final byte[] BYTES = {1, 2, 3};

  @TempDir Path folder;

  @Test
  void aKeeperOnANewDiskVotesButIsNotReadyUntilItHasTheHistory() throws Exception {
    try (var keepers = new Keepers(folder)) {
      listASegmentThatNobodyHas(keepers);
      assertProblem(keepers, Problem.Kind.WAITING);
      keepers.stop(0);
      keepers.wipe(0);
      keepers.start(0);
      keepers.awaitCurrent(0);
      assertProblem(keepers, Problem.Kind.WAITING);
      assertThat(hasCaughtUp(keepers)).isFalse();

      new SegmentFiles(keepers.data(1).resolve("history/" + keepers.node.fingerprint()))
          .put(1, BYTES);
      Keepers.await("it has caught up", () -> hasCaughtUp(keepers));
      Keepers.await("it is ready", () -> keepers.get(0).histories().problem() == null);
    }
  }

  @Test
  void aSegmentThatALostNodesLastEntryListsIsCopiedToo() throws Exception {
    try (var keepers = new Keepers(folder)) {
      keepers.begin(new MapCache());
      keepers.awaitAllCurrent();
      var segment = new Segment(SegmentName.of(1, BYTES), 1, Segment.Kind.EVENTS, 0);
      String history = "history/" + keepers.node.fingerprint();
      new SegmentFiles(keepers.data(1).resolve(history)).put(1, BYTES);
      KeeperServer server = keepers.get(0);
      server
          .loop()
          .runAndSync(
              () -> {
                Replica replica = server.vault().replica(keepers.node.fingerprint());
                Position head = replica.head();
                replica.replay(
                    new Entry(head, head.epoch(), Writes.encode(List.of(segment.write()))),
                    replica.committed().seq());
              });

      var own = new SegmentFiles(keepers.data(0).resolve(history));
      Keepers.await("it has the segment", () -> own.holds(segment.name()));
    }
  }

  @Test
  void aGuestCannotMakeAReadyKeeperWaitByListingWhatNobodyHas() throws Exception {
    try (var keepers = new Keepers(folder)) {
      keepers.get(0).serve(List.of(), keepers.served());
      keepers.begin(new MapCache());
      Keepers.await("it has caught up", () -> hasCaughtUp(keepers));
      listASegmentThatNobodyHas(keepers);
      assertProblem(keepers, Problem.Kind.WARNING);
    }
  }

  private static void listASegmentThatNobodyHas(Keepers keepers) throws InterruptedException {
    var disk = new MapCache();
    try (TestNode node = keepers.startNode(disk)) {
      node.append(
          List.of(new Segment(SegmentName.of(1, BYTES), 1, Segment.Kind.EVENTS, 0).write()));
      node.awaitSaved();
      node.save(1);
      keepers.awaitCommitted(disk.end());
      keepers.awaitAllCurrent();
    }
  }

  private static void assertProblem(Keepers keepers, Problem.Kind kind) {
    assertThat(keepers.get(0).histories().problem())
        .isNotNull()
        .extracting("kind", "cause")
        .containsExactly(kind, "history_missing");
  }

  private static boolean hasCaughtUp(Keepers keepers) {
    KeeperServer server = keepers.get(0);
    return server
        .loop()
        .call(
            () ->
                server.peers().log(keepers.node.fingerprint()) instanceof Peers.ServedLog log
                    && log.hasCaughtUp());
  }
}
